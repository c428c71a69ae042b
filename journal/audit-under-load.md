# An independent audit under load

## The problem

[The audit](../audit/README.md) offered a few thousand messages a second. So it never met the engine's refusals, its threads, struck
replicas, relays, the store or an upgrade, and it sent no stop or isolated order. Only the product's own checker had judged those.
A model that had written none of the product wrote `audit/heavy.sh` from the manual, and read the engine only to explain objections.

## The options

| option | verdict |
|---|---|
| Every block through the Python checks | Not tried: five minutes of its own few messages already take four to judge |
| A scanner in C over byte offsets | An earlier one ran, and passed. It had no model of the generator's books, which are what several threads work on |
| **A scanner in Rust with no dependencies, whose types are generated from `docs/protocol.md`** | Chosen. It models every order, and hands the own clients' records to the Python checks. A record of 20 million copies takes 75 s in all |

## The promises, and what covers each

The audit's README has every check, and all that it leaves out.

| promise | judged for every key | only for the audit's own clients |
|---|---|---|
| `lost`, `unanswered`, `refused_but_executed`, `executed_twice` | Yes, with the engine's refusals | Reused keys, and keys at their deadline |
| `diverged` | Headers from eight gateways, with engines of one to four threads, and two replays | Feeds through relays, books, views and pages |
| `block_order`, `cancel_missed`, `revocation` | Yes, with stops | Labels, dead-man switches, others' cancels and the 2 s of a sweep |
| `money` | Every ledger, position and isolated margin | Fees |
| `uncertified` | | 500 keys and 100 blocks a run, at the venue's word |
| `forgotten` | Every block twice more, and `verify` of the store | |
| Matching, stops, costs and cut takes | Yes | Priority by stamps |
| `wrongly_throttled`, `late` | Copies under a cautious floor, which were 1 to 24% of a run's | |
| `stalled`, and prompt verdicts | Printed. Like `late`, they fail a run only with `--timed` | |
| `reopening`, privacy, a gateway's drain | | Yes |
| One of the last four restarts unaided; an upgrade loses nothing | The scenes `struck` and `upgrade` | |

**Not covered:** `unfair`, which only the light audit's long run judges, and that was not repeated; `slow_failover`; the 2 s in which a fill can be read;
lost unsynced writes; full disks; changes of workers; restores; funding; the formulas of margin and deleveraging; tiers; several oracles.
The next release is a stand-in whose formats have not changed. Marks are only bounded, since blocks do not show them.

## What was seen

Fourteen runs reached their end, on 32 cores that builds and other venues were using, at loads of 30 to 600. They had 131 million copies,
92 million keys that ran, 41,000 stops and 360 faults. Two of three runs of `peak` carried over 300,000 a second, for 45 and 47 of their 50 s,
and the helper threads of five replicas worked. Four upgrades began on 0.3.0, and three of them went on to `finalize`.

**No acknowledged message was lost, no outcome changed, no key ran twice, and blocks and money always agreed.** No copy under its floor was
throttled without the contract's excuse. All 41 plants were caught. It saw two bugs:

- A stop that came after its entry had rested and gone unfilled was armed, and closed an older position. It is now rejected.
- A feed of margin began with a view from before its first block. That had just been found elsewhere, and is fixed.

The timed promises were **not** shown. Ten runs had late copies, stalls or slow verdicts, with up to 2% of the judged copies late, and no machine was
idle for long enough to rule out its load. Two things deserve a look on one:

- Twice, when three replicas came back on old disks and a fourth from a cut, blocks resumed and then stood still for 0.9 and 1.8 s more.
- For a moment after an outage, quiet holders were throttled at rates of 3 to 14 a second, at a ceiling of 45,000. The floor was about 4.

## Where the checker was wrong

| its objection | the truth |
|---|---|
| A triggered stop had not fired | A reduce-only stop's try leaves no record unless it fills |
| A stop outlived its position | It awaits its entry again while that rests. The manual now says so |
| A position was liquidated before its stop | It was bankrupt, so its margin allowed the stop nothing |
| A stop fired with the mark far from its trigger | The price had been past it. One whose turn is put off fires wherever the mark then is |
| An isolated position got too much margin | Initial margin holds back the distance to the settled value |
| A flooder's first copy after an outage was throttled | The contract excuses that if as much over its floor was admitted |

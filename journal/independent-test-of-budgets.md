# An independent test of budgets, early orders and the last fixes

A model that had written none of these changes tried to break them, in the simulator and on real processes. It judged them by the manual. The machine was crowded
throughout, so it judges no latency.

## Wrong answers

| what went wrong | how it was found | state |
|---|---|---|
| Two clients of one key armed cancel on disconnect while the venue stalled for 2.6 s. One then died, and its order rested for ever | Reading why an unanswered question armed the shared switch, and then on real processes at the first try | Fixed in 05fd594d. The same trial now passes |
| A confirmed read of fills lacked a block that a client had seen. The replica had just loaded a peer's snapshot, and passed the read to an indexer that was behind | One of 2,000 new simulator seeds, 31001260 on af35f341 | Fixed in f3c53f3d, with a test that does not depend on a seed |

## The simulator

| build | seeds | failures |
|---|---|---|
| af35f341 | 2,000 from 31000000 | The stale read. And in 31001066, after a cold start with three old disks, the venue's clock was 2 s behind when trading resumed, so a cancel got `KeyInFuture`. That was not traced |
| fd7f2a17 | Begun at 33000000, and stopped after 45 minutes of processor time. It did not say how many had run, but it passed 880 | One, 33000880, which is the test's mistake |

In 33000880 the test read a whole ledger, and 10 ms later a page of it, which had one more row. That row's block was sealed between the two reads, so both were right.
The test assumes that nobody trades by then. This seed draws budgets, so the fill was probably the venue's retry of a closing. That was not confirmed, and the test is not mended.

## Earlier fixes

| fix | what was tried | result |
|---|---|---|
| An archive's number never goes to a plain follower | 720 random edits of the host list in 60 venues, the first few of each by 0.5.0's `init` | Held. The same trial shows the loss on the build before the fix |
| A follower's audit waits for the open block | The missing test was written | It fails with the old behaviour planted. Reverting the fix alone no longer brings that back, since a later one covers it too |
| `finalize` was once refused just after a start | It was run within a second of each of three cold starts | Twice it was refused with a cause, such as that no replica leads, and nothing had changed. Then it succeeded |

## Budgets

Agents and an accomplice with deep pockets traded at random through the JSON API, at prices up to 9% from the mark. They used takes, resting orders, mass quotes,
stops, replaces, amendments and isolated margin, and tried every action that only an owner may send. Some accounts had two agents, and in a quarter the price slid.
Meanwhile owners deposited, withdrew, transferred and granted again. Each account's fills were then replayed against the rules in `docs/budgets.md`.

No agent passed its budget in 89 trials with 8,717 fills. 69 trials ended in a breach, and 70 ran through faults such as kills, pauses and cold starts. The last 31 were on
fd7f2a17, after the checks had been made cheaper. With the budgets left out, the trial fails at once.

Two holes came from reading the first draft, and neither was run. A loss limit now implies a total value, and the manual counts the liquidation.

- **A loss limit alone bounded nothing.** Closing within 1% of the mark is always allowed. So an agent could open twenty times the account's equity at the mark, and
  hand a fifth of the account to its accomplice by closing.
- **The stated bound left out a liquidation before the breach,** which can cost the positions' whole maintenance margin.

The passing of 24 hours was not tried on real processes. Hyperliquid's API was left to its own tests, since a link is an ordinary agent to the engine.

## The MCP server, the guide and the screen

`tidewater mcp` was driven by a small client written from `docs/mcp.md`. Each of 276 order ids was called four times, at one server or three, through killed servers,
frozen gateways and replicas, and cancel-alls. None ran twice. Malformed and clashing calls got errors that named the cause. This was before rival servers learned to give way (f01c4a59).

The guide to delegating gave the figures that it prints, up to the breach, which is as far as it was followed. With 0.5.0's command line as the agent and as a reader,
nothing broke. It calls the new rejections "newer than this client".

The screen was used in Chromium with five agents, at widths of 360, 768 and 1,440 pixels. Every figure matched the venue's. A long figure squeezed the terms to a word a
line on a tablet, only two agents fitted on a laptop, and a breach left no mark on the tab. A form that was open while the grant was narrowed elsewhere wrote the old
terms back. All four were then mended, and not tried again.

## The clients' record under faults

Clients recorded all that they sent and got, and a checker held that to the blocks. It checks the safety promises, look-ups, feeds and pages, and not `late`, `unfair` or
`stalled`. Each run had 2,000 to 3,000 messages a second for one or two minutes.

| build | conditions | result |
|---|---|---|
| 4abdc8fc, with snapshots on their own queue | A store that stalls, a snapshot every 2 s, wiped and old disks, cold starts | All held, and `verify` passed two replicas |
| Early orders, just before they landed | A roll from 0.5.0, a step back, `finalize`, and then cuts, old disks and a cold start | All held, and `verify` passed two replicas |
| The same | A pace of 1 ms, two shards, bursts over a capacity of 4,000, kills, cuts and wipes | All held, and the checker caught all of 25 planted breaches |
| fd7f2a17 | 1% of packets lost, a pace of 1 ms, bursts, kills, cuts and wipes | All held |

The checker was mended once: it took `failed` for a wrong answer where three nodes in turn were lost with a read, which the manual allows. Two runs with lost packets were
spoiled by the test's own wire, which knows no followers, relays or added workers. The changes to ordering and to gateways after fd7f2a17 were not tried.

## Changed tests, and the load generator

| change | verdict |
|---|---|
| Two tests of real processes wait for what they rely on (b850a23d) | As strict. The count of admitted quotes must now be exact, but only after the capacity has been raised |
| The Python test of pings (19c33c8b), and the still demo (639cd028) | The first follows its changed rule and adds two bounds. The second only adds a test |
| Nine scripted tests of the Rust SDK keep their gateways' listeners (05fd594d) | As strict |
| The checker decodes on a second thread, and keeps each slice's level (0831af79) | It judges the same |
| A beaten gateway stays as the spare (712ab9d6) | The times are the same. Three tests would have passed a swap before the fault, which 7a71f37e mends |
| The generator shares writes over longer turns (951ba2e3), has more threads (bd50dc19), and dials at once as the SDKs do (712ab9d6) | The schedule is the same, and every wait still counts as latency. But a busy generator now gives gateways fewer and larger writes. So a comparison across these commits measures the generator too |
| The pacer's, the copies' and the tenfold tests (bed7c749, ece2d17d), and those of early orders | They follow the changed rules, add cases and tighten bounds |
| The audit knows `Delegate` (f0911ac7) | As strict |
| The archive's first write is expected to pass (c737ac30) | **Weaker.** The bug is open, and no test shows it any more |
| The count of admitted quotes may differ after a resend or a move (fd7f2a17) | Looser, and not read independently. A copy that goes to two workers counts as the first judged it, so stalling a worker left the count 0.4% low for good. With no resend or move it must still be exact |

## Two allowances that were taken back

The test of the admitted count was changed to allow a difference after a resend or a move. A second reading found that looser than before, so the test is exact again, and the metric's drift is a known issue.
`cheat-orders` had been given a bound in `scripts/workloads`, though 0.5.0 needed none and the cause is not traced. That bound is gone too.

# Opening rules 7

## The problem

Commit af35f341 was released as 0.6.0, with rules 6 and protocol 11. The next commit, c4e69606, had been written as if 0.6.0 were still open. It put
budgets, a fix of the shares and early orders under rules 6. So its nodes would have made other blocks than 0.6.0's, in the same venue. Nothing would have
shown that: `Rules::has` ignored its argument, and rules 6 had no recordings, stored folder or pinned hash.

## The options

| option | cost | verdict |
|---|---|---|
| Raise `Rules::CURRENT` to 6, and delete the first five switches, as `crates/rules/README.md` said | The same move took over 200 files last time. A venue that 0.6.0 never finalized could not upgrade while it trades, and the live engine would lose `v5` as its judge | No |
| Freeze a copy of 0.6.0's engine | A third large copy, to keep apart what five switches keep apart | No |
| Keep `CURRENT` at 5, give each `Fix` its first rules, and pin rules 6 by recordings | One comparison for each switch, as before. 2.2 MB of recordings and 3.5 MB of folders | **Yes** |

Only the last was built. The first two are judged from the history of the earlier moves.

## What pins rules 6

All of it comes from af35f341: from its binary, or from its source with only the recorder patched in.

- **Recordings.** Its engine's tests and differential search gave 18,993 distinct runs, with 1,495,604 blocks of rules 6. The engine of c4e69606, with its three fixes moved to
  rules 7, made every one of them again. 28,070 of those blocks are kept. Withholding any one of the five switches breaks some recording.
- **A state hash**, beside that of rules 5.
- **Folders**: one stopped and one killed under load, each with a client's switch, and a backup. A fourth has a recalled payment and stop, and a forced start that is only planned.

The recordings have the real limits only. The tiny limits of the unit tests are judged under rules 5 by `v5-small`, and under later rules only against the engine itself.

## Each change of c4e69606

The diff was read for the types, the DAG, ordering, shares, workers, gateways, links, archives, configuration and the engine's rules. The engine's
changes that are only for speed, in its keys, sweeps, tables and the path for bursts, were not read line by line. The replay above and the differential test judge those.

### Blocks

| change | fate |
|---|---|
| Four actions, two records, a cause of removal and four rejections for budgets | **Rules 7**, by `GrantsHaveBudgets`. Nothing else can start a loss limit, a total or a closing, and their sections are not stored while empty |
| A supervisor may close positions | **Rules 7**, since it takes one of those actions |
| A new grant does not set leverage | **Rules 7**, by `LeverageNeedsGrant` |
| A flood of takes leaves no room | **Rules 7**, by `FloodLeavesNoRoom`. The flag is not stored |
| A grant's row has a `Role`, where it had `supervises` | Compatible. `Trader` and `Supervisor` are the bytes 0 and 1, as `false` and `true` were |
| A fill that is short removes the maker's order as a breach | Compatible. With no loss limit, only a reduce-only order fills short, and the arm before takes that |
| `is_liquidation`, where a taker with no order was one | Compatible. Only a closing has neither |
| The inlined XXH3 of fingerprints | Compatible. A test compares it with the library's at every length |
| Orders are proposed before their certificates: the sequencer, `verify`, votes and stand-ins | **Rules 7**, by `LaneKind::may_overlap`. It had been rules 6, whose voters take every proposed order to be certified, so a batch could have been lost |
| `advance_lanes` is rewritten | Compatible. For cancels and heavy lanes it gives the old tips in each case |
| Blocks' lengths, the quicker pace, the pacer and the finder of the capacity | Compatible. They are a leader's choices, and travel in each anchor |
| The sequencer says whom a seal waits for | Compatible. It is only returned, and never stored |

### Between nodes

No type of message gained a variant or a field. `Gait` became `StallReport`, with the same bytes.

| change | fate |
|---|---|
| Budgets' actions and the queries `Grants` and `OwnGrants` | **Rules 7.** A gateway refuses them before. The queries had been under rules 6 |
| A worker shows its primary the orders that arrive | Compatible. A primary of 0.6.0 filters those out, and a new one with an old worker waits for certificates |
| A throttled pull's ration is its own rate | Compatible. An old gateway ignores the ration of a pull. A new one gets a larger ration from an old worker, and that worker still decides |
| An idle gateway repeats its watermark | Compatible. It is an ordinary `Submit` with no copies |
| A primary reads its workers' `Demand` | Compatible. It always passed those on, and their bytes are the same |
| A worker says `CutOff(false)` in one more case | Compatible |
| `leader_region` adds to a replica's cost | Compatible. Each replica states its own cost. An old one adds nothing, so the leader may sit elsewhere during a roll |
| A replica still votes for 8 ms after its leader's link has closed | Compatible. It is within the rule that no vote follows a suspicion |
| The protocol's number | **12**, which follows from the rules |

### Clients and the operator

| change | fate |
|---|---|
| `grant_in_full`, and so `link` and `authorise`, asked whether rules 6 were in effect | **Mended.** Under rules 6 they would have sent a grant that is refused. The Rust SDK now asks for rules 7, with `OwnGrants` on a connection of its own |
| `grants`, `own_grants` and the MCP server, at a gateway of 0.6.0 | **Mended** by the same question. That gateway closes a connection that asks, and they now say that the upgrade is not final |
| A budget's action, sent by the binary protocol to a gateway of 0.6.0 | Left. That gateway closes the connection, and the message never runs. The manual says to use budgets only after `finalize` |
| The screen sends `may_set_leverage`, and falls back when that is invalid | Compatible. A gateway serves the screen of its own release |
| Python and TypeScript leave the new fields out unless they are set | Compatible |
| `left_per_s` in JSON's usage | Compatible. It is only added, and Python works it out. TypeScript's is undefined at a gateway of 0.6.0 |
| All three SDKs ask whether clients have their own switches | Unchanged, and still rules 6. So are confirmed reads, late throttles, workers' lists of contents, Hyperliquid's two checks and `trace`'s stalls |
| `apply`, with its delivery and TLS on the admin port | Compatible. It refuses while an old node runs, and names it |
| Gateways report the admitted and throttled totals | The sums can be wrong during a roll. That is an upgrade step |

### Files

| change | fate |
|---|---|
| `leader_region` in the cluster file | Compatible. It is a comment there, and a test has both old releases read it. 0.6.0's `init` refuses a host list that has the key |
| A busy log reserves its next file, and does not write zeros | Compatible. The file reads as zeros |
| Snapshots have their own queue, and are written past the page cache | Compatible. The bytes are the same |
| A key's file holds two keys while a delivery replaces it | Only `apply` writes that, and it refuses beside an old node |
| `up` may write a pace of 1 ms | Compatible. 0.6.0 accepts it, and the digest of the settings is the same |
| The mark `needs-rules-7` | It is written only once rules 7 are final, and 0.6.0 then exits with code 78 |

## `finalize`

A leader raises the rules by one version for each order, and 0.6.0's `verify` repeats that, so it stayed. The command checks every node against the
newest rules and then gives one order for each step. It now talks to the venue through a small trait, so that its retries have tests with no processes.

## Wrong guesses

- The first replay of all recordings had 157 runs that differed. They came from the tests that plant mistakes in the engine. With those tests left out, none differed.
- The first stored folder failed its test, as alice's position had gone. Her liquidation had come one block after her account was read, on a busy machine. The recorder now waits for it.
- The first live upgrade from 0.6.0 failed with `StaleOracle`. Its visitors had begun before the first price, which a venue of rules 5 allows and one of rules 6 does not.

## Not settled

`tests/live_upgrade` now fails if any message has no outcome during a roll or `finalize`. The venue that 0.6.0 never finalized passed that twice, at load averages of 450 and 800 on 32 cores.
The one from rules 6 failed it once at about 900, with at most two keys that expired, and passed as the load fell from 700. A key lives 10 s, so the starved machine is the likely cause, but that was not shown.

# Landing the first fixes of 0.7.0

CI had refused the work since 0.6.0 twice. That work (`94c998a8`) was still in the checkout, and was kept whole. The failing test of the dashboard waited for a counter that was exported only once it was
above zero. [A steady CI](a-steady-ci.md) and [opening rules 7](opening-rules-7.md) say what else changed around it.

## What was fixed

Each bug has its entry in [the list](bugs/README.md). They are in the runbook's forced starts, in `verify` and `backup`, in the three SDKs, the Hyperliquid bridge and the screen, in flow control on longer routes, and in failover.

Models that had not written the code then tested it.

| test | found | left open |
|---|---|---|
| Budgets and the MCP server | 12 | none |
| `apply` and the oracle | 10 | none |
| The record under faults: 783,719 copies and 198 faults, with no safety promise broken | 1 | A retry can be throttled |
| The fixes of the engine and of forced starts | 5 | A lost replica does not compare the funding and stops of later seals |
| The fixes of the clients | 6 | Two, which the fixes themselves caused: `execute_all` after a refreshed cancel-all, and the bridge's `"a": true` by order id |
| The fixes of the links | 1 | Slight loss after a route has grown. The code before was worse there |

The mends of those last finds had no independent test, and not all of their new tests were seen to fail. Nobody tried to break the fixes of `apply`, the oracle, the MCP server, failover or the screen.

## What it cost

- The bridge's modify by client id, and of a bracket, waits for one more confirmation.
- At 1% loss a burst's p99 was a tenth to a quarter longer in three pairs of runs. Behind 100 Mbit/s and 200 ms of buffer, quiet cancels' p99 rose from 262 to 443 ms ([whose delay](whose-delay.md)).
- `execute_all` refuses orders after `retry_for`. A forced start may wait for `--discard`. A backup replays 20 s more.
- What the SDKs' fixes cost a cancel was not measured.

## What to distrust

- The last run of CI's checks passed the linters, all 1,245 searches, and 1,608 of the 1,609 other tests. In `a_plan_waits_for_its_survivors_can_be_mended_and_is_used_once`, lost replicas were ahead of the survivor by chance, and
  rightly waited for the operator. That test and two like it now give `--discard`, which no independent reader has judged. After that only the tests of forced starts and clippy ran again.
- Few of the new tests of real processes ran 20 times under stalls: those of harm and counters, three of the SDKs, and five of `apply` and the oracle. Of the forced starts' tests, three passed 20 runs, and two passed 19 and 8 before the time for them ran out. The live upgrade, the MCP server, the screen and
  the recall had none. The machine was overloaded for most of that time.
- Under that load the live upgrade once had a failed message, and the screen once lacked its "Connect" button. Neither was traced. `senders_turn_from_a_deaf_gateway` fails under stalls, and an independent reader advised against easing it.
- That reader found these tests looser than before: the counters' page, which may be wrong in some rounds; the clone's link, at 30 s; the heavy queue, which has no case of a queue on far links alone; and the overflow of a chain.
- Three added seeds in `narrow.rs` are called known issues, but pass within a wider bound. They should fail at the story's own limits.
- The stories of floods at 100 Mbit/s pass or fail by very small changes of timing. They give one verdict for the same code, but little evidence about a change.
- About 45 known issues have no test. `CancelChains` and `FenceLabel` are not in the reference model, the differential test or the simulator.

## What failed, or was not begun

Pausing the copies on a policed uplink did not help (`pausing-copies.patch`). The rare seeds of [the weakened tests](tests-changed-for-rules-6.md) were not restored. The redesign of the overload was not begun, and nothing ran on separate machines.

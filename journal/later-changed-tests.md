# Tests that changed with the later fixes of 0.5.0

**Judged by** a model that had written neither the tests nor the changes, from the diffs. It ran nothing, and read few of the new tests.
No workload changed, and nor did `docs/promises.md`.

It read from d8cbd627 to 9c34a0c4.

## Looser, without good cause

One, which has been put back: for a few commits `scripts/workloads` bounded no stall's length by default. It has its 1 s again.

## Looser, for a cause

| change | remark |
|---|---|
| `scripts/workloads` expects `fault-no-quorum` to stall once, for up to 800 ms | Its start passed only by the allowance that went. The bound is twice what was seen. The script does not check that the stall is the start's |
| It expects `rolling-restart` to miss its p99 in up to 8 seconds, by up to 100 ms | The issue was known, and failed the script. The workload is unchanged, and `bench` still exits 1. Three seconds and 54 ms were seen |
| The monitor no longer has to disregard three strays beside a venue that has stopped | The four may be empty or old, and hid three survivors. But a stray is believed again while there is no quorum, and no test is expected to fail for that |

## The test was wrong, and its replacement is right

| change | why |
|---|---|
| The search judges the rest of a bankrupt position, which closes at the mark, as a deal of its own | Three deals round three times. The first two have two lots of slack as before, and the third has one. A deal that is all at the mark is judged whole, as before |
| The model asks of one position alone whether it is about to rebound | The manual says that the account waits if pending prices win back some of its loss. The account as a whole must still gain |
| The model charges a fill the millionth that it rounds up, sweeps a removed oracle's orders, tries a covered stop again, and lets a supervisor's revocation win a tie | They follow four fixes of rules 5, and records are still compared exactly |
| The audit allows a fee of one millionth more | Only if the two fees add up to just that, and the positions show that this side gains it. It has no plant of its own: a millionth on a fill that does not round up would test it |
| `released::command_lines` asks `status` again while a node waits for a leader | It tests a release's words, with no fault, and nothing promises that a starved host has no election. No other command or answer is retried, and every word and the exit code are still demanded. It now bears a venue with no leader for up to 120 s: 10 s would do |
| The tests of a cloid that both exits of a pair kept are gone | That fix was replaced before any release. The new tests demand that one cancel ends both, and that no modify ends the second |
| The simulator tells a primary its epoch after the start too | A real node does so in each turn of its loop |

## As strict, or stricter

| change | remark |
|---|---|
| `stalled` counts a cold start from when its processes run | Stricter. The plants that went were of the allowance that went |
| Three tests of cold starts are now expected to fail | They passed only by that allowance. The same seeds run, and a stall beyond it, or any other breach, still fails them |
| A random seed passes with such a stall | As strict: the bound is the old allowance, term for term, and lateness is excused for less time. So a seed that passes may have broken `stalled`, and only its report says so |
| `scripts/workloads` bounds a stall at 1 s, or 1.5 s in `fault-kill-all`, and `cheat-wake` must pass | Stricter |
| The audit prints a cold start's stall as `stalled_start`, which fails no run | Stricter. It has a plant, and the bound of 1 s still fails a run |
| The twins have ten more tiny limits, links, stops, reused keys and restores | Stricter. Each seed now plays other traffic, and few run 100 blocks with no restore |
| After a restore the lean twin may name fewer duplicates | They were not compared at all before |
| `an_order_that_has_ended_…` lifts the budget for expiries | It never reached the old one |
| The rounding's and the late gateway's known issues now pass | The same seeds, and three more for the gateway |
| The strays' known issue is split | One to five must now pass. Six were not tried before |
| The test of restores from old copies also puts the operator's folder back | Else the new note of epochs would pass it for nothing |
| The tests of a group's one cloid | As they were, but that a label which is not the cloid counts as none. ccxt's also cancels by it |
| Bounds on the flood that workers cannot read; the store's wait; a restored twin's hash; blocks every 250 ms beside a hung leader; old notes of epochs | Stricter |
| The rigs, the searches' threads, `has_a_quorum`, moved helpers and renamed tests | The same assertions |

## The audit's check of reopenings

It moved from `timing.py` to `outages.py`, and was read from 0e7f5e17 on. Nothing else in `timing.py` changed.

| change | verdict |
|---|---|
| An outage's limit is the lesser of the audit's and the one that the venue logged | Stricter. A slow venue that also logs a high limit still passes, though the contract counts only delay that a workload adds. So it did before |
| A reopening is allowed after an outage that the venue timed, if clients waited for half of it | The test was wrong: the contract demands one when a shard's cancels get no certificate, though blocks go on. The proof is weak, since any waits that add up to 0.5 s in 4 s allow 2 s. It is held to 1 s, and not to the logged limit |
| Such an outage does not *demand* a reopening | As before. One line would close it: raise `until` too, where the logged wait is over the logged limit |
| The plant for a reopening that lasts too long | Exact at 60 s. No plant now has one that outlasts "as long again", or that rejects a post-only order |
| `stalled` | It is in `service.py`, which leaves out every gap that touches a lost quorum. A cold start is now reported apart. No other return of a quorum is judged, which is looser than the contract |

## Claims that nothing can be done

Several show only that a fix would cost speed or change a format. That is a cost to record, and no proof. These verdicts are of the claims as first
written. The entries of the stop, the payment, the cursor, the chain, the switch and the market stop now name the fixes that are left.

| claim | verdict |
|---|---|
| No rule both spares a slip and keeps up with a slide | **Holds**, on the premise that it states. The two tests have the same prices until 1.6 s |
| A stale loser can hand a friend a part of its margin | **Holds**, if an honest stop must be able to cross a spread. Only the size is open |
| A stale short is covered to ten times its mark | **A choice, as it says.** No figure covers every price. Letting such an account only close would, at the cost that it names |
| Another gateway can say `unknownOid` of an unanswered order | **Holds.** The order may not have reached any gateway |
| No rule can spare a stop that came to rest under rules 4 | **Holds for the engine alone.** But by default every block is kept for ever. `finalize` could read them, and name the stops that wait or rest in a message. Only one that was both placed and fired in the last moments would be missed |
| A payment of rules 4 with an unseen character is paid again | **A fix is left**, and the entry names it. A smaller one needs no text: refuse a deposit with the account and amount of one of rules 4 until the operator confirms it. The monthly customer is then credited with one more word |
| A fill's cursor cannot tell rivals apart | **Not proved.** It shows that no fix keeps all of 0.4.0's formats. Places that start at a number drawn from the history, in epochs begun after `finalize`, would protect every client, and cost 0.4.0's `trace`. A longer cursor would protect the new SDKs, and break nothing |
| Another client misreads the cancel of a chain | **A fix is left**, and the entry names it: send the caller's part last. It costs a commit, and only where a cancel has several parts |
| Two clients of one key share a switch | **Not proved.** The engine need not tell their orders apart. Let each client's switch carry a number, and sweep the sender when any is due. The living client then loses its quotes too, and a dead one's never stay. It costs a field |
| A connection that is open elsewhere reads the past | **A fix was built and taken out** for its speed alone. The manual does not promise such a read, so it stands only if that is no wrong answer. The README lists it as one |
| A market stop within a basis point cannot slip | **Not proved.** The finer limit need not be in the order's price. The stop could carry it in a field of its own under rules 5, beside basis points that are rounded up |
| Six undated strays take the seventh | **Holds** for a rule that needs no person. The seventh could wait for the operator, as it now does with four or five |

# Seven checks that were said to have been loosened

**Found by** a reading of the project's history. **Judged by** a model that had written neither the checks nor the
changes, from the code and `git log -S`. It ran nothing, and changed no check. Lines are those of `9566f8f`.

The rule is that a check may be eased only if it was wrong, and that what replaces it must be as strict as the contract.
The easings below of `slow_failover`, of the store's outages and of the inner relay have since been [put back](checks-put-back.md).

| check | was easing it justified? | today | to put back |
|---|---|---|---|
| A gateway's silence, 6 s | No | Put back in `e677754` | Nothing |
| 750 ms for restarted primaries | It was a narrowing, but of something that the contract lacks | [Replaced by the exact check](bugs/ordering/restart-had-750-ms-more.md) | Nothing |
| A slow disk counted four times | No | Put back in `e879f73` | Nothing |
| Resent keys left out of `priority` | The check was wrong, but too much went | Replaced in `04c0027` | Nothing |
| A cold start's blocks as outage | No | Put back in `bd97331` | Nothing |
| `Unavailable` for `TooOld` | Yes | Stricter than before | Nothing |
| A delay ends with its last packet | Yes | As strict as the contract | Nothing |

## A gateway's silence

The contract says that a venue that cannot serve says so promptly, and the manual gives 2 s for a first verdict.
`4cba74e` let the gateway's property test wait 6 s once the venue had been slow, and `c480615` widened what counted as
slow. The test was right, and the gateway was wrong. `e677754` fixed the gateway and removed the exception:
`crates/core/gateway/tests/gateway/properties.rs:16` and `:141` hold every copy to 2 s.

The 6 s in `audit/checks/service.py:22` is another bound, on the wait after an ack. `fae3e95` added it where there had
been none, and cut the first verdict's bound from 3 s to 2.

## Restarted primaries

Release 0.1.0 allowed 750 ms more for any failed primary. `4ac09fc` kept that only for the end of a lost quorum, and
`85d9b67` only where primaries end it by restarting (`crates/testing/check/src/headers.rs:15` and `:82`). A failure that
leaves a quorum gets nothing, as the contract demands. `crates/testing/check/tests/planted/service.rs:210` and `:222`
to `:224` pin those cases.

Some allowance is right. `stalled` holds with a quorum of replicas that are caught up, and a run's record says only when
their processes were started. But 750 ms is not in the contract, and it errs both ways. A venue that catches up in 100 ms
may then make no block for 900, and pass. One that needs over 1 s to load its snapshots fails. An exact check would
record when the fourth primary says that it has caught up, and allow the usual gap from then. The bound of 1 s on the
whole start should stay beside it, since the manual promises that and a node's own word could otherwise excuse anything.
The allowance must not be raised to make `fault-kill-all` pass. It has since been
[replaced by that check](bugs/ordering/restart-had-750-ms-more.md).

## A slow disk in the simulator

`985296e` told the checker that a slow disk adds four times its delay to the round trip. The checker multiplies by four
again, so it allowed gaps of sixteen delays where the contract allows four. Nothing justified that. `e879f73` counts it
once (`crates/testing/sim/src/nemesis/sick.rs:145`, and `nemesis/mod.rs:315`), as `bench` does
(`crates/testing/bench/src/facts.rs:116`).

The venue did not always meet the true bound, so for a time the random seeds never killed the leader while disks were slow.
The takeover was fixed in `1aea60d9`, and they kill it again.

The factor of five at `sick.rs:94` is no such easing. That ambush really adds the delay in each direction, and up to two
more in each for a lump. The checker is told the worst case, and judges no service promise there.

## Resent keys in the audit's `priority`

A key can have a stamp for each copy, and its certificate shows only one. So the check was wrong to hold a key to that
stamp. `2c895ba` answered by leaving out keys that a gateway had sent twice, as those that a client had sent twice already
were. None of them could then fail.

`04c0027` judges them again (`audit/checks/timing.py:47` to `:53`). Such a key's stamp may count as earlier by the time
from its first send to its first ack. No copy can have arrived before the one, and the certified copy arrived before the
other, so the bound is sound. A resent key that jumps the queue by less than that still passes, and by up to 10 s if it
was never acknowledged. A client's record cannot tell more, unless certificates come to show every stamp.

## A cold start's blocks

The contract ties a reopening to a gap between blocks. The venue sealed blocks during a cold start and counted them as
part of the outage. The checker allowed that, and `7912e89` allowed more. In `99a99a8` the audit allowed `Reopening` for
the whole of any such fault, and as long again. Both checks had been bent to the venue.

`bd97331` makes no block in a cold start, and removed both allowances. `crates/testing/check/src/chain/reopening.rs:123`
to `:133` and `audit/checks/timing.py:109` now go by the gap between two blocks alone.

One small leniency remains. At `reopening.rs:131` a reopening is allowed after any gap of over 1 s, also one within
`stalled`'s limit, where the contract calls for none. That can arise only with round trips of over 250 ms.

## `Unavailable` for `TooOld`

Three of the executor's tests expected `TooOld` for a fate whose file was missing or damaged. That answer is final, and
`forgotten` rules it out for history that peers still hold, so the tests pinned a bug. `32c9f5e` fixed it, and they now
demand `Unavailable` and nothing else in its place (`crates/core/executor/tests/executor/history.rs:66`, `:87` and
`:135`).

"Unavailable for ever" would not pass: the test at `:87` goes on to demand that the gap is filled, and `:117` and `:118`
that a look-up is never `TooOld` meanwhile and ends with the outcome. `:258` demands `TooOld` where history was discarded.

## The end of a delay

`sick-slow` broke `stalled` just as its delay was lifted, and `447201f` then moved the fault's end later by one delay
(`crates/testing/bench/src/local/faults.rs:111`). The contract counts the delay that a workload adds, and the workload is
still adding it then: a packet keeps the due time that it was given (`crates/io/net/src/emulation.rs:55`), those behind it
wait, and a sync that has begun sleeps to its end (`crates/io/store/src/real.rs:206`). With 300 ms added, no venue can
promise a block within 250 ms of that moment. So the check was wrong.

One delay is the longest that anything can still be held, so the new end is no later than it must be. The second that is
excused on each side of it moves with it, and does not grow. The simulator needs no such tail, since its lag lets go of all
that it holds as it ends (`crates/testing/sim/src/network.rs:90`).

## A gateway's trials, and its door

`a_venue_that_stays_slower…` was given longer blocks and three times the copies. It is as it was, and
[the gateway meets it](bugs/ordering/slow-region-kept.md).

`a_caller_is_closed…` had its gateway moved from 100 ms to 600 s behind. The old test was wrong: a gateway that greets
nobody at 100 ms lets one client keep all others out. But nothing then pinned the door at 100 ms.
`a_gateway_that_stays_behind_greets_one_caller…` now does: one handshake in each wait, the rarest address first, and the
rest closed with none. It was seen to fail with callers taken in order of arrival.

## The money search

An independent review, by a model that had not written it, found that `a1c8439` let `check_pledges` allow the whole swing
since a market's last fill, and `check_relief` trust the engine's new pledges. Its scenario for wobbles had been narrowed to
one market after it failed, and the expected failure for several would have hidden other failures.

Those pledges are [gone](bugs/money/path-of-prices-in-a-halt.md). `check_pledges` again allows only a block's own move, and bounds
a pledge by its deficit. `check_relief` excuses no gains, and counts only pledges that are bounded in that way. All halted
markets swing again, in an ordinary test that compares every account with one jump.

A later review found two more. `check_giving_back` was met by any fall of what is owed. It now demands the whole spare amount, and was
seen to fail against an engine that gives back half. The comparison with one jump allowed each account a tick on all open lots, which hid
seed 78,468. It now allows nothing. Since [nobody is spared](bugs/money/rebound-repays-another-market.md), every pledge is paid as it is made,
so the checks of unpaid ones are gone and no pledge counts towards solvency.

## The finder's use of the executors

`assert_settled` asked for over 95% of the executors' speed, and now asks for over 88%. The capacity is
[held a tenth below that speed](bugs/admission/full-machines-had-no-slack.md) on purpose. The contract's floor is 80%.

## Margins after an upgrade

The upgrade tests compare an account with what the release said. They already took out an hour's funding from its balance,
and now take out exactly what a frozen market holds back for that funding from its margins.

## The browser's retry

Its test waited for `"duplicate":true`, and failed once on a loaded machine with the first copy's outcome and `false`. That flag
says only that a copy used no share, and one that reaches another worker does use some. The test now demands that the page
sent one and the same message again after each fault, and still counts the open orders.

## A planted amendment

The audit once missed the violation that it plants in an amendment. The plant took a sender's last resting order, and did not
ask whether the order that it was made to amend had traded by then. It now does. No check changed.

## A level's dead orders

A later independent review, by reading, found that the audit let a level's size lie anywhere between its living orders and
those plus its dead. It would not have seen a dead order's size come back. Now the dead that a level shows may grow only by
those that the block kills. A planted fault brings one back, which the old check passes.

They may still leave at any time before their records. The contract allows that, and a liquidation can pass them with no record.

## Tests that were replaced because they failed a correct venue

A model that had written none of these changes reviewed them. It found that each old test was wrong.

| change | the reviewer: as strict? | since then |
|---|---|---|
| `6731c5ef`: the audit [caps a stamp at its commit](bugs/testing/audit-trusted-a-stamp-past-its-commit.md) | No. An order that was held up before its gateway, and served by when it was sent, passed. The plant moved the send too, which hid that | The cap of a key with one copy is no earlier than the seal before its block. A new plant leaves the send alone, and the loose check misses it |
| `f8ffaa85`: the audit's slack for retries | Nearly. It counted copies that were sent after the outcome | A copy that came after the outcome's block gives no slack |
| `873ca735`: a retry over HTTP | No. One `duplicate` in ten retries was enough | Some order's first five retries must all be duplicates, before its deadline |
| `21c68e8e`: a gateway that starts in an outage | Nearly. Its own clock had been given the venue's time | Its clock is 7 s slow, so the test tells the two apart |
| `d909ba00`: clients leave a limping gateway | Nearly. Nothing requires them to hang up | Unchanged |
| `873ca735` and `38bc3723`: waits for fetched blocks, hosts and ports | Yes | |
| `01d84c20` and `f0f6670e`: served epochs, and the log | Stricter, and yes | |

On one record of 507 certified orders, those with over 2 ms of slack fell from 254 to 215.

## From 0.3.0 to 0.4.0

**Judged by** a model that had written none of these changes, from the diffs. It ran what is said below to have been run, and
nothing else. The new wording of fairness has [its own reading](fairness-wording.md#an-independent-reading).

### Limits that were raised, and workloads that were changed

| change | was the old one wrong? | is the new one as strict? |
|---|---|---|
| The checker gives a whole cold start ten round trips, if that is over 1 s | Yes. The limit is the manual's, and no start on `global` can meet it | It changes only `global`, and not the contract's gap. **Run:** the six seeds pass with eight and fail with seven. No test pinned the ten, and one now does |
| The money search's drift in a halt steps every 1,100 ms, not 550 | **No.** Its premise changed, but the faster drift is a real case that got worse, and was left with no test | **Mended.** **Run:** at 550 ms, 5 of 4,000 seeds break the old bound, and none breaks it with one step more. Both speeds are now searched |
| A crash of 40,000 accounts may make 4,096 fills in a block, not 2,048 | No, but its subject changed: a deficit is now dealt to many | No. The engine's budget of 8,192 steps is the same, and so is the bound on blocks. The most seen is said to be 3,362. Nobody has timed such a block |
| "Deleveraging takes more than a deficit" excuses a ring's dust | Yes, for a closed ring | **Not quite.** See below |
| `reopening` allows a rejection with no gap between blocks | Yes: the contract now says so | Stricter about fills, and **looser** about length. See below |
| After slow disks recover, the first gap may be 250 ms and not 200, if a seal had just been written | Yes: 200 was nobody's promise, and failed on any reshuffle | As strict as the contract |
| The audit's possible marks are the prices of 1.1 s, by blocks or by keys, not the last three | Yes: that is the new rule for marks | As strict under that rule |
| `liquidation_hands_no_profit…` has 1,000 more lots, and an outsider's 500 is shared by two | Yes: dealing in proportion | Yes. The amounts are as exact |
| Hosts are numbered `[7, 1, … 6]` in `machines_that_get_each_others_addresses…` | Yes: `init` no longer guesses that numbering | Yes. It is the same venue, and the same verdict |
| The upgrade tests hold no funding back in a market with no open interest | Yes: no rules freeze such a market | Yes. It is still exact |
| The witness asks no outage of a block of older rules, and no proof of a batch from before the run | Only the new story of an upgrade has either, and it could not meet them | Every other story is judged as before |
| `trace` may count a throttled copy twice | No | [Put back to once](bugs/operating/unknowns-shown-as-values.md) |
| JSON's round trip expects `FullMarkets` and `FullTickers` | Yes, as for labelled orders | The reader made this change itself, so this is no independent verdict |

### Tests that went with their subject

| tests | verdict |
|---|---|
| The live engine's tests of rules 2 | Justified. The frozen source is pinned by its hash and by recordings. What can still change is the import, which `from_rules_3` compares with the frozen engine. The search's only proof that it could fail went too, and `search::plants` replaces it. Those falsify records and not the engine, so they prove less of its scenarios |
| The search's crashes across an upgrade, and four cases of deficits that wait across one | Their subject is gone only in part: money in distress now crosses the import from rules 3. Recorded states do, and so do half the seeds of `money::extremes`, but not the search's gangs |
| The guess of a hash under rules 2 | Justified, and stricter: no replica may make the block |
| Set-backs under today's rules, and `certify_across_a_set_back` | Justified. Those that old data can hold run under rules 3, and are then imported |
| The inferences of `enrol` and `init`; withdrawals by number; 0.1.0's protocol; Hyperliquid's paging and rounded prices | Justified. Each new test asserts the refusal or the exact answer |
| A second drill in the store; a short list of candles; a subscription in an outage | The old ones demanded the wrong answer. The new ones are stricter |
| Known issues that became limits: three of money, two of archives under rules 2, a removed gateway's key, an unanswered order | Each now asserts exact figures or the remedy |
| The model check tries only an incarnation's last vote | Sound: a later vote of one term says all that an earlier one does |

## The engine's ledger, strikes and failover

**Judged by** a model that had written none of these changes, from the diffs since `e60b3ddb`. It ran none of the tests.

### Tests that were right, and now fail

The admission tests have the engine's ledger behind their workers, which makes them truer. Six that passed with workers alone
then failed, and became known issues. None of them was wrong: **each is a regression**, and must pass again.

| test | now |
|---|---|
| Short pulses through every replica get an equal share | A steady holder gets just over 110% |
| Costly takes are fair when seals are slow | 1.16 shares |
| A stall of over 200 ms is made up | Under 90% of the capacity. A test asks 85% around 300 ms and 75% around 500, which would pass if nothing were made up |
| A signal leaves no capacity unused | Under 90%, from 50 to 200 ms into it |
| A stall inside an overloaded venue throttles nobody under the level | A served holder is throttled |
| Random venues, seeds 3 and 5 | 88 to 90% of the capacity |

The figures are their author's. Only the stall of over 200 ms and the signal have any lower bound, so the rest could get worse
unseen. The stall inside an overloaded venue stops at its first length, so its two longer ones no longer run.

### Checks that were changed

| change | was the old one wrong? | is the new one as strict? |
|---|---|---|
| "Liquidation is late" spares an account that is solvent at the pending prices | Yes: it demanded the closing that gave a hedger's leg away | Yes, under the new rule. Its oracle is never silent, so only `money::pending` tests that a silence ends the wait. The checks of who pays are unchanged |
| The audit's possible marks include prices made under 1 s before the newest, by their keys | Yes: the engine now remembers just those | Yes. With no delay it is the old 1.1 s |
| A signal is held to capacity: the lower bound moved from 50–200 ms to 0–200 and 150–190 | **No** | No: the first 50 ms hid a dip. **Put back**, as the known issue above |
| A debt of batches needs one of seven to run, not all | Yes: the engine refuses the others | No. **Mended:** workers must pass all seven. The engine is given none, so its own debt is not tested there |
| The pacer's three tests | Two tested laws that are gone. `steady_load_is_not` guarded a [real collapse](second-stage.md), in which long seals were taken for a queue | No: the new model had no seals. **Put back**, nearly. Its blocks have a fixed length, so holding cannot lengthen them, as it did in the collapse |
| Under heavy load every read of the past is answered | Yes: it demanded the failures | Stricter about load. But a backlog still makes the index lag, and that was left with no test. **Put back** |
| The two other tests of the archive under heavy load | Yes: they demanded the deferral | Stricter |
| The admission tests excuse two kinds of throttle within the floor | Yes: the contract now does | As strict as the contract |
| Tests of bills use takes, which can be cut, in place of cancels | Yes: no cancel costs 16,000 | Nearly. No test now floods with cancels or exits that cost a few hundred |
| A gateway that limps is a fault for its own clients | Yes: the contract now says so | **Looser than the contract**, which excuses only a gateway that is slow by the rule. The checker excuses any limp |
| Struck replicas are no quorum, and the simulator destroys at most one replica where there may be a strike | Yes: that is the strike's published price | The checker follows the price, and excuses less after a restart among four. The simulator also spares the seeds that could strike and have not |
| The witness takes no commit for proof of service while only three are caught up | Yes: makers could not cancel then | Yes, elsewhere |
| In a seed that changes the shards, a node may halt as superseded | Yes, for a worker whose shard comes back | **No.** It excuses every node |
| The simulator's random refusals are exempt from `wrongly_throttled`, and left out of seeds that judge service | They are new, and are no real verdicts | Safety is judged in full. The lateness that they found is a known issue |
| The reference model is told which copies were refused, and where takes were cut | It has no ledger | The other seeds are as many as before. It cannot judge a verdict itself, and no longer compares a rejected ladder's `cancels_only` |
| A third sweep's `pending` is 500, not 31,500 | No, but the rule changed: it counts only its own scope's dead | Yes, under that rule. Clients can see the change |
| A limping gateway is timed on four seeds, not one | One seed did not always show the known issue | Stricter for the test that must pass |
| No seed draws a change of shards in an overload on `global` | It is new | It fails `unfair` there, and is a known issue |
| Groups that only take now fail over | Yes: the SDKs do | Yes. Their figures under faults do not compare with older ones |
| `slow_failover`, which is new | | It allows 1% to be slower, and judges only the loss of one whole region |
| The model's `heals` allows another election after a strike | Yes | Nearly. It allows one for each return, where its comment says two in all |

### Tests that went with their subject

| tests | verdict |
|---|---|
| Costly takes wait for their turn | Justified: cuts replace turns. But "delays only its own holder" went too, and [was then broken](the-ledger.md) by closing orders that open interest rejects. That case now has a test |
| `restore --shards`, and `init`'s refusal of another number | Justified. The new tests do not check that a wiped replica fetches the history from before the change |
| Rechecks of every key; details sent to each gateway that attaches; trials that run; `clear_some_on` | Justified. Each new test asserts as much of what replaced it |
| Known issues that became ordinary tests | As strict or stricter. That of a stall on a holder's own link passes only by the contract's new wording |

## The forecast, spans, stops and isolated margin

**Judged by** a model that had written none of these changes, from the diffs between `02e2a7cc` and `6fbd9c38`. It ran none of the
tests, and did not review the reference model's new rules. No existing workload or check of the audit changed, and no test lost a seed.

| change | justified? | is the new one as strict? |
|---|---|---|
| Costly takes in flight may get 1.17 floors, 2,269, where the known issue asked for 2,200 | Yes: the contract now does | Nearly. It adds a lower bound and counts cut takes, but grants the 1.17 without working out which copies pass test 1 |
| Eleven other known issues of fairness became ordinary tests, the stall of 300 ms among them | Yes | Stricter. Seed 3 is still a known issue, and now admits too much where it admitted too little |
| Bills no longer make a holder heavy | Yes: workers get no bills | The assertion went with its subject |
| The capacity tests' executor works only for copies that ran | Partly: a refusal is cheap | A little kinder. The real engine does work for a refusal |
| The store's tests shed blocks by spans, in place of a limit | Yes | Yes. The limit's path has a test of its own |
| Reads of discarded blocks are tested with no store | Yes: with one they must now be whole | Stricter, with `stored.rs`. The hint of `export` in `status` is no longer checked there |
| The money search does not count a rebate from the outsider's own fee as the gang's gain | Yes: the outsider chose to pay it | Yes. It is capped at that fill's fee |
| A fill may cost an isolated position the margin that it brings | Yes: that adds to no deficit | Yes. Cross positions are judged as before |
| The search withdraws what the engine says it may | Yes | Yes: the reference model works that figure out by itself |
| The reference model is told which opening stops fired, at capacities under 1,000 | It has no ledger | Closing stops, and all others, are judged in full |
| The comparison with the model leaves out liquidation prices | They are new | It was too loose, since only longs tested them. **Mended:** shorts do too, though still in a few cases |
| The checker lets a supervisor cancel | Yes | No: it passed a supervisor's cancel by key that succeeded while the order rested. **Mended**, with a planted test |
| A stop's fill is never stale | **No:** the contract goes by when the taker was sent | No, for a stop that was sent after the cancel. **Put back** |
| A cut is not charged to a retry that was sent after its client saw the key's block | Yes: an earlier copy ran | Yes. That copy is still judged, as a planted test shows |
| The simulator reads old blocks from the store | It is new | It accepted `EpochEnded` for any block after a new epoch. **Mended** |
| A simulated node may halt as too old | Yes | Yes: only an old release, and only after `finalize` |
| A book's first snapshot comes one block later | Yes: the protocol names no height | Yes |
| `bench` gives no stale fills by arrival beyond 400 million entries | It is a figure, and no promise | The count by sending is still given |
| The tests that stops and `updateLeverage` are not offered went, and the lean path's twin moved | Yes | Yes. The twin has the same assertions, and more traffic |

## A retried cut, the store's outages and a stop's size

**Judged by** a model that had written none of these changes, from `29c1caa6` and the diffs between `6fbd9c38` and `5beadd9e`.
It ran nothing.

| change | was the old one wrong? | is the new one as strict? |
|---|---|---|
| A cut is not charged to a retry sent after its block was seen | Yes: one cut counted as two | Nearly. The planted test pins the copy that ran. But if that copy ends in doubt with no ack, no copy is judged for the cut. And, as before, a retry that counts as admitted is billed the key's whole cost again (`Offers::read`), which could excuse a wrong throttle near it |
| Seeds that judge service end the store's outages before old keys are retried (seed 221) | In principle: the keys are past their deadlines, and a read that needs the store may say `unavailable`. **But that is not shown to be what failed seed 221**, which the change's author could not reproduce | Nearly. It removes the fault, where excusing that one reply would do. Outages still cover all trading, and old keys too in the other 43 seeds of 50. The contract's list of excuses does not name the store |
| The last reads of the past heal the store at once, not within 400 ms | No: they share the new function | Yes |
| After a fill, a whole-position stop has what the fill left | Yes: it demanded 0, against `firing.rs` and `docs/trading.md` | Yes: a cancel must still match exactly. **Still wrong under a grant's `max_order_value`:** the engine subtracts the fill from the whole size, and the checker from the capped piece, so a right cancel would fail. No simulated grant has that limit, and no planted test has a stop that waits again. **Since mended** by `Fired`'s `withheld`, with such a test |
| `failover = false` for the group at gateway 4 in `tests/bench/keys.rs` | Yes: it demanded one gateway of a group that may rightly use two | Yes. The assertion is unchanged, and the other two groups that it judges were already so. It no longer notices a needless failover, which was not its subject |
| The planted `RunWhatWasRefused` turns the lean path off | Yes: that path went around the plant | Yes, though the plant proves nothing of the lean path |
| `is_multiple_of` in `spans.rs`; the command line is unoptimised in tests | No check changed | Yes |

## Flaky tests, a stop that its grant cut, and the simulator's executors

**Judged by** a model that had written none of these changes, from their diffs. It ran nothing.

| change | was the old one wrong? | is the new one as strict? |
|---|---|---|
| `b326c4a5`: a modify that misses now always has the smaller of two nonces | Yes: their order depended on whether signing took a millisecond, and the last assertion needs this one | Yes. No assertion changed, and both nonces are still older than the order, which is its subject |
| `b326c4a5`, `6f59a82c`: generators get 60 s to be ready, not 8 and 6 | Yes: that timed the machine, and no promise | Yes |
| `41376e62`: after an upgrade, a sale that gets `Reopening` is tried again | Yes: any gap of over 1 s begins a new reopening | Nearly. It would now pass if `reopen` did nothing after an upgrade, provided that the reopening ran out before the test's patience |
| `2f2dcbe9`: the checker adds `withheld` to what a stop has left | Yes: it failed a right cancel | Yes for a stop with a size, which still bounds it. For a whole position it takes `withheld` at the engine's word, as it took the size. The planted test fails a wrong cancel of both kinds |
| `3202f92b`: a simulated executor's messages leave when its work ends | Yes: they spoke of work that was not done | Stricter, and the same where work is free |
| `3202f92b`: the witness acknowledges a block of over 256 KiB at once | No check changed | Yes: it only reads sooner |
| The second failure in one block and the lone limping gateway are no longer expected to fail | Yes, now that both are fixed | Stricter. Their limits are the same. The first has two more timings, and demands that six blocks of 36 last that long, so the old timing alone may no longer be reached |
| After `finalize`, the simulator takes a root relay back where it drew an inner one | Only if the manual exempts inner relays, which link to no replica | **No.** It removes the case: nothing tries an inner relay that is on the old release after `finalize` |
| CI keeps its venues on tmpfs, and runs the searches and the tests of 8,192 strangers apart | They failed for the machine's stalls | The same tests and assertions run, and both passes decide the result. But a sync then takes no time, so real processes meet fewer races with a disk |

## Still too loose

- After any loss of a quorum, the checker allows a reopening about 2.25 s longer than the outage. It used to allow only the gap
  between blocks. The audit allows until 1.5 s after every node is ready, and as long again. Only the simulator's witness is tighter.
- If a block is dated within two of `stalled`'s limits of the last that clients saw before a cold start, it may be from either
  side. The checker then demands 2 s only from that last one. That check is new, so nothing was lost.
- The search forgets at the end of each block who took more than a deficit from a ring's member, and checks that it kept none
  only if no account is negative by then. An account that has once been bankrupt counts as such a member for good.
- The audit's `priority` excuses a stamp back to its send plus the usual delay, within the block that committed it, or without
  that limit if the key had several copies. Before `6731c5ef` it did not. Certificates do not show the time of a commit. The
  reviewer would excuse it only near a pause, but a loaded machine pauses a primary at times that no record shows.
- The test over HTTP tries new orders until one has only duplicates, so it would pass a venue that charged for some retries.
  The reviewer would tie each `"duplicate":false` to a count of the gateway's. But no metric counts the copies that go to a
  worker on trial, or those that a probe or another executor's late notice settles.
- A client may keep a limping gateway as its spare, so the tests accept 2.7 s of trading without it in place of a hang-up.
- The simulator allows a reopening after any gap of over 1 s, [as above](#a-cold-starts-blocks).

## The audit's limit of an outage

Read by a model that did not write the change. The audit now lets a gap pass if it is within four round trips, as the contract does,
so the old rule was wrong. It is as strict on an idle machine. On a loaded one it is looser than the contract, since a block's way to a
client also holds the client's own delay.

# A second independent reading of rules 6

An independent reading compared each test that changed after e0a764a8 with the one before it, and tried the changes on real processes. It
judged them by the manual alone. The machine was crowded throughout, so it judges no latency.

## Changed tests

| change | verdict |
|---|---|
| The gateway's `all_ran`, `failover.rs` and `copies.rs` (0d4b6178) | As strict as 0.5.0's. They add no time and assert the exact replies. An ack may now precede an outcome, but each ack needs one |
| `confirmations.rs` and `archives.rs` (aea1d050, a51d8eaa) | Stricter. The one assertion that went was of a message that no longer exists |
| The engine's twins, after the lean path went (fff8333e) | As strict. The slower twin now shares the loop of `apply`, which the comparison with 0.5.0's engine still checks from outside |
| The witness dates inherited batches by their proposal (18bfacbf) | It accepts more seals that say an outage, and rightly: the promise counts the time without a certificate, not without a commit |
| The checker excuses keys that the simulator had refused (18bfacbf) | Stricter, since the allowance for wrong throttles is gone. A real throttle's rate is at least 1, so none is excused. The excuse covers the whole key, and so a lost copy of it too |
| `sdk/scenarios/chains.txt` (421ed059) | It restores the ambiguous, throttled and expired cases, for all three SDKs |
| The gateway's turns, the worker's intake, parked debtors, the screen's tests (to ed045f9b) | As strict. They only follow the new interfaces, or add cases |
| The simulator's `disks.rs` (f4952bc3) | No looser. It missed a record that began on a sector's last byte. The real log tries a record first, so it has no such fault |
| The simulator's disk writes pieces of 128 KiB, not 256 (6f617e8b) | An easier disk, but the real store writes pieces of that size |
| The tests of late workers (6f617e8b) | Stricter on the figure. They lost the host that stalls a worker in the middle of a turn. A turn's length is now bounded by its CPU time, which was not tried here |
| `narrow.rs`, the heavy queue's and the engine's memory tests (to d55dbf2f) | As strict. The flood on slow disks now passes on its old seed, and fails as a known issue on another |

Three checks are restored. `tests/clients/released` is recorded from 0.5.0's binary. Only the clock's first step after rules before 4 may leap. And
`expect_no_block_of` looks at every later epoch too. Today's build passed all three.

## Five fixes of wrong answers

| fix | what was tried | result |
|---|---|---|
| A revoked agent's reads | 120 revocations, each followed at once by up to 48 reads of 16 kinds, with three feeds open | None was answered. The build before the fix answered 7, all at the follower |
| A chain's cancel | A resend after the agent's grant had ended | **Still wrong:** it said that an order which had filled was stopped. Fixed in 4b9b20f7 |
| `keep_on_disconnect` | Calls while the venue was frozen for 0.5 to 11.5 s, in Python | A dead client's switch always fired |
| A far first price | Eight sequences of prices | As the manual says |
| A demoted archive | The edit alone, with `--stopped` and with `--replace` | Refused. Removing the line and adding it again without the setting passes, and only the mark in its folder then protects it |

## The clients' record under faults

Clients recorded all that they sent and got, and a checker held that to the blocks. It checks the safety promises, look-ups, feeds and pages, and not `late`,
`unfair` or `stalled`. Runs with loss or caps used the wire of `scripts/lossy.py`. The faults were kills, pauses, cuts, wiped and old disks, and cold starts.

| build | conditions | messages a second | result |
|---|---|---|---|
| e0a764a8 | 1% lost, 20 Mbit/s | 4,000 | All held |
| 25f2d1ce | A roll from 0.5.0, a step back and `finalize`. 1% lost, and UDP dropped or rejected now and then | 2,000 | All held |
| 25f2d1ce | 2% lost, and cuts of TCP alone, at a capacity of 4,000 | 2,500, with bursts | All held. The checker missed one of 25 planted breaches, a revocation's, for a reason that was not traced |
| 776e7560 | Snapshots of 10 MB every 2 s | 12,000, with bursts | All held, and `verify` passed two replicas |
| d55dbf2f | 1% lost, 100 Mbit/s, at a capacity of 4,000 | 3,000, with bursts | All held, and all 25 plants were caught. Blocks were over 250 ms apart only while four or more replicas were struck |

Under `ulimit -v` of 2 GB a small venue's primary runs. At 1.2 GB and below it may abort, erratically, as 0.5.0's does at 0.8.

### Links of 10 Mbit/s still collapse

With no fault, 24,000 messages a second were offered for 30 to 40 s. At e0a764a8 the capacity fell to 1,000, yet the links stayed full. Three quarters of quiet
clients' copies ended in doubt, and blocks were up to 3.4 s apart. No answer was wrong. After a cold start in such a flood, three replicas had not caught up 75 s later.

d55dbf2f has the new rule for capacity and fewer look-ups, and is not cured. Leaders were still changing 110 s after the load had ended, an executor was not
ready, and the final look-ups did not finish, so that record was never judged. The light recording clients and a reader of all blocks stayed on throughout.

## The TypeScript SDK and the trading screen

The SDK was packed and installed in another project. Two runs sent 25,730 messages through kills, pauses and throttles, and every fate and feed was true of the
blocks. Two fates took 21.6 s, over the test's own limit of 21, in a run with two outages of 11 s. The screen was tried in Chromium, from 360 to 1,440 pixels wide.

| find | state |
|---|---|
| The SDK sent `NaN` as null, so a renewal disarmed the dead-man switch and a grant never expired | Fixed, and tried again |
| `executeAll` threw on a malformed action, and lost the fates of those before it | Fixed, and tried again |
| The screen said that an order had filled at 0, in a market with a tick of 0.000001 | Fixed, and tried again |
| A position's mark and profit stood still for 5 s at a time on a page that said it was live | Fixed, and tried again |
| Notices covered buttons, a tablet hid the cost, and a reload in an outage looked like a logout | Fixed, and not tried again |

Its liquidation prices matched the venue's in ten trades, and its costs in the four that only opened. Amendments of partly filled orders, a reload while in doubt, a
clock that is wrong by an hour, a delisting and the story of the crash were right. Authorising by a command, a gateway's own address and the keyboard were not tried.

# The last check of 0.4.0

This ran before the last four fixes: old relays after `finalize`, reads after a closed connection, `operator log`, and [the floor at a copy's arrival](rule-or-speed.md).
Only CI has run since. [The workloads](every-workload.md) ran one change earlier still. The seed and the ambushes are [taken up elsewhere](checks-put-back.md).

| check | result |
|---|---|
| 10,000 new simulator seeds, from 700000 | One failed. In 703115, with four replicas left, a worker was down twice in a row. The venue called that an outage of 1,048 ms, and the witness did not |
| 150 scripts that once showed bugs | 142 pass, and seven could not run. One expects a supervisor's plain cancel to work, which is now rejected as `Ambiguous` |
| 0.3.0's command line and SDK, its folder with a store, and seven older folders | Pass |
| [The audit under load](audit-under-load.md): 56 million copies and 101 faults | Nothing was lost, changed or run twice. **Three of its four scenes failed** |
| `each_ambush_catches_its_bug_in_one_seed_of_six`, which CI leaves out | Failed a few changes earlier, for `StartOnOldPromises` and `VoteBeforeSync` |
| The reference model and the search for money, at 100,000 seeds | 27 of the search's 28 tests passed, and one [overcounted in one seed](deficits.md). The model differs in seed 58522, which ended that thread's share of the seeds |

The audit shared its machine with the scripts and the simulator, at a load of about 90. Two scenes had 9 and 25 copies `wrongly_throttled`.
One had four orders rejected as `Reopening` where the audit expected none, among 114 stalls. One of its 41 planted breaches, stops that do not
fire, was missed. The throttles were [the venue's fault](rule-or-speed.md). The other two were the audit's, and it is not mended: it reads outages from blocks' dates
alone, and waits 100 blocks for a stop.

## The soak

`scripts/soak.py` played `peak-hour` twice, and **neither run shows that memory or disks stay flat**. The script had not made its bucket, so the
store took nothing in the first run, and only the last minute of the second. Both filled 50 GB of disk in under six minutes. The script
makes the bucket now. It has since played only `calm`, for four minutes on a busy machine: the largest primary levelled off at 1,074 MB and its disk near 510 MB,
fills were read within 1.4 s, and 20 senders found no difference.

| | first | second |
|---|---|---|
| 800,000 a second were held for, s | 300 | 300 |
| The largest primary after 30, 120 and 300 s, GB | 4.5, 5.9, 6.9 | 4.8, 5.8, 6.7 |
| The largest replica's disk after 300 s, GB | 9.2 | 6.3 |

In the first, 1,076 fills could be read 0.15 s after their outcomes at the median, 6.5 s at p99 and 11.7 s at most. In both, no gateway was serving
when the sample came to compare its past. A full disk is the likely cause, since the script stops throwing the record away by then.

This host held the load for five minutes, where the one that gave the manual's figures held it for 20 s.

## CI on another machine

Two tests that always passed here failed there. One took two nonces from two readings of the clock. The other gave its generators 8 s, at the
start of a run in which ten venues each write 700 MB of zeros. A stall of one second also makes a venue reopen, and reject a test's takes. So CI now writes
its build out first, keeps venues in memory, and runs the searches in a second pass. At a load of 300 to 900, eight of the 146 tests of real processes had failed.

A third test sent ten takes to wait out a lowered capacity, whose notice lasts up to 300 ms. In 5 of about 120 runs the next take was not cut. In the three that were logged, the ten had been quicker than that.
It now waits by the venue's clock. Some 700 runs of all the tests of real processes had not shown it, so a rare failure needs its own test repeated.
A stall of one second can still make a venue reject a take as `Reopening`, in the clients' tests and in the benchmark's set-up.

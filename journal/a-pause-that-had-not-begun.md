# A read that was answered with no quorum

`with_no_quorum_an_account_is_not_read_until_there_is_one` pauses four replicas, and demands that the next read is refused. It failed once in CI, with a 200, and twice in
50 runs on a busy machine. Either reads were not confirmed, which would be a wrong answer, or the replicas had not stopped.

## The cause

Linux hands a SIGSTOP to one thread, which is the main one if it can take it. The other threads stop only after that one has run. A node's main thread sleeps, so on a busy
machine it must first wait for a core, and meanwhile the primary's thread still answers. One ballot from it makes a true quorum.

Repeating the test showed nothing: 176 reads of 176 were refused after such a pause, at a load of 300. So I made the race likely, by moving each node's main thread to `SCHED_IDLE`. One
venue was then paused in both ways, in turn.

| the pause returns | reads answered | reads refused |
|---|---|---|
| When the signal is sent | 25 | 9 |
| When the kernel reports that the process has stopped | 0 | 34 |

## The fix

`LocalCluster::pause` waits for that report, which mends every test that pauses a node. The test itself is unchanged. Another test had a wait of its own for the same
race, and now asserts that no thread runs once the pause has returned. `bench` still only sends the signal, so its faults are timed as before.

# On slow disks, syncs that nobody needed still made a few gaps longer than four

**Found by** the simulator, on `7d189d1`: seeds 11772 and 16122, and 1 in 200 of the takeover on slow disks. With the kill moved to
every moment of a block it was 1 in 60, which is why that test passed only by luck.

| cause | fix |
|---|---|
| As disks slowed, a seal's vote waited for two syncs of a worker, and then for two of the primary, which had just begun one for earlier anchors | While a seal waits for its batches, the votes before it wait to be synced with it |
| Pruning wrote a record of its own, so a seal or a promise often found the disk busy | On slow disks it goes only as far as the log already allows. The next seal's record moves that on |
| The anchor that shows whether idle disks are well again came just before a seal, which then took two syncs. That made the next block long enough for another | None is written if the seal is due within 500 ms |
| A new leader wrote its first anchor just before the deadline, and the seal waited behind it | Within a sync of the deadline, that anchor is the seal |
| A replica promised the second successor before it had heard the first, and all had to promise again | On slow disks the first gets a round trip of the links and 16 ms |

Seed 5304 had a cause of its own. Between continents, a new leader counted the open block from when the last seal had reached it, and
so sealed up to 110 ms late. It now counts from when that seal was written.

**Cost.** None on sound disks. After a disk's hang, the first block can come up to 0.5 s later.

**A second failure.** A block could wait 200 ms for one failure. A second near its end added a takeover, and broke `stalled`
(seed 1204). `a_second_failure_in_one_block_stalls_nothing` showed it. With a worker cut off, and the leader's region
frozen so far into a block, the longest of 12 gaps in the simulator were:

| longest block, ms | frozen at, ms | gap, ms |
|---|---|---|
| 200 | 110, 140, 170, 195 | 224, 256, 265, 282 |
| 140, unless the machines are full | 110, 135 | 223, 244 |
| 120, likewise | 115 | 223 |

At 130 ms, 140 mild, sick and overload seeds kept every promise. That limit was not adopted. Simulated machines take no time, and real ones are not known to be full in
[the first 200 ms of a burst](../../full-workers.md), when a shorter wait may make messages `late`. It needs the burst workloads on a quiet machine. Full machines would keep the gap either way.

So the limit is shorter only while the seal waits for a worker whose cancels or orders have stood uncommitted for 80 ms longer than the median worker's
(`ordering/stuck.rs`). A burst delays all workers, or only heavy lanes, so it keeps the whole wait. The limit is then 250 ms less a takeover: 155 ms, or 123 at that
test's pace. With the freeze at every 10 ms from 100 to 190, and each of the region's three workers cut off in turn, the longest of 360 gaps was 222 ms.
The leader's deadline is an input to its anchors, so neither the counting rules nor `verify` changed.

**Still open.** Full machines keep the whole wait, and so the gap. So do continents, where a takeover takes over two of the four round trips allowed.

Seeds 1322 and 38822 broke `stalled` by 2 and 1 ms, just after slow disks had recovered. A seal written in the fault's last 10 ms committed at once. But syncs that had
already begun still took their 300 ms, so the leader still measured slow disks, while the checker's allowance had ended with the fault. No leader can know that a running
sync is the last slow one. Both seeds now pass, only because timings have moved. From the end of those syncs the usual limit holds, as
`disks_that_recover_at_any_moment_of_a_block_stall_nothing_once_their_slow_syncs_have_ended` asserts.

**Tests.** `as_every_disk_slows_down_no_gap_comes_near_four_syncs` and
`on_slow_disks_a_takeover_at_any_moment_of_a_block_leaves_no_gap_near_four_syncs` allow three and a half syncs. Without the fixes their
longest gaps were 3.7 and 3.85, and with them 3.0 and 3.2. The fixes were taken out together, not one by one. Only seed 5304 showed the last.

One gap in 500 shortened runs remained. Five workers had measured the same sync as twice its length, and the next block was made twice as
long. By reading, that is a segment's first sync, which may take two requests, and replicas begin their segments together. It now counts as
half its time, or as the last one if that is more. `the_two_requests_that_begin_a_segment_do_not_pass_for_a_slower_disk` failed without that.

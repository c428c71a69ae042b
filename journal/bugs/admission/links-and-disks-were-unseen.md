# Links that carried less than a burst throttled nobody, and delayed everyone

**Found by** the signal burst with 1% of packets lost and Reno. Cancels had a p99 of 14 s, keys expired, and the capacity stayed at 2,000,000.

**Cause.** A worker wrote every heavy batch to its sockets and its log at once, and reported only its light cancels' wait. The leader proposed heavy
batches as they reached it, so every vote and every executor waited for the slowest queue.

**Fix.** Heavy batches wait at their author until links and disks have room, and that queue is reported as a backlog. The
[design](../../one-rule-for-capacity.md) has the figures, and what is left.

**Tests.** Those of `story/narrow.rs` that end in `no_collapse`, and `heavy_queue/tests.rs`.

# One flipped bit in one primary's log made all seven replicas drop committed batches

**Found by** an independent test of replication, by a model that had not written it.

**How it showed.** With one worker down on each of six replicas, and a power cut, a bad header in the seventh's log made every
worker drop batches that no snapshot covered. The venue never resumed. With a region down instead, four replicas jumped to an
anchor that no snapshot covered, and waited for one for good.

**Cause.** A log was read back from its newest header to the first that was missing, so a hole looked like its trimmed start. The
primary announced what was left as its oldest anchor. Peers took any one replica's oldest anchor as proof that four snapshots
covered it. It needed no worker down: a restarted primary's log reaches back to lanes that its worker has dropped, which made a
healthy replica count as lacking.

**Fix.** A segment's header says where the log begins, and a trimmed file is reused only once a header that leaves it out is on
the disk. Apart from that, nothing trusts a base any longer. A replica skips only as far as its own snapshot reaches, or those of
three peers, and otherwise keeps what it has and asks other peers. Its workers learn where its own chain begins on the same terms.

**Cost.** Logs have version 5, and keep up to two trimmed segments a little longer. A replica that must skip while fewer than three
peers with a snapshot are in reach first fetches one, and gives no receipts until then.

**Tests.** `a_lost_segment_is_not_taken_for_a_trimmed_one` and `a_log_of_version_4_opens_whole` in the store;
`batches_are_skipped_only_as_far_as_snapshots_reach` and `anchors_are_given_up_only_if_snapshots_cover_them` in ordering; the two
`a_hole_in_one_log_...` ambushes in the simulator, whose disks now also damage headers and lose, empty, zero and shorten files.

# A backup is one stopped replica

Every replica's logs and snapshots hold the same chain, and nothing in them depends on which replica
wrote them. So the runbook backs up one replica and restores it under all seven numbers, with no backup
format of its own. A snapshot alone would be smaller, but the primaries would need a way to start a
chain from it.

The first rehearsal hung. All seven restored replicas waited for 71 batches that none of them had, with
blocks still being sealed. I guessed that the workers had been stopped before they had fetched the
newest batches. That was wrong: the batches were old, and covered by a snapshot. Replicas that were
catching up did not count towards pruning, so in a cold start nobody's base could move past them. The
simulator had found the same deadlock, and with its fix (commit 4cc705e) the same archive restored.

The guess is still possible in principle, so the runbook stops the primary first and waits until its
workers miss no batch. `tests/operations/deploy.rs` runs those steps.

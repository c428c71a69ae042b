# After a power cut with late workers, messages that ran had no certificate

**Found by** an independent test of replication, by a model that had not written it.

**How it showed.** With workers started 10 s after their primaries, every key of one block got `NotFound` for its certificate, for good.

**Cause.** A cancel commits on votes, and its receipts reach the DAG with a later anchor. Here they came with the workers, and the search
gave up after 64 blocks. One batch without receipts also hid the certificates of all others in its block.

**Fix.** After eight blocks the search bisects for the block in which the batch's lane ends, whose anchor always has the receipts, or
else reads the newest. Until they exist the answer is `busy`, and for a key only if its own batch waits.

**Cost.** Such a query reads about 30 blocks.

**Tests.** `crates/core/dag/tests/late_receipts.rs`.

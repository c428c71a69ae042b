# A worker kept its peers' unindexed batches with no bound in bytes

- **Found by:** a review of the design, by a model that had not written the code.
- **How it showed:** By reckoning, 1.5 million heavy messages a second would keep 370 MB at each worker, and more with a higher ceiling.
- **Cause:** [Such a batch](../../unindexed-batches.md) stays for its keys' ten seconds, and only time removed it.
- **Fix:** Beyond 256 MiB a worker indexes each batch as it comes, as it does one whose list was lost.
- **Cost:** Beyond about a million heavy messages a second for one shard, the rest cost each peer about 90 ns more.
- **Test:** `batches_are_kept_up_to_a_bound_in_bytes_and_again_once_those_have_expired`.

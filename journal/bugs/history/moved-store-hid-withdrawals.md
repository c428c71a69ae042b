# After a store was moved in a mixed venue, pages lacked withdrawals in silence

- **Found by:** an independent test of recovery, by a model that had not written it.
- **How it showed:** Gateways of replicas on 0.4.0 left 218 withdrawals out, with `incomplete` false.
- **Cause:** Between the two copies this release took the new store for one that had [gone back](store-that-went-back.md),
  made spans with a hole, and later [filled it](late-blocks-stayed-gone.md) under the same names. 0.4.0 never reads a cached
  manifest again. This release did so only if its own index had the hole. One whose index still listed those blocks gave its
  rows up to a stale manifest too.
- **Fix:** No node goes back or fills a hole before `finalize`: it says `unavailable`, and waits for the files. An index
  that hands rows over to the spans first drops the cached manifests of those spans, and of all spans if a hole has been
  filled. So do reads that were waiting.
- **Cost:** Until `finalize`, a store that lost its newest files for good needs an archive follower. Each node fetches a new
  span's manifest once more.
- **Test:** `no_span_gains_rows_while_the_last_release_may_read_it`,
  `an_index_gives_its_rows_up_to_no_manifest_that_it_cached_while_they_were_lacking`.

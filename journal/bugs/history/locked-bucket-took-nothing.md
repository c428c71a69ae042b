# Nothing could be stored in a bucket with Object Lock

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** A stand-in that keeps S3's rule refused every upload. S3 itself was not tried.
- **Cause:** Uploads had no checksum.
- **Fix:** They have one. Some stores refuse that header, so an upload that fails is next tried the other way.
- **Cost:** On such a store, one upload fails after each start.
- **Test:** `uploads_reach_a_store_that_demands_checksums_and_one_that_refuses_them`.

# A file that the store had cut short was never mended

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** Pages got no answer, and no metric said why.
- **Cause:** S3's 416 counted as a failure that passes. So did its 403 for a missing key.
- **Fix:** After such a failure, a listing says whether the file is short or missing.
- **Cost:** That listing.
- **Test:** `a_file_that_ends_before_the_range_is_damaged` and `a_forbidden_file_is_missing_only_if_it_is_not_listed`.

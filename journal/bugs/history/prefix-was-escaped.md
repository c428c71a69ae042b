# Blocks went under another prefix than the operator gave

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** `live~1` became `live%7E1`, so a copy by prefix took nothing.
- **Cause:** The library's `Path::from` escapes.
- **Fix:** The prefix is used as given, unless the escaped one already has the venue's files.
- **Cost:** One listing at a start, for such a prefix.
- **Test:** `a_prefix_is_used_as_given_unless_an_earlier_release_has_stored_files_under_its_escaped_form`.

# A chain's cancel that was rejected as `Ambiguous` was called unknown

- **Who found it:** An independent test of the clients, by a model that had not written them, by reading.
- **How it showed:** In scripted tests, every part of the cancel got `Ambiguous`, as a supervisor's may. The caller was told that no
  gateway could say, and not that it must use cancel-many.
- **Cause:** The caller's outcome was [held back](../engine/owners-cancel-missed-a-chain.md) unless all earlier orders were known to be
  gone, even if it did not say that anything was.
- **Fix:** Such an outcome is given as it is. One that says that its order is gone still becomes `Unknown` if an earlier order's
  cancel is `Ambiguous`, since that order may be another sender's, and rest.
- **Cost:** None.
- **Test:** `a_cancel_of_a_chain_that_is_itself_ambiguous_says_so`, in both SDKs.

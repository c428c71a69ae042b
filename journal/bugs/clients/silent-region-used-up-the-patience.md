# With one region silent, a command said that no gateway was serving

- **Found by:** an independent test of the SDKs, by a model that had not written them.
- **How it showed:** With three of nine gateways frozen, 7 of 300 commands failed after 5 s.
- **Cause:** Gateways were dialled in a random order for 2 s each, whatever had failed.
- **Fix:** Those in a region with a recent failure come after the others, unless they are preferred.
- **Cost:** None.
- **Test:** `after_a_gateway_has_failed_another_region_is_dialled_next`, in both SDKs' scripted tests.

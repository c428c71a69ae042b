# `tidewater fate` said that a resting quote never ran and never will

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** The key that `orders` lists for a quote got that answer, from the command line and the JSON API.
- **Cause:** A quote's name has a creation time of 0, so it was taken for a message whose deadline had passed.
- **Fix:** Both refuse such a key, and say where to look. The name does not lead back to its mass quote.
- **Cost:** The binary protocol has no such error, and still answers for the key as a message.
- **Test:** The end of `quotes_amendments_protection_and_limits`, in `tests/clients/quoting.rs`.

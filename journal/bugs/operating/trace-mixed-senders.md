# `trace` showed another sender's message that had the same key

- **Found by:** a model that was reading the operator's tools.
- **How it showed:** By reading. The trace of a cancel could show a stranger's order, and miss its takes.
- **Cause:** A key is scoped to its sender, and the search stopped at the first message with it.
- **Fix:** A key that the operator gives is shown for each sender that used it. Orders and takes are looked up by sender
  and key. `fate` refuses to choose among several.
- **Cost:** The key that was given is sought in all 11 s of blocks.
- **Test:** `a_trace_keeps_apart_two_senders_that_use_one_key`.

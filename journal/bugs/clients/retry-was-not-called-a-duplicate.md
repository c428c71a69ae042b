# A retry got its outcome without the mark `duplicate`

- **Who found it:** An independent check of clients' records, by a model that had not written the venue.
- **How it showed:** A client sent each key again as soon as it had the outcome. In 16 of 2,400 pairs the marks were wrong.
- **Cause:** A gateway hears of a cancel from two executors. The slower one's notice answered the retry, as if that had run.
  Heights could not show otherwise, since the block was not published yet. A copy behind one that the engine had passed over was
  unmarked too.
- **Fix:** The gateway remembers the keys that it has answered until their block is published, which costs a look-up and an entry
  for each copy. And a copy that no batch can hold is always a duplicate. Then all 2,400 were right.
- **Test:** `so_is_one_that_a_slower_executors_notice_answers` and `so_is_one_behind_a_copy_that_the_engine_passed_over`.
- **What is left:** A second independent test sent keys to two gateways 20 ms apart, and 40 of 3,840 were unmarked at both. A look-up can
  find the twin before the copy's own worker has spoken. Where it finds the key only committed, the worker's word now still counts
  (`so_is_one_whose_key_was_found_committed…`). Where it finds the outcome, the gateway cannot tell whose copy ran, since a fate names no
  gateway. To wait for the worker would hold an outcome back for a node that may have failed. [Executors now say which
  ran](../gateway/several-copies-or-none-were-unmarked.md).

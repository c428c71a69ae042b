# The command line called a later release's block damaged

- **Who found it:** An independent test of the clients, by a model that had not written them.
- **How it showed:** Under rules 5, 0.4.0's `block --records`, `operator trace` and `operator log` failed at a block with a
  liquidation's `Mark`, or with a new rejection.
- **Cause:** The command line read blocks as nodes do, which refuse what they do not know. This release would have failed likewise
  against the next.
- **Fix:** It passes over such records, and `operator log` says so. 0.4.0's cannot be helped, since a block must match its hash.
  The changelog has the upgrade step.
- **Test:** `a_block_with_a_record_of_a_later_release_is_not_called_damaged`.
- **Cost:** What it prints of such a block lacks those records.

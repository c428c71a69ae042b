# A key's certificate was that of a copy that had been refused

- **Who found it:** an independent check of clients' records under faults, by a model that had not written the code.
- **How it showed:** Of 3,000 keys with both a throttled copy and an outcome, 163 had the throttled copy's batch,
  gateway and time.
- **Cause:** The first copy in the block's input was certified, though the engine may refuse one and leave no record. A
  later block's duplicate could be taken too.
- **Fix:** Every copy after the one that ran has a `Duplicate` record, so counting those from the end finds it.
- **Cost:** A certificate also reads its block's records.
- **Test:** The archivist's `neither_a_refused_copy_nor_a_duplicate_is_certified`.

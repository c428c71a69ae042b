# Raising the index's version deleted the only list of discarded blocks' fills

**Found by** a reading of the change's upgrade steps, by a model that had not written it.

**How it showed.** The fixes to pages by time and to orders' states changed what the index holds, so a node makes it
again. With `discard_beyond_mb` the old one also listed fills and ledger lines of blocks that are gone, and it was
deleted at the first start. No release had this.

**Cause.** An index of another version counted as damaged.

**Fix.** A node that discards keeps the older folder, `index/past-2`, untouched. It does not read it yet: the lists of
fills and ledger lines have not changed, but the progress, the clock and the orders' changes have, and that migration is
not written. So those rows are safe, and not listed.

**Cost.** The older index's room, until the operator removes it.

**Tests.** `an_older_index_is_kept_where_it_may_be_alone_in_listing_a_block`, and the known issue beside it, in
`crates/io/index/tests/on_disk.rs`.

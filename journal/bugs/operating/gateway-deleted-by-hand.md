# Deleting a gateway from the cluster file left it in, and shut out another

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** After the first `[[gateway]]` table was deleted, that gateway still carried withdrawals, the last one
exited, and a public gateway's number was private.

**Cause.** `number` was left out while the numbers had no gap, so that programs of 0.1.0 could read the file. Tables
were then numbered by place.

**Fix.** Numbers are written, except for a venue that is all on loopback and has no public gateway. For files that lack
them, a running node refuses a new file that gives one node's address to another number.

**Cost.** A file of 4d97630 gets its numbers only from `init`, which is an upgrade step.

**Tests.** `a_gateway_that_is_deleted_by_hand_moves_no_other` and `in_a_file_without_numbers_that_is_noticed`, in
`crates/formats/config/tests/edits.rs`.

# A busy store's errors were taken for refusals of conditions and of checksums

**Cause.** A reading of the code against S3's documents found four mismatches. After any error but 412, `replace` wrote again with no condition,
though S3 answers 409 just when two nodes collide. Any failed upload switched checksums off or on. `NoSuchBucket` meant that a file was gone.
And the lag was 0 at a node that started while the store was down.

**Fix.** `bucket/src/errors.rs` reads the status and S3's code. A condition is dropped only after 501, or a 400 that calls the request invalid.
Checksums change only after a 400 or 501 that is not about time. The lag grows from the start until the store has been listed.

**Test.** The last three in `crates/io/bucket/tests/answers.rs`, and `the_copy_falls_behind_at_a_node_that_starts_while_the_store_is_down`.
Each failed without its fix. Amazon's S3 itself was not run.

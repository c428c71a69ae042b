# With one replica down, `init` accepted a move of three others, and `status` then gave a cure that failed

**Cause.** `init` counted a replica as absent only if an edit had given it a new key, so a dead one counted as running. The advice to restart one
primary did not count empty disks, of which six replicas may have only two.

**Fix.** Whenever an edit shuts out a replica's machine that still runs, `init` applies the rule of `status --ok-to-stop`. Machines that are
already gone can always be replaced, since a venue with no quorum needs just that. The advice is given only with at most two empty disks.

If no node answers at all, `init` says so and goes on. Refusing would have broken every edit of a venue that is not running, which 0.5.0 allows.

**Test.** Both in `tests/operations/moves.rs`. Each failed without its fix.

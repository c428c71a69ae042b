# Tests that changed with rules 6

An independent reading of `ea6f509f..6dd0badf` compared each changed test with the one before. It found the checker, the conductor, the simulator's
tests, the existing workloads, the audit, and the tests of the DAG, marks, quotas and subscriptions as strict as before. It did not reach
`tests/operations`, `tests/upgrade`, `tests/live_upgrade`, the executor's or Hyperliquid's. These became weaker, and are **still to be restored**:

| where | what was lost | what would restore it |
|---|---|---|
| The engine's `equivalence.rs` and `sentences.rs` | The traffic changed, so pinned seeds may miss their cases | **Restored.** `equivalence/cases.rs` scripts all seven cases, checks that each came about, and plays it beside the model. Each fails when its old fix is undone. `sentences.rs` scripts its one. The seeds still run too |
| The two `known_issue_a_rare_seed` tests | New messages moved their seeds, which no longer fail, and a search of 10 minutes on 12 busy cores found no others | A search of about 30,000 seeds |

Two tests that had stopped covering rivals in one epoch are back: `known_issue_a_fills_cursor_is_taken_by_a_rival_that_has_given_the_same_one`, and
`the_nodes_of_two_forced_starts_by_different_survivors_in_one_epoch_never_link`, which plans twice with a false `--after-epoch`.

[A later reading](second-reading-of-rules-6.md) covers the changes since.

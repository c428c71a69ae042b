# Tests that changed with rules 6

An independent reading of `ea6f509f..6dd0badf` compared each changed test with the one before. It found the checker, the conductor, the simulator's
tests, the existing workloads, the audit, and the tests of the DAG, marks, quotas and subscriptions as strict as before. It did not reach
`tests/operations`, `tests/upgrade`, `tests/live_upgrade`, the executor's or Hyperliquid's. These became weaker, and are **still to be restored**:

| where | what was lost | what would restore it |
|---|---|---|
| The simulator's `witness/time.rs` | Anchors of rules 4 that follow older rules may leap freely | Exempt only the hand-over |
| The engine's `equivalence.rs` and `sentences.rs` | The traffic changed, so pinned seeds may miss their cases | Script the cases, or assert that they are reached |
| `tests/clients/released/` | The pins of the JSON API, its schema and the command line went with 0.3.0's programs | Record them from 0.5.0 |
| The simulator's `expect_no_block_of` | It looks only at the plan's epoch | Any later one too |
| `a_fills_cursor`, and the test of two forced starts | They no longer cover rivals in one epoch | A case with a false `--after-epoch` |
| The two `known_issue_a_rare_seed` tests | New messages moved their seeds, which no longer fail, and a search of 10 minutes on 12 busy cores found no others | A search of about 30,000 seeds |

An independent test on real processes also left two small mismatches open. In 5 of 340 cancels of chains with stops or agents' orders, the first client
was told `Cancelled`, and another client's resend `Rejected`. And a far first price left a new market stale until it was repeated, where the manual says for a second.

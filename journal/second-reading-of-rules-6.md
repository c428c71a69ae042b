# A second independent reading of rules 6

An independent reading compared each test that changed after e0a764a8 with the one before it, and tried the changes on real processes. It
judged them by the manual alone. The machine was crowded throughout, so it judges no latency.

## Changed tests

| change | verdict |
|---|---|
| The gateway's `all_ran`, `failover.rs` and `copies.rs` (0d4b6178) | As strict as 0.5.0's. They add no time and assert the exact replies. An ack may now precede an outcome, but each ack needs one |
| `confirmations.rs` and `archives.rs` (aea1d050, a51d8eaa) | Stricter. The one assertion that went was of a message that no longer exists |
| The engine's twins, after the lean path went (fff8333e) | As strict. The slower twin now shares the loop of `apply`, which the comparison with 0.5.0's engine still checks from outside |
| The witness dates inherited batches by their proposal (18bfacbf) | It accepts more seals that say an outage, and rightly: the promise counts the time without a certificate, not without a commit |
| The checker excuses keys that the simulator had refused (18bfacbf) | Stricter, since the allowance for wrong throttles is gone. A real throttle's rate is at least 1, so none is excused. The excuse covers the whole key, and so a lost copy of it too |
| `sdk/scenarios/chains.txt` (421ed059) | It restores the ambiguous, throttled and expired cases, for all three SDKs |
| The gateway's turns, the worker's intake, parked debtors, the screen's tests (to ed045f9b) | As strict. They only follow the new interfaces, or add cases |

Three checks are restored. `tests/clients/released` is recorded from 0.5.0's binary. Only the clock's first step after rules before 4 may leap. And
`expect_no_block_of` looks at every later epoch too. Today's build passed all three.

## Five fixes of wrong answers

| fix | what was tried | result |
|---|---|---|
| A revoked agent's reads | 120 revocations, each followed at once by up to 48 reads of 16 kinds, with three feeds open | None was answered. The build before the fix answered 7, all at the follower |
| A chain's cancel | A resend after the agent's grant had ended | **Still wrong:** it said that an order which had filled was stopped. Fixed in 4b9b20f7 |
| `keep_on_disconnect` | Calls while the venue was frozen for 0.5 to 11.5 s, in Python | A dead client's switch always fired |
| A far first price | Eight sequences of prices | As the manual says |
| A demoted archive | The edit alone, with `--stopped` and with `--replace` | Refused. Removing the line and adding it again without the setting passes, and only the mark in its folder then protects it |

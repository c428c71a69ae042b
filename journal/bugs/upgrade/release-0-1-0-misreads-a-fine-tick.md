# A program built with 0.1.0 misreads the prices of a market with a fine tick

- **Who found it:** its authors, who listed it as a limit.
- **How it shows:** At a tick of over 6 decimals, such a program's prices in that market are far too large. Its prices in
  ticks, and its other markets, are right.
- **Cause:** It reads a tick as a whole number of millionths. A finer tick is sent in that field, with its top bit set.
- **Why it is not fixed:** No number of millionths is right. The program finds a market by its place in the list, so to leave
  one out would send its orders to other markets. To refuse the list would stop it trading in all of them. A gateway also
  cannot tell it from a later client that sends no `Extend`, and reads the tick as the manual says.
- **Test:** `known_issue_a_client_of_0_1_0_is_shown_no_wrong_price_at_a_fine_tick`, in
  `crates/formats/types/tests/units.rs`.

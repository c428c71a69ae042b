# Two accounts hedged against each other kept every pledge from standing

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** With such a pair in two halted markets, an open market rejected takes with `OpenInterest` for the
whole halt, and its drift cost the fund 85,912.

**Cause.** A deficit is split among an account's losses. In a ring one part came back each time, smaller but never 0. The
search gave up after 8 visits to an account, and undid all that it had pledged.

**Fix.** After 8 visits, the whole of what is left tries each of the account's markets in turn, so it finds the way out.
After 32 the account is asked only when no other winner has profit left. Only visits that find a deficit count, and the
search gives up after 256.

**Cost.** In a ring, what is left after 8 rounds is not split in proportion.

**Since replaced.** A halted market is now [frozen](path-of-prices-in-a-halt.md), and makes no pledges.

**Test.** `money::paths::a_ring_of_hedged_accounts_holds_back_no_open_market` and
`a_deficit_leaves_a_ring_by_a_later_winner`, in the engine's tests, and the search's
`no_swing_of_several_halted_markets_moves_a_deficit`.

# A trader could give its equity away before the hour's funding reached it

**Found by** an independent test of the executor, by a model that had not written it.

**How it showed.** Just after the hour a long sold to its partner at the price that cost it all that it had. The funding
was then booked with the fill and left it at −6,247, which the fund paid. No price had moved.

**Cause.** Funding is booked for 1,024 positions a block, and checks of margin read only what was booked.

**Fix.** Under rules 3 the check of an order and that of a maker's fill both take off what the account owes on all its
positions. Withdrawals and liquidation already booked it first.

**Cost.** In the blocks that book funding, an order or a fill of an account that they have yet to reach reads that
account's positions. Cancels read nothing.

**Test.** `money::funding::equity_that_is_owed_as_funding_cannot_be_given_away` in the engine's tests, as taker and as maker.

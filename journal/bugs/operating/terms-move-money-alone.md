# One key could pass 5% of every trade to a maker, or have a market's holders liquidated

**Found by** a model that read every action of every role.

**How it showed.** In a test, a `markets` key with a limit of 0 raised the taker's fee and gave the maker all of it as a
rebate. It could also cut the leverage to 1, after which liquidation may cost half of a position's value.

**Cause.** Of a market's terms, only the cover counted as a payment.

**Fix.** Under rules 5 a rise in fees and a change of leverage count, by the value of the open interest. [Named operator
keys](../../named-operator-keys.md) says why the other actions do not.

**Cost.** In a market with positions, such a key needs a limit or a second key for those changes.

**Test.** `a_rise_in_fees_and_a_change_of_leverage_count_by_the_positions_that_are_held` in the engine's tests.

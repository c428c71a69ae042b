# A slip of 0.3 s took 44% of a maker's deposit, in a market with no positions

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A maker bid 99.9, and the oracle said 50 for 0.3 s. Two accounts traded through the maker at 50. The true
price then counted as a jump, and the maker was deleveraged as its winner.

**Cause.** The price guard was skipped where nobody had a position, although orders and stops may wait there, and new ones
may come during the slip.

**Fix.** Under rules 5 the guard has no exception. See [one rule for the mark](../../one-rule-for-the-mark.md).

**Cost.** A market that is listed far from its price needs two prices, 1 s apart.

**Test.** `fixes::money::guard_every_market` in the engine's tests.

# Another's stop let one winner out of its share of a deficit

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** Two equal winners bore 0 and 15,000. In the 2 s after a halt, any take did the same.

**Cause.** In an unsettled market nobody could add to the winning side, but anybody could leave it.

**Fix.** Under rules 5 a take may not change a winner's position. Deleveraging before the stops would have changed the order
of a block, and missed the takes.

**Cost.** While a market is unsettled, a closing order that would meet a winner is rejected with `OpenInterest`, and a stop
tries again 100 ms later. A loser below maintenance margin [was at first excepted](distressed-loser-lets-a-winner-out.md).

**Test.** `fixes::money::winners_stay` in the engine's tests.

# `watch account` printed a rejected order in a new market as null

**Found by** an independent test of the APIs, by a model that had not written them.

**How it showed.** A market was listed after `watch` began, and an order in it was rejected for its price.

**Cause.** The list of markets passed for current for as long as the command ran.

**Fix.** It is current only for the update that it was fetched for.

**Test.** `watch_shows_a_rejected_order_in_a_market_that_was_listed_after_it_began` in the clients' tests.

**Cost.** `watch` fetches the markets again for such an order.

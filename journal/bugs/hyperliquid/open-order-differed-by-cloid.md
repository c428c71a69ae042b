# An open order had another `tif` and time by its cloid, and a modify at another gateway missed it

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** By cloid its `tif` was null. With 40 ms between regions, 26 of 48 modifies by cloid that followed
`resting` "changed nothing".

**Cause.** By cloid only the open orders were read, which lack both fields, and at a gateway that might be a block
behind.

**Fix.** The history is read too. A modify that finds no order waits for a block from after its arrival, and looks
again.

**Cost.** That modify takes a block longer.

**Test.** `test_an_open_order_is_the_same_by_its_oid_and_its_cloid`, and
`a_modify_finds_an_order_that_another_gateway_has_just_answered_for`.

# `orderStatus` by cloid said `unknownOid` of an order that was in doubt, and then ran

**Found by** a review of the fixes to Hyperliquid's API, by a model that had not written them.

**How it showed.** In a scripted test, an order got HTTP 504, and its cloid was unknown while its key could still run.

**Cause.** A cloid does not give the key, so the question went to the history alone.

**Fix.** The gateway that took the order remembers it until it is settled, and waits for it. No other gateway can know of
it, so the 504 waits until it can no longer run, and the order is sent again meanwhile. `unknownOid` is given only by a
block from after the question.

A client that gives up sooner, and asks another gateway, can still hear `unknownOid` before its order runs. No answer can
rule that out, since the request may still be in the network, except by waiting 11 s, which is longer than ccxt does, or
by letting an unsigned question stop orders.

**The wait was tried, and taken out.** With no order found, the gateway waited for a block from 11 s later and looked again.
That mended the known issue's case. But with its default timeout of 10 s, ccxt's `fetch_order` of a cloid that was never
sent then raised `RequestTimeout`, where it had raised `OrderNotFound` in 0.1 s. A bot could never learn that its order
was not placed. To the second gateway the two cases look the same, and a cloid has no time that would shorten the wait.
Sending the same signed request again gets a final answer at any gateway.

**Why no gateway can do better.** Take two runs that differ only in that a signed order is held up on its way to one gateway.
Another gateway sees the same in both until that order arrives, which may be 11 s later. So within ccxt's timeout it either
says `unknownOid` in both, or in neither. Telling all gateways of each order would not reach one that is still in the
network. The answer is true when it is given, and a new order with the same `cloid` is refused while the first is open or
has just traded.

**Cost.** An order with a cloid that stays in doubt is answered up to 11 s after its nonce. `unknownOid` by cloid waits
for one block.

**Test.** `an_order_in_doubt_is_not_unknown_by_its_cloid` and
`an_order_with_a_cloid_is_called_in_doubt_only_once_it_can_no_longer_run`, in `crates/roles/hyperliquid/src/tests.rs`.
`known_issue_an_unanswered_order_is_not_unknown_at_another_gateway` shows what is left.

**A limit:** with no reply at all, another gateway cannot know of an order that is still in the network. A cancel by cloid
stops it: `test_an_unanswered_order_is_unknown_elsewhere_and_a_cancel_stops_it`.

# Bugs: Hyperliquid's API

| what went wrong | entry |
|---|---|
| While the store was down, no ccxt bot could start, even to cancel | [bots-could-not-start-without-the-store](bots-could-not-start-without-the-store.md) |
| One `clearinghouseState` mixed two marks | [account-at-two-marks](account-at-two-marks.md) |
| An agent could see the owner's take before it ran | [agent-saw-the-owners-take](agent-saw-the-owners-take.md) |
| An amendment's `origSz` differed between the open orders and history | [amendment-had-two-sizes](amendment-had-two-sizes.md) |
| An agent's amendment revived a queued order that the owner had cancelled | [amendment-revives-cancelled-order](amendment-revives-cancelled-order.md) |
| `cancelByCloid` called another link's open order gone | [another-links-cloid-was-gone](another-links-cloid-was-gone.md) |
| A modify that was rejected for its tick or lot left the old order live | [bad-modify-left-old-order](bad-modify-left-old-order.md) |
| A bracket that failed halfway left its exits, or later filled without them | [bracket-had-no-single-fate](bracket-had-no-single-fate.md) |
| A builder's fee was accepted, and never charged | [builders-fee-was-never-charged](builders-fee-was-never-charged.md) |
| A cancel ended a modified order, and called it gone | [cancel-called-a-modify-gone](cancel-called-a-modify-gone.md) |
| A backfill of candles through ccxt skipped all but the last 1,000 | [candle-backfill-skipped](candle-backfill-skipped.md) |
| Gateways gave different days and candles, with no mark, if one index lacked blocks | [candles-over-a-gap](candles-over-a-gap.md) |
| ccxt could not turn the dead-man switch off | [ccxt-could-not-disarm](ccxt-could-not-disarm.md) |
| One socket's channels used up its holder's queries | [channels-spent-the-queries](channels-spent-the-queries.md) |
| `orderStatus` by cloid showed a stop from before a modify | [cloid-showed-an-earlier-stop](cloid-showed-an-earlier-stop.md) |
| An amendment that completed its order at once was listed as `lapsed` | [complete-amendment-was-lapsed](complete-amendment-was-lapsed.md) |
| ccxt showed a delisted market as active | [delisted-market-was-active](delisted-market-was-active.md) |
| `disconnect` left a link's WebSocket open | [disconnect-left-link-socket](disconnect-left-link-socket.md) |
| At a fine tick, ccxt's `edit_order` rested beyond the limit that was meant | [edit-of-ccxts-passed-its-limit](edit-of-ccxts-passed-its-limit.md) |
| A resent request was told that it had expired, and then ran | [expired-request-then-ran](expired-request-then-ran.md) |
| A ccxt limit order filled 3.8% beyond its limit in a market with a fine tick | [fine-tick-rounded-by-ccxt](fine-tick-rounded-by-ccxt.md) |
| A cancelled order was still `open` after a link's first requests came together | [first-requests-had-two-channels](first-requests-had-two-channels.md) |
| ccxt's bracket with a `clientOrderId` was a duplicate of itself | [group-with-one-cloid](group-with-one-cloid.md) |
| On a busy venue `historicalOrders` silently lacked orders | [history-cut-short-by-large-blocks](history-cut-short-by-large-blocks.md) |
| `/info` ignored `dex` and `aggregateByTime` | [info-options-ignored](info-options-ignored.md) |
| `orderStatus` called a filled order rejected after a modify that came too late | [late-modify-hid-a-fill](late-modify-hid-a-fill.md) |
| In Hyperliquid's books, a level's `n` was always 1 | [level-counted-one-order](level-counted-one-order.md) |
| A second change of leverage put off the first cut's maintenance margin | [leverage-notice-restarts](leverage-notice-restarts.md) |
| After the clock was set back, a link's requests were called expired | [link-clock-after-set-back](link-clock-after-set-back.md) |
| Hyperliquid's clients saw no liquidation, no penalty and no liquidation price | [liquidation-looked-like-a-trade](liquidation-looked-like-a-trade.md) |
| At a fine tick the SDK's `market_close` could not close, and an exact `Ioc` limit missed | [market-close-could-not-close](market-close-could-not-close.md) |
| With over 1,000 open orders, one that was modified could show twice | [modified-order-showed-twice](modified-order-showed-twice.md) |
| While an order was modified, its cloid was `canceled` and `openOrders` lacked it | [modified-order-was-called-cancelled](modified-order-was-called-cancelled.md) |
| While an order was modified, another link's `openOrders` and its own `historicalOrders` had no open order | [modified-order-was-gone-to-other-links](modified-order-was-gone-to-other-links.md) |
| A modify by cloid called an order gone that was on its way, and then rested | [modify-called-an-order-on-its-way-gone](modify-called-an-order-on-its-way-gone.md) |
| A modify by cloid called an order gone while it rested | [modify-called-open-order-gone](modify-called-open-order-gone.md) |
| After a modify's 504 its order was `open`, and then cancelled | [modifys-cancel-outlived-its-504](modifys-cancel-outlived-its-504.md) |
| After an outage of over 5 minutes, Hyperliquid's clients could not cancel | [no-cancel-after-a-long-outage](no-cancel-after-a-long-outage.md) |
| One signed `positionTpsl` placed its stop-loss twice | [one-stop-was-placed-twice](one-stop-was-placed-twice.md) |
| Hyperliquid's open orders lacked those that share a label | [open-orders-lacked-shared-labels](open-orders-lacked-shared-labels.md) |
| `orderStatus` by cloid said `unknownOid` of an order that was in doubt, and then ran | [order-in-doubt-was-unknown](order-in-doubt-was-unknown.md) |
| Hyperliquid's API lost sight of an open order whose block had been discarded | [order-outlasted-its-block](order-outlasted-its-block.md) |
| `orderStatus` lost a busy account's orders within half a minute | [order-status-lost-orders](order-status-lost-orders.md) |
| `orderStatus` gave the wrong size of a reduce-only order that was cut | [order-status-of-a-cut-order](order-status-of-a-cut-order.md) |
| `orderUpdates` said `filled` of a reduce-only order that rested | [order-updates-cut-twice](order-updates-cut-twice.md) |
| `orderUpdates` dropped thousands of cancels of a large sweep that came while it was set up | [order-updates-missed-a-sweep](order-updates-missed-a-sweep.md) |
| `orderUpdates` missed the end of an order that filled or was cancelled while the channel was set up | [order-updates-missed-an-end](order-updates-missed-an-end.md) |
| `orderUpdates` was silent for over a minute if it began just after a large cancel-all | [order-updates-stalled-after-a-sweep](order-updates-stalled-after-a-sweep.md) |
| A request that had run was called refused when it was sent again after the upgrade | [resend-across-the-upgrade-was-refused](resend-across-the-upgrade-was-refused.md) |
| A request that had filled was turned down once its agent had ended | [resend-of-a-former-agent](resend-of-a-former-agent.md) |
| A resent `batchModify` by cloid reported modifies that had run as failed | [resent-modify-called-failed](resent-modify-called-failed.md) |
| After a 504, `orderStatus` showed an older order of a reused cloid | [reused-cloid-was-not-final](reused-cloid-was-not-final.md) |
| `orderStatus` said `rejected` of a reused cloid whose newest order had filled | [reused-cloid-was-rejected](reused-cloid-was-rejected.md) |
| An order that was made smaller twice in one block lost its place in the queue | [second-reduction-loses-place](second-reduction-loses-place.md) |
| A `/` in a symbol hid that market's orders, position and fills from ccxt | [slash-hid-a-market](slash-hid-a-market.md) |
| An order in doubt was reported as turned down over Hyperliquid's socket | [socket-post-in-doubt](socket-post-in-doubt.md) |
| An order's history said that it ended when it was placed | [status-time-was-of-placing](status-time-was-of-placing.md) |
| Lists lacked an order, or had it twice, while a stop was modified | [stops-and-orders-of-two-instants](stops-and-orders-of-two-instants.md) |
| A lower-case symbol stalled the whole WebSocket | [symbol-in-another-case-stalled-the-socket](symbol-in-another-case-stalled-the-socket.md) |
| One `tid` named different trades in different places | [trade-ids-differed](trade-ids-differed.md) |
| Two overlapping modifies by cloid cancelled their order | [two-modifies-cancelled-their-order](two-modifies-cancelled-their-order.md) |
| Two Hyperliquid requests shared one order, and both were told that it filled | [two-requests-shared-an-order](two-requests-shared-an-order.md) |
| Typed clients dropped fills, trades and errors | [typed-clients-dropped-answers](typed-clients-dropped-answers.md) |
| One signed order ran twice if a resend differed in an unsigned field | [unsigned-field-ran-an-order-twice](unsigned-field-ran-an-order-twice.md) |
| After an upgrade, a running Hyperliquid bot's orders were read in a unit 1,000 times larger | [upgrade-changed-a-coins-unit](upgrade-changed-a-coins-unit.md) |
| A close that was larger than its position was `canceled`, with a remainder | [whole-close-was-canceled](whole-close-was-canceled.md) |
| A stop was answered with a cloid that it did not have | [reply-named-a-dropped-cloid](reply-named-a-dropped-cloid.md) |
| Before `set-clock`, a cancel could run twice or out of order, and later "never ran" | [stand-ins-lost-order-and-fate](stand-ins-lost-order-and-fate.md) |
| `orderStatus` called an order that never ran `filled`, by another link's cloid | [cloid-showed-another-links-order](cloid-showed-another-links-order.md) |
| A market trigger order traded up to a basis point beyond its price | [market-stop-passed-its-price](market-stop-passed-its-price.md) |
| A bracket that had filled was called failed by a gateway of 0.4.0 | [bracket-resent-in-an-upgrade](bracket-resent-in-an-upgrade.md) |
| A stop-limit that had fired was listed as a plain `Limit` | [fired-stop-was-a-limit](fired-stop-was-a-limit.md) |
| A liquidation's `markPx` was its fill's price | [liquidations-mark-was-its-price](liquidations-mark-was-its-price.md) |
| A `cancelByCloid` did not stop an order with the same nonce | [cancel-lost-to-its-own-millisecond](cancel-lost-to-its-own-millisecond.md) |
| Channels and `historicalOrders` could leave rows out in silence | [answers-were-cut-short](answers-were-cut-short.md) |
| An open order had another `tif` and time by its cloid, and a modify at another gateway missed it | [open-order-differed-by-cloid](open-order-differed-by-cloid.md) |
| One large answer got a link's other requests HTTP 429 | [large-answer-made-a-link-busy](large-answer-made-a-link-busy.md) |
| Unread sockets could hold any amount of memory | [unread-sockets-had-no-limit](unread-sockets-had-no-limit.md) |
| `userFills` and `orderUpdates` fell ever further behind at a gateway with no replica nearby | [channels-fell-ever-further-behind](channels-fell-ever-further-behind.md) |
| A resent `cancelByCloid` that had succeeded called its order gone | [resent-cancel-was-called-gone](resent-cancel-was-called-gone.md) |
| Before `finalize`, a cancel ahead of the clock was rejected for good | [early-cancel-was-rejected-for-good](early-cancel-was-rejected-for-good.md) |
| A read got 503 from a venue that was only slow | [slow-block-was-called-unavailable](slow-block-was-called-unavailable.md) |
| A new socket's first fills and book lacked a trade that its client had confirmed | [first-snapshots-lacked-a-trade](first-snapshots-lacked-a-trade.md) |
| `cancelByCloid` succeeded, and the pair's stop-loss still sold | [cancel-left-half-a-pair](cancel-left-half-a-pair.md) |
| A modify that had ended its old order was told that it never ran | [refused-modify-never-ran](refused-modify-never-ran.md) |
| A modify that had ended half a pair said that it changed nothing | [modify-of-a-pair-changed-nothing](modify-of-a-pair-changed-nothing.md) |
| A market stop within a basis point of its trigger might never fill | [stop-that-could-not-slip](stop-that-could-not-slip.md) |
| Six fields and rules of Hyperliquid's were missing | [fields-that-were-passed-over](fields-that-were-passed-over.md) |
| `userEvents` said that the venue had cancelled an order that had filled | [filled-order-was-called-cancelled](filled-order-was-called-cancelled.md) |
| `orderUpdates` called an open order's cloid rejected | [missed-replace-was-shown-as-an-order](missed-replace-was-shown-as-an-order.md) |
| A modify by cloid at a second gateway left both orders open | [modify-rested-on-an-old-read](modify-rested-on-an-old-read.md) |
| A modify with `"a": true` ran after the cancel of its cloid | [placed-modify-lost-its-cloid](placed-modify-lost-its-cloid.md) |
| A subscription beyond the holder's limit was confirmed, and stayed silent | [refused-subscription-was-confirmed](refused-subscription-was-confirmed.md) |
| While the store was down, a modify by `oid` with `"a": true` placed nothing | [always-place-needed-the-store](always-place-needed-the-store.md) |
| On a fast host, a fill just after a subscription came in its snapshot | [fast-host-hid-a-fill-in-the-snapshot](fast-host-hid-a-fill-in-the-snapshot.md) |
| A liquidation gave its account's value as 0 | [unknown-figures-were-0](unknown-figures-were-0.md) |

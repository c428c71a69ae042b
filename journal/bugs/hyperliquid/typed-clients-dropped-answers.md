# Typed clients dropped fills, trades and errors

**Found by** running NautilusTrader, Hummingbot, freqtrade and @nktkas/hyperliquid. The tests had only run two clients that
read any JSON.

| how it showed | fix |
|---|---|
| NautilusTrader saw no fill or public trade, and could not restart with a position | [The missing fields](../../fills-and-funding-from-the-present.md) |
| Hummingbot skipped a market whose `markPx` was whole | It has the tick's decimals, and at least one |
| A stop failed its whole request, and freqtrade held its position with none | It is rejected in its status, in words that ccxt takes for an invalid order |
| `info`, resolved against the printed URL, lost the token | The URL ends in a slash, and the path without a token says so |
| @nktkas waited 10 s for a refused subscription | The error quotes it |
| No page could call these routes: an axum layer covers only the routes before it | They are merged before the layer |
| The newest fills, orders and trades were given as whole, though lost blocks lay among them | A read that is incomplete asks again for just their times |

**Test.** `tests/hyperliquid/test_fields.py`, and `crates/roles/hyperliquid/src/tests/positions.rs`.

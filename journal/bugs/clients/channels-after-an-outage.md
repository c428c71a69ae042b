# After an outage the `candle` channel had a gap, and trades had the wrong time

**Found by** an independent test of the connectors, by a model that had not written it.

**How it showed.** A minute's last candle never came, and a trade was dated 2.9 s late.

**Cause.** Candles began again at the present. Trades and order updates were dated when they were passed on.

**Fix.** The channel keeps its place, and events have their block's time.

**Cost.** One query for each message of `orderUpdates`.

**Test.** `the_candle_channel_resumes_with_the_candle_that_it_left`, in the Hyperliquid crate, and
`test_a_trade_has_one_id_and_one_time`, in `tests/hyperliquid/test_history.py`.

# A liquidation's `markPx` was its fill's price

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** At a mark of 48,000 it sold at 47,900, and said that the mark was 47,900.

**Cause.** No block had the mark, and NautilusTrader drops a fill whose mark is null.

**Fix.** Under rules 5 a `Mark` record precedes each fill of a liquidation, and the query `Marks` reads it. Where there
is none, `markPx` is 0.

**Cost.** Eleven bytes for each such fill. A link reads each block with one of its liquidations once.

**Test.** `fixes/orders/liquidation_records_mark.rs` of the engine,
`a_liquidation_shows_the_mark_of_its_block_or_0_and_never_its_own_price`, and
`test_a_liquidation_is_foretold_marked_and_paid_for`.

# One `clearinghouseState` mixed two marks

**Found by** an independent test that tried other systems' public bug reports, by a model that had not written it.

**How it showed.** 10 of 2,552 answers did not add up while the mark moved.

**Cause.** The equity and the marks came from two queries.

**Fix.** Both are read again until they agree.

**Cost.** Two more queries when a mark has just moved.

**Test.** `test_an_account_is_shown_at_one_mark`, in `tests/hyperliquid/test_markets.py`.

**Since 0.4.0** the engine gives both in one answer, `MarkedAccount`, with the liquidation price. The gateway had worked that out
without knowing which markets are frozen, and so took a halted position's own gain for lost:
`test_a_gain_in_a_halt_does_not_move_the_liquidation_price`.

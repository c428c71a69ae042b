# Gateways gave different days and candles, with no mark, if one index lacked blocks

- **Found by:** an independent test of the connectors, by a model that had not written it.
- **How it showed:** A day's volume was 5.001 at one gateway, and 0.001 at one whose replica had made its index again
  after discarding.
- **Cause:** Candles and days never looked at the gaps in the index, and a gateway took the first answer.
- **Fix:** No candle that a gap may cut is given. A gateway asks the other replicas before it gives `too_old` or an
  incomplete page. An account's pages ignore gaps from before its opening.
- **Cost:** Where every replica has the gap, such a query is asked of each in turn, and `days` is `too_old` for a day
  after the gap.
- **Test:** `no_candle_is_given_that_may_lack_trades`, `a_page_is_incomplete_only_if_no_node_has_it_whole`.

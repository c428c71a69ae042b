# An amendment forgot a stop's fills, and a replace its pair

- **Who found it:** an independent test of the engine, by a model that had not written it.
- **How it showed:** A stop of 10 that had sold 6 was amended to 10, and sold 16 in all. A stop was replaced by a plain
  order, and both that and its pair filled, so a long became a short. A stop among 200 of one label could not be moved.
- **Cause:** Replace, amend, requote and fire each passed on what they knew of. A waiting stop keeps its fills and its
  pair in its own row, which only firing read. The old stop was counted against its label's limit.
- **Fix:** `books/succession.rs` reads all that an order leaves, and passes on its ties, for all four. One of a pair
  must wait off the book, or one take could fill both, so a plain order that replaces a stop removes a resting pair as
  firing does.
- **Cost:** Rules 5. The pair goes even if the new order is then rejected. A replace that takes the full rules makes a
  few more look-ups while any stop waits.
- **Test:** The engine's `fixes/orders/amendment_counts_stops_fills.rs`, `fixes/orders/replaced_stop_ends_pair.rs`,
  `fixes/orders/replacement_shares_label.rs`.

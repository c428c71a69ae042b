# An amendment that completed its order at once was listed as `lapsed`

- **Found by:** two independent tests, of the connectors and of the whole record, by models that had not written them.
- **How it showed:** A bid for 10 filled 4, and was amended to a price that took the other 6. History said `lapsed`.
- **Cause:** The index compared an order's own fills with its whole size. No record says what an amendment inherits.
- **Fix:** It adds up the fills of the orders that were amended. That also works for blocks that are already stored.
- **Cost:** A row in the index for each order that rests partly filled, and for some amendments.
- **Test:** `an_amendment_that_completes_its_order_at_once_is_filled`, and the others in order_states.rs.

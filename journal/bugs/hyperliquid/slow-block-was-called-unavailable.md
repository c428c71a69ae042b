# A read got 503 from a venue that was only slow

- **Who found it:** `test_an_unanswered_order_is_unknown_elsewhere_and_a_cancel_stops_it`, which failed now and then on a loaded machine.
- **How it showed:** With four primaries paused for up to 4.5 s at a time, and an outage set at 30 s, `orderStatus` by `cloid` said that the
  gateway could reach no replica.
- **Cause:** Waits for a block, a fate or an index gave up after 2.9 s, whatever the gateway took for an outage. That limit grows when the
  whole venue is slow.
- **Fix:** They grow with it.
- **Cost:** None while the limit is under 2 s. On a slower venue, a 503 comes that much later.
- **Test:** `a_read_waits_for_a_slow_block_until_the_gateway_would_call_that_an_outage`.

# A read of a block that was being made again blamed the gateways

- **Found by:** an independent study of `peak-hour` and `sustained`, by a model that had not written the code.
- **How it showed:** `tidewater block 451` said "no gateway is serving: connected, but not answered in time", though every gateway answered at once.
- **Cause:** The Rust SDK dropped each `Unavailable`, asked again, and then reported only that its patience had ended. That error's own text named only a gateway that reaches no replica.
- **Fix:** While a gateway serves, such a read of the past ends as `QueryError::Unavailable`. Its text, which the JSON API gives too, now names blocks that are being fetched or made again.
- **Cost:** A Rust program that retried such a read on `Error::Unreachable` must also match that error.
- **Left:** One error still stands for both causes. A new one would be `Unknown` to the released SDKs, which would not ask again.
- **Test:** `a_block_that_no_node_can_read_is_not_blamed_on_the_gateways`.

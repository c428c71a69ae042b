# With every relay lost, a subscriber kept changing its second gateway

- **Found by:** an independent test of the SDKs, by a model that had not written them.
- **How it showed:** For as long as no gateway could serve a feed, the client closed its spare, dialled another and logged every sender in.
- **Cause:** [A spare that cannot read](failed-reads-closed-trading-connections.md) made way for a third gateway, and nothing remembered that
  all had been tried. The Python SDK did the same.
- **Fix:** The other gateways are tried once in a minute. Meanwhile the two that are connected are asked again.
- **Cost:** If only a third gateway recovers, it is found up to a minute later.
- **Test:** `a_feed_that_no_gateway_serves_…`, in both SDKs' scripted tests.

# Tests' retries hid outages and reopenings that had no cause

- **Found by:** a reading of the tests and their history, by a model that had not written them.
- **How it showed:** A gateway that failed every first request would have passed, as would an `operator reopen` that did nothing. Hyperliquid's
  clients ran on a patched transport, which signed requests again with another key and no expiry.
- **Cause:** A host that stalls for a second gives its venue a real outage, and the tests retried without asking whether there had been one.
- **Fix:** Venues whose tests are not about outages [call only 30 s an outage](../../tests-without-luck.md). The retries are gone.
- **Cost:** A node has one more setting.
- **Test:** The Python, TypeScript and Hyperliquid tests themselves. After each upgrade, `trade_on` now begins a reopening of 600 s, sees
  a sale rejected, ends it, and sees the sale fill.

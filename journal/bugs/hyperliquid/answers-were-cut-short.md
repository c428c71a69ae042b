# Channels and `historicalOrders` could leave rows out in silence

**Found by** a model that read the code, and had not written it.

**How it showed.** In scripted tests, a channel skipped the fills of a block that the index had lost. `historicalOrders`
lacked an older quote that had filled, and older orders that had changed over 2,048 blocks of changes ago.

**Cause.** The readers ignored `incomplete` and `more`, and passed over the names of quotes.

**Fix.** The channel ends with an error. Older quotes are searched for. Both searches go up to 16,000 blocks, and then
fail.

**Cost.** Such a search may take 2,000 queries.

**Test.** `a_channel_skips_no_fill_that_the_history_has_lost` and
`the_past_orders_leave_out_no_older_one_that_has_changed_since`, in `crates/roles/hyperliquid`.

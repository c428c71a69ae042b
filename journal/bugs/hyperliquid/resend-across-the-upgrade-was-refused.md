# A request that had run was called refused when it was sent again after the upgrade

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** A take with a builder's fee that had filled got HTTP 422. A modify at a fine tick, as ccxt sends
  it, got an error and cancelled the order that its first copy had placed.
- **Cause:** Both refusals are new, and came before the key was looked up.
- **Fix:** Before either is given, the key is looked up. If it ran as the earlier release sent it, that outcome is the
  answer.
- **Cost:** Such a refusal takes a query.
- **Test:** `a_request_that_an_earlier_release_ran_keeps_its_outcome`, in `crates/roles/hyperliquid`.

**Since 0.4.0** no old form is tried. [The answer is 410](../../coin-units.md#resends-across-the-upgrade) if the key is taken. The test is
`an_order_that_is_no_longer_offered_is_not_called_refused_if_it_may_have_run`.

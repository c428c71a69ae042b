# Orders outlived a cancel-all, with keys from the repository's own recipe

- **Found by:** a model that built a trading firm's programs from the manual.
- **How it showed:** With the TypeScript recipe, 29 of 100 orders outlived a later cancel-all, and 53 of 100 newer ladders lost to older ones.
- **Cause:** The recipes and the page put random bits after the time, so keys of one millisecond were in no order. The recipes also kept the
  login's time, so their keys expired after 10 s. Only the binary protocol's page said that keys must rise.
- **Fix:** Each follows the venue's clock, and counts up from its last key within a millisecond. The audit's keys no longer fall with the wall
  clock. The JSON API's page and its OpenAPI description give the rule.
- **Test:** `generated_python_and_typescript_clients_trade_with_each_other`, `a_pages_keys_rise_within_a_millisecond` and
  `the_audits_keys_rise_while_its_clock_stands_or_falls`.

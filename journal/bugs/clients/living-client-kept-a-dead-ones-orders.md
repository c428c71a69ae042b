# A living client kept a dead one's orders on the book

- **Found by:** an independent test of the SDKs, by a model that had not written them.
- **Cause:** Two clients of one key renewed the same dead-man switch.
- **Fix:** Each has [a switch of its own](../../cancel-on-disconnect.md#a-switch-for-each-client).
- **Test:** `another_client_keeps_no_dead_ones_switch_from_firing` in both SDKs, and
  `a_client_that_lives_through_finalize_keeps_its_orders_until_it_dies`, on real processes.

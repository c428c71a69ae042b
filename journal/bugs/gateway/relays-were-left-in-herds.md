# Gateways left a relay together, for a lag that nobody would notice

**Found by** runs with 408 gateways, which changed relay 900 to 1,750 times in each.

**How it showed.** They moved in herds, often to another region.

**Cause,** by reading. Relays were judged as executors are, where 8 ms is cause to move. A relay that supplies many is later than an idle one, and all
its gateways see that at once.

**Fix.** The first 25 ms of a relay's usual lag do not count. A silent one is left as soon as before. The large runs were not repeated.

**Cost.** Books may be 25 ms older than through a spare.

**Test:** `a_relay_is_left_only_for_a_lag_that_a_subscriber_would_notice`.

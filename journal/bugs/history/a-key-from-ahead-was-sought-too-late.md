# `trace` said that an order which rested had never run

- **Who found it:** An independent test of [the fix for right clocks](../gateway/right-clock-was-in-the-future.md), by a model that had not written it. That fix made it easy to reach.
- **How it showed:** A gateway's host and a client were seconds fast, and the replicas stalled for over a second. Of the orders whose keys led by 1.1 to 1.8 s, 184 of 355 ran in a block that `KeyBlocks` left out.
- **Cause:** The engine runs a key that leads by up to 2 s. The history looked back only 1 s, which is the gateways' usual limit. Fills' labels and the search for a `cloid` had the same bound.
- **Fix:** They all go by the engine's bound.
- **Test:** `a_key_is_sought_as_far_ahead_of_its_time_as_the_engine_runs_it`, which failed before.

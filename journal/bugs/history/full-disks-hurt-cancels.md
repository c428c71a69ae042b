# With nearly full disks, rejected orders got cancels throttled and cut the SDKs off

- **Found by:** two independent tests, of recovery and of the clients, by models that had not written them.
- **How it showed:** After 100,000 rejected orders, over half of 4,000 first cancels were `Throttled`. A client that placed
  50 orders a second dropped 60 connections in 15 s, and its dead-man switch fired.
- **Cause:** The first fix for [the reserve](rejected-orders-used-the-reserve.md). All bytes came out of one allowance that
  never grew, gateways guessed the state from outcomes, and they called the orders that they thinned `unavailable`.
- **Fix:** [Credit for time and for each order that goes](../../the-reserve.md). Gateways are told the state, and name it
  when they refuse an order.
- **Cost:** A message between nodes, so before `finalize` gateways thin nothing, and call the limit `throttled`.
- **Test:** `cancels_that_remove_orders_get_room_on_nearly_full_disks_whatever_came_before` and the two after it, and
  `while_the_disks_are_nearly_full_only_a_few_of_a_holders_orders_go_on`.

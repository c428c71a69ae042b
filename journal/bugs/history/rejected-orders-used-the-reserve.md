# Rejected orders used up the reserve, and primaries then exited in a loop

- **Found by:** an independent test of full and failing disks, by a model that had not written the code.
- **How it showed:** Under 40,000 orders a second the archive grew as fast as before. In the end no cancel got through.
- **Cause:** Only the engine knew of full disks, and it rejects a message after the archive has taken it. An index that had
  rested also wrote all that it had put off.
- **Fix:** [Each writer is held back](../../the-reserve.md).
- **Cost:** Meanwhile most orders are refused, and not rejected as `DisksFull`.
- **Test:** `while_the_disks_are_nearly_full_only_a_few_of_a_holders_orders_go_on`,
  `nearly_full_disks_take_a_burst_of_idle_cancels_and_then_only_a_trickle` and
  `what_an_index_has_put_off_does_not_use_up_the_reserve`.

# With nearly full disks, many quiet holders used up the reserve in minutes

- **Found by:** an independent test on separate machines, by a model that had not written the code.
- **How it showed:** The venue ran 21,600 messages a second for 55,000 holders, and 148,000 for 550,000, where the manual says 1,000. The default reserve would have lasted 45 and 10 minutes.
- **Cause:** Nearly full disks only lowered the capacity. A capacity does not bind a holder that keeps to its floor, which is at least one message in 0.9 s. So the real limit was the number of holders.
- **Fix:** Executors tell workers that this capacity is strict. Each class is then held to its budget, and [the holders that have had least go first](../../the-reserve.md#a-crowd).
- **Cost:** A message between nodes, so it waits for `finalize`. While a crowd sends cancels of nothing, a holder's second cancel waits for its next turn, which takes a second for each 1,000 holders.
  Otherwise a worker tests one more flag for each copy.
- **Left:** Floors still let a crowd pass an ordinary capacity, since the promises say that they must.
- **Tests:** `any_number_of_holders_keep_to_the_capacity_of_nearly_full_disks` and the three after it, and `nearly_full_disks_take_a_burst_of_idle_cancels_and_then_only_a_trickle`.

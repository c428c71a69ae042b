# Executors that were behind made gaps of 300 ms between blocks

- **Who found it:** An independent profile of the peak, by a model that had not written the ordering.
- **How it showed:** When the executors were 200 ms or more behind, for any reason, seals came 267 to 302 ms apart, which breaks `stalled`.
- **Cause:** A seal waits for the watermarks of the block two before, which come only once executors have made it. The block between was sealed at once, so one block took the whole wait. It then got up to 100 ms more, whatever the promise left.
- **Fix:** While the executors' backlog is over a round trip, a block lasts half of it and a round trip. Only the seal that begins to throttle does not wait. The extra time ends a round trip before the promise would break.
- **Cost:** In such a backlog the short block is longer and the long one shorter. Cancels wait for no seal.
- **What is left:** In the simulator, a lag of 330 ms gave gaps of up to 286 ms before and 242 now. At 400 ms it gave up to 330, and still gives 274. Two blocks cannot cover much more, and a pause of all executors is seen by clients in full.
- **Test:** `executors_that_fall_a_third_of_a_second_behind_stall_no_block`, which failed before. The cap on the extra time has no test of its own.

# Several copies of a key lacked the mark `duplicate`, or none did

- **Found by:** two independent checks of clients' records, by models that had not written the code.
- **How it showed:** In 100 s of faults, 637 of 16,971 keys with several copies had two or more outcomes unmarked, many with no
  fault under way. 28 had none, and 2 of 1,847 retries that were sent after the outcome lacked the mark. In an overload with no fault,
  224 of 3,074 keys had every outcome marked.
- **Cause:** The gateway guessed. A fate names no gateway, so a look-up's or a probe's was taken for the copy's own. The executor's list of
  duplicates was ignored for a copy with a second attempt at a spare worker, which cancels have. And the oldest copy that might have run
  made all later ones duplicates, though [a retry's own attempt](../admission/retry-behind-a-refused-copy.md) can now overtake it.
- **Fix:** Engines keep a bit for each attempt that claims a key, by gateway and serial, for 6 to 12 s. The copy that has that attempt is the
  unmarked one. The gateway asks along with each look-up, and when a notice is not enough: the executor has just named a duplicate of the
  key, two copies may have run, or an earlier one was dropped in doubt. A duplicate of a queued key is now named again with its second notice.
- **Options left out:** The gateway in the key's row would change the state's hash and snapshots. A log of each gateway's keys takes 20 bytes a
  message, and an index whenever an executor is asked, which is when it is slow. Asking only after the look-up would add a round trip to
  each outcome of a failover.
- **Cost:** The executor sets a bit for each message. It was not timed. A copy whose notice is not enough, or whose outcome a probe finds, gets
  an `Ack` and waits one more round trip to its executor. There are two new messages, sent only once rules 5 are required.
- **Test:** The gateway's `marks.rs`, and the executor's `a_gateway_that_comes_from_another_executor_learns_which…`. Both checks then
  found no wrong mark.
- **What is left:** Before `finalize` an executor may be of 0.4.0, which cannot be asked, so the gateway still guesses
  (`known_issue_before_finalize_a_copy_whose_twins…`). So it does if its executor has loaded a snapshot since the copy came. If the copy that
  ran was told `InDoubt` or lost its connection, every outcome that is given is a retry's, and is marked.

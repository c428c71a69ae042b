# The audit called a take out of turn whose stamp was later than its commit

- **Found by:** a short run of the audit on a loaded machine.
- **How it showed:** `priority` failed: a take passed one that was stamped 176 ms earlier, and had been sent 224 ms later.
- **Cause:** Just after all primaries were paused, workers gave stamps up to 400 ms ahead of the venue's clock. The engine
  counts a stamp as no later than its commit, as documented, and the check did not.
- **Fix:** The least that a stamp counts as is at most its copy's send, plus the median time from a send to a stamp. For a key
  with one copy, that cap is no earlier than the seal before its block, which every commit of the block follows.
- **Cost:** The check is blunter for a copy that reached its gateway later than most, by that delay or the length of its block.
- **Test:** The plants `a_later_arrival_is_served_first`, `a_later_arrival_that_was_sent_twice_is_served_first` and
  `an_order_that_was_held_up_is_served_by_when_it_was_sent`.

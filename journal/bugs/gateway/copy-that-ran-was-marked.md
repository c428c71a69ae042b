# A key that was sent once was marked `duplicate`

- **Who found it:** An independent check of clients' records, by a model that had not written the venue.
- **How it showed:** With three replicas down, a worker of the last four failed for 1 s. In each of three runs, 1 to 6 keys of about 25,000
  had no unmarked outcome.
- **Cause:** The gateway tried again at the same worker, and a look-up found the key committed before that worker called the second
  attempt a duplicate. A decline names no attempt, and was taken for the first, which had run.
- **Fix:** Once a copy is known to be committed, a worker's decline ends no abandoned attempt. The executor's trace decides.
- **Test:** `a_late_decline_of_a_second_attempt_does_not_end_the_first_at_the_same_worker`.
- **Cost:** One comparison for a late decline. It was not timed.

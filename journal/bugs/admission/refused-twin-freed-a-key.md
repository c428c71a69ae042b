# A retry of a key that had run was throttled

- **Who found it:** An independent check of clients' records, by a model that had not written the venue.
- **How it showed:** A holder over its share sent each cancel to three gateways. Of 2,834 later retries of keys that had run, 464
  were throttled, where each should get the first outcome.
- **Cause:** Two batches held the key. The engine refused one attempt and ran the other, and the workers' filter forgot the key at
  the refusal. So the retry was judged as a new message.
- **Fix:** The filter counts a key's attempts, up to eight, and forgets it only when all have been refused. Then none of 2,843
  retries was throttled.
- **Test:** `a_key_is_free_again_only_once_each_of_its_attempts_is_refused`.
- **Cost:** A count of attempts for each key in the filter. Not timed alone.

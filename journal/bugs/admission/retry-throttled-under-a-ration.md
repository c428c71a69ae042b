# A retry of a key that had run could be throttled

- **Who found it:** it was a known limit, from the design of rations.
- **How it showed:** under a ration the gateway refused the retry, where the contract gives it the first outcome.
- **Cause:** only keys from before the ration began were taken for possible retries.
- **Fix:** the gateway refuses only a key that is greater than all that the sender has offered under the ration. Any
  other goes to the worker, which knows the duplicates.
- **Cost:** workers judge a flooder's retries, and all of a flood whose keys do not rise.
- **Test:** `a_retry_of_a_key_that_ran_under_a_ration_gets_its_outcome` of the gateway.

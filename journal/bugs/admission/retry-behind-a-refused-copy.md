# On slow links, a retry behind a copy that was then refused was late

- **Found by:** the simulator, with attempts refused at random.
- **How it showed:** With half of all orders refused, four seeds had 65 late keys of about 6,800. With the fix they had 3.
- **Cause:** Workers turned the retry away as a duplicate. It was sent again only once its original's refusal had committed, and
  so needed two commits.
- **Fix:** For 10 s after the engine refuses a holder, its retries enter batches as attempts of their own. The engine charges for
  a key once. Holding the gateway's watermark for a parked retry was not built: any client could then lengthen blocks.
- **Cost:** Up to 8 KB a second of duplicates for each such holder at each worker, and 256 KB in all. Retries beyond that still
  wait, as do those before the holder's first refusal.
- **Tests:** `hardly_any_retry_behind_an_order_that_is_then_refused_is_late_on_slow_links`. The rest is
  `known_issue_a_retry_behind_a_copy`, where up to 8% are late, and 13% were. The random refusals now mix their bits once more,
  since one key was refused at every attempt for 8 s.
  That is only where half are refused. Both percentages are from before it, and the 8% is of ten seeds of the twelve.

An independent reading, by a model that had not written it, found that the fix let one key have more attempts than the filter could count. The key could
then be forgotten though one ran. A worker now stops at eight, and the filter counts 64.

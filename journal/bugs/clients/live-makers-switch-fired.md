# A connected maker's switch fired after one lost renewal

- **Found by:** an independent test of the SDKs, by a model that had not written them.
- **How it showed:** With `retry_for` of 0.25 s, an outage of 0.6 s fired a switch of 6 s. A switch of 1 s fired when
  one gateway lost its workers.
- **Cause:** Each renewal waited for the last one's fate, which can take 10 s. And a gateway takes about a second to say
  that it is cut off.
- **Fix:** Renewals leave on time, and go to both gateways while an earlier one is unanswered.
- **Cost:** Twice the renewals, for as long as one is late.
- **Test:** `a_late_renewal_is_followed_on_time_and_at_both_gateways`, in both SDKs' scripted tests.

# A subscription beyond the holder's limit was confirmed, and stayed silent

- **Who found it:** An independent test of Hyperliquid's API, by a model that had not written it.
- **How it showed:** The 1,025th private subscription got its confirmation and snapshot, and no fills.
- **Cause:** The feed was opened after the confirmation, and its refusal counted as an outage that would pass.
- **Fix:** The feed is opened first, and a refusal for the limit is the subscription's answer.
- **Test:** `a_subscription_for_which_the_holder_has_no_room_is_refused_and_not_confirmed`.
- **Cost:** One exchange with the gateway's own thread for each private subscription.

# A feed was refused for an account, grant or market that the client had just been given

- **Who found it:** an independent check of clients' records, by a model that had not written the system.
- **How it showed:** at a gateway with a follower, `NotFound` or `Forbidden` for up to 30 of 30 subscriptions.
- **Cause:** a subscription's check went to the follower at once, where a query waits for it to reach the connection's
  outcomes.
- **Fix:** the check waits for those, and for the newest block that the gateway has published.
- **Cost:** a subscription starts later by the follower's lag.
- **Test:** `a_follower_that_is_a_little_behind_refuses_no_feed_of_what_has_just_opened` of the gateway.

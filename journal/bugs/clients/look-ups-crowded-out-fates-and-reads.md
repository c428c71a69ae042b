# After a lost link, fates ended as unknown on a healthy venue

- **Found by:** an independent test of the TypeScript SDK on real processes, by a model that had not written it.
- **How it showed:** With 8,000 messages in flight and a round trip of 100 ms, about 6,000 fates were unknown, and a read failed after 25 s.
- **Cause:** Look-ups shared the client's 32 places with the program's reads, in all three SDKs. In TypeScript the wait for a place had no end.
- **Fix:** Look-ups have 4,096 places of their own, a quarter of what the venue allows a holder. The wait for a place ends with the query's patience.
- **Test:** The shared scenario "a read does not wait behind the look-ups of many keys", and "every fate is learnt after a lost link" in TypeScript.
- **Cost:** A client that comes back asks its gateway more at once.

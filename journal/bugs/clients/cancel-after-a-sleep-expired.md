# A cancel that was made just after the machine woke had expired already

- **Found by:** an independent test of the TypeScript SDK on real processes, by a model that had not written it. After a sleep of 15 s the cancel's key was 15 s old, and the bid stayed. The other SDKs have the same clock.
- **Cause:** A client follows the venue's time on its monotonic clock, which stands still in a sleep. It then took the local clock, which was right, for one that had been set forward.
- **Fix:** From inside, the two look alike. So when the local clock has leapt over 5 s since the last reading, a cancel or a revocation first asks a gateway for the time. An order does not wait: it keeps its date, and at worst expires.
- **Cost:** Such a cancel leaves one round trip later, also when the clock was only set forward. Every cancel reads two more clocks.
- **Test:** "a cancel has a living key after the local clock has leapt" in TypeScript and Python. Rust has only `a_sleep_is_noticed_until_a_gateway_has_told_the_time`, since its tests cannot move the local clock.

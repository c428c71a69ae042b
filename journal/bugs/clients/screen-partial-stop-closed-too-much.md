# A stop for part of a position closed more than its size if it fired as it was amended

- **Found by:** an independent test of the trading screen in Chromium, by a model that had not written it.
- **How it showed:** By reading, and then with a message that was held up.
- **Cause:** A replacement forgets what the old stop has filled.
- **Fix:** Such a stop is cancelled first, and its successor is placed only if nothing had filled. If that is rejected, the old one is put back.
- **Test:** In `intent.spec.ts`: "a stop for part of a position…".
- **Cost:** That part of the position has no stop for one round trip, or until the trader places it again if the link fails just then. A stop that covers the whole position is still replaced by one message.

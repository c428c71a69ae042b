# After a long outage, a page took up to 20 s to reach a healthy venue

- **Found by:** an independent test of the TypeScript SDK on real processes, by a model that had not written it.
- **How it showed:** After 100 s with no link, a fifth of the cancels that pages then made were refused.
- **Cause:** Chromium holds each new socket back for 1 to 5 s after many failures. The SDK closed every socket that was not greeted within 2 s.
- **Fix:** It still dials the next gateway after 2 s. But while no gateway is ready, the late socket stays open for 5 s more, and the first to be ready is used.
- **Test:** "a socket that the browser delays is waited for".
- **Cost:** A few more sockets are open during an outage.

A longer wait for each socket would have slowed the move away from a frozen gateway.

# `bench` counted blocks from a height that it had seen before a cold start

- **Found by:** reading the record of `fault-kill-all.toml`.
- **How it showed:** Thousands of messages were `late` from the client's side, and none at the gateway. That had been put down to
  the rush of logins.
- **Cause:** A restarted gateway greets before it has a block, and its answer to a login names none. So the generator sent all
  that it had saved up while the newest height that it knew was from before the outage, two blocks or more behind.
- **Fix:** A connection is ready once it has had a pong after its logins. That height is read before anything is sent, so a wait
  in a socket still counts.
- **Cost:** One round trip to the gateway for each connection that the generator makes.
- **Tests:** Only that workload. It had 3,402 late messages in one run before, and none in one after.

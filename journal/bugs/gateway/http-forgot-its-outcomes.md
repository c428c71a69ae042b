# Over HTTP, one public read made a connection forget its outcomes

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** At a gateway with a follower, a cancelled order was then listed as open, 36 times of 40.
- **Cause:** A request with another token, or none, opens a new session at the gateway, which had seen no outcome.
- **Fix:** The HTTP connection keeps its newest outcome's block, and each new session must reflect it.
- **Cost:** Such a read waits for that block.
- **Test:** `a_new_session_reflects_the_outcomes_of_its_http_connection`.

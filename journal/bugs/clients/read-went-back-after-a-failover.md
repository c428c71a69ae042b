# After a failover, a client read a state from before its own confirmed write

- **Found by:** an independent test of the SDKs, by a model that had not written them.
- **How it showed:** With the second gateway 120 ms away, a position lacked its fill, and a market that had just been
  listed did not exist. On one connection, a fill was in neither a new feed nor the page that was read after it.
- **Cause:** Only a connection knew what it had been told, and only of its outcomes.
- **Fix:** The client keeps the newest block of any outcome, answer or update. It asks another connection only once that
  has shown a header as new, and Python believes an `invalid` only then. A gateway's answers reflect all that it has
  published, and the connection's earlier answers. A request that names the height would save the polling, but 0.4.0's
  gateways close a connection that sends an unknown one. A pong would not do for the header, since a follower may answer
  the queries.
- **Cost:** An answer that states no height is followed by a query of the header: one more round trip, and one more of
  the holder's queries. Behind a follower, a query waits for that to have the published block.
- **Test:** the gateway's `a_query_reflects_every_block_that_the_gateway_has_published` and the one after it, and
  `reads`, in both SDKs' scripted tests.

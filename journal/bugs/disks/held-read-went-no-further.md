# A read that one node had held for a second went to no other

- **Found by:** a second run, on real processes, of the test of [a hung archive](hung-archive-held-every-read.md).
- **How it showed:** The look-up that first met the hang got `unavailable` after 1.3 s, though six replicas could answer.
- **Cause:** A gateway gives up on a query that is 1 s old and with no node. It looked before it had offered the query to the next one.
  The same held after a link had closed, or a node had waited 2 s for the store.
- **Fix:** It gives up early only on a query for which it has looked for a node, and found none.
- **Cost:** None.
- **Test:** `a_read_that_one_node_has_held_for_long_still_goes_to_the_next`.

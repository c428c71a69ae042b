# After a route had grown, a cut between two regions stopped all blocks

- **Who found it:** An independent test of the links, by a model that had not written them.
- **How it showed:** No block came for 15 to 21 s, with five replicas in touch.
- **Cause:** Every commit then needed fetches, and their answers were divided by the round trip's excess over the kernel's shortest.
- **Fix:** An answer may fill the connection's room, as any other bytes may. Blocks went on, and every cancel ran.
- **Test:** `a_longer_route_shortens_no_answer`.
- **Cost:** Answers on a link with a queue are larger. The simulator's narrow links showed no harm from that.

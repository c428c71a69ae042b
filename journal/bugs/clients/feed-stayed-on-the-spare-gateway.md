# After a swap of gateways, a feed stayed on the spare, and was silent for 10 s when that froze

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** Orders ran at the nearer gateway, and the maker saw no fills.
- **Cause:** A subscription kept its connection, and a spare is pinged only every 10 s.
- **Fix:** Feeds on the spare resume at the first gateway, unless traffic is diverted.
- **Cost:** None.
- **Test:** `test_a_feed_follows_a_swap_of_the_gateways`.

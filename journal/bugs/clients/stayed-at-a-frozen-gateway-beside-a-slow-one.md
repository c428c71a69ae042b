# A client stayed at a frozen gateway if its second was judged slow

- **Found by:** an independent test of what clients feel when a region fails, by a model that had not written the SDKs.
- **How it showed:** After a region froze, a client had no outcome for over 2 s, though its second gateway delivered in about 100 ms.
- **Cause:** A gateway says that it ails whether it is cut off or only a little slow, and one that ailed could never beat the first.
- **Fix:** While the first is silent, a second that ails is pinged again, after half as long as the silence has lasted, from 15 to 250 ms. It beats the first once it shows
  a new block. Without the upper bound, the seeded search found a wait of 572 ms after a partition had healed.
- **Test:** `every_message_is_answered_soon_after_either_gateway_can_deliver`. With the Python SDK on real processes, the longest outcome in three losses went from
  2,256 ms to 206.
- **Cost:** A client whose first gateway is silent while its second has no blocks sends about 15 more pings in the 2 s before it leaves the first.

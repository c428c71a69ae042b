# A cancel-all in a long list stopped the orders that followed it

- **Found by:** an independent test of the last fixes of the clients, on real processes, by a model that had not written them.
- **How it showed:** With the link down for 5.5 s, "cancel all, then quote" in one `execute_all` left the maker with no quotes.
- **Cause:** A cancel that had waited for 5 s got a new key, which was greater than those of the rest of its list.
- **Fix:** In a list, such a message keeps its key until that has expired. By then no later order of the list can be sent. If a key that was over 5 s old comes to nothing, the message is sent once more under a new one.
  A key's age is now read from the venue's clock, which also covers the second cancel of a list that began just after a sleep.
- **Test:** The shared scenarios "a cancel-all that has waited long in a list…" and "a cancel in a list whose key has grown old…".
- **Cost:** A cancel whose key expires on its way takes one more round trip. Each cancel reads the clock once more, which was not measured.

New keys for the rest of the list were the other way. Its orders would then have outlived a cancel-all that was made after the call, which was an earlier bug.

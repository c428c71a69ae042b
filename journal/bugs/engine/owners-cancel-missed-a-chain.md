# An owner's cancel-many of its agent's newest amendment left an earlier order of the chain live

- **Who found it:** a lead from an independent test of the clients' fixes, by a model that had not written them, followed
  up by reading.
- **How it showed:** In a scripted test of one client with both senders, the cancel was reported as done, and nothing
  cancelled the order that was in flight.
- **Cause:** Both SDKs followed a chain only for names with the canceller's own sender. They also took any outcome of an
  earlier order's cancel for its end, even `Ambiguous`.
- **Fix:** They follow the chain of any name, and cancel its earlier orders under that sender. A rejection other than
  `OrderGone` makes the fate `Unknown`.
- **Cost:** None.
- **Test:** In both SDKs' scripted tests, `an_owner_that_names_its_agents_link_cancels_the_chain_or_is_not_told_so`.

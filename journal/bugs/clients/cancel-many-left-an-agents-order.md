# The cancel of a chain succeeded, and the agent's order at its root then filled

- **Found by:** an independent test on real processes, by a model that had not written the SDKs. An owner's amendment of its agent's bid was throttled. The owner cancelled it together with another order, and was told `Swept`.
- **Cause:** The SDK does not know who sent the root, and a cancel-many needs that. So a plain cancel followed, but only if fewer orders were swept than there were chains. The other order made up the count.
- **Fix:** Under rules 7 [the engine ends the chain](../../a-chains-cancel.md#the-venue-answers-for-the-chain), and finds the root as a replace would. Before `finalize` the plain cancel always follows, unless the link is known to
  have replaced the root. No SDK counts any more.
- **The same fix** ends [the different answers](chains-cancel-had-two-fates.md) that one such cancel had.
- **Cost:** The cancel is still one message, which leaves at once. Before `finalize` its divider costs 1 more of the share, and its answer may take one more commit. A cancel-many whose link has not been placed is answered
  one round trip to the gateway later, since its outcome does not show which rules ran it.
- **Test:** The shared scenario "a cancel-many that has swept another order still ends the agent's order", the engine's `chains` tests, and
  `a_cancel_many_that_sweeps_another_order_still_ends_the_agents_order_in_its_chain` on real processes.

An independent test of this fix found that a supervisor's cancel of a chain said `Cancelled` while its root rested. It is now `Ambiguous`, as a plain cancel of that root is.

# After a restore to 0.4.0 itself, an absent host still stopped every gateway

- **Found by:** an independent test of mixed releases, by a model that had not written it.
- **How it showed:** A host that had missed the undoing of `finalize` booted first. The gateways of 0.4.0 dialled it,
  and exited with 78.
- **Cause:** [The first fix](absent-host-stopped-a-restored-venue.md) was in the node that is told to stop, and a
  released program does not have it.
- **Fix:** A node tells a gateway, a relay or a follower that it is too old only while its own history trades. Otherwise
  it hangs up.
- **Cost:** A gateway that really is too old exits only once the venue trades.
- **Tests:** `an_old_relay_stops_when_the_relay_above_it_has_finalized_and_gets_blocks`.

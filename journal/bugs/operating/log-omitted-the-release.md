# After the upgrade, `operator log` left out all that the operator had done under 0.1.0

- **Found by:** an independent test of the operator's tools, by a model that had not written it.
- **How it showed:** It listed one of seven actions, and exited 0.
- **Cause:** It read only the blocks that the engine lists, and that list begins with the second rules. It is in order
  of time, too, which a set-back upsets.
- **Fix:** The index lists the operator's blocks as well. The log is in order of blocks, and says when some were not
  kept, where it used to stop.
- **Cost:** It reads the engine's whole list, whatever the span.
- **Test:** `a_young_venue_that_was_stopped_is_started_node_by_node`.

# `set-clock` expired just after a restore

- **Found by:** an independent test of the operator's tools, by a model that had not written them. It showed once.
- **How it showed:** Two seconds after the restore of a backup whose clock was an hour ahead, `set-clock` made its key from
  the wall clock, and was told `expired`.
- **Cause:** By reading: until it has seen a new block, a gateway told its own clock, even beside the height of a block
  whose time was an hour later.
- **Fix:** It tells the later of the two.
- **Cost:** None.
- **Test:** `a_gateway_that_has_seen_no_new_block_tells_no_time_that_the_venue_is_past`, of the gateway.

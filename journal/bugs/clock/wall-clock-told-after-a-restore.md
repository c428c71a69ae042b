# `set-clock` expired just after a restore

- **Found by:** an independent test of the operator's tools, by a model that had not written them. It showed once there,
  and then in two of four restores that were made to show it, with the command run at once or a second after the start.
- **How it showed:** Two seconds after the restore of a backup whose clock was an hour ahead, `set-clock` made its key from
  the wall clock, and was told `expired`.
- **Cause:** Until it had seen a new block, a gateway told its own clock, even beside the height of a block whose time was an
  hour later. And a client that was greeted before any block made keys from its own clock until its next ping.
- **Fix:** The gateway tells the later of its own clock and the last block's time. A client that has no reading yet asks for
  one as its login ends, since a gateway holds logins until it knows the time.
- **Cost:** One more round trip in such a login. Released clients that are greeted before any block still wait for their next ping.
- **Test:** `a_gateway_that_starts_before_blocks_flow_tells_no_time_long_past`, of the gateway, and `the_first_key_has_the_venues_time`,
  of each SDK. They failed without the fix. The test of a gateway that starts in an outage had a local clock of 1970, and now has
  one that is 7 s slow, which is neither the venue's time nor the last block's.

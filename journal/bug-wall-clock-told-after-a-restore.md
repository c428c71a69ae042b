# `set-clock` expired just after a restore

- **Found by:** an independent test of the operator's tools, by a model that had not written them. It showed once there,
  and then in two of four restores that were made to show it, with the command run at once or a second after the start.
- **How it showed:** Two seconds after the restore of a backup whose clock was an hour ahead, `set-clock` made its key from
  the wall clock, and was told `expired`.
- **Cause:** By reading: until it has seen a new block, a gateway tells its own clock, even beside the height of a block
  whose time is an hour later. The key never runs, the answer says so, and the command works once blocks flow.
- **Still open:** Telling the later of the two was tried and undone. A gateway that starts in an outage must not take the
  last block's time for the present, and a test holds it to that.
  That test expects the local clock, so a fix in the gateway must change it. One in the client need not.
- **Test:** `known_issue_a_gateway_that_starts_before_blocks_flow_tells_no_time_long_past`, of the gateway. It shows the
  wrong time being told. The command's failure depends on a race, and has no test.

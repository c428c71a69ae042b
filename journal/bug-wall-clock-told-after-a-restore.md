# `set-clock` expired just after a restore

- **Found by:** an independent test of the operator's tools, by a model that had not written them. It showed once.
- **How it showed:** Two seconds after the restore of a backup whose clock was an hour ahead, `set-clock` made its key from
  the wall clock, and was told `expired`.
- **Cause:** By reading: until it has seen a new block, a gateway tells its own clock, even beside the height of a block
  whose time is an hour later. The key never runs, the answer says so, and the command works once blocks flow.
- **Still open:** Telling the later of the two was tried and undone. A gateway that starts in an outage must not take the
  last block's time for the present, and a test holds it to that.
- **Test:** None. It has not been reproduced.

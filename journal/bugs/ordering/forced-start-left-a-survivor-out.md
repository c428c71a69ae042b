# A forced start with four intact disks undid a confirmed cancel

- **Found by:** an independent test of ordering and recovery, by a model that had not written it.
- **How it showed:** Four survivors ran beside an empty replica, and were restarted in turn with `--force-start`. The
  venue started in the moment that the last was stopped, which alone had the cancel.
- **Cause:** A forced start took any four promises, and three survivors and an empty replica need not meet a commit's
  four.
- **Fix:** With fewer than four intact disks, it needs the promise of every replica that a restarted primary in reach
  has heard, unless that one is known to be empty. It gives up no batch before then either. Vertices already say whom
  their authors have heard, so no message has changed. A survivor that no running primary has heard cannot be told from
  a lost machine.
- **Cost:** If such a replica then dies for good, the operator restarts the primaries that `status` names.
- **Tests:** the model's `a_majority_with_its_data_forces_a_start_beside_an_empty_replica`, and the simulator's
  `four_survivors_that_get_their_flags_in_any_order_lose_nothing_beside_an_empty_replica`.

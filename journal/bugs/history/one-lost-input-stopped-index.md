# One block whose input nobody had stopped the index for good

- **Found by:** an independent test of disks and libraries, by a model that had not written it.
- **How it showed:** No later fill, ledger line or withdrawal was listed on any replica, and `status` exited 0.
- **Cause:** The index passed over a block only if its records were missing, and these were there but rested on the lost
  input.
- **Fix:** Any block that is gone for good is a hole, and is tried again now and then. The index is also no longer
  deleted for a full disk or another failure that may pass.
- **Also:** a page with an open order that may have ended in a later hole is now `incomplete`.
- **Cost:** None.
- **Test:** `a_block_that_is_held_and_cannot_be_read_is_a_hole_until_it_can`, and
  `a_full_disk_does_not_cost_it_what_it_has_stored`.

# A forced start by four intact disks undid the last commit, if a snapshot had just been taken

- **Found by:** the simulator, when an unrelated change moved its draws.
- **How it showed:** In 2 of 150 seeds the forced start wrote another anchor in the place of a committed one.
- **Cause:** A survivor's snapshot was newer than the last commit that its log had noted. It began its chain again from
  that snapshot, and so dropped its votes for the anchors after it.
- **Fix:** A chain that already has the anchor of the snapshot only notes that it is committed.
- **Cost:** None.
- **Tests:** `going_on_from_a_snapshot_keeps_the_votes_that_follow_it_and_no_others`.

# Six replicas waited for the seventh, if one had a bad sector and another an empty disk

- **Found by:** reading the [rule for a bad sector at a cold start](bad-sector-in-the-seventh.md).
- **How it showed:** The node exited at each start, though two bad disks are within the fault model.
- **Cause:** It gave a file up only beside five whole logs, and four were in reach.
- **Fix:** Four will do if just one more peer was in reach during the whole roll call. A start by those six has two bad disks, as
  one beside five whole logs may. Three nodes that share a passing error see each other, and keep their files.
- **Cost:** Each of the three starts takes its full 3 s. If the seventh is only cut off and has a bad log too, three are bad,
  which a start by seven allows.
- **Tests:** The node's `a_bad_sector_is_given_up_beside_one_empty_disk_if_the_seventh_is_away`.
  On real processes the node exited six times before, and now trades at its fourth start.

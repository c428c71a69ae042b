# Two archives that move at once can swap numbers

- **Found by:** an independent test of the operator's tools, by a model that had not written them.
- **How it shows:** A second archive was added on a line above the first, in the same region. Both then got new addresses, each
  line in its place. `init --stopped` exited 0, and gave each the other's number.
- **Cause:** Followers that are alike and have all moved get their numbers in the order of the list. The cluster file does not
  record where a follower's line stood, so the edit looks like that of a list in the order of the numbers.
- **Still open.** No fix was tried. Recording the place needs a new key in the cluster file, and would not help a venue whose
  file lacks it. Refusing every such edit would refuse the usual, right one too. The manual says to put the lines in order first.
- **Test:** `known_issue_two_archives_that_move_at_once_keep_their_numbers_in_any_order`, in
  `crates/formats/config/tests/edits.rs`.

**Since then** the host list [says which node is which, and which is private](../../numbered-hosts.md). That replaced this fix and its tests,
and closed what it left open.

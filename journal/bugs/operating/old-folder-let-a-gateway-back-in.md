# A backup of the folder undid a move, and let a removed gateway back in

**Found by** an independent test of the operator's new tools, by a model that had not written them.

**How it showed.** The backup was used to add two relays. Seven hosts took the file, and a withdrawal ran through the removed gateway's old key.

**Cause.** Files were compared by their highest generation, and any edit of the old copy raises that.

**Fix.** A node refuses a file in which any node's generation has gone down. `apply` makes the same check against the nodes' files before it writes, and also
refuses if one generation has two hosts, which shows that two copies were edited.

**Cost.** None. A node that starts with such a file, copied by hand, still cannot tell.

**Test.** `a_folder_that_lacks_a_change_of_members_is_refused_whatever_its_revision` in the monitor's tests.

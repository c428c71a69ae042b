# `apply` from a backup of the folder brought back a limit unseen, and old blocks were deleted

**Found by** an independent test of the operator's new tools, by a model that had not written them.

**How it showed.** The backup still had `discard_beyond_mb`. An edit of another setting listed only that one, and handed out both.

**Cause.** The edit was compared with the folder's own cluster file.

**Fix.** Each node serves the file that it goes by, at `/cluster`. `apply` fetches one for each digest that differs from the folder's, and both
its checks and its list of changes start from those. It also asks the gateways, followers and relays that only the folder has moved or removed, as
after `init`. A record of digests in the folder was not chosen: it would be wrong after every edit by hand, and could not say what differs.

**Cost.** A node that has another file and does not give it stops `apply`, until its host is left out with `--without`. Another address for the store takes
`--lose-history`, since an old copy could bring back an old bucket.

**Test.** `a_limit_is_judged_against_the_one_in_force_on_the_nodes` and `a_store_that_the_nodes_use_must_stay` in the monitor's tests, and
`edits_are_judged_by_the_nodes_files_and_nodes_are_reached_on_the_ports_that_they_have` in those of operations.

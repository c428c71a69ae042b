# A removed gateway went on reading through a follower

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** The manual said to give the replicas the new cluster file. Five seconds later the removed gateway
read a new deposit from its follower.

**Cause.** Each node judged peers by its own file alone, and nothing showed that files differed in their members.

**Fix.** A node tells each follower that dials it which members it holds to, and has its followers dial again when those
change. A follower shuts out whoever its own file or that list does, and passes the list on. Each node also shows a hash
of its members, which `status` and an alert compare.

**Cost.** A follower's link to its upstream is made again at each change of members.

**Tests.** `a_follower_with_an_old_file_shuts_out_whom_its_upstream_does`, in `crates/io/net/tests/admission.rs`.

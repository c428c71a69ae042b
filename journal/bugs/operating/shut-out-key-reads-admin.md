# A key that had been shut out still read every admin endpoint

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** After `init --replace`, `tidewater status` from a copy of the old host's folder got answers from all
25 nodes. By reading, the operator's commands also took any gateway's certificate for a private gateway's.

**Cause.** The admin port took any certificate of the authority. Clients asked only for the name that every gateway's
certificate has.

**Fix.** The admin port takes the monitor's certificate, and those of the nodes in the present cluster file at their
present generations. A client that has the cluster file asks for that gateway's own name and generation: always at a
private gateway, and elsewhere once any node has been replaced or removed. A client with only `ca.pem` cannot know what
was removed, so the manual says when to replace the authority.

**Tests.** `only_the_monitor_and_todays_nodes_may_ask_how_a_node_is`, in `crates/formats/config/tests/edits.rs`.

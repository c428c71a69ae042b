# A node with an empty cluster file, authority or key was restarted for ever

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** It exited with 2 or 1, where the manual promises 78 if a restart would not help.

**Cause.** The cluster file was loaded before logging began, and only the certificate was checked before the links
opened.

**Fix.** All three are read first, and a failure is logged and ends in 78.

**Tests.** `a_node_that_cannot_use_its_files_asks_for_a_person`, in `tests/operations/files.rs`.

# Stopping a node, and replacing the authority, while the venue trades

**Problem.** Only a gateway drained on SIGTERM. A leader's restart was a crash, and cost a takeover. A leaked authority key needed a cold start.

**Draining.** No message was added. A stopping primary gives itself the handicap of a failed leader, so the existing rule hands over to
a better placed replica, and nobody hands over to it. Workers and executors say that they are unfit, which gateways already heed.
Each process then works on for `linger_us`. It cannot exit as soon as its own duty ends, since a replica's processes get the signal
together and need each other until the last is done.

The first run of 14 restarts, at 3,500 messages a second, lost 7 of 182,183 keys. The load generator only looked up a key that was
in flight when a gateway said goodbye, where the SDKs send it again. Once it did as they do (8a23cde), a run lost none.
Both runs shared their machine, so their latencies say nothing. `workloads/rolling-restart.toml` is the run to judge by.

**The authority.** Three steps: trust both, issue from the new one, and drop the old. Signing the new authority with the old would save
a step, and was not tried: the old one's certificate allows no authority below it. The steps are named on the command line, because
a flag that took the next step would split the venue if it were run twice.

**A public certificate on the binary port.** A login signs the certificate that the client saw. Each connection keeps the hashes that
could have been shown when it opened, so it outlives any number of renewals. At a gateway with a public certificate, a login
that signs the venue's own is checked up to four times. That cost was not measured.

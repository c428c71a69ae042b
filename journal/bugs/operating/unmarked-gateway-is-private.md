# A gateway that nobody marked private took the operator's key

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** On a venue that was all on loopback, with a cluster file of 0.3.0, the operator logged in through a
proxy.

**Cause.** For a file without a certain comment, trust was inferred from the addresses.

**Fix.** That code is gone. A gateway is private only if it says so.

**Cost.** Such a venue has an upgrade step.

**Test.** `a_gateway_of_a_released_file_is_private_only_if_it_says_so` in the tests of the configuration.

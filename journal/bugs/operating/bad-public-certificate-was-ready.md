# A gateway that could not use its public certificate was called ready

**Cause.** The failure was only logged, and the gateway fell back to the venue's own certificate.

**Fix.** With no usable certificate the gateway is not ready. With an earlier one it goes on, but `status` fails and `--ok-to-stop` refuses,
since a restart would lose it. The expiry is a metric, with an alert. An expired certificate does not end readiness: all gateways usually share
one, and clients that trust the venue's own authority would lose them all at once.

**Test.** `a_public_certificate_that_cannot_be_used_is_reported`, which failed without the fix at its first step.

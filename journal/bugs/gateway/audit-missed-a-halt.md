# At a gateway with a follower, an audit showed a market as open after its halt's outcome

**Cause.** The audit was listed among the answers that change only at a seal. But a halt runs, and is answered, before its block is sealed.
No release has this.

**Fix.** It is off that list, so it waits as a read of an account does.

**Test.** An independent test on real processes saw it in 11 of 50 tries. The repository has no test of it yet.

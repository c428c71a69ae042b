# At a gateway with a follower, an audit showed a market as open after its halt's outcome

**Cause.** The audit was listed among the answers that change only at a seal. But a halt runs, and is answered, before its block is sealed.
No release has this.

**Fix.** It is off that list, so it waits as a read of an account does.

**Test.** An independent test on real processes saw it in 11 of 50 tries. `a_follower_is_asked_for_an_audit_only_once_the_open_block_is_sealed` fails when an audit
need show only the sealed blocks. Putting the audit back on the list no longer does that, since the list now spares only public queries the wait.

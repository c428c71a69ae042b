# After a modify's 504 its order was `open`, and then cancelled

**Found by** an independent test of Hyperliquid's API, by a model that had not written it.

**How it showed.** A modify with a bad price, while four workers were paused.

**Cause.** Such a modify is a plain cancel, and only orders waited out their doubt.

**Fix.** Every message of a modify does.

**Cost.** That 504 comes after 11 s, as other modifies' do.

**Test.** `the_cancel_of_a_modify_is_called_in_doubt_only_once_it_can_no_longer_run`, in
`crates/roles/hyperliquid/src/tests/copies.rs`.

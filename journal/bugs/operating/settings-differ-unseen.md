# No alert fired while nodes differed in `[history]`, the store or their private gateways

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** One replica discarded history and six did not, and `peers_with_other_settings` stayed 0.

**Cause.** The digest that nodes compare held only the regions, round trips and pace.

**Fix.** It holds `[history]`, `[store]` and `certify_first` too. Members and private gateways change without a restart,
so they have a metric of their own, `members_digest`.

**Tests.** `every_setting_that_needs_a_restart_is_in_the_digest`, in `crates/formats/config/tests/edits.rs`, and
`deploy/alerts.test.yml`.

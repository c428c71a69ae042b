# A payment of rules 4 was paid again, and a stop of rules 4 went with a switch

**Cause.** Rules 4 kept only the hash of a reference's exact text, and nothing that tells a resting stop from a plain order.

**Fix.** `operator recall`, which `finalize` runs, reads both from old blocks. [rules-6](../../rules-6.md#what-rules-4-left) has the options.

**Tests.** `a_payment_of_rules_4_with_an_unseen_character_inside_is_known_by_its_clean_text` and `a_stop_that_came_to_rest_under_rules_4_outlives_a_switch`,
which were known issues. `finalize_recalls_the_payment_and_the_stop_that_0_4_0_did_not_note` runs the command on a folder that 0.4.0 wrote.

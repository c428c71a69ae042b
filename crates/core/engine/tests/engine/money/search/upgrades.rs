//! Courses that begin under rules 4, and take the newest rules while money is held back or pledged.

use std::cell::Cell;

use rand::prelude::*;
use tidewater_engine::Successor;
use tidewater_types::seal::Rules;

use super::{FEW, MANY, Search, Verdict, assert_nothing_found, search};

thread_local! {
    static IS_COPIED: Cell<bool> = const { Cell::new(false) };
}

impl Search {
    fn adopt(&mut self, rules: Rules) -> Verdict {
        if IS_COPIED.get() {
            self.venue.engine = Successor::of(self.venue.engine.snapshot()).finish(rules);
            self.venue.engine.halve_budgets(self.halvings);
        } else {
            self.venue.engine.adopt(rules);
        }
        self.block(0)
    }

    pub(super) fn go_back_to_rules_4(&mut self) -> Verdict {
        self.block(0)?;
        self.adopt(Rules::V4)
    }

    pub(super) fn upgrade_in_a_crash(&mut self) -> Verdict {
        if self.awaits_upgrade
            && (self.watch.holds_back() || !self.watch.pledges.is_empty())
            && self.rng.random_ratio(1, 3)
        {
            self.awaits_upgrade = false;
            self.adopt(Rules::NEWEST)?;
        }
        Ok(())
    }

    /// What rules 4 get wrong cannot be mended, so it is judged from the upgrade.
    fn run_with_upgrade(&mut self, course: fn(&mut Self) -> Verdict) -> Verdict {
        self.go_back_to_rules_4()?;
        self.awaits_upgrade = true;
        course(self).or_else(|finding| if self.awaits_upgrade { Ok(()) } else { Err(finding) })
    }
}

#[test]
fn no_gang_gains_by_an_upgrade_in_a_crash() {
    assert_nothing_found(FEW, 4, |search| search.run_with_upgrade(Search::run_with_leverage));
}

#[test]
fn no_gang_gains_by_a_long_chain_in_an_upgrade() {
    assert_nothing_found(MANY, 20, |search| search.run_with_upgrade(Search::run_long_chain));
}

#[test]
fn a_crash_ends_alike_whether_the_rules_change_in_place_or_by_a_copy() {
    assert_nothing_found(FEW, 4, |search| {
        let [in_place, copied] = [false, true].map(|is_copied| {
            IS_COPIED.set(is_copied);
            let mut twin = Search::new(&FEW, search.seed);
            (twin.run_with_upgrade(Search::run_with_leverage), twin.venue.engine.header())
        });
        if in_place == copied { Ok(()) } else { Err("the two differ") }
    });
}

#[test]
fn most_of_those_courses_reach_their_upgrade() {
    let found = search(&FEW, 100, &|search: &mut Search| {
        search.run_with_upgrade(Search::run_with_leverage)?;
        Err(if search.venue.engine.rules() == Rules::NEWEST { "upgraded" } else { "calm" })
    });
    assert!(found["upgraded"].0 > 50, "{found:#?}");
}

#[test]
fn the_sound_accounts_that_rules_4_liquidate_are_found() {
    let found = search(&FEW, 200, &|search: &mut Search| {
        search.go_back_to_rules_4()?;
        search.run_to_maintenance()
    });
    assert!(found.contains_key("a sound account is liquidated"), "{found:#?}");
}

#[test]
fn so_are_their_ways_out_of_a_deficit_and_from_behind_a_stale_position() {
    let found = search(&FEW, 300, &|search: &mut Search| {
        search.watch.is_strict = true;
        search.go_back_to_rules_4()?;
        if search.seed.is_multiple_of(3) { search.run_beside_a_stale_market() } else { search.run_stops() }
    });
    for finding in [
        "a winner gets out before a deficit is dealt",
        "a winner gets out of an unsettled market",
        "a fill spends what a stale position may have lost",
        "a stale position's pool closes far from the mark",
    ] {
        assert!(found.contains_key(finding), "{finding}: {found:#?}");
    }
}

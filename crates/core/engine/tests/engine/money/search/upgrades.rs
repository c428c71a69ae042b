//! Courses that begin under rules 5, and take the newest rules while money is held back or pledged.

use rand::prelude::*;
use tidewater_types::seal::Rules;

use super::{FEW, MANY, Search, Verdict, assert_nothing_found, search};

impl Search {
    fn adopt(&mut self, rules: Rules) -> Verdict {
        self.venue.engine.adopt(rules);
        self.block(0)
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

    fn run_with_upgrade(&mut self, course: fn(&mut Self) -> Verdict) -> Verdict {
        self.block(0)?;
        self.adopt(Rules::V5)?;
        self.awaits_upgrade = true;
        course(self)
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
fn most_of_those_courses_reach_their_upgrade() {
    let found = search(&FEW, 100, &|search: &mut Search| {
        search.run_with_upgrade(Search::run_with_leverage)?;
        Err(if search.venue.engine.rules() == Rules::NEWEST { "upgraded" } else { "calm" })
    });
    assert!(found["upgraded"].0 > 50, "{found:#?}");
}

//! What `docs/risk.md` says of the mark, against the prices that the honest oracles gave.

use rand::prelude::*;
use tidewater_types::*;

use super::{FEW, Search, Verdict, assert_nothing_found, ensure};

/// A market's true prices.
#[derive(Clone, Copy)]
pub struct Truth {
    /// The least and the greatest since the mark was last right.
    range: [u32; 2],
    /// The newest, when it was first given, and when last.
    price: u32,
    since: UnixMillis,
    given: UnixMillis,
    /// When one was last the mark.
    borne: UnixMillis,
}

impl Truth {
    pub fn new(price: u32, now: UnixMillis) -> Self {
        Self { range: [price; 2], price, since: now, given: now, borne: now }
    }
}

impl Search {
    pub(super) fn check_marks(&mut self) -> Verdict {
        let now = self.venue.now;
        for ((truth, &(price, is_silent)), view) in
            self.truths.iter_mut().zip(&self.prices).zip(&self.watch.audit.markets)
        {
            if !is_silent {
                let since = if price == truth.price { truth.since } else { now };
                *truth = Truth {
                    range: [truth.range[0].min(price), truth.range[1].max(price)],
                    price,
                    since,
                    given: now,
                    borne: if price == view.mark.0 { now } else { truth.borne },
                };
            }
            let mark = view.mark.0;
            if view.halted && self.venue.risk(view.id).delisted {
                truth.range = [truth.range[0].min(mark), truth.range[1].max(mark)];
                continue;
            }
            ensure(
                (truth.range[0]..=truth.range[1]).contains(&mark),
                "a mark leaves the honest oracles' prices",
            )?;
            ensure(view.stale || now - truth.given <= 30_000, "a market stays open with no price")?;
            ensure(!view.stale || now - truth.borne > 30_000, "a mark that is borne out is stale")?;
            if truth.given - truth.since >= 1_100 {
                ensure(mark == truth.price, "a mark does not follow a price that has stood for a second")?;
                truth.range = [mark; 2];
            }
        }
        Ok(())
    }

    /// The gang is hedged in two markets that move as one, so it is sound at every true price. Now and then the prices of one or both
    /// are wrong for under a second.
    pub(super) fn run_slips_among_true_moves(&mut self) -> Verdict {
        (self.is_exposed, self.is_quoting) = (true, false);
        self.level()?;
        for trader in self.gang.clone() {
            let (lots, long) = (self.pick(&[700, 2_100]), self.pick(&[0, 1]));
            self.venue.cross(MarketId(long), trader, self.outsider, lots);
            self.venue.cross(MarketId(1 - long), self.outsider, trader, lots);
            self.block(20)?;
        }
        self.is_quoting = true;
        let held = |it: &Self| Vec::from_iter(it.watch.audit.accounts.iter().map(|it| it.1.clone()));
        let (before, gap_ms) = (held(self), self.pick(&[50, 300, 450, 990]));
        let (mut truth, mut until, mut wrong) = (10_000, 0, [None; 2]);
        for _ in 0..60 {
            truth = (truth * self.pick(&[1_000, 1_000, 1_000, 1_000, 997, 1_003, 940, 1_060]) / 1_000)
                .clamp(5_000, 20_000);
            let now = self.venue.now + gap_ms;
            // A bankrupt account is spared a slip only in the first 4 s of an unsettled market.
            if now > until + 1_000 && !self.watch.holds_back() && self.rng.random_ratio(1, 5) {
                until = now + gap_ms * self.rng.random_range(1..=999 / gap_ms);
                wrong = [0, 1].map(|it| {
                    let price = self.pick(&[self.watch.mark(MarketId(it)).0, truth / 2, truth + 30]);
                    self.rng.random_ratio(2, 3).then_some(price)
                });
            }
            for (price, wrong) in self.prices.iter_mut().zip(wrong) {
                price.0 = wrong.filter(|_| now < until).unwrap_or(truth);
            }
            self.block(gap_ms)?;
            ensure(held(self) == before, "a slip closes a sound position")?;
        }
        Ok(())
    }
}

#[test]
fn no_slip_closes_a_sound_position_while_the_true_prices_move() {
    assert_nothing_found(FEW, 10, Search::run_slips_among_true_moves);
}

//! The watcher must object to blocks whose records have been falsified, and to those of an engine with a planted mistake.

use tidewater_types::block::{Fill, Record};
use tidewater_types::*;

use super::{FEW, Search, search};

fn fills(records: &mut [Record]) -> impl Iterator<Item = &mut Fill> {
    records.iter_mut().filter_map(|it| if let Record::Fill(fill) = it { Some(fill) } else { None })
}

fn forced(records: &mut [Record]) -> impl Iterator<Item = &mut Fill> {
    fills(records).filter(|it| it.maker.order.is_none())
}

fn assert_found(finding: &str, plant: fn(&mut [Record])) {
    let found = search(&FEW, 200, &|search: &mut Search| {
        search.plant = plant;
        search.run_hand_overs()
    });
    assert!(found.contains_key(finding), "{found:#?}");
}

#[test]
fn a_forced_price_beyond_the_move_is_found() {
    assert_found("a position is closed further from the mark than its market has moved", |records| {
        forced(records).for_each(|it| it.price = Price(it.price.0 * 2));
    });
}

#[test]
fn deleveraging_of_the_wrong_side_is_found() {
    assert_found("an account that is not bankrupt is deleveraged", |records| {
        for it in forced(records) {
            (it.maker, it.taker, it.taker_side) = (it.taker, it.maker, it.taker_side.opposite());
        }
    });
}

#[test]
fn a_deficit_that_falls_on_one_of_several_winners_is_found() {
    assert_found("winners do not share in proportion", |records| {
        let first = forced(records).next().map(|it| it.maker);
        forced(records).for_each(|it| it.maker = first.unwrap());
    });
}

/// Trades that closed a losing position now add to it.
#[test]
fn a_trade_that_adds_to_a_pending_deficit_is_found() {
    assert_found("a trade adds to a deficit at the pending prices", |records| {
        let is_closing = |it: &&mut Fill| it.taker.order.is_some() && it.price != Price(10_000);
        fills(records).filter(is_closing).for_each(|it| it.taker_side = it.taker_side.opposite());
    });
}

#[cfg(debug_assertions)]
mod in_the_engine {
    use tidewater_policy::planted::Mistake;

    use super::super::{FEW, Search, Verdict, search};

    fn assert_found(findings: &[&str], mistake: Mistake, seeds: u64, course: fn(&mut Search) -> Verdict) {
        let found = search(&FEW, seeds, &|search: &mut Search| {
            mistake.plant();
            course(search)
        });
        findings.iter().for_each(|finding| assert!(found.contains_key(finding), "{finding}: {found:#?}"));
    }

    #[test]
    fn a_slip_that_closes_a_sound_position_is_found() {
        assert_found(
            &["a slip closes a sound position"],
            Mistake::SlipLiquidates,
            20,
            Search::run_slips_among_true_moves,
        );
    }

    #[test]
    fn the_liquidation_of_a_sound_account_is_found() {
        assert_found(
            &["a sound account is liquidated"],
            Mistake::DelistedNeedsMargin,
            200,
            Search::run_to_maintenance,
        );
    }

    #[test]
    fn ways_out_of_a_deficit_are_found() {
        let findings =
            ["a winner gets out before a deficit is dealt", "a winner gets out of an unsettled market"];
        assert_found(&findings, Mistake::WinnersLeave, 200, Search::run_stops);
    }

    #[test]
    fn ways_out_from_behind_a_stale_position_are_found() {
        let findings = [
            "a fill spends what a stale position may have lost",
            "a stale position's pool closes far from the mark",
        ];
        assert_found(&findings, Mistake::StaleHoldsNothing, 100, Search::run_beside_a_stale_market);
    }
}

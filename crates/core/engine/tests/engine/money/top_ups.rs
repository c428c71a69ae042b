//! Money that is committed in the block of a price counts before that block's liquidations.

use tidewater_types::Side::{Buy, Sell};
use tidewater_types::action::Operation;
use tidewater_types::balance::Transfer;
use tidewater_types::*;

use super::deficits::{fund_pays, place, set_up};
use super::doubt::dollars;
use crate::desk::{A, Trader};
use crate::venue::{DOLLAR, Venue, fills, order};

/// An owner's account with 200 is long 100 lots against Bob. Returns that, the owner's savings, and Bob.
fn levered(savings: i128) -> (Venue, [Trader; 3]) {
    let (mut venue, [ann, bob]) = set_up(1, [200, 100_000]);
    venue.operate(Operation::OpenAccount { owner: ann.0, deposit: Money(savings * DOLLAR) });
    venue.trade(A, ann, bob, 100);
    (venue, [ann, (ann.0, AccountId(2)), bob])
}

fn transfer(venue: &mut Venue, from: Trader, to: Trader, dollars: i128) -> Key {
    let transfer = Transfer { from: from.1, to: to.1, amount: Money(dollars * DOLLAR) };
    venue.send(from.0, Action::Transfer(transfer.into()))
}

/// The next seal moves the mark.
fn bear_out(venue: &mut Venue, cents: u32) {
    venue.run(SenderId::ORACLE, Action::Prices(vec![(A, Price(cents))]));
    venue.wait(1_000);
    venue.send(SenderId::ORACLE, Action::Prices(vec![(A, Price(cents))]));
}

#[test]
fn a_transfer_in_the_block_of_the_price_saves_the_position() {
    for (cents, is_fresh) in [(9_850, false), (7_000, false), (7_000, true)] {
        let (mut venue, [ann, savings, bob]) = levered(if is_fresh { 0 } else { 5_000 });
        place(&mut venue, bob, A, Buy, 100, cents);
        bear_out(&mut venue, cents);
        transfer(&mut venue, savings, ann, 5_000);
        if is_fresh {
            venue.operate(Operation::Deposit { account: savings.1, amount: Money(5_000 * DOLLAR) });
        }
        assert_eq!((fills(&venue.seal()), venue.lots(ann, A)), (vec![], 100), "at {cents}");
        assert_eq!(venue.engine.status().negative_equity, 0);
    }
}

#[test]
fn a_transfer_that_needs_a_take_of_its_block_still_follows_it() {
    let (mut venue, [ann, savings, bob]) = levered(0);
    place(&mut venue, bob, A, Buy, 100, 10_000);
    venue.send(ann.0, Action::Place(order(ann.1, Sell, 100, 10_000)));
    transfer(&mut venue, ann, savings, 200);
    venue.send(ann.0, Action::Withdraw { account: savings.1, amount: Money(50 * DOLLAR) });
    venue.seal();
    assert_eq!(dollars(&venue, [ann, savings]), [0, 150]);
}

#[test]
fn a_transfer_takes_neither_a_loser_s_margin_nor_a_winner_s_profit_in_doubt() {
    let (mut venue, [long, short]) = set_up(2, [200, 400]);
    let savings = [(long, 2), (short, 3)].map(|((owner, _), account)| {
        venue.operate(Operation::OpenAccount { owner, deposit: Money(0) });
        (owner, AccountId(account))
    });
    venue.trade(A, long, short, 100);
    venue.operate(Operation::Deposit { account: long.1, amount: Money(100 * DOLLAR) });
    bear_out(&mut venue, 7_000);
    let keys = [transfer(&mut venue, long, savings[0], 100), transfer(&mut venue, short, savings[1], 400)];
    let records = venue.seal();
    assert_eq!(venue.effect(long.0, keys[0]), Effect::Rejected(Rejection::Margin));
    let place_of = |is_it: &dyn Fn(&block::Record) -> bool| records.iter().position(is_it).unwrap();
    let ran = place_of(&|it| matches!(it, block::Record::Ran { entry, .. } if entry.key == keys[1]));
    assert!(place_of(&|it| matches!(it, block::Record::Fill(_))) < ran);
    assert_eq!((fund_pays(&mut venue), dollars(&venue, [short, savings[1]])), (0, [300, 400]));
}

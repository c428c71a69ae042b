//! The fixes of the ledger's verdicts, which share one recording.

use tidewater_types::action::Operation;
use tidewater_types::attempt::Attempt;
use tidewater_types::batch::Routed;
use tidewater_types::block::OrderRef;
use tidewater_types::orders::Ladder;
use tidewater_types::stamp::Stamp;
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, open_orders, restored};

const COMMIT_MS: u64 = 10;

fn cancel(cost: usize) -> Action {
    let gone = OrderRef { sender: SenderId(0), key: Key::default() };
    Action::CancelMany { orders: vec![gone; cost] }
}

/// Whether it is not refused.
fn runs(venue: &mut Venue, sender: SenderId, action: Action) -> bool {
    let routed = Routed::new(GatewayId(0), Stamp::at(venue.now), venue.entry(sender, action));
    venue.engine.apply(&[Routed { attempt: Some(Attempt::default()), ..routed }], &mut |_, _| {});
    venue.engine.take_refusals().count() == 0
}

/// Makes commits at a capacity of 200, and sums what they give for so many `seconds` after the first three.
fn overload(venue: &mut Venue, seconds: u64, mut commit: impl FnMut(&mut Venue, u64) -> usize) -> usize {
    venue.operate(Operation::SetCapacity { per_second: 200 });
    let mut sum = 0;
    for ms in (0..1_000 * (3 + seconds)).step_by(COMMIT_MS as usize) {
        if ms % 200 == 0 {
            venue.seal();
            venue.engine = restored(&venue.engine.snapshot());
        }
        venue.wait(COMMIT_MS);
        sum += commit(venue, ms) * usize::from(ms >= 3_000);
    }
    venue.seal();
    sum
}

fn holders(venue: &mut Venue, number: usize) -> Vec<SenderId> {
    (0..number).map(|_| venue.onboard()).collect()
}

/// Each sends one cancel. Says how many ran.
fn flood(venue: &mut Venue, senders: &[SenderId]) -> usize {
    senders.iter().filter(|&&sender| runs(venue, sender, cancel(1))).count()
}

#[test]
fn the_largest_weights_lift_no_floor() {
    let venue = &mut Venue::new();
    let all = holders(venue, 10);
    all.iter()
        .for_each(|it| venue.operate(Operation::SetWeight { holder: HolderId(it.0), weight: 1_000_000 }));
    let ran = overload(venue, 2, |venue, ms| if ms % 20 == 0 { flood(venue, &all) } else { 0 });
    assert!((380..=420).contains(&ran), "{ran} ran, of a capacity of 400");
}

/// Its share is 40 a second, and its floor 18.
#[test]
fn what_runs_on_the_floor_behind_a_large_message_is_paid_for() {
    let venue = &mut Venue::new();
    let (others, mixer) = (holders(venue, 4), venue.onboard());
    let spent = overload(venue, 24, |venue, ms| {
        flood(venue, &others);
        let cost = match ms % 3_000 {
            0 => 110,
            1_000.. if ms % 60 == 0 => 1,
            _ => return 0,
        };
        cost * usize::from(runs(venue, mixer, cancel(cost)))
    });
    assert!((600..960 + 110).contains(&spent), "it got {spent}, where its share is 960");
}

#[test]
fn the_operator_clears_any_number_of_accounts_at_once() {
    let venue = &mut Venue::new();
    let (owners, accounts): (Vec<_>, Vec<_>) = (0..10).map(|_| venue.open(DOLLAR)).unzip();
    let cleared = overload(venue, 1, |venue, _| {
        flood(venue, &owners);
        let clear = |&&account: &&AccountId| {
            runs(
                venue,
                SenderId::OPERATOR,
                Action::CancelAll { account: Some(account), market: None, agent: None },
            )
        };
        accounts[..2].iter().filter(clear).count()
    });
    assert_eq!(cleared, 200);
}

#[test]
fn pulls_remove_the_old_quotes_and_leave_cancels_their_budget() {
    let venue = &mut Venue::new();
    let (makers, canceller) = (Vec::from_iter((0..6).map(|_| venue.open(10_000 * DOLLAR))), venue.onboard());
    let mut pulled = 0;
    let cancelled = overload(venue, 2, |venue, _| {
        for &(maker, account) in &makers {
            let bids = vec![(Price(9_990), Size(1)), (Price(9_980), Size(1))];
            let ladder = Ladder { account, market: A, bids, asks: Vec::new(), cancels_only: false };
            let had_quotes = !open_orders(venue, account).is_empty();
            runs(venue, maker, Action::Quote(ladder.into()));
            pulled += u32::from(had_quotes && open_orders(venue, account).is_empty());
        }
        flood(venue, &[canceller; 2])
    });
    assert!(
        cancelled >= 240 && pulled > 50,
        "{cancelled} cancels ran, of a guarantee of 180, and {pulled} pulls"
    );
}

/// The holder's share is 40 a second.
#[test]
fn an_owner_and_a_quiet_agent_go_ahead_of_a_flood_of_large_messages() {
    let venue = &mut Venue::new();
    let (others, owner) = (holders(venue, 4), venue.onboard());
    let [flooder, quiet] = [(); 2].map(|()| venue.mint(owner));
    let refused = overload(venue, 12, |venue, ms| {
        flood(venue, &others);
        runs(venue, flooder, cancel(20));
        usize::from(match ms % 1_500 {
            0 => !runs(venue, owner, cancel(20)),
            700 => !runs(venue, quiet, cancel(10)),
            _ => false,
        })
    });
    assert_eq!(refused, 0);
}

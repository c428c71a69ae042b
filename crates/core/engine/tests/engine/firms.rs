//! What a firm may have beyond its agents: a supervisor's key, and fees of its own.

use tidewater_types::Rejection::*;
use tidewater_types::Side::Buy;
use tidewater_types::fees::{FeeRates, HolderFees};
use tidewater_types::margin::LeverageChoice;
use tidewater_types::orders::Supervisor;
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue, fills, post_only};

#[test]
fn a_supervisor_cancels_and_revokes_but_can_do_nothing_else() {
    let mut venue = Venue::new();
    let ((owner, account), [agent, desk, other_desk]) =
        (venue.open(1_000 * DOLLAR), [(); 3].map(|()| venue.onboard()));
    let grant = |agent| Action::Grant { account, agent, markets: vec![], expires: None };
    let (bid, revoke) =
        (Action::Place(post_only(account, Buy, 1, 9_900)), |agent| Action::Revoke { account, agent });
    let cancel_all = |agent| Action::CancelAll { account: Some(account), market: None, agent };
    venue.run(owner, grant(agent));
    [desk, other_desk]
        .into_iter()
        .for_each(|agent| _ = venue.run(owner, Supervisor { account, agent }.into()));

    for (action, cause) in [
        (bid.clone(), NotAuthorised),
        (LeverageChoice { account, market: A, leverage: None, isolated: true }.into(), NotAuthorised),
        (Action::Withdraw { account, amount: Money(1) }, NotAuthorised),
        (grant(agent), NotAuthorised),
        (Supervisor { account, agent }.into(), NotAuthorised),
        (revoke(other_desk), NotAuthorised),
        (revoke(owner), OutOfRange),
    ] {
        assert_eq!(venue.run(desk, action), Effect::Rejected(cause));
    }
    [owner, agent].into_iter().for_each(|sender| _ = venue.run(sender, bid.clone()));
    assert_eq!(venue.run(desk, cancel_all(None)), Effect::Swept { orders: 2 });
    venue.run(agent, bid.clone());
    assert_eq!(venue.run(desk, revoke(agent)), Effect::Swept { orders: 1 });
    assert_eq!(venue.run(agent, bid), Effect::Rejected(NotAuthorised));

    venue.run(owner, revoke(desk));
    venue.run(owner, grant(other_desk));
    for former in [desk, other_desk] {
        assert_eq!(venue.run(former, cancel_all(Some(agent))), Effect::Rejected(NotAuthorised));
    }
}

#[test]
fn a_supervisor_cancels_an_order_by_its_whole_name_and_is_never_told_that_a_bare_key_is_gone() {
    let mut venue = Venue::new();
    let ((owner, account), desk) = (venue.open(1_000 * DOLLAR), venue.onboard());
    venue.run(owner, Supervisor { account, agent: desk }.into());
    let bid = Action::Place(post_only(account, Buy, 1, 9_900));
    let (resting, late) = (venue.send(owner, bid.clone()), venue.entry(owner, bid));
    assert_eq!(venue.run(desk, Action::Cancel { order: resting }), Effect::Rejected(Ambiguous));
    let orders = [resting, late.key].map(|key| block::OrderRef { sender: owner, key }).into();
    assert_eq!(venue.run(desk, Action::CancelMany { orders }), Effect::Swept { orders: 1 });
    let late = venue.commit(late);
    assert_eq!(venue.effect(owner, late), Effect::Rejected(CancelledFirst));
}

#[test]
fn a_holder_pays_the_lesser_fee_and_no_rebate_exceeds_its_takers_fee() {
    let mut venue = Venue::new();
    let [taker, maker] = [(); 2].map(|()| venue.open(100_000 * DOLLAR));
    venue.seal();
    let cases = [
        ([None, None], [200, 500]),
        ([Some(300), Some(100)], [200, 100]),
        ([Some(-400), None], [-400, 500]),
        ([Some(-400), Some(100)], [-100, 100]),
    ];
    for ([made, taken], expected) in cases {
        let rates = [made.map(|it| (it, 0)), taken.map(|it| (0, it))];
        for ((owner, _), rates) in [maker, taker].into_iter().zip(rates) {
            let rates = rates.map(|(maker_fee_ppm, taker_fee_ppm)| FeeRates { maker_fee_ppm, taker_fee_ppm });
            venue.operate(HolderFees { holder: HolderId(owner.0), rates }.into());
        }
        venue.cross(A, taker, maker, 1);
        let fill = fills(&venue.seal())[0];
        assert_eq!([fill.maker, fill.taker].map(|it| it.fee.0 / 100), expected);
    }
}

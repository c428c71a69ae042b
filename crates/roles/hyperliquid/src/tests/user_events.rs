//! Which ends of orders `userEvents` calls the venue's cancels.

use tidewater_types::block::{Fill, Party, Record, Removal};

use super::*;

#[tokio::test(start_paused = true)]
async fn an_order_that_has_filled_or_whose_sender_was_revoked_was_not_cancelled_by_the_venue() {
    let linked = account(answering(Arc::new(START.into()), |query| without_past(None, false, query))).await;
    let (order, account, market) = (OrderRef { sender: LINK, key: Key([1; 16]) }, AccountId(0), MarketId(0));
    let maker = Party { account, order: Some(order), fee: Money(0) };
    let fill =
        Fill { market, price: Price(1), size: Size(1), taker_side: Side::Buy, maker, taker: Party::HIDDEN };
    let removed = |size, cause| Record::Removed { order, account, market, size: Size(size), cause };
    for (records, is_told) in [
        (vec![Record::Fill(fill), removed(0, Removal::ReduceOnly)], false),
        (vec![Record::Fill(fill), removed(1, Removal::ReduceOnly)], true),
        // A stop for the whole position has no size.
        (vec![removed(0, Removal::ReduceOnly)], true),
        (vec![removed(1, Removal::Revoked)], false),
    ] {
        assert_eq!(linked.venues_cancels(records.iter()).await.unwrap().is_some(), is_told, "{records:?}");
    }
}

//! Pages of open orders that are read while the orders change.

use tidewater_types::orders::Ladder;
use tidewater_types::query::{Answer, OpenOrder, Query};
use tidewater_types::*;

use crate::venue::{Venue, post_only};

#[test]
fn ladders_that_are_requoted_between_pages_are_each_listed_once() {
    let (mut venue, markets, others) = (Venue::new(), 20, 1_100);
    (1..markets).for_each(|market| venue.list(&format!("M{market}")));
    let (ann, account) = venue.open(1 << 50);
    venue.seal();
    (0..others).for_each(|_| _ = venue.send(ann, Action::Place(post_only(account, Side::Buy, 1, 9_500))));
    let mut listed: Vec<OpenOrder> = Vec::new();
    for page in 0.. {
        for market in (0..markets).map(MarketId) {
            let [bids, asks] = [9_900, 10_100]
                .map(|from| (0..32).map(|slot| (Price(from + slot + page), Size(1))).collect());
            venue
                .send(ann, Action::Quote(Ladder { account, market, bids, asks, cancels_only: false }.into()));
        }
        let answer =
            venue.engine.query(ann, &Query::OpenOrders { account, after: listed.last().map(|it| it.order) });
        let Some(Answer::OpenOrders { orders, more }) = answer else { panic!("{answer:?}") };
        listed.extend(orders);
        if !more {
            break;
        }
    }
    for market in 0..markets {
        let count = listed.iter().filter(|it| it.market == MarketId(market)).count();
        assert_eq!(count, if market == 0 { 64 + others } else { 64 }, "in market {market}");
    }
}

//! Asks both engines every kind of question that an engine answers.

use rand::prelude::*;
use tidewater_types::admin::AdminQuery;
use tidewater_types::block::OrderRef;
use tidewater_types::query::Query;
use tidewater_types::query::market::MarketQuery;
use tidewater_types::{AccountId, MarketId, SenderId};

use super::pair::{Judge, Pair, assert_same, convert, with_judge};
use super::traffic::Mixed;
use crate::venue::public_key;

/// About one account, market and recent message.
pub fn ask(Pair { live, judge, .. }: &Pair, traffic: &mut Mixed) {
    let (OrderRef { sender, key }, reference) = (traffic.recent(), traffic.reference());
    let rng = traffic.rng();
    let (account, market) = (AccountId(rng.random_range(0..10)), MarketId(rng.random_range(0..4)));
    let asker = if rng.random() { SenderId::OPERATOR } else { SenderId(rng.random_range(0..12)) };
    let (after, public_key) =
        (rng.random_ratio(1, 4).then_some(OrderRef { sender, key }), public_key(rng.random_range(0..24)));
    let of_the_account = [
        Query::Account { account },
        Query::FullAccount { account },
        Query::Margin { account },
        Query::Fees { account },
        Query::OpenOrders { account, after },
        Query::LabelledOrders { account, after },
        Query::FullOpenOrders { account, after },
        Query::WorkingOrders { account, after },
        Query::FullWorkingOrders { account, after },
        Query::Stops { account, after },
        Query::Accounts { after: after.map(|_| account) },
    ];
    let of_the_venue = [
        Query::Markets,
        Query::FullMarkets,
        Query::Book { market, depth: rng.random_range(0..20) },
        Query::Market(MarketQuery::Depth { market }),
        Query::Market(MarketQuery::Tickers { market: Some(market) }),
        Query::Market(MarketQuery::FullTickers { market: None }),
        Query::Audit,
        Query::Policy,
        Query::Status,
        Query::Risk,
        Query::Signers,
    ];
    let of_the_operator = [
        AdminQuery::KeyOwner { public_key },
        AdminQuery::Sender { sender },
        AdminQuery::Fate { sender, key },
        AdminQuery::Payment { reference },
        AdminQuery::Activity { since: 0 },
        AdminQuery::OldKeysUntil,
        AdminQuery::Oracles,
        AdminQuery::OperatorKeys,
        AdminQuery::Proposals,
    ];
    let attempts = Vec::from_iter((0..12).map(|serial| (OrderRef { sender, key }, serial)));
    let gateway = tidewater_types::GatewayId(rng.random_range(0..3));
    if let Judge::WithoutShortcuts(judge) = judge {
        for query in
            [Query::Grants { account, after: None }, Query::OwnGrants { after: after.map(|_| account) }]
        {
            assert_same(&query, live.query(asker, &query), judge.query(asker, &query));
        }
    }
    with_judge!(judge, judge => {
        for query in of_the_account.into_iter().chain(of_the_venue).chain(of_the_operator.map(Query::Admin)) {
            assert_same(&query, live.query(asker, &query), judge.query(convert(&asker), &convert(&query)));
        }
        let its_sender = convert(&sender);
        assert_same(&"a fate", [live.fate(sender, key)], [judge.fate(its_sender, convert(&key))]);
        assert_same(&"a generation", [live.generation(sender)], [judge.generation(its_sender)]);
        assert_same(&"a login", live.login(&public_key), judge.login(&convert(&public_key)));
        let its = judge.trace(convert(&gateway), convert(&attempts));
        assert_same(&"a trace", [live.trace(gateway, attempts)], [its]);
    });
}

//! The JSON form says exactly what the binary form says, and no input can make it panic.

use borsh::BorshDeserialize;
use proptest::prelude::*;
use serde_json::{Value, json};
use tidewater_json::{Reply, Request};
use tidewater_types::query::Query;
use tidewater_types::query::market::{MOST_CANDLES, MarketQuery};
use tidewater_types::query::past::{MOST_ROWS, PastQuery};
use tidewater_types::units::Catalog;
use tidewater_types::venue::MarketSpec;
use tidewater_types::{self as wire, Action, MarketId, Price, Size, client};

const KEY: &str = "01a2cd6e-7f10-7c3a-9d41-5b0e8f6a2c17";

fn catalog() -> Catalog {
    let spec = |number: u64| MarketSpec {
        symbol: format!("M{number}"),
        tick_micros: 500_000 + number,
        lot_micros: 1_000,
        min_size: Size(1),
        band_bps: 1,
        max_leverage: 1,
        maker_fee_ppm: 0,
        taker_fee_ppm: 0,
        price: Price(1),
    };
    (0..8).map(spec).collect()
}

fn resolve(request: &Value) -> Result<client::Request, String> {
    let request: Request = serde_json::from_str(&request.to_string()).map_err(|error| error.to_string())?;
    request.resolve(&catalog()).map_err(|error| error.to_string())
}

fn submit(action: Value) -> Value {
    json!({ "type": "submit", "id": 1, "sender": 2, "key": KEY, "action": action })
}

fn place() -> Value {
    submit(
        json!({ "type": "place", "order": { "account": 3, "market": "M0", "side": "buy", "size": "0.25", "price": "100.5" } }),
    )
}

/// Values decoded from bytes that are mostly small, which reaches every variant without listing them.
fn decoded<T: BorshDeserialize + std::fmt::Debug>(tags: Vec<u8>) -> impl Strategy<Value = T> {
    let byte = prop_oneof![12 => Just(0), 6 => 0..4u8, 3 => 0..12u8, 1 => any::<u8>()];
    (prop::sample::select(tags), prop::collection::vec(byte, 200))
        .prop_filter_map("not a value", |(tag, rest)| {
            T::deserialize(&mut &[&[tag][..], &rest].concat()[..]).ok()
        })
}

fn hostile() -> impl Strategy<Value = Value> {
    prop_oneof![
        Just(Value::Null),
        any::<i64>().prop_map(Value::from),
        any::<f64>().prop_map(Value::from),
        r"\PC{0,8}|[-.0-9]{1,50}".prop_map(Value::from),
        Just(json!([[{}]])),
    ]
}

#[test]
fn an_order_maps_exactly_to_ticks_and_lots() {
    let client::Request::Submit { entry, .. } = resolve(&place()).unwrap() else { panic!() };
    let expected = wire::Order {
        account: wire::AccountId(3),
        market: MarketId(0),
        side: wire::Side::Buy,
        time_in_force: wire::TimeInForce::GoodTillCancelled,
        reduce_only: false,
        self_trade: wire::action::SelfTrade::CancelResting,
        price: Price(201),
        size: Size(250),
    };
    assert_eq!((entry.key.to_string().as_str(), entry.action), (KEY, Action::Place(expected)));
}

#[test]
fn a_dead_man_switch_must_be_given_a_time_or_null() {
    assert!(resolve(&submit(json!({"type": "dead_man"}))).unwrap_err().contains("missing field `at_ms`"));
    assert!(resolve(&submit(json!({"type": "dead_man", "at_ms": null}))).is_ok());
}

#[test]
fn a_rejected_action_is_left_out_only_once_its_market_is_known_not_to_exist() {
    let Ok(client::Request::Submit { entry, .. }) = resolve(&place()) else { panic!("no order") };
    let effect = wire::Effect::Rejected(wire::Rejection::PriceBand);
    let record = wire::block::Record::Ran { entry, account: None, effect };
    let mut stale = Catalog::default();
    assert!(tidewater_json::Record::describe(&record, &stale).unwrap_err().is_unknown_market());
    stale.is_current = true;
    assert_eq!(json!(tidewater_json::Record::describe(&record, &stale).unwrap())["action"], Value::Null);
}

#[test]
fn a_rejected_orders_terms_are_left_out_only_once_its_market_is_known_not_to_exist() {
    use wire::query::past::{OrderStatus, Page, PastAnswer, PastOrder, Row};
    let Ok(client::Request::Submit { entry, .. }) = resolve(&place()) else { panic!("no order") };
    let wire::Action::Place(order) = entry.action else { panic!("no plain order") };
    let (name, status) = (
        wire::block::OrderRef { sender: entry.sender, key: entry.key },
        OrderStatus::Rejected(wire::Rejection::Margin),
    );
    let row = Row {
        cursor: Default::default(),
        time: 0,
        item: PastOrder { name, order, filled: wire::Size(0), status },
    };
    let answer = wire::query::Answer::Past(PastAnswer::Orders(Page {
        rows: vec![row],
        more: false,
        incomplete: false,
    }));
    let (reply, mut stale) = (client::Reply::Answer { id: 1, answer }, Catalog::default());
    assert!(tidewater_json::Reply::describe(&reply, None, &stale).unwrap_err().is_unknown_market());
    stale.is_current = true;
    assert!(tidewater_json::Reply::describe(&reply, None, &stale).is_ok());
}

#[test]
fn a_mistake_in_an_order_is_named() {
    let cases = [
        ("price", json!("100.25"), "tick, 0.5"),
        ("price", json!(100.5), "decimal string"),
        ("price", Value::Null, "takes a price"),
        ("size", json!("0.0001"), "lot, 0.001"),
        ("market", json!("m 0"), "no market \"m 0\""),
        ("side", json!("long"), "`buy` or `sell`"),
        ("time_in_force", json!("market"), "max_slippage_bps and no price"),
        ("reduceOnly", json!(true), "unknown field `reduceOnly`"),
    ];
    for (field, value, expected) in cases {
        let mut request = place();
        request["action"]["order"][field] = value;
        let error = resolve(&request).unwrap_err();
        assert!(error.contains(expected), "{field}: {error}");
    }
    let misspelt = resolve(&submit(json!({ "type": "cancel_all", "symbol": "M0" })));
    assert!(misspelt.unwrap_err().contains("unknown field `symbol`"));
    let huge = submit(json!({ "type": "grant", "account": 0, "agent": 0, "markets": vec!["M0"; 9_000] }));
    assert!(resolve(&huge).unwrap_err().contains("16384 bytes"));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 4_000, max_local_rejects: u32::MAX, ..ProptestConfig::default() })]

    #[test]
    fn actions_survive_the_round_trip(action in decoded::<Action>((0..=10).collect())) {
        let Ok(described) = tidewater_json::Action::describe(&action, &catalog()) else { return Ok(()) };
        let read: tidewater_json::Action = serde_json::from_value(json!(described)).unwrap();
        match (read.resolve(&catalog()), action) {
            // A map of prices has no order and no repeats.
            (Ok(Action::Prices(read)), Action::Prices(sent)) => prop_assert!(read.iter().all(|price| sent.contains(price))),
            (Err(tidewater_json::Invalid::Shape("a reference is 1 to 128 bytes long")), Action::Operate(operation)) => {
                let described = json!(described);
                let bytes = described["reference"].as_str().map(str::len);
                prop_assert!(matches!(bytes, Some(0 | 129..)), "{operation:?}")
            }
            // With a tick or a lot of 0, no price or size is a multiple of it.
            (Err(_), Action::Operate(operation)) => prop_assert!(
                matches!(*operation, wire::action::Operation::ListMarket(spec) if spec.tick_micros == 0 || spec.lot_micros == 0)
            ),
            (read, action) => prop_assert_eq!(read, Ok(action)),
        }
    }

    #[test]
    fn queries_and_subscriptions_survive_the_round_trip(request in decoded::<client::Request>(vec![2, 3, 4, 5])) {
        if let Ok(described) = Request::describe(&request, &catalog()) {
            // JSON always asks for orders with their labels, and for markets with whether they are delisted.
            let mut request = request;
            if let client::Request::Subscribe { topic, .. } = &mut request && let client::Topic::Tickers(market) = *topic {
                *topic = client::Topic::FullTickers(market);
            }
            if let client::Request::Query { query, .. } = &mut request {
                *query = match query.clone() {
                    Query::Fate { key } if key.created() == 0 => {
                        prop_assert!(resolve(&json!(described)).is_err_and(|why| why.contains("names a quote")));
                        return Ok(());
                    }
                    Query::OpenOrders { account, after } | Query::WorkingOrders { account, after } | Query::LabelledOrders { account, after }
                    | Query::FullWorkingOrders { account, after } => {
                        Query::FullOpenOrders { account, after }
                    }
                    Query::Account { account } => Query::FullAccount { account },
                    Query::Past(PastQuery::Orders { account, span } | PastQuery::LabelledOrders { account, span }) => {
                        Query::Past(PastQuery::FullOrders { account, which: tidewater_types::query::past::Which::All, span })
                    }
                    Query::Markets => Query::FullMarkets,
                    Query::Market(MarketQuery::Tickers { market }) => Query::Market(MarketQuery::FullTickers { market }),
                    other => other,
                };
            }
            // JSON asks for no more rows or candles than an answer holds.
            let mut capped = json!(described);
            let is_candles = capped["query"]["type"] == "candles";
            let (path, most) = if is_candles { ("/query/period/limit", MOST_CANDLES) } else { ("/query/span/limit", MOST_ROWS) };
            if let Some(limit) = capped.pointer_mut(path).filter(|it| it.as_u64() > Some(most.into())) {
                *limit = most.into();
                let resolved = resolve(&json!(described)).unwrap();
                prop_assert_eq!(json!(Request::describe(&resolved, &catalog()).unwrap()), capped);
                return Ok(());
            }
            prop_assert_eq!(resolve(&json!(described)), Ok(request));
        }
    }

    #[test]
    fn replies_survive_the_round_trip(reply in decoded::<client::Reply>((0..=8).collect())) {
        // No gateway sends these.
        prop_assume!(!format!("{reply:?}").split(|c: char| !c.is_alphabetic()).any(|word| word == "Unknown"));
        // The engine gives no size without a market.
        prop_assume!(!format!("{reply:?}").contains("market: None") || format!("{reply:?}").contains("market: None, size: Size(0)"));
        let topic = Some(client::Topic::Book(MarketId(1)));
        let Ok(described) = Reply::describe(&reply, topic, &catalog()) else { return Ok(()) };
        let read: Reply = serde_json::from_str(&serde_json::to_string(&described).unwrap()).unwrap();
        prop_assert_eq!(&read, &described);
        match read.resolve(&catalog()) {
            Ok(resolved) => prop_assert_eq!(resolved, reply),
            Err(_) => prop_assert!(matches!(reply, client::Reply::Answer { .. } | client::Reply::Feed { .. }), "{:?}", reply),
        }
    }

    #[test]
    fn a_hostile_field_is_refused_or_read_back_unchanged(
        field in prop::sample::select(vec!["account", "market", "side", "size", "price", "time_in_force", "max_slippage_bps"]),
        value in hostile(),
    ) {
        let mut request = place();
        request["action"]["order"][field] = value;
        if let Ok(resolved) = resolve(&request) {
            prop_assert_eq!(resolve(&json!(Request::describe(&resolved, &catalog()).unwrap())), Ok(resolved));
        }
    }
}

#[test]
fn what_people_type_is_taken_where_it_can_mean_one_thing() {
    let typed = |field: &str, word: &str| {
        let mut request = place();
        request["action"]["order"][field] = word.into();
        resolve(&request)
    };
    let same = [
        ("side", "SELL", "sell"),
        ("time_in_force", "ioc", "immediate_or_cancel"),
        ("time_in_force", "Post-Only", "post_only"),
        ("self_trade", "CANCEL_BOTH", "cancel_both"),
    ];
    for (field, word, proper) in same {
        assert_eq!(typed(field, word), Ok(typed(field, proper).unwrap()));
    }

    let spec = |symbol: &str| MarketSpec { symbol: symbol.into(), ..catalog().specs()[0].clone() };
    let listed: Catalog = ["BTC-PERP", "ab", "AB"].map(spec).into_iter().collect();
    assert_eq!(
        ["btc-perp", "AB", "Ab"].map(|it| listed.id(it).ok()),
        [Some(MarketId(0)), Some(MarketId(2)), None]
    );
}

#[test]
fn when_no_price_can_be_read_each_is_named() {
    let error =
        resolve(&submit(json!({ "type": "prices", "prices": { "M0": "0.1", "M1": "0.2" } }))).unwrap_err();
    assert!(
        error.contains("0.1 is not a multiple of M0's") && error.contains("0.2 is not a multiple of M1's"),
        "{error}"
    );
}

#[test]
fn a_request_that_takes_no_fields_refuses_any() {
    let requests = [
        json!({ "type": "subscribe", "id": 1, "topic": { "type": "headers", "from": 1 } }),
        json!({ "type": "query", "id": 1, "query": { "type": "risk", "market": "BTC-PERP" } }),
        json!({ "type": "extend", "id": 1 }),
    ];
    for request in requests {
        let error = serde_json::from_value::<tidewater_json::Request>(request).unwrap_err();
        assert!(error.to_string().contains("unknown field"), "{error}");
    }
}

#[test]
fn a_block_with_a_record_of_a_later_release_is_not_called_damaged() {
    let describe = |body: &[u8]| {
        let block = tidewater_types::block::Block { header: Default::default(), body: body.to_vec().into() };
        tidewater_json::Block::describe(&block, &Default::default()).map(|block| block.records.len())
    };
    assert_eq!(describe(&[200, 1, 0, 0, 0, 7]).ok(), Some(0));
    assert!(describe(&[200, 2, 0, 0, 0, 7]).is_err());
}

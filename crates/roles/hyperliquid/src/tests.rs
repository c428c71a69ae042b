//! Cases that need a particular past or order of events, against a scripted gateway and on a simulated clock.

mod copies;
mod known_issues;
mod modifies;
mod open_orders;
mod order_updates;
mod positions;
mod reads;
mod reused_cloids;
mod snapshots;
mod sockets;
mod user_events;

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use serde_json::Value;
use tidewater_bridge::{Bridge, Event};
use tidewater_types::balance::FillKind;
use tidewater_types::block::{BlockHeader, OrderRef};
use tidewater_types::client::{Reply, Request, Topic, Update, Verdict};
use tidewater_types::label::LabelledOrder;
use tidewater_types::orders::{Placement, Predecessor};
use tidewater_types::query::market::{Candle, MINUTE_MS, MarketAnswer, MarketQuery, Trade};
use tidewater_types::query::past::{
    Cursor, FullOrder, OrderState, OrderStatus, Page, PastAnswer, PastFill, PastOrder, PastQuery, Row, Which,
};
use tidewater_types::query::{Answer, BookView, FullMarket, MarketView, OpenOrder, Query, QueryError};
use tidewater_types::seal::Rules;
use tidewater_types::stops::{Trigger, WaitingStop};
use tidewater_types::venue::{Identity, MarketSpec};
use tidewater_types::{
    AccountId, Action, Effect, GatewayId, Height, HolderId, Key, MarketId, Money, Order, Outcome, Price,
    Refusal, SenderId, Side, Size, TimeInForce, UnixMillis,
};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};
use tokio_util::sync::CancellationToken;

use crate::accounts::Account;
use crate::channel::Channel;
use crate::coins::Units;
use crate::failure::Failure;
use crate::market_data::MarketData;
use crate::market_feeds::{Public, follow};
use crate::markets::Markets;
use crate::names::{Cloid, Keys, OrderName, oid};
use crate::submit::Signed;
use crate::trading::Trader;
use crate::{Address, Service, Token};

const LINK: SenderId = SenderId(3);
const START: UnixMillis = 30_000_000 * MINUTE_MS;

/// The venue's rules, which are the oldest until they are set.
type SharedRules = Arc<std::sync::Mutex<Option<Rules>>>;

/// A gateway whose clock is `time`, and which has `reply` answer each copy and query.
fn gateway(time: Arc<AtomicU64>, reply: impl FnMut(Request) -> Reply + Send + 'static) -> Bridge {
    catching_up(time, Arc::default(), reply)
}

/// Likewise. It sets `least` to the block that answers must reflect.
fn catching_up(
    time: Arc<AtomicU64>,
    least: Arc<AtomicU64>,
    mut reply: impl FnMut(Request) -> Reply + Send + 'static,
) -> Bridge {
    scripted(time, least, Arc::default(), move |request| Some(plainly(request, &mut reply)))
}

/// Likewise, but `reply` gets each request as it is, and may leave it unanswered.
fn scripted(
    time: Arc<AtomicU64>,
    least: Arc<AtomicU64>,
    rules: SharedRules,
    reply: impl FnMut(Request) -> Option<Reply> + Send + 'static,
) -> Bridge {
    with_outage_after(1_000_000, time, least, rules, reply)
}

fn with_outage_after(
    outage_us: u64,
    time: Arc<AtomicU64>,
    least: Arc<AtomicU64>,
    rules: SharedRules,
    mut reply: impl FnMut(Request) -> Option<Reply> + Send + 'static,
) -> Bridge {
    let (woken, mut connections) = (Arc::new(Notify::new()), HashMap::new());
    let waker = woken.clone();
    let (bridge, mut port) = tidewater_bridge::new(move || waker.notify_one());
    port.set_outage_us(outage_us);
    tokio::spawn(async move {
        loop {
            woken.notified().await;
            port.set_rules(crate::lock(&rules).unwrap_or_default());
            port.take(usize::MAX, |connection, event| {
                let (time, height) = (time.load(Relaxed), Height(1));
                let said = match event {
                    Event::Opened(replies) => {
                        connections.insert(connection, replies);
                        Reply::Hello { version: 1, gateway: GatewayId(0), challenge: [0; 32], time, height }
                    }
                    Event::Vouched(public_key) => Reply::LoggedIn {
                        public_key,
                        identity: Identity { sender: LINK, holder: HolderId(2) },
                    },
                    Event::Request(Request::Ping { id }) => Reply::Pong { id, time, height },
                    Event::SubmittedForLink { id, entry, .. } => {
                        let Some(said) = reply(Request::Submit { id, entry }) else { return };
                        said
                    }
                    // A book's feed begins, and then has no news.
                    Event::Request(Request::Subscribe { id, topic: Topic::Book(market), .. }) => {
                        let view = BookView { height, market, bids: Vec::new(), asks: Vec::new() };
                        Reply::Feed { id, height, update: Update::BookSnapshot(view) }
                    }
                    Event::Confirm { id, .. } => {
                        least.store(u64::MAX, Relaxed);
                        Reply::Answer { id, answer: Answer::Header(BlockHeader::default()) }
                    }
                    Event::Request(
                        request @ (Request::Query { .. }
                        | Request::Subscribe { topic: Topic::Account(_), .. }),
                    ) => {
                        let Some(said) = reply(request) else { return };
                        said
                    }
                    Event::CatchUp(height) => {
                        least.fetch_max(height.0, Relaxed);
                        return;
                    }
                    Event::Joined => {
                        least.fetch_max(height.0, Relaxed);
                        return;
                    }
                    _ => return,
                };
                _ = connections[&connection].try_send(said);
            });
        }
    });
    bridge
}

fn signed(channel: &Channel, expires_after: Option<UnixMillis>) -> Signed<'_> {
    let keys = Keys::new(START, &[1; 32], Address::default()).unwrap();
    Signed {
        channel,
        keys,
        agent: None,
        expires_after,
        stopping: CancellationToken::new(),
        is_modify: false,
        unknown_to: None,
    }
}

/// What the copies of a request are told that expires a second after [`START`], if the gateway's clock shows `times`.
async fn expiring(opened_at: UnixMillis, times: &[UnixMillis]) -> Vec<Result<Effect, String>> {
    let (clock, mut ran) = (Arc::new(AtomicU64::new(opened_at)), HashMap::new());
    let bridge = gateway(clock.clone(), move |request| match request {
        Request::Submit { id, entry } => {
            let outcome = Outcome { height: Height(2), effect: Effect::Done };
            let is_first = *ran.entry(entry.key).or_insert(entry.action.clone()) == entry.action;
            let verdict =
                if is_first { Verdict::Outcome { outcome, duplicate: false } } else { Verdict::KeyReused };
            Reply::Copy { id, arrived: Height(1), verdict }
        }
        // As from a replica that has yet to see the first copy.
        Request::Query { id, .. } => {
            Reply::Answer { id, answer: Answer::Fate(tidewater_types::Fate::Unseen) }
        }
        _ => unreachable!(),
    });
    let (channel, mut results) = (Channel::open(&bridge, None, || ()).await.unwrap(), Vec::new());
    let signed = signed(&channel, Some(START + 1_000));
    for (at, &time) in times.iter().enumerate() {
        clock.store(time, Relaxed);
        if at > 0 {
            channel.read_clock().await.unwrap();
        }
        let result = signed.other(0, Action::Cancel { order: Key::new(START, 0) }).await;
        results.push(result.map_err(|failure| failure.message));
    }
    results
}

#[tokio::test(start_paused = true)]
async fn every_copy_of_a_request_that_expires_gets_one_answer() {
    let (early, late) = (START, START + 2_000);
    assert_eq!(expiring(early, &[early, late]).await, [Ok(Effect::Done), Ok(Effect::Done)]);
    let expired = Err("the action has expired: expiresAfter has passed".to_owned());
    assert_eq!(expiring(late, &[late, early]).await, [expired.clone(), expired]);
}

#[tokio::test(start_paused = true)]
async fn a_request_does_not_expire_by_a_clock_that_has_been_set_back() {
    assert_eq!(expiring(START + 3_600_000, &[START]).await, [Ok(Effect::Done)]);
}

/// Answers for a market that has traded one lot at each of these times.
fn market_answer(trades: &[UnixMillis], query: Query) -> Answer {
    let (market, price) = (MarketId(0), Price(1));
    match query {
        Query::Market(MarketQuery::Candles { since, until, limit, .. }) => {
            let floor = |time| time / MINUTE_MS * MINUTE_MS;
            let (open, high, low, close) = (price, price, price, price);
            let mut candles: Vec<_> = (trades.chunk_by(|&a, &b| floor(a) == floor(b)))
                .map(|of| Candle {
                    start: floor(of[0]),
                    open,
                    high,
                    low,
                    close,
                    lots: of.len() as u64,
                    turnover: 1,
                    trades: 1,
                })
                .filter(|it| (floor(since.unwrap_or(0))..until.unwrap_or(u64::MAX)).contains(&it.start))
                .collect();
            candles.drain(..candles.len().saturating_sub(limit.into()));
            Answer::Market(MarketAnswer::Candles { market, candles })
        }
        Query::Market(MarketQuery::Trades { span, .. }) => {
            let item = Trade { market, side: Side::Buy, price, size: Size(1), kind: FillKind::Trade };
            let first = trades.iter().find(|&&time| Some(time) >= span.since);
            let rows = Vec::from_iter(first.map(|&time| Row { cursor: Default::default(), time, item }));
            Answer::Market(MarketAnswer::Trades(Page { rows, more: true, incomplete: false }))
        }
        _ => {
            let spec = spec("BTC", "1", "1");
            Answer::Markets(vec![MarketView {
                id: market,
                spec,
                mark: price,
                halted: false,
                stale: false,
                open_interest: 0,
            }])
        }
    }
}

pub fn spec(symbol: &str, tick: &str, lot: &str) -> MarketSpec {
    MarketSpec {
        symbol: symbol.into(),
        tick_micros: MarketSpec::parse_tick(tick).unwrap(),
        lot_micros: tidewater_types::units::parse_micros(lot).unwrap(),
        min_size: Size(1),
        band_bps: 1_000,
        max_leverage: 10,
        maker_fee_ppm: 0,
        taker_fee_ppm: 0,
        price: Price(1_000),
    }
}

/// Answers for an account that has never had a stop, and for markets without tiers.
fn plainly(request: Request, reply: &mut impl FnMut(Request) -> Reply) -> Reply {
    match request {
        Request::Query { id, query: Query::Stops { .. }, .. } => {
            Reply::Answer { id, answer: Answer::Stops { height: Height(0), stops: Vec::new(), more: false } }
        }
        Request::Query { id, asker, query: Query::Past(PastQuery::FullOrders { account, which, span }) } => {
            match reply(Request::Query {
                id,
                asker,
                query: Query::Past(PastQuery::OrderStates { account, which, span }),
            }) {
                Reply::Answer { id, answer: Answer::Past(PastAnswer::OrderStates(page)) } => {
                    let page = page.map(|state| FullOrder { state, trigger: None, expires: None });
                    Reply::Answer { id, answer: Answer::Past(PastAnswer::FullOrders(page)) }
                }
                other => other,
            }
        }
        Request::Query { id, asker, query: Query::FullMarkets } => {
            match reply(Request::Query { id, asker, query: Query::Markets }) {
                Reply::Answer { id, answer: Answer::Markets(views) } => {
                    let full =
                        |view| FullMarket { view, delisted: false, reduce_only: false, tiers: Vec::new() };
                    Reply::Answer { id, answer: Answer::FullMarkets(views.into_iter().map(full).collect()) }
                }
                other => other,
            }
        }
        request => reply(request),
    }
}

/// Answers a query for an account that has never had an order.
fn idly(request: Request) -> Reply {
    plainly(request, &mut |request| {
        let Request::Query { id, query, .. } = request else { unreachable!() };
        Reply::Answer { id, answer: without_past(None, false, query) }
    })
}

fn waiting(key: Key, trigger: Trigger) -> WaitingStop {
    let name = OrderRef { sender: LINK, key };
    WaitingStop {
        name,
        order: order(),
        trigger,
        label: None,
        awaits_entry: false,
        filled: Size(0),
        expires: None,
    }
}

fn answering(time: Arc<AtomicU64>, answer: impl Fn(Query) -> Answer + Send + 'static) -> Bridge {
    gateway(time, move |request| {
        let Request::Query { id, query, .. } = request else { unreachable!() };
        Reply::Answer { id, answer: answer(query) }
    })
}

#[tokio::test(start_paused = true)]
async fn candles_are_read_from_their_start() {
    let minutes = (0..2_500).chain((90_000..99_000).step_by(2));
    let starts: Vec<_> = minutes.map(|minute| START + minute * MINUTE_MS).collect();
    let trades: Vec<_> = starts.iter().map(|start| start + 30_000).collect();
    let bridge = answering(Arc::new(START.into()), move |query| market_answer(&trades, query));
    let (markets, channel) =
        (Markets::new(Units::Fitted), Channel::open(&bridge, None, || ()).await.unwrap());
    let data = MarketData { markets: &markets, channel: &channel };
    for (since, wanted) in
        [(1, 0..5_000), (starts[7] + 5, 7..5_007), (starts[4_321], 4_321..7_000), (0, 6_000..7_000)]
    {
        let candles = data.candles("BTC", "1m", (Some(since), None)).await.unwrap();
        let got: Vec<_> = candles.iter().map(|it| it["t"].as_u64().unwrap()).collect();
        assert!(got == starts[wanted], "{} from {since}", got.len());
    }
}

#[tokio::test(start_paused = true)]
async fn the_days_figures_are_unknown_while_the_history_cannot_be_read() {
    let bridge = answering(Arc::new(START.into()), |_| Answer::Error(QueryError::Unavailable));
    let channel = Channel::open(&bridge, None, || ()).await.unwrap();
    assert!(Markets::new(Units::Fitted).days(&channel).await.unwrap().is_none());
}

#[tokio::test(start_paused = true)]
async fn recent_trades_are_refused_if_some_may_be_missing() {
    let bridge = answering(Arc::new(START.into()), |query| match query {
        Query::Market(_) => {
            Answer::Market(MarketAnswer::Trades(Page { incomplete: true, ..page(None, false) }))
        }
        query => market_answer(&[], query),
    });
    let (markets, channel) =
        (Markets::new(Units::Fitted), Channel::open(&bridge, None, || ()).await.unwrap());
    assert_eq!(
        MarketData { markets: &markets, channel: &channel }.trades("BTC").await.unwrap_err().status,
        410
    );
}

#[tokio::test(start_paused = true)]
async fn the_candle_channel_resumes_with_the_candle_that_it_left() {
    let clock = Arc::new(AtomicU64::new(START + 2_000));
    let (time, trades) = (clock.clone(), [START + 1_000, START + 59_000, START + 70_000]);
    let bridge = answering(clock.clone(), move |query| match time.load(Relaxed) - START {
        60_000..70_000 => Answer::Error(QueryError::Unavailable),
        now => market_answer(&trades[..trades.partition_point(|&it| it <= START + now)], query),
    });
    let service = Service::new(bridge);
    let coins = service
        .markets(Units::Fitted)
        .coins(&Channel::open(&service.bridge, None, || ()).await.unwrap())
        .await
        .unwrap();
    let (out, mut messages) = service.outboxes.open();
    tokio::spawn(follow(&service, coins, Public::Candle(MarketId(0), "1m".into()), None, out));
    for now in [60_000, 70_000, 70_000] {
        tokio::time::sleep(Duration::from_secs(2)).await;
        clock.store(START + now, Relaxed);
    }
    let heard = std::iter::from_fn(|| serde_json::from_str::<Value>(&messages.try_recv().ok()?.text()).ok());
    let volumes: Vec<_> = heard
        .filter_map(|it| Some((it["data"]["t"].as_u64()? - START, it["data"]["v"].as_str()?.to_owned())))
        .collect();
    assert_eq!(volumes, [(0, "1".into()), (0, "2".into()), (MINUTE_MS, "1".into())]);
}

fn page<T>(item: Option<T>, more: bool) -> Page<T> {
    let rows = Vec::from_iter(item.map(|item| Row { cursor: Default::default(), time: START, item }));
    Page { rows, more, incomplete: false }
}

fn order() -> Order {
    let (account, market, side, price, size) = (AccountId(0), MarketId(0), Side::Buy, Price(1), Size(1));
    let (time_in_force, self_trade) = (TimeInForce::GoodTillCancelled, Default::default());
    Order { account, market, side, time_in_force, reduce_only: false, self_trade, price, size }
}

fn state(name: OrderRef, status: OrderStatus, after: Option<Predecessor>) -> OrderState {
    let order = PastOrder { name, order: order(), filled: Size(0), status };
    OrderState { order, label: None, unfilled: Size(1), changed: START, after, inherited: Size(0) }
}

fn cloid(number: u8) -> Cloid {
    Cloid::parse(&format!("0x{number:032x}")).unwrap()
}

async fn account(bridge: Bridge) -> Account {
    let (service, token) = (Service::new(bridge), Token::generate(AccountId(0), Address::default()));
    Account { link: service.link(token, ([127, 0, 0, 1], 1).into()).await.unwrap(), service }
}

#[tokio::test(start_paused = true)]
async fn an_order_is_found_behind_any_number_of_others_or_the_search_says_that_it_was_cut_short() {
    let order @ Order { market, side, price, size, .. } = order();
    let [old, newer] = [0, 1].map(|at| OrderRef { sender: SenderId(2), key: Key::new(START + at, 0) });
    let state = move |name| {
        let order = PastOrder { name, order, filled: size, status: OrderStatus::Filled };
        OrderState { order, label: None, unfilled: Size(0), changed: START, after: None, inherited: Size(0) }
    };
    let [used, unused] = [1, 2].map(cloid);
    let bridge = answering(Arc::new((START + 3_600_000).into()), move |query| match query {
        Query::Past(PastQuery::OrderStates { which, .. }) => {
            Answer::Past(PastAnswer::OrderStates(match which {
                Which::All => page(Some(state(newer)), true),
                Which::Labelled { label, .. } | Which::Fenced { label, .. } => {
                    page((label == used.0).then(|| state(old)), false)
                }
                Which::Named(name) => page(Some(state(name)), false),
            }))
        }
        Query::Past(PastQuery::Fills { .. }) => {
            let (kind, order, fee) = (FillKind::Trade, Some(old), Money(0));
            let fill =
                PastFill { market, side, price, size, is_maker: true, kind, order, fee, realised: None };
            Answer::Past(PastAnswer::Fills(page(Some(fill), false)))
        }
        Query::FullWorkingOrders { .. } | Query::Past(PastQuery::LabelledFills { .. }) => {
            without_past(None, false, query)
        }
        Query::Header { .. } => {
            Answer::Header(BlockHeader { time: UnixMillis::MAX, ..BlockHeader::default() })
        }
        query => market_answer(&[], query),
    });
    let account = account(bridge).await;
    for name in [OrderName::Oid(oid(old, LINK)), OrderName::Cloid(used)] {
        assert_eq!(account.order_status(name).await.unwrap()["order"]["order"]["oid"], oid(old, LINK));
    }
    assert_eq!(account.order_status(OrderName::Cloid(unused)).await.unwrap()["status"], "unknownOid");
    let failure = account.order_status(OrderName::Oid(oid(old, LINK) ^ 1)).await.unwrap_err();
    assert!(failure.message.contains("too many others"), "{failure:?}");
}

/// Answers for an account whose past has no orders, and has been discarded if it is `incomplete`.
fn without_past(open: Option<OrderRef>, incomplete: bool, query: Query) -> Answer {
    let Order { market, side, price, size: remaining, reduce_only, .. } = order();
    match query {
        Query::Past(PastQuery::OrderStates { .. }) => {
            Answer::Past(PastAnswer::OrderStates(Page { incomplete, ..page(None, false) }))
        }
        Query::Past(PastQuery::LabelledFills { .. }) => {
            Answer::Past(PastAnswer::LabelledFills(page(None, false)))
        }
        Query::LabelledOrders { .. } | Query::FullWorkingOrders { .. } => {
            let open = open.map(|order| OpenOrder { order, market, side, price, remaining, reduce_only });
            let orders =
                Vec::from_iter(open.map(|open| LabelledOrder { open, label: None, filled: Size(0) }));
            match query {
                Query::LabelledOrders { .. } => {
                    Answer::LabelledOrders { height: Height(1), orders, more: false }
                }
                _ => Answer::FullWorkingOrders {
                    height: Height(1),
                    orders,
                    more: false,
                    queued: Vec::new(),
                    fired: Vec::new(),
                },
            }
        }
        Query::Fate { .. } => Answer::Fate(tidewater_types::Fate::TooOld),
        Query::Header { .. } => {
            Answer::Header(BlockHeader { time: UnixMillis::MAX, ..BlockHeader::default() })
        }
        query => market_answer(&[], query),
    }
}

#[tokio::test(start_paused = true)]
async fn an_order_that_outlasts_its_block_is_open_and_not_silently_left_out() {
    let key = Keys::new(START, &[1; 32], Address::default()).unwrap().of_order(0, 0);
    let name = OrderRef { sender: LINK, key };
    let account =
        account(answering(Arc::new(START.into()), move |it| without_past(Some(name), true, it))).await;
    assert_eq!(
        account.order_status(OrderName::Oid(oid(name, LINK))).await.unwrap()["order"]["status"],
        "open"
    );
    assert_eq!(account.order_status(OrderName::Oid(oid(name, LINK) + 1)).await.unwrap_err().status, 410);
    assert_eq!(account.past_orders().await.unwrap_err().status, 410);
}

/// An account with no orders, whose newest block has this time, and whose copies get these verdicts and then refusals.
async fn doubting(sealed: UnixMillis, verdicts: Vec<Verdict>) -> Account {
    let mut verdicts = verdicts.into_iter();
    account(gateway(Arc::new(START.into()), move |request| match request {
        Request::Submit { id, .. } => {
            let verdict = verdicts.next().unwrap_or(Verdict::Refused(Refusal::Unavailable));
            Reply::Copy { id, arrived: Height(1), verdict }
        }
        Request::Query { id, query, .. } => {
            let answer = match query {
                Query::Fate { .. } => Answer::Fate(tidewater_types::Fate::Unseen),
                Query::Header { .. } => {
                    Answer::Header(BlockHeader { time: sealed, ..BlockHeader::default() })
                }
                query => without_past(None, false, query),
            };
            Reply::Answer { id, answer }
        }
        _ => unreachable!(),
    }))
    .await
}

async fn place_with_cloid(account: &Account, expires_after: Option<UnixMillis>) -> Result<Effect, Failure> {
    send_with_cloid(&signed(&account.link.channel, expires_after)).await
}

async fn send_with_cloid(signed: &Signed<'_>) -> Result<Effect, Failure> {
    let keys = &signed.keys;
    let action =
        Placement { order: order(), after: None, deadline: Some(keys.tag()) }.labelled(Some(cloid(1).0));
    Ok(signed.send([keys.of_order(0, 0)], &[action]).await?.effect)
}

async fn is_unknown(account: &Account, cloid: Cloid) -> bool {
    account.order_status(OrderName::Cloid(cloid)).await.is_ok_and(|it| it["status"] == "unknownOid")
}

#[tokio::test(start_paused = true)]
async fn an_order_with_a_cloid_is_called_in_doubt_only_once_it_can_no_longer_run() {
    for (expires_after, lifetime_s) in [(None, 10), (Some(START + 2_000), 2)] {
        let (account, began) = (doubting(START, vec![Verdict::InDoubt]).await, Instant::now());
        assert!(place_with_cloid(&account, expires_after).await.unwrap_err().is_in_doubt());
        assert_eq!(began.elapsed().as_secs(), lifetime_s + 1);
    }
    let ran =
        Verdict::Outcome { outcome: Outcome { height: Height(2), effect: Effect::Done }, duplicate: true };
    let account = doubting(START, vec![Verdict::InDoubt, Verdict::Refused(Refusal::Unavailable), ran]).await;
    assert_eq!(place_with_cloid(&account, None).await.unwrap(), Effect::Done);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_stops_answers_an_order_in_doubt_before_it_exits() {
    let account = doubting(START, vec![Verdict::InDoubt]).await;
    let signed = signed(&account.link.channel, None);
    let stop = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        signed.stopping.cancel();
    };
    let (said, ()) = tokio::join!(timeout(Duration::from_secs(2), send_with_cloid(&signed)), stop);
    assert!(said.expect("an answer").unwrap_err().is_in_doubt());
    assert!(!is_unknown(&account, cloid(1)).await);
}

#[tokio::test(start_paused = true)]
async fn an_order_in_doubt_is_not_unknown_by_its_cloid() {
    let account = doubting(START, vec![Verdict::InDoubt]).await;
    // Its client gives up.
    assert!(timeout(Duration::from_secs(1), place_with_cloid(&account, None)).await.is_err());
    assert!(!is_unknown(&account, cloid(1)).await && is_unknown(&account, cloid(2)).await);
    tokio::time::sleep(Duration::from_secs(11)).await;
    assert!(is_unknown(&account, cloid(1)).await);
    // At another gateway, which has yet to see the block in which it may have run.
    assert!(!is_unknown(&doubting(START - 1, Vec::new()).await, cloid(1)).await);
}

/// To the other gateway it is a cloid that was never sent, which ccxt must hear of before this order's time is up.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: it is called unknown")]
async fn known_issue_an_unanswered_order_is_not_unknown_at_another_gateway() {
    let (account, elsewhere) =
        (doubting(START, vec![Verdict::InDoubt]).await, doubting(START, Vec::new()).await);
    assert!(timeout(Duration::from_secs(1), place_with_cloid(&account, None)).await.is_err());
    assert!(!is_unknown(&account, cloid(1)).await);
    assert!(!is_unknown(&elsewhere, cloid(1)).await, "known issue: it is called unknown");
}

#[tokio::test(start_paused = true)]
async fn an_order_that_is_no_longer_offered_is_not_called_refused_if_it_may_have_run() {
    let outcome = Outcome { height: Height(1), effect: Effect::Done };
    for (fate, told) in [
        (tidewater_types::Fate::Unseen, "takes no orders"),
        (tidewater_types::Fate::Ran { content: Action::AddAccount.fingerprint(), outcome }, "may have run"),
    ] {
        let account = account(answering(Arc::new(START.into()), move |query| {
            let is_of_fate = matches!(query, Query::Fate { .. });
            let Answer::Markets(mut markets) = market_answer(&[], query) else { unreachable!() };
            markets[0].spec = spec("ODD", "0.00000025", "4");
            if is_of_fate { Answer::Fate(fate) } else { Answer::Markets(markets) }
        }))
        .await;
        let order = r#"{"a":0,"b":true,"p":"1","s":"4","r":false,"t":{"limit":{"tif":"Gtc"}}}"#;
        let (order, signed) = (serde_json::from_str(order).unwrap(), signed(&account.link.channel, None));
        let placing = async {
            Trader::to_place(&signed, &account, [&order])
                .await?
                .place_all(std::slice::from_ref(&order), crate::actions::Grouping::Na)
                .await
                .remove(0)
        };
        assert!(placing.await.is_err_and(|failure| failure.message.contains(told)));
    }
}

#[tokio::test(start_paused = true)]
async fn fills_are_paged_by_time_across_a_set_back() {
    let item = a_fill();
    let times = (START + 3_600_000..).take(2_500).chain(START..START + 20);
    let all: Vec<_> = (1..)
        .zip(times)
        .map(|(at, time)| Row { cursor: Cursor { height: Height(at), place: 0 }, time, item })
        .collect();
    let account = account(answering(Arc::new(START.into()), move |query| {
        let Query::Past(PastQuery::LabelledFills { span, .. }) = query else { unreachable!() };
        let is_within = |row: &&Row<_>| {
            Some(row.cursor) > span.after
                && (span.since.unwrap()..span.until.unwrap_or(u64::MAX)).contains(&row.time)
        };
        let mut within = all.iter().filter(is_within).copied();
        let rows = within.by_ref().take(span.limit.into()).collect();
        Answer::Past(PastAnswer::LabelledFills(
            Page { rows, more: within.next().is_some(), incomplete: false }.map(|it| (it, None)),
        ))
    }))
    .await;
    let first = account.fills_between(0, None).await.unwrap();
    let rest = account.fills_between(first.last().unwrap().time + 1, None).await.unwrap();
    assert_eq!((first.len(), rest.len()), (2_000, 520));
}

/// Three fills share each time, so the 2,000th newest is in the middle of one.
#[tokio::test(start_paused = true)]
async fn reversed_fills_are_the_newest_and_end_with_a_whole_time() {
    let item = a_fill();
    let row =
        move |at: u64| Row { cursor: Cursor { height: Height(at), place: 0 }, time: START + at / 3, item };
    let account = account(answering(Arc::new(START.into()), move |query| {
        let Query::Past(PastQuery::LabelledFills { span, .. }) = query else { unreachable!() };
        let is_next = |row: &Row<_>| {
            span.after.is_none_or(|it| if span.newest_first { row.cursor < it } else { row.cursor > it })
        };
        let times = span.since.unwrap()..span.until.unwrap_or(u64::MAX);
        let mut rows =
            Vec::from_iter((0..3_000).map(row).filter(|it| is_next(it) && times.contains(&it.time)));
        if span.newest_first {
            rows.reverse();
        }
        let more = rows.len() > span.limit.into();
        rows.truncate(span.limit.into());
        Answer::Past(PastAnswer::LabelledFills(Page { rows, more, incomplete: false }.map(|it| (it, None))))
    }))
    .await;
    for (since, last, heights) in [(0, None, 999..3_000), (START + 5, Some(START + 332), 15..999)] {
        let fills = account.last_fills_between(since, last).await.unwrap();
        assert!(fills.iter().map(|it| it.cursor.height.0).eq(heights.rev()));
    }
}

fn a_fill() -> PastFill {
    let Order { market, side, price, size, .. } = order();
    PastFill {
        market,
        side,
        price,
        size,
        is_maker: true,
        kind: FillKind::Trade,
        order: None,
        fee: Money(0),
        realised: None,
    }
}

//! `startPosition`, `dir` and `cumFunding`, against a plain replay of an account's past.

use std::sync::Mutex;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::{Fill, Party, Record};
use tidewater_types::query::past::{Lines, Span};
use tidewater_types::query::{AccountView, PositionView};
use tidewater_types::units::format_micros;

use super::*;
use crate::account_feeds::Private;
use crate::lock;

const MARKETS: usize = 3;

/// One account. Each block has two events.
#[derive(Default)]
struct Past {
    events: u64,
    fills: Vec<Row<PastFill>>,
    funding: Vec<Row<BalanceChange>>,
    starts: Vec<i64>,
    held: [i64; MARKETS],
    /// In all, since it was opened, and since it changed.
    paid: [[i128; 3]; MARKETS],
    /// A block whose rows may be missing.
    lost: Option<Height>,
    pages_read: usize,
}

impl Past {
    fn row<T>(&mut self, item: T) -> Row<T> {
        let cursor = Cursor { height: Height(self.events / 2 + 1), place: self.events as u32 % 2 };
        self.events += 1;
        Row { cursor, time: START + cursor.height.0, item }
    }

    fn trade(&mut self, at: usize, lots: i64) {
        let (market, size) = (MarketId(at as u16), Size(lots.unsigned_abs() as u32));
        let (side, kind) = (if lots > 0 { Side::Buy } else { Side::Sell }, FillKind::Trade);
        let (price, is_maker, order, fee, realised) = (Price(1), true, None, Money(0), None);
        let row = self.row(PastFill { market, side, price, size, is_maker, kind, order, fee, realised });
        self.fills.push(row);
        self.starts.push(self.held[at]);
        let [all, open, _] = self.paid[at];
        self.paid[at] = [all, if self.held[at] * (self.held[at] + lots) > 0 { open } else { 0 }, 0];
        self.held[at] += lots;
    }

    fn pay(&mut self, at: usize, amount: i128) {
        let cause = Cause::Funding { market: MarketId(at as u16), size: self.held[at], rate_ppb: 1 };
        let row = self.row(BalanceChange {
            account: AccountId(0),
            amount: Money(-amount),
            balance: Money(0),
            cause,
        });
        self.funding.push(row);
        self.paid[at] = self.paid[at].map(|it| it + amount);
    }

    fn add_blocks(&mut self, count: usize, random: &mut StdRng) {
        for _ in 0..2 * count {
            let at = random.random_range(0..MARKETS);
            if self.held[at] != 0 && random.random_bool(0.4) {
                self.pay(at, random.random_range(-9..99));
            } else {
                let wanted = random.random_range(-2..5);
                self.trade(at, if wanted == self.held[at] { 1 } else { wanted - self.held[at] });
            }
        }
    }

    fn page<T: Copy>(&self, all: &[Row<T>], span: Span) -> Page<T> {
        let cut = |is_before: fn(Cursor, Cursor) -> bool, after| {
            all.partition_point(|row| is_before(row.cursor, after))
        };
        let mut within: Box<dyn Iterator<Item = &Row<T>>> = match span.newest_first {
            true => Box::new(all[..span.after.map_or(all.len(), |it| cut(|a, b| a < b, it))].iter().rev()),
            false => Box::new(all[span.after.map_or(0, |it| cut(|a, b| a <= b, it))..].iter()),
        };
        let times = span.since.unwrap_or(0)..span.until.unwrap_or(u64::MAX);
        let mut within = within.by_ref().filter(|row| times.contains(&row.time));
        let rows = within.by_ref().take(span.limit.into()).copied().collect();
        let reaches = |lost: Height| {
            times.contains(&(START + lost.0))
                && span.after.is_none_or(|after| (lost < after.height) == span.newest_first)
        };
        Page { rows, more: within.next().is_some(), incomplete: self.lost.is_some_and(reaches) }
    }

    fn view(&self) -> AccountView {
        let positions = (0..).zip(self.held).filter(|&(_, size)| size != 0);
        let positions =
            positions.map(|(at, size)| PositionView { market: MarketId(at), size, cost: Money(0) });
        let [balance, equity, initial_margin, maintenance_margin] = [Money(0); 4];
        AccountView {
            id: AccountId(0),
            owner: LINK,
            height: Height(self.events / 2),
            balance,
            equity,
            initial_margin,
            maintenance_margin,
            open_orders: 0,
            positions: positions.collect(),
            grants: Vec::new(),
        }
    }

    fn answer(&mut self, query: Query) -> Answer {
        self.pages_read += 1;
        match query {
            Query::Account { .. } => Answer::Account(self.view()),
            Query::Past(query) => Answer::Past(match query {
                PastQuery::Fills { span, .. } => PastAnswer::Fills(self.page(&self.fills, span)),
                PastQuery::LabelledFills { span, .. } => {
                    PastAnswer::LabelledFills(self.page(&self.fills, span).map(|it| (it, None)))
                }
                PastQuery::Ledger { lines: Lines::Funding, span, .. } => {
                    PastAnswer::Ledger(self.page(&self.funding, span))
                }
                _ => unreachable!(),
            }),
            query => {
                let Answer::Markets(markets) = market_answer(&[], query) else { unreachable!() };
                let listed =
                    (0..MARKETS as u16).map(|id| MarketView { id: MarketId(id), ..markets[0].clone() });
                Answer::Markets(listed.collect())
            }
        }
    }
}

async fn account_with(past: Past) -> (Account, Arc<Mutex<Past>>) {
    let past = Arc::new(Mutex::new(past));
    let shared = past.clone();
    (account(answering(Arc::new(START.into()), move |query| lock(&shared).answer(query))).await, past)
}

fn starts(fills: &[Value]) -> Vec<Option<i64>> {
    fills.iter().map(|it| it["startPosition"].as_str().map(|it| it.parse().unwrap())).collect()
}

async fn of_blocks(account: &Account, first: u64, last: u64) -> Vec<Value> {
    let fills = account.fills_between(START + first, Some(START + last)).await.unwrap();
    account.show_fills(fills).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_fill_has_its_start_and_direction_in_the_history_and_on_the_socket() {
    let (account, past) = account_with(Past::default()).await;
    let mut follower = Private::Events.start(account_of(&account), Height(0), 0..=0).await.unwrap();
    let trades = [2, 1, -1, -5, -1, 1, 4, -1];
    trades.iter().for_each(|&lots| lock(&past).trade(0, lots));
    let mut heard = Vec::new();
    for height in 1..=4 {
        let text = follower.fills(Height(height)..=Height(height), 2).await.unwrap().remove(0);
        heard.extend_from_slice(
            serde_json::from_str::<Value>(&text).unwrap()["data"]["fills"].as_array().unwrap(),
        );
    }
    assert_eq!(heard, of_blocks(&account, 1, 4).await);
    assert_eq!(starts(&heard), [0, 2, 3, 2, -3, -4, -3, 1].map(Some));
    assert_eq!(
        Vec::from_iter(heard.iter().map(|it| it["dir"].as_str().unwrap())),
        [
            "Open Long",
            "Open Long",
            "Close Long",
            "Long > Short",
            "Open Short",
            "Close Short",
            "Short > Long",
            "Close Long"
        ]
    );
}

fn account_of(Account { service, link }: &Account) -> Account {
    Account { service: service.clone(), link: link.clone() }
}

#[tokio::test(start_paused = true)]
async fn a_start_is_true_or_else_null() {
    let (mut past, mut random) = (Past::default(), StdRng::seed_from_u64(1));
    past.add_blocks(5_000, &mut random);
    let (account, past) = account_with(past).await;
    let truth = |first, last| {
        let past = lock(&past);
        let within = past
            .fills
            .iter()
            .zip(&past.starts)
            .filter(|(row, _)| (first..=last).contains(&row.cursor.height.0));
        Vec::from_iter(within.map(|(_, &start)| Some(start)))
    };
    for (first, last) in [(1, 900), (2_000, 2_020), (4_990, 5_000)] {
        assert_eq!(starts(&of_blocks(&account, first, last).await), truth(first, last));
    }
    lock(&past).lost = Some(Height(3_000));
    assert_eq!(starts(&of_blocks(&account, 3_010, 3_020).await), truth(3_010, 3_020));
    let before_the_loss = of_blocks(&account, 2_000, 2_020).await;
    assert_eq!(starts(&before_the_loss), vec![None; truth(2_000, 2_020).len()]);
    assert!(before_the_loss.iter().all(|it| it["dir"] == "Buy" || it["dir"] == "Sell"));
}

#[tokio::test(start_paused = true)]
async fn a_start_is_known_for_the_newest_256_000_fills() {
    let mut past = Past::default();
    (0..256_004).for_each(|_| past.trade(0, 1));
    let (account, _) = account_with(past).await;
    assert_eq!(starts(&of_blocks(&account, 3, 3).await), [Some(4), Some(5)]);
    assert_eq!(starts(&of_blocks(&account, 1, 1).await), [None, None]);
}

#[tokio::test(start_paused = true)]
async fn the_newest_fills_are_refused_only_if_lost_blocks_lie_among_them() {
    let mut past = Past::default();
    (0..6_000).for_each(|_| past.trade(0, 1));
    let (account, past) = account_with(past).await;
    for (lost, wanted) in [(1_000, Ok(2_000)), (2_500, Err(410))] {
        lock(&past).lost = Some(Height(lost));
        assert_eq!(
            account.all_recent_fills().await.map(|it| it.len()).map_err(|it| it.status.as_u16()),
            wanted
        );
    }
}

async fn assert_funding(account: &Account, past: &Mutex<Past>) {
    let view = lock(past).view();
    let funding = account.funding(view.height, view.positions.clone()).await.unwrap();
    for held in &view.positions {
        let [all, open, change] = lock(past).paid[usize::from(held.market.0)].map(format_micros);
        let wanted = serde_json::json!({ "allTime": all, "sinceOpen": open, "sinceChange": change });
        assert_eq!(funding.show(held.market), wanted, "at {}", view.height);
    }
}

#[tokio::test(start_paused = true)]
async fn funding_is_summed_alike_at_once_and_call_by_call() {
    let ((account, past), mut random) = (account_with(Past::default()).await, StdRng::seed_from_u64(2));
    for _ in 0..400 {
        lock(&past).add_blocks(random.random_range(0..12), &mut random);
        lock(&past).pages_read = 0;
        assert_funding(&account, &past).await;
        assert!(lock(&past).pages_read <= 4);
        if random.random_bool(0.2) {
            lock(&account.link.funding).clear();
            assert_funding(&account, &past).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn funding_says_that_it_lacks_history_until_that_is_repaired() {
    let mut past = Past { lost: Some(Height(1)), ..Past::default() };
    past.trade(0, 1);
    (0..3).for_each(|_| past.pay(0, 5));
    let (account, past) = account_with(past).await;
    let view = lock(&past).view();
    assert_eq!(
        account.funding(view.height, view.positions.clone()).await.unwrap().show(MarketId(0))["incomplete"],
        true
    );
    lock(&past).lost = None;
    tokio::time::sleep(Duration::from_secs(61)).await;
    assert_funding(&account, &past).await;
}

#[tokio::test(start_paused = true)]
async fn a_payment_of_funding_is_the_same_in_the_history_and_on_the_socket() {
    let mut past = Past::default();
    past.trade(0, -3);
    [5, 6, -7].into_iter().for_each(|amount| past.pay(0, amount));
    let records = Vec::from_iter(past.funding[1..].iter().map(|row| Record::Balance(row.item)));
    let (account, past) = account_with(past).await;
    let mut listed = account.payments_between(START + 2, None).await.unwrap();
    let wanted = ["-0.000006", "0.000007"].map(|usdc| {
        serde_json::json!({
            "time": START + 2, "coin": "BTC", "usdc": usdc, "szi": "-3", "fundingRate": "0.000000001", "nSamples": null,
        })
    });
    assert_eq!(listed.len(), 2);
    for (row, wanted) in listed.iter_mut().zip(&wanted) {
        assert_eq!(row["delta"].as_object_mut().unwrap().remove("type").unwrap(), "funding");
        assert_eq!(&row["delta"], wanted);
    }
    let follower = Private::Fundings.start(account_of(&account), Height(1), 0..=0).await.unwrap();
    let heard = follower.payments(Height(2), &records).await.unwrap();
    assert_eq!(
        serde_json::from_str::<Value>(&heard[0]).unwrap()["data"]["fundings"],
        serde_json::json!(wanted)
    );
    assert_eq!(account.payments_until(Height(1)).await.unwrap().0.len(), 1);
    lock(&past).lost = Some(Height(1));
    assert_eq!(account.payments_between(0, None).await.unwrap_err().status, 410);
}

#[tokio::test(start_paused = true)]
async fn the_snapshot_has_the_fills_from_before_its_subscription_though_the_gateway_lacks_their_blocks() {
    let (account, past) = account_with(Past::default()).await;
    (0..8).for_each(|_| lock(&past).trade(0, 1));
    let mut follower =
        Private::Fills.start(account_of(&account), Height(1), START + 4..=START + 4).await.unwrap();
    let snapshot: Value = serde_json::from_str(&follower.snapshot.take().unwrap()).unwrap();
    assert_eq!(snapshot["data"]["fills"], Value::from(of_blocks(&account, 1, 3).await));
    // Those of an order that was sent afterwards are news.
    assert_eq!(follower.height, Height(3));
}

#[tokio::test(start_paused = true)]
async fn a_fast_host_puts_no_later_fill_in_the_snapshot_of_a_gateway_that_is_near_its_quorum() {
    let mut past = Past::default();
    (0..8).for_each(|_| past.trade(0, 1));
    let mut reply = move |request| {
        let Request::Query { id, query, .. } = request else { unreachable!() };
        Reply::Answer { id, answer: past.answer(query) }
    };
    let (time, rules) = (Arc::new(START.into()), Arc::new(Mutex::new(Some(Rules::NEWEST))));
    let bridge = scripted(time, Arc::default(), rules, move |request| Some(plainly(request, &mut reply)));
    let follower =
        Private::Fills.start(account(bridge).await, Height(1), START + 3..=START + 203).await.unwrap();
    assert_eq!(follower.height, Height(2));
}

#[tokio::test(start_paused = true)]
async fn the_fills_of_blocks_that_have_come_together_are_read_together() {
    let (account, past) = account_with(Past::default()).await;
    let mut follower = Private::Events.start(account_of(&account), Height(0), 0..=0).await.unwrap();
    (0..8).for_each(|_| lock(&past).trade(0, 1));
    let (market, price, size, party) = (MarketId(0), Price(1), Size(1), Party::HIDDEN);
    let record =
        Record::Fill(Fill { market, price, size, taker_side: Side::Buy, maker: party, taker: party });
    let (out, mut sent) = account.service.outboxes.open();
    follower.send(&[1, 2, 3, 4].map(|it| (Height(it), vec![record.clone(); 2])), &out).await.unwrap();
    let heard: Value = serde_json::from_str(&sent.try_recv().unwrap().text()).unwrap();
    assert_eq!(heard["data"]["fills"], Value::from(of_blocks(&account, 1, 4).await));
}

//! Pages, candles and look-ups by time, against a plain filter of all the blocks, through set-backs, epochs and gaps.

use std::collections::BTreeMap;
use std::ops::Range;

use tidewater_past::{Blocks, Index, Memory};
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::{Block, BlockHeader, Fill, OrderRef, Party, Record};
use tidewater_types::query::market::{Candle, MarketAnswer, MarketQuery};
use tidewater_types::query::past::{Lines, Page, PastAnswer, PastQuery, Span};
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::*;

const ACCOUNT: AccountId = AccountId(0);
const LATE: AccountId = AccountId(2);
const LATE_OPENING: u64 = 50;
const MARKET: MarketId = MarketId(0);
const START: UnixMillis = 1_800_000_012_345;
const HOUR: u64 = 3_600_000;
const DAY: u64 = 24 * HOUR;
const STEP: u64 = 7_000;

/// Each block has an order, a fill, a withdrawal and a message of the operator's.
#[derive(Clone, Default)]
struct Chain {
    headers: Vec<BlockHeader>,
    lost: Range<u64>,
    /// The blocks whose orders are a link's.
    linked: Range<u64>,
}

impl Chain {
    /// Each of these begins an epoch: its first time, and its number of blocks.
    fn of(epochs: &[(UnixMillis, u64)]) -> Self {
        let mut headers = Vec::new();
        for (epoch, &(first, count)) in (0..).zip(epochs) {
            for time in (0..count).map(|place| first + place * STEP) {
                let height = Height(headers.len() as u64 + 1).in_epoch(Epoch(epoch));
                headers.push(BlockHeader { height, time, ..BlockHeader::default() });
            }
        }
        Self { headers, ..Self::default() }
    }

    /// A day ahead and back, a few seconds back, back before its birth, and on past the wrong times.
    fn troubled() -> Self {
        let (right, again) = (START + 90 * STEP, START + 149 * STEP - 3_000);
        Self::of(&[
            (START, 40),
            (START + DAY, 900),
            (right, 60),
            (again, 1_200),
            (START - HOUR, 30),
            (START + DAY - HOUR, 700),
        ])
    }

    fn index(&self) -> Index {
        let mut index = Index::new(Box::new(Memory::default()));
        while index.advance(self, usize::MAX) {}
        index
    }

    fn up_to(&self, count: usize) -> Self {
        Self { headers: self.headers[..count].to_vec(), ..self.clone() }
    }

    fn heights(&self, is_wanted: impl Fn(UnixMillis) -> bool) -> Vec<Height> {
        self.headers.iter().filter(|it| is_wanted(it.time)).map(|it| it.height).collect()
    }

    fn candles(&self, start_of: impl Fn(UnixMillis) -> Option<UnixMillis>) -> Vec<Candle> {
        let mut candles = BTreeMap::<_, Candle>::new();
        for (start, header) in self.headers.iter().filter_map(|it| Some((start_of(it.time)?, it))) {
            let trade = Candle::of_trade(start, price(header.height.number()), Size(1));
            candles.entry(start).and_modify(|candle| candle.extend(&trade)).or_insert(trade);
        }
        candles.into_values().collect()
    }
}

fn price(number: u64) -> Price {
    Price(1_000 + (number * 7_919 % 101) as u32)
}

impl Blocks for Chain {
    fn newest(&self) -> BlockHeader {
        *self.headers.last().unwrap()
    }

    fn block(&self, number: u64) -> Result<Block, QueryError> {
        if self.lost.contains(&number) {
            return Err(QueryError::TooOld);
        }
        let (header, size, price) = (self.headers[number as usize - 1], Size(1), price(number));
        let tail = if self.linked.contains(&number) { 1 << 63 } else { number.into() };
        let (sender, key) = (SenderId(2), Key::new(header.time, tail));
        let taker = Party { account: ACCOUNT, order: Some(OrderRef { sender, key }), fee: Money(0) };
        let maker = Party { account: AccountId(1), ..taker };
        let order = Order {
            account: ACCOUNT,
            market: MARKET,
            side: Side::Buy,
            time_in_force: TimeInForce::ImmediateOrCancel,
            reduce_only: false,
            self_trade: Default::default(),
            price,
            size,
        };
        let (entry, cause) =
            (Entry { sender, key, action: Action::Place(order) }, Cause::Withdrawal { number });
        let records = [
            Record::Fill(Fill { market: MARKET, price, size, taker_side: Side::Buy, maker, taker }),
            Record::Ran {
                entry: entry.clone(),
                account: Some(ACCOUNT),
                effect: Effect::Placed { market: MARKET, filled: size, resting: Size(0) },
            },
            Record::Balance(BalanceChange { account: ACCOUNT, amount: Money(-1), balance: Money(0), cause }),
            Record::Ran {
                entry: Entry { sender: SenderId::OPERATOR, ..entry },
                account: None,
                effect: Effect::Done,
            },
        ];
        let (entry, effect) =
            (Entry { sender, key, action: Action::Place(order) }, Effect::Opened { account: LATE });
        let opening = (number == LATE_OPENING).then_some(Record::Ran { entry, account: None, effect });
        Ok(Block { header, body: records.iter().chain(&opening).flat_map(codec::encode).collect() })
    }

    fn first_from(&self, number: u64) -> Option<u64> {
        Some(if self.lost.contains(&number) { self.lost.end } else { number })
    }
}

const KINDS: [fn(Span) -> Result<PastQuery, MarketQuery>; 6] = [
    |span| Ok(PastQuery::Fills { account: ACCOUNT, span }),
    |span| Ok(PastQuery::Orders { account: ACCOUNT, span }),
    |span| Ok(PastQuery::Ledger { account: ACCOUNT, lines: Lines::All, span }),
    |span| Ok(PastQuery::Withdrawals { from_number: 1, span }),
    |span| Ok(PastQuery::OperatorBlocks { span }),
    |span| Err(MarketQuery::Trades { market: MARKET, span }),
];

fn page(index: &mut Index, chain: &Chain, query: Result<PastQuery, MarketQuery>) -> Page<()> {
    match query.map(|it| index.answer(chain, it)).map_err(|it| index.market_data(chain, it)) {
        Ok(Ok(PastAnswer::Fills(page))) => page.map(drop),
        Ok(Ok(PastAnswer::Orders(page))) => page.map(drop),
        Ok(Ok(PastAnswer::Ledger(page))) => page.map(drop),
        Ok(Ok(PastAnswer::Blocks(page))) => page,
        Err(Ok(MarketAnswer::Trades(page))) => page.map(drop),
        other => panic!("got {other:?}"),
    }
}

/// Follows the cursors to the end. It gives the rows' heights oldest first, and whether any page was incomplete.
fn read(index: &mut Index, chain: &Chain, kind: usize, mut span: Span) -> (Vec<Height>, bool) {
    let (mut heights, mut incomplete) = (Vec::new(), false);
    loop {
        let page = page(index, chain, KINDS[kind](span));
        heights.extend(page.rows.iter().map(|row| row.cursor.height));
        incomplete |= page.incomplete;
        if !page.more {
            break;
        }
        span.after = Some(page.rows.last().unwrap().cursor);
    }
    if span.newest_first {
        heights.reverse();
    }
    (heights, incomplete)
}

#[test]
fn each_page_by_time_is_a_plain_filter_of_all_the_rows() {
    let (whole, mut index) = (Chain::troubled(), Index::new(Box::new(Memory::default())));
    let times =
        [START - 1, START + 20 * STEP, START + 149 * STEP - 1_000, START + DAY, START + DAY + 500 * STEP];
    let times = times.map(Some).into_iter().chain([None]);
    for chain in [941, 1_001, 2_230, whole.headers.len()].map(|count| whole.up_to(count)) {
        while index.advance(&chain, usize::MAX) {}
        for (since, until) in times.clone().flat_map(|since| times.clone().map(move |until| (since, until))) {
            let expected =
                chain.heights(|time| (since.unwrap_or(0)..until.unwrap_or(u64::MAX)).contains(&time));
            for (kind, newest_first) in (0..KINDS.len()).flat_map(|kind| [(kind, false), (kind, true)]) {
                let span = Span { since, until, after: None, newest_first, limit: 97 };
                assert!(
                    read(&mut index, &chain, kind, span) == (expected.clone(), false),
                    "{kind}: {span:?}"
                );
            }
        }
    }
}

#[test]
fn an_index_that_has_yet_to_reach_a_set_back_does_not_call_a_span_complete() {
    let chain = Chain::of(&[(START, 9_000), (START, 10)]);
    let mut index = Index::new(Box::new(Memory::default()));
    let span = Span { until: Some(START + 1), ..Span::default() };
    let first = page(&mut index, &chain, KINDS[0](span));
    assert!(index.last() < 9_000 && first.rows.len() == 1 && first.more);
}

#[test]
fn a_period_that_recurs_has_one_candle_and_a_day_has_all_its_trades() {
    let (whole, mut index) = (Chain::troubled(), Index::new(Box::new(Memory::default())));
    for chain in [941, 1_001, 2_230, whole.headers.len()].map(|count| whole.up_to(count)) {
        while index.advance(&chain, usize::MAX) {}
        for minutes in [1, 5, 60, 240, 1_440, 10_080] {
            let length = u64::from(minutes) * 60_000;
            let middle = Some(START + 100 * STEP);
            for (since, until, limit) in
                [(None, None, 1_000), (None, None, 2), (middle, None, 1_000), (None, middle, 7)]
            {
                let reaches =
                    |&start: &u64| start + length > since.unwrap_or(0) && start < until.unwrap_or(u64::MAX);
                let mut candles = chain.candles(|time| Some(time - time % length).filter(reaches));
                candles.drain(..candles.len().saturating_sub(limit.into()));
                let query = MarketQuery::Candles { market: MARKET, minutes, since, until, limit };
                let expected = MarketAnswer::Candles { market: MARKET, candles };
                assert!(index.market_data(&chain, query) == Ok(expected), "{query:?}");
            }
        }
        let start = (chain.newest().time - DAY) / 60_000 * 60_000;
        // At the end, all the set-backs are over a day old.
        let is_over = chain.headers.len() == whole.headers.len();
        let end = if is_over { chain.newest().time.next_multiple_of(HOUR) } else { u64::MAX };
        let day = chain.candles(|time| (start..end).contains(&time).then_some(start))[0];
        let days = index.market_data(&chain, MarketQuery::Days { market: None });
        assert_eq!(days, Ok(MarketAnswer::Days(vec![(MARKET, day)])));
    }
}

#[test]
fn trades_dated_in_the_future_leave_the_day_a_day_after_the_set_back() {
    for (later, trades) in [(HOUR, 8), (2 * DAY, 1)] {
        let chain = Chain::of(&[(START + 365 * DAY, 5), (START, 2), (START + later, 1)]);
        let days = chain.index().market_data(&chain, MarketQuery::Days { market: None });
        assert!(matches!(&days, Ok(MarketAnswer::Days(days)) if days[0].1.trades == trades), "{days:?}");
    }
}

#[test]
fn a_key_is_sought_in_every_block_that_could_have_run_it() {
    let chain = Chain::troubled();
    let mut index = chain.index();
    // A block's messages ran between the two seals, or at any later time if it set the clock back.
    for pair in chain.headers.windows(2) {
        for created in [pair[0].time - key::KEY_LIFETIME_MS, pair[0].time, pair[1].time + key::KEY_FUTURE_MS]
        {
            let page = page(&mut index, &chain, Ok(PastQuery::KeyBlocks { key: Key::new(created, 0) }));
            assert!(page.rows.iter().any(|row| row.cursor.height == pair[1].height), "{}", pair[1].height);
            assert!(page.rows.len() < 20 && page.rows.is_sorted_by(|a, b| a.cursor < b.cursor));
            assert_eq!(
                (page.more, page.incomplete),
                (created + key::KEY_LIFETIME_MS >= chain.newest().time, false)
            );
        }
    }
}

#[test]
fn a_key_is_sought_as_far_ahead_of_its_time_as_the_engine_runs_it() {
    let mut chain = Chain::of(&[(START, 100)]);
    (0..).zip(&mut chain.headers).for_each(|(place, header)| header.time = START + 100 * place);
    let ran = chain.headers[50];
    let key = Key::new(ran.time + key::KEY_LEAD_MS, 0);
    let page = page(&mut chain.index(), &chain, Ok(PastQuery::KeyBlocks { key }));
    assert!(page.rows.iter().any(|row| row.cursor.height == ran.height));
}

#[test]
fn the_fills_query_ends_at_a_height_that_a_restore_undid() {
    let chain = Chain::of(&[(START, 10), (START + HOUR, 10)]);
    let mut index = chain.index();
    let mut count = |number, epoch| {
        let answer = index.fills_from(&chain, ACCOUNT, Height(number).in_epoch(Epoch(epoch)))?;
        let Answer::Fills { fills, .. } = answer else { panic!("got {answer:?}") };
        Ok(fills.len())
    };
    for (number, epoch, fills) in [(0, 0, 20), (10, 0, 11), (11, 0, 10), (11, 1, 10), (21, 1, 0), (99, 1, 0)]
    {
        assert_eq!(count(number, epoch), Ok(fills), "{number} in epoch {epoch}");
    }
    for number in [12, 20, 21, 22, 99] {
        assert_eq!(count(number, 0), Err(QueryError::EpochEnded), "{number}");
    }
}

#[test]
fn orders_whose_blocks_were_discarded_leave_the_rest_and_a_mark() {
    let mut chain = Chain::of(&[(START, 100)]);
    let mut index = chain.index();
    for (lost, newest_first) in
        [(1..60, false), (1..60, true), (20..60, false), (20..60, true), (1..100, true)]
    {
        let mut kept = chain.heights(|_| true);
        kept.retain(|height| !lost.contains(&height.number()));
        chain.lost = lost;
        assert_eq!(read(&mut index, &chain, 1, Span { newest_first, ..Span::default() }), (kept, true));
    }
}

#[test]
fn a_links_orders_and_their_changes_outlast_their_blocks() {
    for (linked, incomplete) in [(1..101, false), (30..101, true)] {
        let mut chain = Chain { linked: linked.clone(), ..Chain::of(&[(START, 100)]) };
        let (mut index, span) = (chain.index(), Span { newest_first: true, ..Span::default() });
        chain.lost = 1..60;
        let kept: Vec<_> = linked.clone().map(Height).collect();
        assert_eq!(read(&mut index, &chain, 1, span), (kept, incomplete));

        for number in [20, 40] {
            let key = Key::new(chain.headers[number as usize - 1].time, 1 << 63);
            let (name, height) = (OrderRef { sender: SenderId(2), key }, Height(number));
            let is_kept = linked.contains(&number);
            assert_eq!(index.block_of_copied(&chain, ACCOUNT, name), Ok(is_kept.then_some(height)));
            let span = Span { since: Some(key.created()), until: Some(key.created() + 1), ..span };
            let answer = index.answer(&chain, PastQuery::OrderChanges { account: AccountId(1), span });
            let Ok(PastAnswer::OrderNames(page)) = answer else { panic!("got {answer:?}") };
            let names: Vec<_> = page.rows.iter().map(|row| row.item).collect();
            assert_eq!((names, page.incomplete), (Vec::from_iter(is_kept.then_some(name)), !is_kept));
        }
    }
}

#[test]
fn no_candle_is_given_that_may_lack_trades() {
    let whole = Chain::of(&[(START, 14_000)]);
    let chain = Chain { lost: 500..700, ..whole.clone() };
    let (early, after) = (chain.up_to(2_000), chain.headers[699].time);
    let mut index = early.index();
    let mut hours = |since, until, limit| match index
        .market_data(&early, MarketQuery::Candles { market: MARKET, minutes: 60, since, until, limit })?
    {
        MarketAnswer::Candles { candles, .. } => Ok(candles),
        other => panic!("got {other:?}"),
    };
    let later = whole.up_to(2_000).candles(|time| Some(time - time % HOUR).filter(|&start| start > after));
    assert_eq!(hours(None, None, later.len() as u16), Ok(later.clone()));
    assert_eq!(hours(None, None, 99), Err(QueryError::TooOld), "a short list would pass for all there is");
    assert_eq!(hours(Some(0), None, later.len() as u16), Ok(later));
    assert_eq!(hours(Some(0), None, 99), Err(QueryError::TooOld));
    assert_eq!(hours(None, Some(after), 99), Err(QueryError::TooOld));

    let days = MarketQuery::Days { market: None };
    assert_eq!(index.market_data(&early, days), Err(QueryError::TooOld));
    assert_eq!(chain.index().market_data(&chain, days), whole.index().market_data(&whole, days));
}

#[test]
fn an_account_lacks_nothing_of_blocks_that_were_lost_before_it_was_opened() {
    for (lost, incomplete) in [(1..LATE_OPENING, false), (LATE_OPENING + 1..99, true)] {
        let (chain, span) = (Chain { lost, ..Chain::of(&[(START, 100)]) }, Span::default());
        for query in [PastQuery::Fills { account: LATE, span }, PastQuery::Orders { account: LATE, span }] {
            assert_eq!(page(&mut chain.index(), &chain, Ok(query)).incomplete, incomplete);
        }
    }
}

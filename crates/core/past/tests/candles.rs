//! Candles and daily figures, against sums taken straight from the trades.

use std::collections::BTreeMap;

use tidewater_past::{Blocks, Index, Memory};
use tidewater_types::block::{Block, BlockHeader, Fill, OrderRef, Party, Record};
use tidewater_types::query::QueryError;
use tidewater_types::query::market::{Candle, INTERVALS, MarketAnswer, MarketQuery};
use tidewater_types::*;

const MARKET: MarketId = MarketId(1);
const DAY_MS: u64 = 86_400_000;

/// This many blocks, 47 s apart. Two in three have a trade in each of two markets, but for a lull of some hours.
struct Chain(u64);

fn time(number: u64) -> UnixMillis {
    1_800_000_012_345 + number * 47_000
}

fn trade(number: u64) -> Option<(Price, Size)> {
    let is_quiet = number.is_multiple_of(3) || (900..1_200).contains(&number);
    (!is_quiet).then_some((Price(1_000 + (number * 7_919 % 101) as u32), Size(1 + (number % 5) as u32)))
}

impl Blocks for Chain {
    fn newest(&self) -> BlockHeader {
        BlockHeader { height: Height(self.0), time: time(self.0), ..BlockHeader::default() }
    }

    fn block(&self, number: u64) -> Result<Block, QueryError> {
        let order = Some(OrderRef { sender: SenderId(2), key: Key::default() });
        let (party, mut body) = (Party { account: AccountId(0), order, fee: Money(0) }, Vec::new());
        for (market, (price, size)) in
            [MarketId(0), MARKET].into_iter().zip(trade(number).into_iter().cycle())
        {
            let fill = Fill { market, price, size, taker_side: Side::Buy, maker: party, taker: party };
            codec::append(&mut body, &Record::Fill(fill));
            // Deleveraging, at a price that nobody bid.
            let forced = Party { order: None, ..party };
            codec::append(
                &mut body,
                &Record::Fill(Fill { price: Price(1), maker: forced, taker: forced, ..fill }),
            );
        }
        Ok(Block { header: Self(number).newest(), body: body.into() })
    }

    fn first_from(&self, number: u64) -> Option<u64> {
        Some(number)
    }
}

/// One candle for each start that `start_of` gives.
fn expected(chain: &Chain, start_of: impl Fn(UnixMillis) -> Option<UnixMillis>) -> Vec<Candle> {
    let mut periods = BTreeMap::<_, Vec<_>>::new();
    for (start, trade) in (1..=chain.0).filter_map(|number| start_of(time(number)).zip(trade(number))) {
        periods.entry(start).or_default().push(trade);
    }
    let candle = |(start, trades): (UnixMillis, Vec<(Price, Size)>)| Candle {
        start,
        open: trades[0].0,
        high: trades.iter().max().unwrap().0,
        low: trades.iter().min().unwrap().0,
        close: trades[trades.len() - 1].0,
        lots: trades.iter().map(|(_, size)| u64::from(size.0)).sum(),
        turnover: trades.iter().map(|(price, size)| u128::from(price.0 * size.0)).sum(),
        trades: trades.len() as u64,
    };
    periods.into_iter().map(candle).collect()
}

#[test]
fn every_interval_and_the_last_day_add_up_to_their_trades() {
    let mut index = Index::new(Box::new(Memory::default()));
    for chain in [2, 100, 1_100, 2_000, 3_001, 9_000].map(Chain) {
        while index.advance(&chain, usize::MAX) {}
        let middle = Some(time(chain.0 / 2));
        for (_, minutes) in INTERVALS {
            let length_ms = u64::from(minutes) * 60_000;
            for (since, until, limit) in
                [(None, None, 1_000), (None, None, 2), (middle, None, 1_000), (None, middle, 7)]
            {
                let reaches = |&start: &u64| {
                    start + length_ms > since.unwrap_or(0) && start < until.unwrap_or(u64::MAX)
                };
                let mut candles = expected(&chain, |time| Some(time / length_ms * length_ms).filter(reaches));
                candles.drain(..candles.len().saturating_sub(limit.into()));
                let query = MarketQuery::Candles { market: MARKET, minutes, since, until, limit };
                assert_eq!(
                    index.market_data(&chain, query),
                    Ok(MarketAnswer::Candles { market: MARKET, candles }),
                    "{query:?}"
                );
            }
        }
        let start = (time(chain.0) - DAY_MS) / 60_000 * 60_000;
        let day = expected(&chain, |time| (time >= start).then_some(start))[0];
        let days = index.market_data(&chain, MarketQuery::Days { market: None });
        assert_eq!(days, Ok(MarketAnswer::Days(vec![(MarketId(0), day), (MARKET, day)])));
    }
}

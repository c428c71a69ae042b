//! A market's past funding rates.

use tidewater_past::{Blocks, Index, Memory};
use tidewater_types::block::{Block, BlockHeader, Record};
use tidewater_types::query::QueryError;
use tidewater_types::query::market::{MarketAnswer, MarketQuery};
use tidewater_types::query::past::Span;
use tidewater_types::*;

const HOUR_MS: u64 = 3_600_000;

/// Nine blocks an hour apart, from this one on. Market 1 charges each one's number, and market 2 twice that.
struct KeptFrom(u64);

fn header(number: u64) -> BlockHeader {
    BlockHeader { height: Height(number), time: number * HOUR_MS, ..BlockHeader::default() }
}

impl Blocks for KeptFrom {
    fn newest(&self) -> BlockHeader {
        header(9)
    }

    fn block(&self, number: u64) -> Result<Block, QueryError> {
        let mut body = Vec::new();
        for market in [1, 2] {
            let rate_ppb = number as i64 * i64::from(market);
            codec::append(
                &mut body,
                &Record::FundingRate { market: MarketId(market), rate_ppb, price: Price(7) },
            );
        }
        (number >= self.0)
            .then(|| Block { header: header(number), body: body.into() })
            .ok_or(QueryError::TooOld)
    }

    fn first_from(&self, number: u64) -> Option<u64> {
        Some(number.max(self.0))
    }
}

/// With `more` and `incomplete`.
fn rates(chain: KeptFrom, span: Span) -> (Vec<i64>, bool, bool) {
    let mut index = Index::new(Box::new(Memory::default()));
    while index.advance(&chain, usize::MAX) {}
    let answer = index.market_data(&chain, MarketQuery::FundingRates { market: MarketId(1), span });
    let Ok(MarketAnswer::FundingRates(page)) = answer else { panic!("{answer:?}") };
    (page.rows.iter().map(|row| row.item.rate_ppb).collect(), page.more, page.incomplete)
}

#[test]
fn a_page_has_one_markets_rates_and_says_if_some_may_be_missing() {
    let all = Span::default();
    assert_eq!(rates(KeptFrom(1), all), (Vec::from_iter(1..=9), false, false));
    assert_eq!(rates(KeptFrom(1), Span { newest_first: true, limit: 2, ..all }), (vec![9, 8], true, false));
    assert_eq!(rates(KeptFrom(6), all), (vec![6, 7, 8, 9], false, true));
    assert_eq!(rates(KeptFrom(6), Span { since: Some(8 * HOUR_MS), ..all }), (vec![8, 9], false, false));
}

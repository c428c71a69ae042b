//! All that the release told its client, and the checks that today's venue still says so.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use futures_util::{StreamExt, stream};
use tidewater_types::balance::Cause;
use tidewater_types::block::{BlockHeader, Record};
use tidewater_types::client::{Reply, Request, Update, Verdict};
use tidewater_types::query::{AccountView, Answer, MarketView, Query};
use tidewater_types::{AccountId, Digest, Entry, Fate, Height, MarketId, Outcome, SenderId, Side};

use crate::venue::{Venue, eventually};

#[derive(Default)]
pub struct Given {
    /// With no outcome, the entry was only acknowledged.
    verdicts: Vec<(Entry, Option<Outcome>)>,
    headers: BTreeMap<Height, BlockHeader>,
    /// About alice's account, which nothing has changed since, and the venue's settings.
    answers: Vec<(Query, Answer)>,
}

fn decode<T: borsh::BorshDeserialize>(text: &str) -> T {
    borsh::from_slice(&hex::decode(text).unwrap()).unwrap()
}

impl Given {
    pub fn read(folder: &Path) -> Self {
        let given = Self::parse(folder);
        assert!(given.verdicts.len() > 10 && given.headers.len() > 10 && given.answers.len() == 4);
        given
    }

    pub fn verdicts(folder: &Path) -> Vec<(Entry, Option<Outcome>)> {
        Self::parse(folder).verdicts
    }

    pub fn answers(folder: &Path) -> Vec<(Query, Answer)> {
        Self::parse(folder).answers
    }

    fn parse(folder: &Path) -> Self {
        let mut given = Self::default();
        for line in fs::read_to_string(folder.join("given.txt")).unwrap().lines() {
            let (request, reply) = line.split_once(' ').unwrap();
            match (decode(request), decode(reply)) {
                (Request::Submit { entry, .. }, Reply::Copy { verdict, .. }) => match verdict {
                    Verdict::Ack => given.verdicts.push((entry, None)),
                    Verdict::Outcome { outcome, .. } => given.verdicts.push((entry, Some(outcome))),
                    _ => {}
                },
                (Request::Query { query, .. }, Reply::Answer { answer, .. }) => {
                    given.answers.push((query, answer))
                }
                (_, Reply::Feed { update: Update::Header { header, .. }, .. }) => {
                    given.headers.insert(header.height, header);
                }
                _ => {}
            }
        }
        given
    }

    pub fn has_outcome_beyond_its_headers(&self) -> bool {
        let newest = self.verdicts.iter().filter_map(|(_, outcome)| Some(outcome.as_ref()?.height)).max();
        newest.as_ref() > self.headers.keys().last()
    }

    pub async fn check(&self, venue: &Venue) {
        // Bob's switch fell due while the venue was down.
        let operator = venue.sender(SenderId::OPERATOR);
        eventually("the switch", async || {
            operator.open_orders(AccountId(1)).await.unwrap().is_empty().then_some(())
        })
        .await;
        self.check_outcomes(venue).await;
        // An hour may end at any moment, so the records must end where the account was read.
        let account = operator.account(AccountId(0)).await.unwrap();
        let records = self.check_chain(venue, Height(1), account.height).await;
        check_state(venue, &records).await;
        self.check_answers(venue, &account, &records).await;
    }

    async fn check_outcomes(&self, venue: &Venue) {
        let check = async |(entry, given): &(Entry, Option<Outcome>)| {
            let fate = venue.fate(entry).await;
            let Fate::Ran { content, outcome } = fate else { panic!("{entry:?} is now {fate:?}") };
            assert_eq!(
                (content, outcome),
                (entry.action.fingerprint(), given.unwrap_or(outcome)),
                "{entry:?}"
            );
        };
        stream::iter(&self.verdicts).for_each_concurrent(64, check).await;

        let (entry, outcome) = self.verdicts.iter().rfind(|(_, outcome)| outcome.is_some()).unwrap();
        let retry = venue.sender(entry.sender).resubmit(entry.key, entry.action.clone()).await;
        assert_eq!(retry.await.ok(), *outcome);
    }

    /// The blocks from `first` to the newest are one chain, through every header that was given. Returns
    /// their records.
    pub async fn check_blocks(&self, venue: &Venue, first: Height) -> Vec<Record> {
        let newest = venue.sender(SenderId::OPERATOR).header(None).await.unwrap().height;
        self.check_chain(venue, first, newest).await
    }

    async fn check_chain(&self, venue: &Venue, first: Height, newest: Height) -> Vec<Record> {
        assert!(Some(&newest) > self.headers.keys().last());
        let blocks = stream::iter(first.0..=newest.0).map(|height| venue.block(Height(height)));
        let blocks: Vec<_> = blocks.buffered(16).collect().await;
        for block in &blocks {
            assert_eq!(&block.header, self.headers.get(&block.header.height).unwrap_or(&block.header));
            assert_eq!(block.header.body, Digest::of(&block.body));
        }
        assert!(blocks.is_sorted_by(|parent, block| block.header.parent == parent.header.digest()));
        blocks.iter().flat_map(|block| block.records()).map(Result::unwrap).collect()
    }

    async fn check_answers(&self, venue: &Venue, account: &AccountView, records: &[Record]) {
        // An hour may have ended since.
        let funding = records.iter().map(|record| match record {
            Record::Balance(it)
                if it.account == AccountId(0) && matches!(it.cause, Cause::Funding { .. }) =>
            {
                it.amount.0
            }
            _ => 0,
        });
        let funding: i128 = funding.sum();
        let settings = |it: &MarketView| (it.id, it.spec.clone(), it.mark, it.halted);
        for (query, given) in &self.answers {
            match (venue.sender(SenderId::OPERATOR).query(query.clone()).await.unwrap(), given) {
                (Answer::Markets(today), Answer::Markets(given)) => {
                    assert!(today.iter().map(settings).eq(given.iter().map(settings)));
                }
                (Answer::Account(_), Answer::Account(given)) => {
                    let mut today = account.clone();
                    (today.balance.0, today.equity.0) = (today.balance.0 - funding, today.equity.0 - funding);
                    let [initial, maintenance] = funding_held_back(venue, &today, records).await;
                    today.initial_margin.0 -= initial;
                    today.maintenance_margin.0 -= maintenance;
                    today.height = given.height;
                    assert_eq!(&today, given);
                }
                (today, given) => assert_eq!(&today, given),
            }
        }
    }
}

/// No price comes after the upgrade, so the markets stay frozen. Initial margin then holds back the funding of an hour that
/// has ended, on each lot that the account has or its orders could give it. Maintenance margin holds back any net gain.
async fn funding_held_back(venue: &Venue, account: &AccountView, records: &[Record]) -> [i128; 2] {
    let operator = venue.sender(SenderId::OPERATOR);
    let (markets, orders) =
        (operator.markets().await.unwrap(), operator.open_orders(account.id).await.unwrap());
    let held_back = |market: &MarketView| {
        let owed = records.iter().map(|record| match *record {
            Record::FundingRate { market: it, rate_ppb, price } if it == market.id => {
                i128::from(price.0) * market.spec.tick_value().unwrap().0 * i128::from(rate_ppb)
            }
            _ => 0,
        });
        let position = account.positions.iter().find(|it| it.market == market.id).map_or(0, |it| it.size);
        let lots = [Side::Buy, Side::Sell].map(|side| {
            let open = orders.iter().filter(|it| (it.market, it.side) == (market.id, side));
            (position + side.sign() * open.map(|it| i64::from(it.remaining.0)).sum::<i64>()).abs()
        });
        let (owed, position) = (owed.sum::<i128>(), i128::from(position));
        let initial = owed.unsigned_abs().div_ceil(1_000_000_000) as i128 * i128::from(lots[0].max(lots[1]));
        (initial, -(position.signum() * owed).div_euclid(1_000_000_000) * position.abs())
    };
    // A market in which nobody has a position is never frozen.
    let frozen = markets.iter().filter(|market| market.open_interest > 0);
    let (initial, gains): (Vec<i128>, Vec<i128>) = frozen.map(held_back).unzip();
    [initial.iter().sum(), gains.iter().sum::<i128>().max(0)]
}

/// Every position is the sum of its fills, and the books of the load are what their records add up to.
async fn check_state(venue: &Venue, records: &[Record]) {
    let (mut lots, mut levels) = (BTreeMap::<_, i64>::new(), BTreeMap::new());
    for record in records {
        match *record {
            Record::Fill(fill) => {
                for (party, side) in [(fill.taker, fill.taker_side), (fill.maker, fill.taker_side.opposite())]
                {
                    *lots.entry((party.account.0, fill.market)).or_default() +=
                        side.sign() * i64::from(fill.size.0);
                }
            }
            Record::Level { market, side, price, size } => _ = levels.insert((market, side, price), size),
            _ => {}
        }
    }
    let operator = venue.sender(SenderId::OPERATOR);
    let Answer::Audit(audit) = operator.query(Query::Audit).await.unwrap() else { panic!("no audit") };
    let accounts = (0..).zip(&audit.accounts);
    let held =
        accounts.flat_map(|(account, (_, held))| held.iter().map(move |it| ((account, it.market), it.size)));
    assert!(held.eq(lots.into_iter().filter(|&(_, lots)| lots != 0)));

    for market in (3..=5).map(MarketId) {
        let book = operator.book(market, 100).await.unwrap();
        let sides = book
            .bids
            .iter()
            .rev()
            .map(|it| (Side::Buy, it))
            .chain(book.asks.iter().map(|it| (Side::Sell, it)));
        let recorded = levels.iter().filter(|&(&(it, ..), &size)| it == market && size > 0);
        assert!(
            sides
                .map(|(side, &(price, size))| ((market, side, price), size))
                .eq(recorded.map(|(&at, &size)| (at, size)))
        );
    }
}

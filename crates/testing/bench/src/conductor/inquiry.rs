//! After the run, asks the venue for what blocks do not show: certificates, and when messages arrived.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use foldhash::HashMap;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_check::history::Event;
use tidewater_client::{Error, Sender};
use tidewater_types::block::{Block, OrderRef, Record};
use tidewater_types::query::certificate::KeyCertificate;
use tidewater_types::query::past::{PastAnswer, PastQuery};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{Action, Height, UnixMillis};

use super::RECOVERY;

/// For each operator's connection.
const IN_FLIGHT: usize = 4;
/// A replica keeps the last few blocks that it searched. So each is asked about so many neighbours in a row.
const BLOCKS_IN_A_ROW: usize = 16;
const KEYS_IN_A_ROW: usize = 256;
/// Each costs the venue two searches of a block. A run with more gets no figure.
const MOST_RACES: usize = 20_000;
/// Nor does one whose races' blocks add up to more entries than this.
const MOST_SEARCHED_ENTRIES: u64 = 400_000_000;
/// No cancel runs this long after it was made.
const CANCEL_LIFE_MS: u64 = tidewater_types::key::KEY_LIFETIME_MS;

/// A message, after the block in which it ran.
type Ran = (Height, OrderRef);

/// Notes what to ask as it is shown each block.
pub(super) struct Inquiry {
    /// How far apart the senders' clocks may be.
    skew_ms: u64,
    /// Each block, and one of its messages.
    blocks: Vec<(Height, Option<OrderRef>)>,
    /// The takers of each order that filled lately.
    takers: HashMap<OrderRef, Vec<Ran>>,
    forgotten_until: UnixMillis,
    /// A cancel, and a take that filled its order and may have been made after it.
    races: Vec<(Ran, Ran)>,
    searched_entries: u64,
}

impl Inquiry {
    pub fn new(skew_ms: u64) -> Self {
        Self {
            skew_ms,
            blocks: Vec::new(),
            takers: HashMap::default(),
            forgotten_until: 0,
            races: Vec::new(),
            searched_entries: 0,
        }
    }

    pub fn note(&mut self, block: &Block) {
        let (mut ran, races_before) = (Vec::new(), self.races.len());
        // The checker reports a block that cannot be read.
        for record in block.records().map_while(Result::ok) {
            match record {
                Record::Fill(fill) if let Some((maker, taker)) = fill.maker.order.zip(fill.taker.order) => {
                    self.takers.entry(maker).or_default().push((block.header.height, taker))
                }
                Record::Ran { entry, .. } => {
                    let name = OrderRef { sender: entry.sender, key: entry.key };
                    ran.push(name);
                    if let Action::Cancel { order: key } = entry.action {
                        self.note_cancel((block.header.height, name), OrderRef { key, ..name });
                    }
                }
                _ => {}
            }
        }
        self.searched_entries += ((self.races.len() - races_before) * ran.len()) as u64;
        let drawn = usize::from_le_bytes(std::array::from_fn(|place| block.header.body.0[place]));
        self.blocks.push((block.header.height, ran.get(drawn % ran.len().max(1)).copied()));
        if block.header.time > self.forgotten_until + 3 * CANCEL_LIFE_MS {
            self.forgotten_until = block.header.time - 2 * CANCEL_LIFE_MS;
            self.takers
                .retain(|_, takers| takers.iter().any(|(_, it)| it.key.created() > self.forgotten_until));
        }
    }

    fn note_cancel(&mut self, cancel: Ran, order: OrderRef) {
        let takers = self.takers.remove(&order).into_iter().flatten();
        let close = takers.filter(|(_, taker)| cancel.1.key.created() <= taker.key.created() + self.skew_ms);
        let room = (MOST_RACES + 1).saturating_sub(self.races.len());
        self.races.extend(close.map(|taker| (cancel, taker)).take(room));
    }

    /// Spreads its questions over `operators`.
    pub async fn ask(self, operators: &[Sender], record: impl Fn(&Event)) -> Result<()> {
        let certify = async |operator: &Sender, &(height, sample): &(Height, Option<OrderRef>)| {
            let certificates = match ask(operator, PastQuery::Certificates { height }).await? {
                Some(PastAnswer::Certificates(certificates)) => Some(certificates),
                _ => None,
            };
            let sample = match sample {
                Some(name) => certificate_of(operator, name).await?.map(Box::new),
                None => None,
            };
            Ok(Event::Certified { height, certificates, sample })
        };
        ask_all(operators, &self.blocks, BLOCKS_IN_A_ROW, certify).await?.iter().for_each(&record);
        if self.races.len() > MOST_RACES || self.searched_entries > MOST_SEARCHED_ENTRIES {
            return Ok(());
        }
        let racers = BTreeSet::from_iter(self.races.iter().flat_map(|&(cancel, taker)| [cancel, taker]));
        let racers = Vec::from_iter(racers);
        let stamp_of = async |operator: &Sender, &ran: &Ran| {
            Ok(certificate_of(operator, ran.1).await?.map(|it| (ran, it.stamp)))
        };
        let stamps = ask_all(operators, &racers, KEYS_IN_A_ROW, stamp_of).await?;
        if let Some(stamps) = stamps.into_iter().collect::<Option<HashMap<_, _>>>() {
            let head_start =
                |(cancel, taker): &(Ran, Ran)| (cancel.1, stamps[taker].saturating_sub(stamps[cancel]));
            let timed = self.races.iter().map(head_start).filter(|&(_, head_start_ms)| head_start_ms > 0);
            record(&Event::Overtaken(timed.collect()));
        }
        Ok(())
    }
}

/// Returns the answers in the order of the questions. Each operator asks the next `in_a_row` of them whenever it is free.
async fn ask_all<Q, A>(
    operators: &[Sender],
    questions: &[Q],
    in_a_row: usize,
    ask: impl AsyncFn(&Sender, &Q) -> Result<A>,
) -> Result<Vec<A>> {
    let rows = RefCell::new(questions.chunks(in_a_row).enumerate());
    let next_row = || rows.borrow_mut().next();
    let take_turns = async |operator| {
        let mut answered = Vec::new();
        while let Some((place, row)) = next_row() {
            let answers = stream::iter(row).map(|question| ask(operator, question)).buffered(IN_FLIGHT);
            answered.push((place, answers.try_collect::<Vec<A>>().await?));
        }
        anyhow::Ok(answered)
    };
    let answered = try_join_all(operators.iter().map(&take_turns)).await?;
    Ok(BTreeMap::from_iter(answered.into_iter().flatten()).into_values().flatten().collect())
}

async fn certificate_of(
    operator: &Sender,
    OrderRef { sender, key }: OrderRef,
) -> Result<Option<KeyCertificate>> {
    Ok(match ask(operator, PastQuery::Certificate { sender: Some(sender), key }).await? {
        Some(PastAnswer::Certificate(certificate)) => Some(certificate),
        _ => None,
    })
}

/// `None` if the venue says that it has no answer.
async fn ask(operator: &Sender, query: PastQuery) -> Result<Option<PastAnswer>> {
    let began = Instant::now();
    loop {
        match operator.query(Query::Past(query)).await {
            Ok(Answer::Past(answer)) => return Ok(Some(answer)),
            Ok(_) => return Ok(None),
            Err(Error::Query(error)) if error != QueryError::Unavailable => return Ok(None),
            Err(error) if began.elapsed() > RECOVERY => return Err(error.into()),
            Err(_) => tokio::time::sleep(Duration::from_millis(200)).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::block::{Fill, Party};
    use tidewater_types::{Effect, Entry, Key, MarketId, Price, Rejection, SenderId, Side, Size, codec};

    use super::*;

    #[test]
    fn a_cancel_races_the_take_that_filled_its_order_unless_it_was_made_well_after() {
        let name = |sender, ms| OrderRef { sender: SenderId(sender), key: Key::new(ms, 0) };
        let (maker, taker) = (name(2, 10), name(3, 1000));
        let [making, taking] = [maker, taker].map(|order| Party { order: Some(order), ..Party::HIDDEN });
        let fill = Fill {
            market: MarketId(0),
            price: Price(1),
            size: Size(1),
            taker_side: Side::Buy,
            maker: making,
            taker: taking,
        };
        for (cancel, races) in
            [(name(2, 900), true), (name(2, 1005), true), (name(2, 1006), false), (name(4, 900), false)]
        {
            let entry =
                Entry { sender: cancel.sender, key: cancel.key, action: Action::Cancel { order: maker.key } };
            let ran = Record::Ran { entry, account: None, effect: Effect::Rejected(Rejection::OrderGone) };
            let mut inquiry = Inquiry::new(5);
            for record in [Record::Fill(fill), ran] {
                inquiry.note(&Block { header: Default::default(), body: codec::encode(&record).into() });
            }
            assert_eq!(
                inquiry.races,
                Vec::from_iter(races.then_some(((Height(0), cancel), (Height(0), taker))))
            );
            assert_eq!(inquiry.blocks, [(Height(0), None), (Height(0), Some(cancel))]);
        }
    }
}

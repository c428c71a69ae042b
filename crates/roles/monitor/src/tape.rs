//! The newest trades of the markets that somebody is looking at.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use tidewater_client::Sender;
use tidewater_types::client::{Topic, Update};
use tidewater_types::{Height, MarketId, Price, Side, Size};
use tokio::task::JoinSet;

const TRADES: usize = 8;
const MARKETS: usize = 8;
/// A tape begins this many blocks back, if they are still at hand.
const BACK_BLOCKS: u64 = 2_000;

pub(crate) type Trade = (Height, Side, Price, Size);

struct Tape {
    market: MarketId,
    /// The newest first.
    trades: Arc<Mutex<VecDeque<Trade>>>,
    follower: JoinSet<()>,
}

/// The one that was asked for last comes first.
#[derive(Default)]
pub(crate) struct Tapes(Mutex<VecDeque<Tape>>);

impl Tapes {
    pub(crate) fn read(&self, reader: &Sender, market: MarketId, newest: Height) -> Vec<Trade> {
        let mut tapes = self.0.lock().expect("no holder of this lock panics");
        tapes.retain_mut(|tape| tape.follower.try_join_next().is_none());
        let known = tapes.iter().position(|tape| tape.market == market).and_then(|place| tapes.remove(place));
        let tape = known.unwrap_or_else(|| {
            let mut tape = Tape { market, trades: Arc::default(), follower: JoinSet::new() };
            tape.follower.spawn(follow(reader.clone(), market, newest, tape.trades.clone()));
            tape
        });
        let trades = tape.trades.lock().expect("no holder of this lock panics").iter().copied().collect();
        tapes.push_front(tape);
        tapes.truncate(MARKETS);
        trades
    }
}

async fn follow(reader: Sender, market: MarketId, newest: Height, tape: Arc<Mutex<VecDeque<Trade>>>) {
    let earlier = Height(newest.number().saturating_sub(BACK_BLOCKS) + 1).in_epoch(newest.epoch());
    for from in [Some(earlier), None] {
        let Ok(mut subscription) = reader.subscribe(Topic::Trades(market), from).await else { continue };
        while let Ok((height, Update::Trades(trades))) = subscription.next().await {
            let mut tape = tape.lock().expect("no holder of this lock panics");
            for &(side, price, size) in &trades[trades.len().saturating_sub(TRADES)..] {
                tape.push_front((height, side, price, size));
            }
            tape.truncate(TRADES);
        }
    }
}

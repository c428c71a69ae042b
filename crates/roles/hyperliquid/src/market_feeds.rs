//! The public channels. Each is followed and written once, by one task, for all of its subscribers.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use axum::extract::ws::Utf8Bytes;
use axum::http::StatusCode;
use serde::Serialize;
use serde_json::json;
use tidewater_types::client::{Topic, Update};
use tidewater_types::query::market::{COUNTED_LEVELS, Depth};
use tidewater_types::{Height, MarketId, Side, UnixMillis};
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, sleep_until};

use crate::channel::Channel;
use crate::coins::{Coin, Coins, Units};
use crate::failure::{Failure, Result};
use crate::feed::Feed;
use crate::market_data::MarketData;
use crate::outbox::Outbox;
use crate::pages::all_of_blocks;
use crate::socket::{RESUME_AFTER, error, message};
use crate::{Service, lock};

const POLL_EVERY: Duration = Duration::from_millis(500);
/// A channel reads its book within the rate of one public connection, and all of them within 40% of the public's.
const CHANNEL_READS_EVERY: Duration = Duration::from_millis(10);
const HUB_READS_EVERY: Duration = Duration::from_micros(500);
/// The depth of a book that is asked for as `fast`.
const FAST_LEVELS: usize = 5;
/// How many messages of trades or candles a subscriber may fall behind.
const MESSAGES_KEPT: usize = 1024;

#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Public {
    Book(MarketId),
    FastBook(MarketId),
    Best(MarketId),
    Trades(MarketId),
    Context(MarketId),
    Candle(MarketId, String),
    Mids,
}

/// A message, and for a book the newest block that it is known to reflect.
#[derive(Clone)]
struct Post(Utf8Bytes, Option<Height>);

/// Where a channel's task puts its messages.
struct Board {
    /// For a newcomer. Each message of a channel other than trades replaces the one before.
    newest: Mutex<Option<Post>>,
    messages: broadcast::Sender<Post>,
    /// The newest block that a newcomer's first book must reflect.
    wanted: watch::Sender<Height>,
}

impl Board {
    fn replace(&self, channel: &str, data: &impl Serialize, as_of: Option<Height>) {
        let (text, mut newest) = (message(channel, data), lock(&self.newest));
        if newest.as_ref().is_none_or(|Post(old, _)| *old != text) {
            _ = self.messages.send(newest.insert(Post(text, as_of)).clone());
        }
    }

    /// The book is still the same at this block, which a newcomer may be waiting to hear.
    fn confirm(&self, height: Height) {
        if let Some(post) = &mut *lock(&self.newest)
            && post.1.replace(height) < Some(*self.wanted.borrow())
        {
            _ = self.messages.send(post.clone());
        }
    }
}

/// The task ends with its last subscriber.
struct Source(Arc<Board>, AbortHandle);

impl Drop for Source {
    fn drop(&mut self) {
        self.1.abort();
    }
}

#[derive(Default)]
pub struct Hub {
    /// At most one entry for each channel of each market.
    sources: Mutex<HashMap<(Units, Public), Weak<Source>>>,
    /// When the next book may be read.
    next_read: Mutex<Option<Instant>>,
}

impl Hub {
    /// Takes a turn to read a book, and gives its time, which is `earliest` or later.
    fn turn_from(&self, earliest: Instant) -> Instant {
        let mut next = lock(&self.next_read);
        let turn = next.map_or(Instant::now(), |next| next.max(Instant::now()));
        *next = Some(turn + HUB_READS_EVERY);
        turn.max(earliest)
    }
}

/// Sends the channel to one subscriber, who is given only the newest state if it reads slowly. The trades are sent
/// from block `from`, if this is their first subscriber. A book is sent only once it reflects that block.
pub fn follow(
    service: &Arc<Service>,
    coins: Arc<Coins>,
    public: Public,
    from: Option<Height>,
    out: Outbox,
) -> impl Future<Output = Failure> + use<> {
    let is_series = matches!(public, Public::Trades(_) | Public::Candle(..));
    let mut sources = lock(&service.feeds.sources);
    let name = (coins.units, public.clone());
    let source = sources.get(&name).and_then(Weak::upgrade).unwrap_or_else(|| {
        let messages = broadcast::Sender::new(if is_series { MESSAGES_KEPT } else { 1 });
        let board = Arc::new(Board { newest: Mutex::default(), messages, wanted: watch::Sender::default() });
        let task = tokio::spawn(publish(service.clone(), coins, public, from, board.clone()));
        let source = Arc::new(Source(board, task.abort_handle()));
        sources.insert(name, Arc::downgrade(&source));
        source
    });
    let (mut next, mut messages) = {
        let newest = lock(&source.0.newest);
        (newest.clone(), source.0.messages.subscribe())
    };
    let least = from.unwrap_or_default();
    source.0.wanted.send_modify(|wanted| *wanted = least.max(*wanted));
    async move {
        let (_source, mut sent) = (source, None);
        loop {
            if let Some(Post(text, as_of)) = next.take()
                && as_of.is_none_or(|height| height >= least && sent.as_ref() != Some(&text))
            {
                out.send(sent.insert(text).clone()).await;
            }
            match messages.recv().await {
                Ok(post) => next = Some(post),
                Err(RecvError::Lagged(_)) if !is_series => {}
                Err(_) => {
                    return Failure::declined(
                        "messages were missed, since this connection is read too slowly",
                    );
                }
            }
        }
    }
}

async fn publish(
    service: Arc<Service>,
    coins: Arc<Coins>,
    public: Public,
    mut next: Option<Height>,
    board: Arc<Board>,
) {
    let mut since = None;
    loop {
        let publishing = async {
            match public {
                Public::Book(market) => book(&service, &coins, market, COUNTED_LEVELS, &board).await,
                Public::FastBook(market) => book(&service, &coins, market, FAST_LEVELS, &board).await,
                Public::Best(market) => book(&service, &coins, market, 1, &board).await,
                Public::Trades(market) => trades(&service, coins.of(market)?, &mut next, &board).await,
                _ => poll(&service, &coins, &public, &mut since, &board).await,
            }
        };
        let Err(failure) = publishing.await;
        if !failure.is_passing() {
            (next, since) = (None, None);
        }
        *lock(&board.newest) = None;
        _ = board.messages.send(Post(error(&failure), None));
        sleep(RESUME_AFTER).await;
    }
}

/// Sends `most` levels a side. The feed says when the book has changed. It does not count orders, so the book itself is then read. So it is for a
/// newcomer, which may know of blocks that the feed has yet to bring.
async fn book(
    service: &Service,
    coins: &Coins,
    market: MarketId,
    most: usize,
    board: &Board,
) -> Result<Infallible> {
    let coin = coins.of(market)?;
    let mut feed = Feed::open(&service.bridge, None, Topic::Book(coin.id), None).await?;
    let mut channel = None;
    let (mut shown, mut turn): (Option<Depth>, _) = (None, Instant::now());
    let (mut wanted, mut read) = (board.wanted.subscribe(), Height(0));
    loop {
        let is_shown = |side, price| {
            let Some(Depth { bids, asks, .. }) = &shown else { return true };
            match side {
                Side::Buy => bids.get(most - 1).is_none_or(|last| price >= last.price),
                Side::Sell => asks.get(most - 1).is_none_or(|last| price <= last.price),
            }
        };
        let matters = |update| match update {
            Update::Levels(levels) => levels.iter().any(|&(side, price, _)| is_shown(side, price)).into(),
            _ => 1,
        };
        let least = tokio::select! {
            run = feed.next_run(matters) => if let (heights, 1..) = run? { read.max(*heights.end()) } else { continue },
            _ = wanted.wait_for(|&wanted| wanted > read), if shown.is_some() => read,
        };
        let mut depth = loop {
            turn = service.feeds.turn_from(turn + CHANNEL_READS_EVERY);
            sleep_until(turn).await;
            let data = MarketData {
                markets: service.markets(coins.units),
                channel: usable(service, &mut channel).await?,
            };
            match data.depth(coin.id).await {
                Err(failure) if failure.status == StatusCode::TOO_MANY_REQUESTS => {}
                Ok(depth) if depth.height < least => {}
                depth => break depth?,
            }
        };
        read = depth.height;
        depth.bids.truncate(most);
        depth.asks.truncate(most);
        if shown.as_ref().is_some_and(|shown| (&shown.bids, &shown.asks) == (&depth.bids, &depth.asks)) {
            board.confirm(read);
            continue;
        }
        let (depth, time) = (shown.insert(depth), feed.now());
        if most == 1 {
            let best = [&depth.bids, &depth.asks].map(|side| side.first().map(|level| coin.level(level)));
            board.replace(
                "bbo",
                &json!({ "coin": coin.name, "time": time, "height": depth.height, "bbo": best }),
                Some(read),
            );
        } else {
            let mut book = coin.book(time, depth);
            book.fast = most == FAST_LEVELS;
            board.replace("l2Book", &book, Some(read));
        }
    }
}

async fn trades(
    service: &Service,
    coin: &Coin,
    next: &mut Option<Height>,
    board: &Board,
) -> Result<Infallible> {
    let mut feed = Feed::open(&service.bridge, None, Topic::Trades(coin.id), *next).await?;
    *next = next.or(feed.first);
    let mut channel = None;
    loop {
        let (heights, count) = feed
            .next_run(|update| if let Update::Trades(trades) = update { trades.len() } else { 0 })
            .await?;
        if count > 0 {
            // The feed has neither their places nor their time.
            let channel = usable(service, &mut channel).await?;
            let rows = all_of_blocks(&heights, count, |span| channel.trades(coin.id, span)).await?;
            let trades: Vec<_> = rows.iter().map(|row| coin.public_trade(row)).collect();
            _ = board.messages.send(Post(message("trades", &trades), None));
        }
        *next = Some(Height(heights.end().0 + 1));
    }
}

/// The gateway closes a connection that has asked nothing for long.
async fn usable<'a>(service: &Service, kept: &'a mut Option<Channel>) -> Result<&'a Channel> {
    let channel = match kept.take().filter(Channel::is_usable) {
        Some(channel) => channel,
        None => Channel::open(&service.bridge, None, || ()).await?,
    };
    Ok(kept.insert(channel))
}

/// `since` is the start of the last candle that was sent, whose final trades may have come since.
async fn poll(
    service: &Service,
    coins: &Coins,
    public: &Public,
    since: &mut Option<UnixMillis>,
    board: &Board,
) -> Result<Infallible> {
    let mut channel = None;
    loop {
        let channel = usable(service, &mut channel).await?;
        let data = MarketData { markets: service.markets(coins.units), channel };
        match public {
            &Public::Context(market) => {
                let coin = coins.of(market)?;
                board.replace(
                    "activeAssetCtx",
                    &json!({ "coin": coin.name, "ctx": data.context(coin).await? }),
                    None,
                );
            }
            Public::Candle(market, interval) => {
                // The last reading may have been ahead of a clock that runs slow.
                let from = since.insert(since.map_or(channel.now(), |since| since.min(channel.now())));
                for candle in data.candles(&coins.of(*market)?.name, interval, (Some(*from), None)).await? {
                    board.replace("candle", &candle, None);
                    *from = candle["t"].as_u64().unwrap_or(*from);
                }
            }
            _ => board.replace("allMids", &json!({ "mids": data.mids().await? }), None),
        }
        sleep(POLL_EVERY).await;
    }
}

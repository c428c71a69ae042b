//! The private channels: an account's orders and fills, from its feed. They go on after an outage with no gap.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::ops::RangeInclusive;

use axum::extract::ws::Utf8Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::{OrderRef, Record};
use tidewater_types::client::Update;
use tidewater_types::orders::{Predecessor, Quoted};
use tidewater_types::query::past::{OrderStatus, Page};
use tidewater_types::query::{Answer, Query};
use tidewater_types::stops::Fired;
use tidewater_types::{Action, Effect, Height, Size, UnixMillis};
use tokio::time::Instant;

use crate::accounts::Account;
use crate::channel::{QUERIES_AT_ONCE, unpack};
use crate::failure::{Failure, Result};
use crate::feed::Feed;
use crate::history::{is_missed_modify, shown};
use crate::http::Caller;
use crate::outbox::Outbox;
use crate::positions::Positions;
use crate::shapes::{Exits, Standing};
use crate::socket::{message, outlast};

const BLOCKS_AT_ONCE: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Private {
    Orders,
    Fills,
    Fundings,
    /// Fills and funding again, with no snapshot, and [what the venue did by itself](crate::user_events).
    Events,
}

/// The account's open orders, since the records of their fills and removals do not describe them. Each has the last
/// block whose fills are already in it.
#[derive(Default)]
struct Open(HashMap<OrderRef, (Standing, Height)>);

pub struct Follower {
    private: Private,
    account: Account,
    /// The last block that has been sent.
    pub height: Height,
    pub snapshot: Option<Utf8Bytes>,
    open: Open,
    gap: Gap,
    /// After the last fill that has been sent, once that is known.
    positions: Option<Positions>,
}

/// The blocks between the channel's start and the reading of the open orders, which lack the orders that ended there.
#[derive(Default)]
struct Gap {
    after: Height,
    last: Height,
    /// Those whose end has been sent.
    told: HashSet<OrderRef>,
}

impl Private {
    /// The channel begins after block `height`, the gateway's newest at a time within `time`. Its client may have been told of later fills
    /// elsewhere by then, so those are in the snapshot too.
    pub async fn start(
        self,
        account: Account,
        mut height: Height,
        time: RangeInclusive<UnixMillis>,
    ) -> Result<Follower> {
        let (mut open, mut snapshot) = (Open::default(), None);
        let mut gap = Gap { after: height, ..Gap::default() };
        account.link.channel.catch_up(height).await?;
        match self {
            Self::Orders => {
                for (as_of, orders) in account.open_pages().await? {
                    gap.last = gap.last.max(as_of);
                    open.read(as_of, orders);
                }
            }
            Self::Fills => {
                let Page { rows: mut fills, incomplete, .. } = account.recent_fills().await?;
                let is_close = fills.iter().any(|row| row.cursor.height > height && time.contains(&row.time));
                let time = if is_close { narrowed(&account, time).await } else { *time.end() };
                let earlier = fills.iter().filter(|row| row.time < time);
                height = earlier.map(|row| row.cursor.height).fold(height, Height::max);
                fills.retain(|row| row.cursor.height <= height);
                fills.reverse();
                let fills = account.show_fills(fills).await?;
                let user = account.link.token.wallet;
                snapshot = Some(message(
                    "userFills",
                    &json!({ "isSnapshot": true, "user": user, "fills": fills, "incomplete": incomplete }),
                ));
            }
            Self::Fundings => {
                let ((fundings, incomplete), user) =
                    (account.payments_until(height).await?, account.link.token.wallet);
                let data = json!({ "isSnapshot": true, "user": user, "fundings": fundings, "incomplete": incomplete });
                snapshot = Some(message("userFundings", &data));
            }
            Self::Events => {}
        }
        Ok(Follower { private: self, account, height, snapshot, open, gap, positions: None })
    }
}

/// `time` reaches from the gateway's clock, which is late, to its host's, which may be fast. A fill that any client has been told
/// of is known to a quorum, so the gateway's is late by no more than it takes to hear from one.
async fn narrowed(account: &Account, time: RangeInclusive<UnixMillis>) -> UnixMillis {
    let asked = Instant::now();
    match account.confirm().await {
        Ok(()) => *time.end().min(&(time.start() + asked.elapsed().as_micros().div_ceil(1_000) as u64)),
        Err(_) => *time.end(),
    }
}

fn is_payment(record: &Record) -> bool {
    matches!(record, Record::Balance(BalanceChange { cause: Cause::Funding { .. }, .. }))
}

async fn time_of(account: &Account, height: Height) -> Result<UnixMillis> {
    let answer = account.link.channel.query_patiently(Query::Header { height: Some(height) }).await;
    Ok(unpack!(answer.map_err(|_| Failure::unavailable())?, Answer::Header(it) => it.time))
}

impl Follower {
    pub async fn open_feed(&self) -> Result<Feed> {
        Feed::of_account(&self.account, Some(Height(self.height.0 + 1))).await
    }

    pub async fn follow(mut self, first: Feed, caller: Caller, out: Outbox) -> Failure {
        if let Some(snapshot) = self.snapshot.take() {
            out.send(snapshot).await;
        }
        let mut first = Some(first);
        loop {
            let Err(failure) = self.pass_on(first.take(), &caller, &out).await;
            if let Err(failure) = outlast(failure, &out).await {
                return failure;
            }
        }
    }

    async fn pass_on(&mut self, opened: Option<Feed>, caller: &Caller, out: &Outbox) -> Result<Infallible> {
        let feed = match opened {
            Some(feed) => feed,
            None => self.open_feed().await?,
        };
        let blocks = stream::unfold(feed, async |mut feed| Some((feed.next().await, feed)));
        let mut runs = std::pin::pin!(blocks.ready_chunks(BLOCKS_AT_ONCE));
        loop {
            let (mut blocks, mut end) = (Vec::new(), Ok(()));
            for block in runs.next().await.expect("the feed has no end") {
                match block {
                    Ok((height, Update::Account(records))) => blocks.push((height, records)),
                    Ok((height, _)) => blocks.push((height, Vec::new())),
                    Err(failure) => {
                        end = Err(failure);
                        break;
                    }
                }
            }
            if blocks.iter().any(|it| !it.1.is_empty()) && !self.account.link.channel.is_usable() {
                self.account.link = caller.link().await?;
            }
            // A payment is sent after the fills of the blocks before its own.
            for run in blocks.chunk_by(|_, next| !next.1.iter().any(is_payment)) {
                self.send(run, out).await?;
            }
            end?;
        }
    }

    /// Sends the messages of some blocks, of which only the first may have payments. What the feed lacks is read for all
    /// at once, since a replica may be further away than blocks are apart.
    pub async fn send(&mut self, run: &[(Height, Vec<Record>)], out: &Outbox) -> Result<()> {
        let ((first, records), last) = (&run[0], run[run.len() - 1].0);
        // These come first, since reading them can fail and changes nothing here.
        let mut texts = self.payments(*first, records).await?;
        match self.private {
            Private::Orders => {
                let changes = Vec::from_iter(run.iter().filter(|it| !it.1.is_empty()));
                let times = Vec::from_iter(changes.iter().map(|it| time_of(&self.account, it.0)));
                let times: Vec<_> = stream::iter(times).buffered(QUERIES_AT_ONCE).try_collect().await?;
                for ((height, records), time) in changes.into_iter().zip(times) {
                    if let Some(text) = self.orders(*height, time, records).await? {
                        out.send(text).await;
                    }
                    self.height = *height;
                }
            }
            Private::Fills | Private::Events => {
                let count =
                    run.iter().flat_map(|it| &it.1).filter(|it| matches!(it, Record::Fill(_))).count();
                let cancels = match self.private {
                    Private::Events => self.account.venues_cancels(run.iter().flat_map(|it| &it.1)).await?,
                    _ => None,
                };
                texts.extend(self.fills(*first..=last, count).await?.into_iter().chain(cancels));
            }
            Private::Fundings => {}
        }
        for text in texts {
            out.send(text).await;
        }
        self.height = last;
        Ok(())
    }

    /// The channel's message for one block.
    pub async fn orders(
        &mut self,
        height: Height,
        time: UnixMillis,
        records: &[Record],
    ) -> Result<Option<Utf8Bytes>> {
        // What can fail comes first, since a block must not be applied twice. A rejected order may name any market.
        let traded = records.iter().filter_map(|record| match *record {
            Record::Ran { effect: Effect::Placed { market, .. }, .. } => Some(market),
            Record::Quoted(Quoted { order, .. }) => Some(order.market),
            Record::Ran { ref entry, effect: Effect::Done, .. } => {
                entry.action.stop().map(|it| it.order.market)
            }
            _ => None,
        });
        self.read_cut_again(height, records).await?;
        let ended = self.ended_in_gap(height, records).await?;
        let known = ended.iter().map(|(order, ..)| order.market);
        let coins = self.account.coins(traded.chain(known).max().into_iter()).await?;
        let (mut looked_up, mut inherited) = (Vec::new(), HashMap::new());
        for record in records {
            // No record says what an amendment has inherited, and so whether one that did not rest is complete, or how
            // much a reduce-only order has lost.
            if let Record::Ran { entry, effect: Effect::Placed { filled, resting, .. }, .. } = record
                && let Some(order) = entry.action.order()
                && let is_short = (order.reduce_only && filled.0 + resting.0 < order.size.0)
                && match entry.action.predecessor() {
                    Some(Predecessor::Amend(_)) => resting.0 == 0 || is_short,
                    _ => resting.0 == 0 && filled.0 > 0 && is_short,
                }
            {
                let name = OrderRef { sender: entry.sender, key: entry.key };
                self.account.link.channel.catch_up(height).await?;
                let Some(state) = self.account.order(name).await? else { continue };
                if resting.0 == 0 {
                    looked_up.push(shown(state));
                } else {
                    inherited.insert(name, state.inherited);
                }
            }
        }
        self.account.cut_closes(&mut looked_up).await?;
        let mut looked_up: HashMap<_, _> = looked_up.into_iter().map(|it| (it.0.name, it)).collect();
        self.gap.told.extend(ended.iter().map(|(order, ..)| order.name));
        let changes = self.open.apply(height, records, &inherited).into_iter();
        let changes = changes.filter(|&(_, status)| !is_missed_modify(status));
        let changes =
            changes.map(|(order, status)| looked_up.remove(&order.name).unwrap_or((order, status, time)));
        let updates: Vec<_> = ended
            .into_iter()
            .chain(changes)
            .filter_map(|change| self.account.update(&coins, &change, &Exits::default()).ok())
            .collect();
        Ok((!updates.is_empty()).then(|| message("orderUpdates", &updates)))
    }

    /// A post-only order cuts others at its commit. So an order that was read while this block was open may show its cut
    /// already, or not.
    async fn read_cut_again(&mut self, height: Height, records: &[Record]) -> Result<()> {
        let is_unsure = |name: &OrderRef| {
            self.open.0.get(name).is_some_and(|(_, as_of)| as_of.number() + 1 == height.number())
        };
        let cut = records
            .iter()
            .filter_map(|it| if let Record::Reduced { order, .. } = *it { Some(order) } else { None });
        let unsure: HashSet<_> = cut.filter(is_unsure).collect();
        if !unsure.is_empty() {
            self.account.link.channel.catch_up(height).await?;
            let pages = self.account.open_pages().await?;
            self.open.0.retain(|name, _| !unsure.contains(name));
            for (as_of, mut orders) in pages {
                orders.retain(|it| unsure.contains(&it.name));
                self.gap.last = self.gap.last.max(as_of);
                self.open.read(as_of, orders);
            }
        }
        Ok(())
    }

    /// What became of the orders that this block changes, and that had ended when the open ones were read.
    async fn ended_in_gap(
        &self,
        height: Height,
        records: &[Record],
    ) -> Result<Vec<(Standing, OrderStatus, UnixMillis)>> {
        let (mut seen, mut missing) = (HashSet::new(), Vec::new());
        // Cancels take effect at once, so the open orders also lacked those of the block that was open.
        let is_in_gap = height.number() <= self.gap.last.number() + 1;
        for record in records {
            let (name, is_new) = match *record {
                Record::Ran { ref entry, effect: Effect::Cancelled { market: Some(_), .. }, .. }
                    if let Action::Cancel { order: key } = entry.action =>
                {
                    (OrderRef { sender: entry.sender, key }, false)
                }
                Record::Ran { ref entry, .. } => (OrderRef { sender: entry.sender, key: entry.key }, true),
                Record::Quoted(Quoted { name, rejection: None, .. }) => (name, true),
                Record::Fired(ref fired) => (fired.0.name, false),
                Record::Removed { order, .. } | Record::Reduced { order, .. } => (order, false),
                Record::Fill(fill)
                    if fill.maker.account == self.account.id()
                        && let Some(order) = fill.maker.order =>
                {
                    (order, false)
                }
                _ => continue,
            };
            // And those of a large sweep, whose records may come many blocks later.
            let may_be_missing = is_in_gap || matches!(record, Record::Removed { size: Size(1..), .. });
            let is_known = is_new || self.open.0.contains_key(&name) || self.gap.told.contains(&name);
            if seen.insert(name) && may_be_missing && !is_known {
                missing.push(name);
            }
        }
        if missing.is_empty() {
            return Ok(Vec::new());
        }
        self.account.link.channel.catch_up(height).await?;
        self.account.link.channel.sealed().await?;
        // To try again could be to search in vain for ever. A client that subscribes again has no such gap.
        let states = self.account.orders_at(&missing, self.gap.after).await.map_err(|failure| {
            Failure::declined(format!(
                "an order's update is missing, so subscribe again: {}",
                failure.message
            ))
        })?;
        if states.iter().any(|it| it.order.status.is_live()) {
            return Err(Failure::unavailable());
        }
        Ok(states.into_iter().map(shown).collect())
    }

    pub async fn payments(&self, height: Height, records: &[Record]) -> Result<Vec<Utf8Bytes>> {
        let count = records.iter().filter(|it| is_payment(it)).count();
        if count == 0 || matches!(self.private, Private::Orders | Private::Fills) {
            return Ok(Vec::new());
        }
        let fundings = self.account.payments_of(height, count).await?;
        Ok(match self.private {
            Private::Events => fundings.iter().map(|it| message("user", &json!({ "funding": it }))).collect(),
            _ => vec![message(
                "userFundings",
                &json!({ "user": self.account.link.token.wallet, "fundings": fundings }),
            )],
        })
    }

    pub async fn fills(&mut self, heights: RangeInclusive<Height>, count: usize) -> Result<Vec<Utf8Bytes>> {
        if count == 0 {
            return Ok(Vec::new());
        }
        // The feed has neither their places nor their time.
        let fills = self.account.fills_of(heights, count).await?;
        let starts = match self.positions.clone().filter(|_| fills.len() == count) {
            Some(positions) => Some(positions.through(&fills)),
            None => self.account.starts_of(&fills).await?,
        };
        let liquidations = match self.private {
            Private::Events => self.account.liquidations(&fills).await?,
            _ => Vec::new(),
        };
        let fills = self.account.show_fills_from(fills, starts.as_ref()).await?;
        self.positions = starts.map(|starts| starts.after);
        let fills = match self.private {
            Private::Events => message("user", &json!({ "fills": fills })),
            _ => message("userFills", &json!({ "user": self.account.link.token.wallet, "fills": fills })),
        };
        Ok([fills].into_iter().chain(liquidations).collect())
    }
}

impl Open {
    fn read(&mut self, as_of: Height, orders: Vec<Standing>) {
        self.0.extend(orders.into_iter().map(|it| (it.name, (it, as_of))));
    }

    /// Each change that a block makes to an order.
    fn apply(
        &mut self,
        height: Height,
        records: &[Record],
        inherited: &HashMap<OrderRef, Size>,
    ) -> Vec<(Standing, OrderStatus)> {
        let (mut changes, mut labelled) = (Vec::new(), None);
        for record in records {
            changes.extend(match *record {
                Record::Labelled { order, label, .. } => {
                    labelled = Some((order, label));
                    None
                }
                Record::Ran { ref entry, effect, .. } if let Some(order) = entry.action.order_or_stop() => {
                    let name = OrderRef { sender: entry.sender, key: entry.key };
                    let label = labelled.filter(|(of, _)| *of == name).map(|(_, label)| label);
                    Some(self.place(
                        Standing {
                            trigger: entry.action.stop().map(|it| it.trigger),
                            ..Standing::of(name, order, label)
                        },
                        effect,
                        inherited.get(&name).copied().unwrap_or_default(),
                    ))
                }
                Record::Quoted(Quoted { name, ref order, rejection }) => {
                    let rested =
                        Effect::Placed { market: order.market, filled: Size(0), resting: order.size };
                    Some(self.place(
                        Standing::of(name, order, None),
                        rejection.map_or(rested, Effect::Rejected),
                        Size(0),
                    ))
                }
                Record::Ran { ref entry, effect: Effect::Cancelled { .. }, .. }
                    if let Action::Cancel { order: key } = entry.action =>
                {
                    self.0
                        .remove(&OrderRef { sender: entry.sender, key })
                        .map(|(it, _)| (it, OrderStatus::Cancelled))
                }
                Record::Removed { order, cause, .. } => {
                    self.0.remove(&order).map(|(it, _)| (it, OrderStatus::Removed(cause)))
                }
                Record::Fill(fill) => {
                    fill.maker.order.and_then(|name| self.shrink(name, height, fill.size, Size(0)))
                }
                Record::Fired(ref fired) => self.fire(&fired.0, height),
                Record::Reduced { order, size, .. } => self.shrink(order, height, size, size),
                _ => None,
            });
        }
        changes
    }

    fn place(&mut self, mut order: Standing, effect: Effect, inherited: Size) -> (Standing, OrderStatus) {
        let status = match effect {
            Effect::Placed { filled, resting: resting @ Size(1..), .. } => {
                order = order.with(filled, resting, inherited);
                self.0.insert(order.name, (order, Height(0)));
                OrderStatus::Open
            }
            Effect::Placed { filled, .. } => {
                order.unfilled.0 = order.size.0.saturating_sub(filled.0);
                if order.unfilled.0 == 0 { OrderStatus::Filled } else { OrderStatus::Lapsed }
            }
            Effect::Done => {
                self.0.insert(order.name, (order, Height(0)));
                OrderStatus::WAITING
            }
            Effect::Rejected(rejection) => OrderStatus::Rejected(rejection),
            _ => OrderStatus::Lapsed,
        };
        (order, status)
    }

    fn fire(&mut self, fired: &Fired, height: Height) -> Option<(Standing, OrderStatus)> {
        let ((order, as_of), (filled, unfilled, status)) = (self.0.get_mut(&fired.name)?, fired.result());
        (order.trigger, order.is_triggered) = (Some(fired.trigger), status == OrderStatus::Open);
        if *as_of >= height {
            return Some((*order, OrderStatus::Open));
        }
        let done = (order.size.0 - order.unfilled.0).saturating_add(filled.0);
        (order.size, order.unfilled) = (Size(done.saturating_add(unfilled.0)), unfilled);
        if status.is_live() {
            Some((*order, status))
        } else {
            self.0.remove(&fired.name).map(|(it, _)| (it, status))
        }
    }

    /// The order has `less` left, of which `cut` did not fill.
    fn shrink(
        &mut self,
        name: OrderRef,
        height: Height,
        less: Size,
        cut: Size,
    ) -> Option<(Standing, OrderStatus)> {
        let (order, as_of) = self.0.get_mut(&name)?;
        if *as_of >= height {
            return Some((*order, OrderStatus::Open));
        }
        (order.unfilled.0, order.size.0) =
            (order.unfilled.0.saturating_sub(less.0), order.size.0.saturating_sub(cut.0));
        match order.unfilled.0 {
            0 => self.0.remove(&name).map(|(order, _)| (order, OrderStatus::Filled)),
            _ => Some((*order, OrderStatus::Open)),
        }
    }
}

//! Turns the schedule's draws into messages, and remembers which orders each sender has live.

use std::sync::Arc;

use smallvec::SmallVec;
use tidewater_types::action::SelfTrade;
use tidewater_types::block::OrderRef;
use tidewater_types::orders::{Ladder, MAX_CANCELS, MAX_SLOTS};
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::{
    AccountId, Action, Effect, Entry, Key, MarketId, Micros, Order, Price, Rejection, SenderId, Side, Size,
    TimeInForce, cache,
};
use tidewater_workload::{Intent, Kind, Prices};

use super::requote::Requoter;
use crate::Roster;

/// Beyond this a sender forgets orders, which then stay on the book.
const MOST_REMEMBERED: usize = 1 << 21;
/// Likewise for its ladders, among which each new one is looked for.
const MOST_LADDERS: usize = 1 << 10;
/// A grant lists this many markets, with repeats, which makes it 2 KB long.
const GRANT_MARKETS: usize = 1_000;

/// One of a sender's keys, and the connections that it is logged in on.
pub(super) struct Voice {
    pub sender: SenderId,
    pub lines: SmallVec<[u32; 4]>,
}

pub(super) struct Trader {
    /// Its own key, and then those that it minted.
    voices: SmallVec<[Voice; 1]>,
    live: Vec<Live>,
    last_gone: Option<Live>,
    /// Where it has sent mass quotes that it has not pulled.
    ladders: Vec<Live>,
    turn: usize,
}

impl Trader {
    pub fn new(voices: SmallVec<[Voice; 1]>) -> Self {
        Self { voices, live: Vec::new(), last_gone: None, ladders: Vec::new(), turn: 0 }
    }

    /// Which live order a draw names. It hardly moves when a few come or go, so it can be loaded ahead.
    #[inline]
    fn picked(&self, pick: u32) -> usize {
        (pick as usize * self.live.len()) >> u32::BITS
    }

    /// An owner that minted agents trades through them only.
    fn voice(&self, pick: u32) -> u32 {
        match self.voices.len() as u32 {
            1 => 0,
            voices => 1 + pick % (voices - 1),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct Live {
    key: Key,
    voice: u32,
    account: AccountId,
    /// As the workload numbers it.
    market: MarketId,
    side: Side,
}

#[derive(Clone)]
pub(super) struct Message {
    pub entry: Entry,
    pub line: u32,
    /// The sender and the order that this message takes away, which is live again if it never runs.
    pub removes: Option<(u32, Live)>,
}

pub(super) struct Traders {
    roster: Arc<Roster>,
    traders: Vec<Trader>,
    /// Tells this thread's keys from those of the others.
    thread: u32,
    keys_made: u32,
    /// A bit for each key made: set once it is known not to name a live order.
    gone: Vec<u64>,
    requoter: Requoter,
}

impl Traders {
    pub fn new(roster: Arc<Roster>, traders: Vec<Trader>, thread: u32) -> Self {
        let (gone, requoter) = (Vec::with_capacity(1 << 22), Requoter::default());
        Self { roster, traders, thread, keys_made: 0, gone, requoter }
    }

    /// A UUIDv7. Each is above the one before, which a cancel-all relies on.
    pub fn fresh_key(&mut self, created_us: Micros) -> Key {
        const VERSION_AND_VARIANT: u128 = 7 << 76 | 2 << 62;
        if self.keys_made.is_multiple_of(64) {
            self.gone.push(0);
        }
        let serial = u128::from(self.thread) << 32 | u128::from(self.keys_made);
        self.keys_made += 1;
        Key::new(created_us / 1000, VERSION_AND_VARIANT | serial)
    }

    #[inline]
    pub fn ran(&mut self, entry: &Entry, effect: Effect) {
        if let (Action::Quote(ladder), Effect::Quoted { bids, asks }) = (&entry.action, effect) {
            // A side's first slot is the one that crosses if any does.
            for (slot, price, size) in ladder.quotes().filter(|(slot, ..)| slot.number == 0) {
                let best = ladder.order(slot, price, size);
                match [bids, asks][slot.side as usize] & 1 {
                    0 => self.requoter.crossed(&best),
                    _ => self.requoter.rested(&best),
                }
            }
        }
        let (Action::Place(order) | Action::Replace { order, .. }) = &entry.action else { return };
        match effect {
            Effect::Placed { resting: Size(1..), .. } => return self.requoter.rested(order),
            Effect::Rejected(Rejection::WouldTake) => self.requoter.crossed(order),
            _ => {}
        }
        self.order_is_gone(entry.key);
    }

    /// The order with this key is off the book, or never reached it.
    #[inline]
    fn order_is_gone(&mut self, key: Key) {
        let (word, bit) = position(key);
        self.gone[word] |= bit;
    }

    pub fn never_ran(&mut self, message: &Message) {
        self.order_is_gone(message.entry.key);
        if let Some((sender, order)) = message.removes {
            self.traders[sender as usize].live.push(order);
        }
    }

    /// Starts loading this draw's sender and account.
    #[inline]
    pub fn prefetch_sender(&self, intent: &Intent) {
        cache::prefetch_all(&self.traders[intent.sender]);
        cache::prefetch(&self.roster.accounts[intent.account as usize]);
    }

    /// Starts loading the order that this draw may take away, and the place of one that it may add. Returns a line
    /// that it may go by.
    #[inline]
    pub fn prefetch_orders(&self, intent: &Intent) -> Option<u32> {
        let trader = &self.traders[intent.sender];
        for place in [trader.picked(intent.pick), trader.live.len()] {
            cache::prefetch(trader.live.as_ptr().wrapping_add(place));
        }
        trader.voices[0].lines.first().copied()
    }

    /// Calls `send` with the message that `intent` stands for, or the two of a flash.
    #[inline]
    pub fn act(&mut self, intent: Intent, prices: &Prices, due_us: Micros, mut send: impl FnMut(Message)) {
        let Intent { sender, kind, market, side, pick, .. } = intent;
        let key = self.fresh_key(due_us);
        let account = self.roster.accounts[intent.account as usize].0;
        let drawn = Live { key, voice: self.traders[sender].voice(pick), account, market, side };
        let (voice, action, removes) = match kind {
            Kind::Take | Kind::Probe => {
                let lasts =
                    if kind == Kind::Take { TimeInForce::ImmediateOrCancel } else { TimeInForce::FillOrKill };
                let order = self.order(drawn, lasts, &intent, prices);
                (drawn.voice, Action::Place(order), None)
            }
            Kind::Close => {
                let order = self.order(drawn, TimeInForce::ImmediateOrCancel, &intent, prices);
                (drawn.voice, Action::Place(Order { reduce_only: true, ..order }), None)
            }
            Kind::Stop => {
                let order = self.order(drawn, TimeInForce::Market, &intent, prices);
                let order =
                    Order { reduce_only: side == Side::Sell, side: Side::Sell, price: Price(1000), ..order };
                let trigger = Trigger::stop(Price(prices.of(market).0 / 250 * 249));
                (drawn.voice, Stop::new(order, trigger).into(), None)
            }
            Kind::Flash => {
                let order = self.order(drawn, TimeInForce::PostOnly, &intent, prices);
                let quote = self.message(sender, drawn.voice, key, Action::Place(order), None);
                let (line, cancel_key) = (quote.line, self.fresh_key(due_us));
                send(quote);
                let cancel =
                    self.message(sender, drawn.voice, cancel_key, Action::Cancel { order: key }, Some(drawn));
                return send(Message { line, ..cancel });
            }
            Kind::Cancel if let Some(order) = self.take_live(sender, pick) => {
                (order.voice, Action::Cancel { order: order.key }, Some(order))
            }
            Kind::Cancel if let Some(order) = self.traders[sender].last_gone => {
                (order.voice, Action::Cancel { order: order.key }, None)
            }
            Kind::Cancel | Kind::JunkCancel => (drawn.voice, Action::Cancel { order: never_used(key) }, None),
            Kind::Replace if let Some(old) = self.take_live(sender, pick) => {
                self.remember(sender, Live { key, ..old });
                let order = self.order(old, TimeInForce::PostOnly, &intent, prices);
                (old.voice, Action::Replace { old: old.key, order }, Some(old))
            }
            // With nothing to move, a replace becomes a quote.
            Kind::Quote | Kind::Dust | Kind::Replace | Kind::Limit => {
                self.remember(sender, drawn);
                let lasts =
                    if kind == Kind::Limit { TimeInForce::GoodTillCancelled } else { TimeInForce::PostOnly };
                (drawn.voice, Action::Place(self.order(drawn, lasts, &intent, prices)), None)
            }
            Kind::MassQuote => (drawn.voice, self.mass_quote(drawn, &intent, prices), None),
            Kind::MassPull => {
                let ladders = &mut self.traders[sender].ladders;
                let of =
                    (pick as usize).checked_rem(ladders.len()).map_or(drawn, |at| ladders.swap_remove(at));
                (of.voice, self.ladder(of, Default::default()), None)
            }
            // Only an owner's own key reaches the orders of all its agents, or can grant.
            Kind::CancelMany => (0, self.cancel_many(sender, drawn, pick), None),
            Kind::Grant => {
                let markets = self.roster.markets.iter().copied().cycle().take(GRANT_MARKETS).collect();
                (
                    0,
                    Action::Grant {
                        account,
                        agent: self.roster.house.identity.sender,
                        markets,
                        expires: None,
                    },
                    None,
                )
            }
            Kind::CancelAll => {
                // One message reaches an owner's agents only by naming an account.
                let trader = &mut self.traders[sender];
                let account = (trader.voices.len() > 1).then_some(account);
                let covered =
                    trader.live.extract_if(.., |order| account.is_none_or(|it| order.account == it));
                trader.last_gone = covered.last().or(trader.last_gone);
                (0, Action::CancelAll { account, market: None, agent: None }, None)
            }
        };
        send(self.message(sender, voice, key, action, removes));
    }

    #[inline]
    fn message(
        &mut self,
        sender: usize,
        voice: u32,
        key: Key,
        action: Action,
        removes: Option<Live>,
    ) -> Message {
        let trader = &mut self.traders[sender];
        let voice = &trader.voices[voice as usize];
        trader.turn += 1;
        Message {
            entry: Entry { sender: voice.sender, key, action },
            line: voice.lines[trader.turn % voice.lines.len()],
            removes: removes.map(|order| (sender as u32, order)),
        }
    }

    #[inline]
    fn order(&mut self, of: Live, time_in_force: TimeInForce, intent: &Intent, prices: &Prices) -> Order {
        let market = self.roster.markets[usize::from(of.market.0)];
        let mut base = prices.of(of.market);
        if time_in_force == TimeInForce::PostOnly && prices.has_jumped(of.market) {
            base = self.requoter.base(market, of.side, base, intent.due_us);
        }
        Order {
            account: of.account,
            market,
            side: of.side,
            time_in_force,
            reduce_only: false,
            self_trade: SelfTrade::default(),
            price: intent.price(of.side, base),
            size: intent.size,
        }
    }

    /// Fills every slot, a tick apart.
    fn mass_quote(&mut self, of: Live, intent: &Intent, prices: &Prices) -> Action {
        let [bids, asks] = [Side::Buy, Side::Sell].map(|side| {
            let best = self.order(Live { side, ..of }, TimeInForce::PostOnly, intent, prices).price;
            let slot = |ticks_behind| (Intent { ticks_behind, ..*intent }.price(side, best), intent.size);
            (0..MAX_SLOTS as i32).map(slot).collect()
        });
        let (ladders, place) =
            (&mut self.traders[intent.sender].ladders, |it: &Live| (it.voice, it.account, it.market));
        if ladders.len() < MOST_LADDERS && !ladders.iter().any(|ladder| place(ladder) == place(&of)) {
            ladders.push(of);
        }
        self.ladder(of, [bids, asks])
    }

    fn ladder(&self, of: Live, [bids, asks]: [Vec<(Price, Size)>; 2]) -> Action {
        let market = self.roster.markets[usize::from(of.market.0)];
        Action::Quote(Box::new(Ladder { account: of.account, market, bids, asks, cancels_only: false }))
    }

    /// Names as many orders as a message may. Those beyond the sender's live ones never existed.
    fn cancel_many(&mut self, sender: usize, drawn: Live, pick: u32) -> Action {
        let order = |number: usize| {
            let unused = Key((never_used(drawn.key).as_u128() | (number as u128) << 52).to_be_bytes());
            let Live { key, voice, .. } =
                self.take_live(sender, pick).unwrap_or(Live { key: unused, ..drawn });
            OrderRef { sender: self.traders[sender].voices[voice as usize].sender, key }
        };
        Action::CancelMany { orders: (0..MAX_CANCELS).map(order).collect() }
    }

    #[inline]
    fn remember(&mut self, sender: usize, order: Live) {
        let live = &mut self.traders[sender].live;
        if live.len() < MOST_REMEMBERED {
            live.push(order);
        } else {
            live[order.key.as_u128() as usize % MOST_REMEMBERED] = order;
        }
    }

    /// Takes any one of the sender's live orders off its list, with those found gone on the way.
    #[inline]
    fn take_live(&mut self, sender: usize, pick: u32) -> Option<Live> {
        let trader = &mut self.traders[sender];
        while !trader.live.is_empty() {
            let order = trader.live.swap_remove(trader.picked(pick));
            trader.last_gone = Some(order);
            let (word, bit) = position(order.key);
            if self.gone[word] & bit == 0 {
                return Some(order);
            }
        }
        None
    }
}

#[inline]
fn position(key: Key) -> (usize, u64) {
    let serial = key.as_u128() as u32;
    ((serial / 64) as usize, 1 << (serial % 64))
}

/// No key that is sent has this bit.
fn never_used(key: Key) -> Key {
    Key((key.as_u128() | 1 << 70).to_be_bytes())
}

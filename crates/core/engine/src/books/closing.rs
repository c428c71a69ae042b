//! Positions that the venue closes for their accounts: after a breach, a revocation or a request.
//!
//! Each try is a reduce-only order at the market, which has no name and pays the taker's fee. It waits for all that a stop waits
//! for, and what it leaves is tried again after the same pauses.
//!
//! A position has one closing for each agent that has caused one, and one for each sender of requests. So ending or changing one leaves the
//! others. What any of them fills counts for all.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::Record;
use tidewater_types::grants::Closed;
use tidewater_types::later::Delimited;
use tidewater_types::{AccountId, HolderId, MarketId, Order, SenderId, Side, Size, TimeInForce, UnixMillis};

use super::{Books, Trading};
use crate::accounts::closable;
use crate::clock::Timers;
use crate::limits::{MAX_STOP_PAUSE_DOUBLINGS, STEPS_PER_STOP, STOP_PAUSE_MS};
use crate::store::{Keyed, Row, Table, Visit, Whole};

type Id = (AccountId, MarketId, Option<SenderId>);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Closing {
    account: AccountId,
    market: MarketId,
    agent: Option<SenderId>,
    /// The agent is a supervisor that asked for it.
    is_request: bool,
    /// That of the account's owner. Holders take turns, so that none can put off the others' closings.
    holder: HolderId,
    side: Side,
    /// No more than the position had when this began, so that lots which others add are left alone. 0 once that position is gone.
    lots: u64,
    max_slippage_bps: u16,
    /// 0 for its first try, which so comes before its holder's retries.
    due: UnixMillis,
    /// Its tries in a row that have filled nothing.
    misses: u8,
}

impl Keyed for Closing {
    type Id = Id;

    fn id(&self) -> Id {
        (self.account, self.market, self.agent)
    }
}

impl Row for Closing {}

/// How far from the mark a closing may trade.
#[derive(Clone, Copy)]
pub enum Slippage {
    /// The owner's word.
    Exactly(u16),
    /// Nobody else may narrow a closing that is under way.
    AtLeast(u16),
}

#[derive(Default)]
pub struct Closings {
    table: Table<Closing>,
    turn: HolderId,

    // Derived.
    timers: Timers<Id>,
    by_position: BTreeSet<Id>,
    by_agent: BTreeSet<(AccountId, Option<SenderId>, MarketId)>,
}

impl Closings {
    pub(super) fn sections(&mut self, visit: &mut Visit) {
        visit("closings", &mut self.table);
        visit("closings_turn", &mut Whole(&mut self.turn));
    }

    pub(super) fn derive(&mut self) {
        std::mem::take(&mut self.table).sorted().for_each(|&closing| self.put(closing));
    }

    fn put(&mut self, closing: Closing) {
        self.take(closing.id());
        self.timers.insert(closing.holder, closing.due, closing.id());
        self.by_position.insert(closing.id());
        self.by_agent.insert((closing.account, closing.agent, closing.market));
        self.table.insert(closing);
    }

    fn take(&mut self, id: Id) -> Option<Closing> {
        let closing = self.table.take(id)?;
        self.timers.remove(closing.holder, closing.due, id);
        self.by_position.remove(&id);
        self.by_agent.remove(&(closing.account, closing.agent, closing.market));
        Some(closing)
    }

    /// Gives each of the position's closings what is `left` to it.
    fn shrink(&mut self, account: AccountId, market: MarketId, left: impl Fn(&Closing) -> u64) {
        let ids =
            self.by_position.range((account, market, None)..=(account, market, Some(SenderId(u32::MAX))));
        for id in Vec::from_iter(ids.copied()) {
            let slot = self.table.find(id).expect("it is listed");
            self.table.update(slot, |closing| closing.lots = left(closing));
        }
    }
}

impl Books {
    /// The markets in which positions are still to be closed because of this agent, in order.
    pub fn closing_for(&self, account: AccountId, agent: SenderId) -> Vec<MarketId> {
        let [first, last] = [0, u16::MAX].map(|market| (account, Some(agent), MarketId(market)));
        self.closings.by_agent.range(first..=last).map(|it| it.2).collect()
    }

    /// Gives this agent's closings another slippage, or with none ends them. Returns how many it had.
    pub fn revise_closings(
        &mut self,
        account: AccountId,
        agent: SenderId,
        slippage_bps: Option<u16>,
    ) -> usize {
        let markets = self.closing_for(account, agent);
        for &market in &markets {
            let closing = self.closings.take((account, market, Some(agent))).expect("it is listed");
            slippage_bps
                .inspect(|&max_slippage_bps| self.closings.put(Closing { max_slippage_bps, ..closing }));
        }
        markets.len()
    }
}

impl Trading<'_> {
    /// The account must have these positions, each with its lots.
    pub fn begin_closing(
        &mut self,
        (account, agent): (AccountId, Option<SenderId>),
        positions: &[(MarketId, i64)],
        slippage: Slippage,
    ) {
        let owner = self.accounts.owner(account).expect("the account was checked");
        let holder = self.access.senders().holder(owner).expect("an owner is a sender");
        let is_request = agent.is_some_and(|it| self.access.supervises(it, account));
        for &(market, held) in positions {
            let (side, lots) = (if held > 0 { Side::Sell } else { Side::Buy }, held.unsigned_abs());
            let earlier = self.books.closings.table.by_id((account, market, agent)).filter(|it| it.lots > 0);
            let max_slippage_bps = match slippage {
                Slippage::Exactly(bps) => bps,
                Slippage::AtLeast(bps) => bps.max(earlier.map_or(0, |it| it.max_slippage_bps)),
            };
            let (due, misses) = (0, 0);
            self.books.closings.put(Closing {
                account,
                market,
                agent,
                is_request,
                holder,
                side,
                lots,
                max_slippage_bps,
                due,
                misses,
            });
        }
    }

    /// Call after a fill. Once a position is gone, its closings must not take the next one for it.
    #[inline(always)]
    pub(super) fn follow_closings(&mut self, accounts: [AccountId; 2], market: MarketId) {
        if !self.books.closings.by_position.is_empty() {
            for account in accounts {
                let held = self.accounts.position_in(account, market).lots;
                self.books
                    .closings
                    .shrink(account, market, |it| if closable(held, it.side) == 0 { 0 } else { it.lots });
            }
        }
    }

    /// Gives those that are due a try, for about so many steps, which are counted as for stops. They are nobody's cost.
    pub fn close_positions(&mut self, most_steps: u64) {
        let mut steps = 0;
        self.books.closings.timers.advance(self.now.saturating_add(1));
        while steps < most_steps
            && let Closings { timers, turn, .. } = &mut self.books.closings
            && let Some((_, id)) = timers.next(turn)
        {
            let closing = self.books.closings.take(id).expect("it is listed");
            let before = self.block.meter.steps_total();
            (self.block.meter.steps, self.block.meter.room) = (0, u32::MAX);
            self.try_closing(closing);
            self.block.meter.waive();
            steps += STEPS_PER_STOP + self.block.meter.steps_total() - before;
            self.block.catch_up();
        }
    }

    fn try_closing(&mut self, closing @ Closing { account, market, agent, side, .. }: Closing) {
        let order = Order {
            account,
            market,
            side,
            time_in_force: TimeInForce::ImmediateOrCancel,
            reduce_only: true,
            self_trade: Default::default(),
            price: self.markets[market].limit(side, closing.max_slippage_bps.into()),
            size: Size(0),
        };
        let lots = closing.lots.min(self.closable_by(&order));
        // A winner must not leave with profit in doubt just before it is asked for its share of a deficit.
        let may_leave = !self.markets[market].is_unsettled || self.markets[market].winners() == Some(side);
        let is_ready =
            lots > 0 && may_leave && self.fires_in(market) && self.access.check_unfrozen(account).is_ok();
        let order = Order { size: Size(lots.try_into().unwrap_or(u32::MAX)), ..order };
        let filled = if is_ready { self.take_for_account(&order).unwrap_or(0) } else { 0 };
        let left = lots - filled;
        if filled > 0 {
            self.books.closings.shrink(account, market, |it| it.lots.saturating_sub(filled));
        }
        if left > 0 {
            let misses = if filled > 0 { 0 } else { closing.misses };
            let due = self.now.saturating_add(STOP_PAUSE_MS << misses.min(MAX_STOP_PAUSE_DOUBLINGS));
            self.books.closings.put(Closing { lots: left, due, misses: misses.saturating_add(1), ..closing });
        }
        if filled > 0 || left == 0 {
            let agent = agent.filter(|_| !closing.is_request);
            self.block.record(&Record::Closed(Delimited(Closed { account, market, agent, filled, left })));
        }
    }
}

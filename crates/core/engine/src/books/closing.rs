//! Positions that the venue closes for their accounts: after a breach, a revocation or a request.
//!
//! Each try is a reduce-only order at the market, which has no name and pays the taker's fee. It waits for all that a stop waits
//! for, and what it leaves is tried again after the same pauses.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::Record;
use tidewater_types::grants::Closed;
use tidewater_types::later::Delimited;
use tidewater_types::{AccountId, MarketId, Order, SenderId, Side, Size, TimeInForce, UnixMillis};

use super::{Books, Trading};
use crate::limits::{MAX_STOP_PAUSE_DOUBLINGS, STEPS_PER_STOP, STOP_PAUSE_MS};
use crate::store::{Keyed, Row, Table, Visit};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Closing {
    account: AccountId,
    market: MarketId,
    agent: Option<SenderId>,
    side: Side,
    /// No more than the position had when this began, so that lots which others add are left alone.
    lots: u64,
    max_slippage_bps: u16,
    /// 0 for its first try, which so comes before every retry.
    due: UnixMillis,
    /// Its tries in a row that have filled nothing.
    misses: u8,
}

impl Keyed for Closing {
    type Id = (AccountId, MarketId);

    fn id(&self) -> Self::Id {
        (self.account, self.market)
    }
}

impl Row for Closing {}

#[derive(Default)]
pub struct Closings {
    table: Table<Closing>,

    // Derived.
    by_time: BTreeSet<(UnixMillis, (AccountId, MarketId))>,
    by_agent: BTreeSet<(AccountId, Option<SenderId>, MarketId)>,
}

impl Closings {
    pub(super) fn sections(&mut self, visit: &mut Visit) {
        visit("closings", &mut self.table);
    }

    pub(super) fn derive(&mut self) {
        std::mem::take(&mut self.table).sorted().for_each(|&closing| self.put(closing));
    }

    /// It takes the place of any other for its position.
    fn put(&mut self, closing: Closing) {
        self.take(closing.id());
        self.by_time.insert((closing.due, closing.id()));
        self.by_agent.insert((closing.account, closing.agent, closing.market));
        self.table.insert(closing);
    }

    fn take(&mut self, id: (AccountId, MarketId)) -> Option<Closing> {
        let closing = self.table.take(id)?;
        self.by_time.remove(&(closing.due, id));
        self.by_agent.remove(&(closing.account, closing.agent, closing.market));
        Some(closing)
    }
}

impl Books {
    /// The markets in which positions are still to be closed because of this agent, in order.
    pub fn closing_for(&self, account: AccountId, agent: SenderId) -> Vec<MarketId> {
        let [first, last] = [0, u16::MAX].map(|market| (account, Some(agent), MarketId(market)));
        self.closings.by_agent.range(first..=last).map(|it| it.2).collect()
    }

    pub fn stop_closing(&mut self, account: AccountId, agent: SenderId) {
        self.closing_for(account, agent)
            .into_iter()
            .for_each(|market| _ = self.closings.take((account, market)));
    }

    /// The account must have these positions, each with its lots.
    pub fn begin_closing(
        &mut self,
        (account, agent): (AccountId, Option<SenderId>),
        positions: &[(MarketId, i64)],
        max_slippage_bps: u16,
    ) {
        for &(market, held) in positions {
            let (side, lots) = (if held > 0 { Side::Sell } else { Side::Buy }, held.unsigned_abs());
            self.closings.put(Closing {
                account,
                market,
                agent,
                side,
                lots,
                max_slippage_bps,
                due: 0,
                misses: 0,
            });
        }
    }
}

impl Trading<'_> {
    /// Gives those that are due a try, for about so many steps, which are counted as for stops. They are nobody's cost.
    pub fn close_positions(&mut self, most_steps: u64) {
        let mut steps = 0;
        while steps < most_steps
            && let Some(&(_, id)) = self.books.closings.by_time.first().filter(|it| it.0 <= self.now)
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
        if left > 0 {
            let misses = if filled > 0 { 0 } else { closing.misses };
            let due = self.now.saturating_add(STOP_PAUSE_MS << misses.min(MAX_STOP_PAUSE_DOUBLINGS));
            self.books.closings.put(Closing { lots: left, due, misses: misses.saturating_add(1), ..closing });
        }
        if filled > 0 || left == 0 {
            self.block.record(&Record::Closed(Delimited(Closed { account, market, agent, filled, left })));
        }
    }
}

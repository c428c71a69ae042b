//! The order books: every resting order, by price and by who placed it, and how orders join, trade and leave.
//!
//! [`Books`] holds them. They change only through [`Trading`], which keeps margins and the block's records in step.

mod allowances;
mod authority;
mod basket;
mod closing;
mod exits;
mod expiry;
mod far_limits;
mod headroom;
mod idle;
mod labels;
mod levels;
mod makers;
mod matching;
mod netting;
mod notes;
mod open_interest;
mod order;
mod order_groups;
mod orders;
mod overdue;
mod place;
mod prefetch;
mod queue;
mod quotes;
mod reduce_only;
mod restore;
mod scope_index;
mod self_trade;
mod stops;
mod succession;
mod sweeps;
mod ticks;
mod total_value;
mod views;

use foldhash::HashSet;
use tidewater_types::block::OrderRef;
use tidewater_types::seal::Seal;
use tidewater_types::{Key, MarketId, Price, Side, UnixMillis};

pub use self::authority::Authority;
pub use self::closing::Slippage;
use self::idle::EvictionCursors;
use self::labels::Labels;
use self::levels::{Level, Levels};
pub use self::makers::Makers;
use self::matching::Plan;
pub use self::matching::Taker;
use self::notes::Note;
use self::order::OrderId;
pub use self::order::{Resting, order_id};
use self::order_groups::{OrderGroupId, OrderGroups};
pub use self::prefetch::{Guesses, Loader, Notes, Placing};
use self::quotes::Quotes;
use self::reduce_only::ReduceOnlyOrders;
use self::stops::Stops;
pub use self::stops::{Stage, Waiting};
pub use self::succession::Legacy;
use self::sweeps::Sweeps;
pub use self::ticks::{Priority, Ticks};
use crate::access::Access;
use crate::accounts::Accounts;
use crate::block::OpenBlock;
use crate::controls::Controls;
use crate::fences::Fences;
use crate::limits::{EXPIRED_PER_BLOCK, SMALL_SWEEP, TIMER_STEPS_PER_BLOCK};
use crate::markets::Markets;
use crate::scope::Scope;
use crate::shortcuts::Shortcuts;
use crate::store::{Keyed, Ordered, Sighting, Slot, Table};

#[derive(Default)]
pub struct Books {
    // State, by sender.
    orders: Table<Resting>,
    notes: Table<Note>,
    labels: Labels,
    stops: Stops,
    /// Rules 4 have none.
    exits: Ordered<(OrderGroupId, Key)>,
    expiries: expiry::Expiries,
    self_trades: Table<self_trade::OwnersChoice>,

    // State, by account.
    closings: closing::Closings,

    // State, of the whole venue.
    ticks: Ticks,
    sweeps: Sweeps,

    // Derived, by sender and account.
    order_groups: OrderGroups,
    quotes: Quotes,
    reduce_only: ReduceOnlyOrders,

    // Derived, by market.
    levels: Levels,

    // Scratch, which decides nothing.
    plan: Plan,
    eviction: EvictionCursors,
    /// Every overdue timer with an order in these has been fired.
    searched_for_overdue: HashSet<Scope>,
    unplaced: Vec<Resting>,
    pace: Pace,
    pub shortcuts: Shortcuts,
}

/// The books, with all that changes when an order joins, trades or leaves.
pub struct Trading<'a> {
    pub now: UnixMillis,
    pub controls: &'a Controls,
    pub markets: &'a Markets,
    pub accounts: &'a mut Accounts,
    pub access: &'a mut Access,
    pub fences: &'a mut Fences,
    pub books: &'a mut Books,
    pub block: &'a mut OpenBlock,
}

/// How much is removed at once. A test lifts these limits, to show that no outcome depends on them.
struct Pace {
    small_sweep: u32,
    timer_steps: usize,
    expired: usize,
}

impl Default for Pace {
    fn default() -> Self {
        Self { small_sweep: SMALL_SWEEP, timer_steps: TIMER_STEPS_PER_BLOCK, expired: EXPIRED_PER_BLOCK }
    }
}

impl Books {
    pub fn add_market(&mut self) {
        self.levels.add_market();
    }

    /// Call after adding a sender or an account.
    pub fn fit(&mut self, access: &Access, accounts: &Accounts) {
        self.order_groups.grow(access.senders().len(), accounts.len());
    }

    /// Call whenever the clock has moved, either way.
    #[inline]
    pub fn advance(&mut self, now: UnixMillis) {
        self.ticks.follow(now);
    }

    /// With the dead.
    pub fn len(&self) -> usize {
        self.orders.len()
    }

    pub fn order_groups(&self) -> usize {
        self.order_groups.slab.len()
    }

    /// It may have [ended](Self::is_ended).
    #[inline]
    pub fn order(&self, id: OrderId) -> Option<&Resting> {
        self.orders.by_id(id)
    }

    /// The order in this slot, if it has this name and is not dead.
    #[inline(always)]
    pub fn alive_at(&self, OrderRef { sender, key }: OrderRef, slot: Slot) -> Option<&Resting> {
        let order = self.orders.get(slot)?;
        (order.id() == order_id(sender, key) && !self.is_dead(order)).then_some(order)
    }

    /// The guess for an id that has not been looked for yet.
    #[inline(always)]
    pub fn sight(&self, id: OrderId) -> Sighting {
        self.orders.sight(id)
    }

    /// From the best price outwards.
    pub fn levels(&self, market: MarketId, side: Side) -> impl Iterator<Item = (Price, &Level)> {
        self.levels.levels(market, side)
    }

    #[inline(always)]
    pub fn labels(&self) -> &Labels {
        &self.labels
    }

    #[inline(always)]
    pub fn ticks(&mut self) -> &mut Ticks {
        &mut self.ticks
    }

    /// From now on every order is removed as it ends.
    #[cfg(test)]
    pub fn make_eager(&mut self) {
        self.pace = Pace { small_sweep: u32::MAX, timer_steps: usize::MAX, ..self.pace };
    }

    /// From now on no expiry is overdue.
    #[cfg(test)]
    pub fn remove_expired_at_once(&mut self) {
        self.pace.expired = usize::MAX;
    }

    #[cfg(test)]
    pub fn names(&self) -> Vec<OrderRef> {
        self.orders.sorted().map(Resting::name).collect()
    }

    #[cfg(test)]
    pub fn unnetted(&self) -> usize {
        self.orders.sorted().filter(|order| order.basket().is_some()).count()
    }

    #[cfg(test)]
    pub fn has_put_back(&self) -> bool {
        self.sweeps.has_put_back
    }
}

impl Trading<'_> {
    /// For a rare call from code that is inlined. The view is then written to memory only on the way to that call.
    #[inline(always)]
    fn aside(&mut self) -> Trading<'_> {
        let Self { now, controls, markets, accounts, access, fences, books, block } = self;
        Trading { now: *now, controls, markets, accounts, access, fences, books, block }
    }

    /// Clears a slice of the dead, and records the levels that the block has changed.
    pub fn end_block(&mut self, seal: &Seal) {
        self.clear_slice();
        self.books.levels.take_changes().for_each(|level| self.block.record(&level));
        self.books.ticks.seal(seal, self.now);
        assert!(!self.books.levels.any_crossed(), "no book is crossed");
    }
}

//! What is loaded for an order, a cancel and a sweep at each stage of the [pipeline](crate::pipeline).

use tidewater_types::block::OrderRef;
use tidewater_types::{AccountId, MarketId, Order, SenderId};

use super::levels::{LevelId, level_id};
use super::order::{OrderId, Resting, order_id};
use super::stakes::StakeId;
use super::{Books, Trading};
use crate::access::Access;
use crate::accounts::Accounts;
use crate::incoming::may_rest;
use crate::keys::{Keys, Probe};
use crate::markets::Markets;
use crate::pipeline::Prefetch;
use crate::store::{Keyed, NONE, Sighting, Slab, Slot};

/// What one stage leaves for the next.
#[derive(Clone, Copy)]
pub struct Notes {
    /// The order that a cancel or a replace names, or that is being swept.
    pub named: Sighting,
    stake: Sighting,
    level: Sighting,
    /// Of the message's own name, or 0.
    pub hash: u32,
    /// The account must be appraised.
    is_stale: bool,
    /// How many steps have been taken to load a stake that is new, or whose authority must be checked again.
    grant_steps: u8,
}

impl Default for Notes {
    fn default() -> Self {
        Self {
            named: Sighting::NONE,
            stake: Sighting::NONE,
            level: Sighting::NONE,
            is_stale: false,
            hash: 0,
            grant_steps: 0,
        }
    }
}

/// Where an order's stake and level were found.
#[derive(Clone, Copy)]
pub struct Guesses {
    pub stake: Slot,
    pub level: Slot,
}

impl Guesses {
    pub const NONE: Self = Self { stake: NONE, level: NONE };

    #[inline(always)]
    pub fn of(notes: &Notes) -> Self {
        Self { stake: notes.stake.slot, level: notes.level.slot }
    }
}

/// All that it takes to load what an order will touch.
#[derive(Clone, Copy)]
pub struct Placing {
    account: AccountId,
    sender: SenderId,
    market: MarketId,
    level: LevelId,
    /// Of its name.
    hash: u32,
    may_rest: bool,
    /// About how many orders will rest before it.
    ahead: usize,
}

impl Placing {
    #[inline(always)]
    pub fn new(
        sender: SenderId,
        order @ &Order { account, market, side, price, .. }: &Order,
        hash: u32,
        ahead: usize,
    ) -> Self {
        Self {
            account,
            sender,
            market,
            level: level_id(market, side, price),
            hash,
            may_rest: may_rest(order),
            ahead,
        }
    }
}

impl Books {
    /// Its row is on its way. `step` is 0 and then 1. Says whether step 1 has anything to load.
    #[inline(always)]
    pub(super) fn prefetch_removal(&self, accounts: &Accounts, order: &Resting, step: usize) -> bool {
        if step == 0 {
            self.levels.prefetch_removal(order);
            self.stakes.slab.prefetch_row(order.stake());
            self.stakes.prefetch_counts(order.account, order.sender);
            accounts.positions().prefetch_row(order.position());
            accounts.prefetch_margin(order.account);
            if order.is_noted() {
                self.notes.prefetch_index(self.notes.hash(order.name()));
            }
        } else if order.location.cell.is_linked()
            && let Some(stake) = self.stakes.slab.get(order.stake())
        {
            stake.orders.prefetch(order.location.cell);
        }
        order.location.cell.is_linked()
    }

    /// For an order that is about to rest.
    #[inline(always)]
    pub fn prefetch_insertion(&self, id: OrderId) {
        self.orders.prefetch_insertion(id);
    }

    /// For an order that is about to be looked up.
    #[inline(always)]
    pub fn prefetch_look_up(&self, id: OrderId) {
        look_up(&self.orders, id);
    }
}

/// All that an order reads.
#[derive(Clone, Copy)]
pub struct Loader<'a> {
    pub markets: &'a Markets,
    pub accounts: &'a Accounts,
    pub access: &'a Access,
    pub books: &'a Books,
}

impl Loader<'_> {
    #[inline(always)]
    fn prefetch_position(self, stake: Slot) {
        if let Some(stake) = self.books.stakes.slab.get(stake) {
            self.accounts.positions().prefetch_row(stake.position);
        }
    }

    /// For the order that a cancel or a replace names. Stage 2 says whether stage 3 has anything to load.
    #[inline(always)]
    pub fn prefetch_cancel(
        self,
        keys: &Keys,
        &OrderRef { sender, key }: &OrderRef,
        stage: usize,
        Sighting { slot, hash }: &mut Sighting,
    ) -> bool {
        let orders = &self.books.orders;
        match stage {
            0 => {
                *hash = orders.hash(order_id(sender, key));
                orders.prefetch_insertion_at(*hash);
            }
            1 => {
                *slot = orders.glance(*hash);
                orders.prefetch_row(*slot);
            }
            2 => match orders.get(*slot) {
                Some(order) => return self.books.prefetch_removal(self.accounts, order, 0),
                None => {
                    *slot = guess(orders, *hash);
                    // An order that is not resting is looked for among the keys.
                    if *slot == NONE {
                        keys.prefetch(Probe::new(key, *hash));
                        self.access.grants().prefetch_agents(sender);
                        self.accounts.prefetch_owns_any(sender);
                    }
                }
            },
            _ => match orders.get(*slot) {
                Some(order) => {
                    (0..2).for_each(|step| _ = self.books.prefetch_removal(self.accounts, order, step))
                }
                None => keys.prefetch_row(Probe::new(key, *hash)),
            },
        }
        true
    }

    #[inline(always)]
    pub fn prefetch_order(
        self,
        order @ &Placing { account, sender, market, .. }: &Placing,
        stage: usize,
        Notes { stake, level, is_stale, grant_steps, .. }: &mut Notes,
    ) {
        let Books { stakes, levels, orders, .. } = self.books;
        match stage {
            0 => {
                stake.hash = look_up(&stakes.slab, (account, sender, market));
                if order.may_rest {
                    level.hash = look_up(&levels.slab, order.level);
                }
                stakes.prefetch_counts(account, sender);
                return self.accounts.prefetch_margin(account);
            }
            1 => {
                stake.slot = guess(&stakes.slab, stake.hash);
                level.slot = if order.may_rest { guess(&levels.slab, level.hash) } else { NONE };
                *is_stale = self.accounts.is_stale(self.markets, account);
                *grant_steps = (stake.slot == NONE).into();
            }
            2 => {
                if let Some(stake) = stakes.slab.get(stake.slot) {
                    self.accounts.positions().prefetch_row(stake.position);
                    stake.orders.prefetch_insertion();
                    let oldest = self.access.grants().versions.oldest_that_holds(account);
                    *grant_steps = (!stake.is_authorised_at(oldest)).into();
                }
            }
            _ => {
                if order.may_rest {
                    orders.prefetch_insertion_at(order.hash);
                    orders.prefetch_free(order.ahead);
                }
                self.markets.prefetch(market);
                levels.prefetch_sides(market);
                if let Some(level) = levels.slab.get(level.slot) {
                    levels.queues.prefetch_end(level.orders);
                }
            }
        }
        if *is_stale {
            self.accounts.prefetch_appraisal(account, stage);
        }
        if *grant_steps > 0 {
            self.prefetch_grant(order, *grant_steps);
            *grant_steps += 1;
        }
    }

    /// Loads what is read for a stake that is new, or whose authority must be checked again.
    #[inline(never)]
    fn prefetch_grant(self, &Placing { account, sender, market, .. }: &Placing, step: u8) {
        let grants = self.access.grants();
        if step <= 2 {
            self.prefetch_grant_of(sender, account, usize::from(step) - 1);
            self.books.stakes.prefetch_opening(
                self.accounts,
                (account, sender, market),
                usize::from(step) - 1,
            );
        } else if !grants.is_surely_unrestricted(account, sender) {
            guess(&grants.table, grants.table.hash((account, sender)));
        }
    }

    /// All that an order reads if it was cancelled first.
    #[inline(always)]
    pub fn prefetch_authority(
        self,
        sender: SenderId,
        order: &Order,
        stage: usize,
        Notes { stake, .. }: &mut Notes,
    ) {
        match stage {
            0 => stake.hash = look_up(&self.books.stakes.slab, (order.account, sender, order.market)),
            1 => stake.slot = guess(&self.books.stakes.slab, stake.hash),
            2 => self.prefetch_position(stake.slot),
            _ => {}
        }
    }

    /// Starts loading what a check of authority reads if it has no stake to go by, in steps 0 and 1.
    #[inline(always)]
    pub fn prefetch_grant_of(self, sender: SenderId, account: AccountId, step: usize) {
        let grants = self.access.grants();
        if step == 0 {
            grants.prefetch_unrestricted(account);
        } else if !grants.is_surely_unrestricted(account, sender) {
            look_up(&grants.table, (account, sender));
            self.accounts.prefetch_owner(account);
        }
    }
}

/// An order that a snapshot puts back.
impl Prefetch<Trading<'_>> for Resting {
    type Notes = Notes;

    #[inline(always)]
    fn prefetch(
        &self,
        trading: &Trading,
        stage: usize,
        Notes { named: position, stake, level, .. }: &mut Notes,
    ) {
        match stage {
            0 => {
                position.hash = look_up(trading.accounts.positions(), (self.account, self.market));
                stake.hash = look_up(&trading.books.stakes.slab, (self.account, self.sender, self.market));
                level.hash =
                    look_up(&trading.books.levels.slab, level_id(self.market, self.side, self.price));
                trading.books.stakes.prefetch_counts(self.account, self.sender);
                trading.accounts.prefetch_margin(self.account);
            }
            1 => {
                guess(trading.accounts.positions(), position.hash);
                (stake.slot, level.slot) = (
                    guess(&trading.books.stakes.slab, stake.hash),
                    guess(&trading.books.levels.slab, level.hash),
                );
            }
            2 => _ = trading.books.stakes.slab.get(stake.slot).inspect(|it| it.orders.prefetch_insertion()),
            _ => {
                trading.books.orders.prefetch_insertion(self.id());
                if let Some(level) = trading.books.levels.slab.get(level.slot) {
                    trading.books.levels.queues.prefetch_end(level.orders);
                }
            }
        }
    }
}

/// The row of an order that is being swept.
impl Prefetch<Trading<'_>> for Slot {
    type Notes = Notes;

    #[inline(always)]
    fn prefetch(&self, Trading { books, accounts, .. }: &Trading, stage: usize, notes: &mut Notes) {
        match stage {
            0 => books.orders.prefetch_row(*self),
            1 => {
                notes.named = Sighting { slot: *self, hash: look_up(&books.orders, books.orders[*self].id()) }
            }
            _ => _ = books.prefetch_removal(accounts, &books.orders[*self], stage - 2),
        }
    }
}

/// A stake that a sweep kills. It has just been read.
impl Prefetch<Trading<'_>> for (StakeId, Slot) {
    type Notes = ();

    #[inline(always)]
    fn prefetch(&self, Trading { books, accounts, .. }: &Trading, stage: usize, _: &mut ()) {
        let &(id @ (account, ..), slot) = self;
        if stage == 0 {
            books.stakes.slab.prefetch_row(slot);
            look_up(&books.stakes.slab, id);
            accounts.prefetch_margin(account);
        } else if stage == 2 {
            accounts.positions().prefetch_row(books.stakes.slab[slot].position);
        }
    }
}

/// Starts loading the id's cell of the index, and returns its hash.
#[inline(always)]
pub(super) fn look_up<T: Keyed>(slab: &Slab<T>, id: T::Id) -> u32 {
    let hash = slab.hash(id);
    slab.prefetch_index(hash);
    hash
}

/// Starts loading the row that the cell points to, and returns its slot or `NONE`.
#[inline(always)]
pub(super) fn guess<T: Keyed>(slab: &Slab<T>, hash: u32) -> Slot {
    slab.guess(hash).inspect(|&slot| slab.prefetch_row(slot)).unwrap_or(NONE)
}

//! What is loaded for an order, a cancel and a sweep at each stage of the [pipeline](crate::pipeline).

use tidewater_types::{Key, Order, SenderId};

use super::levels::level_id;
use super::order::{OrderId, Resting, order_id};
use super::stakes::StakeId;
use super::{Books, Trading};
use crate::access::Access;
use crate::accounts::Accounts;
use crate::incoming::Incoming;
use crate::keys::Keys;
use crate::markets::Markets;
use crate::pipeline::{GAP, Prefetch, STAGES};
use crate::store::{Cell, Keyed, NONE, Sighting, Slab, Slot};

/// Resting orders that are loaded for a take, by stage. The takes between a stage and the next use some up.
const MAKERS: [usize; STAGES] = [0, 6, 4, 3];

/// What one stage leaves for the next.
#[derive(Clone, Copy)]
pub struct Notes {
    /// The order that a cancel or a replace names, or that is being swept.
    pub named: Sighting,
    stake: Sighting,
    level: Sighting,
    /// The account must be appraised, its authority checked, or the order's key has a row already.
    is_stale: bool,
    is_new: bool,
    pub is_known: bool,
}

impl Default for Notes {
    fn default() -> Self {
        Self {
            named: Sighting::NONE,
            stake: Sighting::NONE,
            level: Sighting::NONE,
            is_stale: false,
            is_new: false,
            is_known: false,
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

impl Books {
    /// Its row is on its way. `step` is 0 and then 1.
    #[inline(always)]
    pub(super) fn prefetch_removal(&self, accounts: &Accounts, order: &Resting, step: usize) {
        if step == 0 {
            self.levels.prefetch_removal(order);
            self.stakes.slab.prefetch_row(order.stake());
            self.stakes.prefetch_counts(order.account, order.sender);
            accounts.positions().prefetch_row(order.position());
            accounts.prefetch_margin(order.account);
        } else if let Some(stake) = self.stakes.slab.get(order.stake()) {
            stake.orders.prefetch(order.location.cell);
        }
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

    /// Loads what is read for a stake that is new, or whose authority must be checked again.
    #[inline(never)]
    fn prefetch_grant(
        &self,
        access: &Access,
        accounts: &Accounts,
        sender: SenderId,
        &Order { account, market, .. }: &Order,
        stage: usize,
    ) {
        let (grants, positions) = (&access.grants().table, accounts.positions());
        let hashes = (look_up(grants, (account, sender)), look_up(positions, (account, market)));
        self.stakes.scopes.prefetch(account, sender, stage == 3);
        if stage == 2 {
            accounts.prefetch_account(account);
        } else if accounts.owner(account).is_ok() {
            guess(grants, hashes.0);
            guess(positions, hashes.1);
            accounts.prefetch_appraisal(account, 2);
        }
    }

    #[inline(always)]
    pub fn prefetch_cancel(
        &self,
        (keys, accounts): (&Keys, &Accounts),
        sender: SenderId,
        old: Key,
        stage: usize,
        Sighting { slot: order, hash }: &mut Sighting,
    ) {
        match stage {
            0 => *hash = look_up(&self.orders, order_id(sender, old)),
            1 => *order = guess(&self.orders, *hash),
            2 => {
                if let Some(resting) = self.orders.get(*order) {
                    return self.prefetch_removal(accounts, resting, 0);
                }
                // An order that is not resting is looked for among the keys.
                *order = NONE;
                keys.prefetch(sender, old);
            }
            _ if *order == NONE => _ = keys.prefetch_row(sender, old),
            _ => _ = self.orders.get(*order).inspect(|it| self.prefetch_removal(accounts, it, 1)),
        }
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

    #[inline(always)]
    pub fn prefetch_order(
        self,
        &Incoming { name, terms: order, .. }: &Incoming,
        stage: usize,
        Notes { stake, level, is_stale, is_new, .. }: &mut Notes,
    ) {
        if stage == 1 {
            *is_stale = self.accounts.is_stale(self.markets, order.account);
        }
        if stage > 0 && *is_stale {
            self.accounts.prefetch_appraisal(order.account, stage);
        }
        match stage {
            0 => {
                stake.hash = look_up(&self.books.stakes.slab, (order.account, name.sender, order.market));
                level.hash =
                    look_up(&self.books.levels.slab, level_id(order.market, order.side, order.price));
                self.books.stakes.prefetch_counts(order.account, name.sender);
                self.accounts.prefetch_margin(order.account);
            }
            1 => {
                (stake.slot, level.slot) =
                    (guess(&self.books.stakes.slab, stake.hash), guess(&self.books.levels.slab, level.hash));
            }
            2 => {
                self.prefetch_position(stake.slot);
                let found = self.books.stakes.slab.get(stake.slot);
                *is_new = !found.is_some_and(|it| it.is_authorised_at(self.access.grants().version()));
                found.inspect(|it| it.orders.prefetch(Cell::default()));
                self.books.orders.prefetch_free(2 * GAP);
            }
            _ => {
                self.books.orders.prefetch_insertion(order_id(name.sender, name.key));
                if let Some(level) = self.books.levels.slab.get(level.slot) {
                    self.books.levels.queues.prefetch_end(level.orders);
                }
            }
        }
        if stage >= 2 && *is_new {
            self.books.prefetch_grant(self.access, self.accounts, name.sender, order, stage);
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

    /// Loads what fills would change, for the taker and for the front of the book.
    #[inline(always)]
    pub fn prefetch_take(self, order: &Order, stage: usize, Notes { stake, .. }: &Notes) {
        if stage == 0 || self.markets.get(order.market).is_err() {
            return;
        }
        if stage == 2
            && let Some(stake) = self.books.stakes.slab.get(stake.slot)
        {
            self.accounts.prefetch_account(stake.account);
        }
        for slot in
            self.books.levels.orders(order.market, order.side.opposite(), order.price).take(MAKERS[stage])
        {
            if stage == 1 {
                self.books.orders.prefetch_row(slot);
                continue;
            }
            let maker = &self.books.orders[slot];
            if stage == 2 {
                self.books.prefetch_removal(self.accounts, maker, 0);
                self.accounts.prefetch_account(maker.account);
            } else {
                self.books.prefetch_removal(self.accounts, maker, 1);
                look_up(&self.books.orders, maker.id());
            }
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
            2 => {
                _ = trading
                    .books
                    .stakes
                    .slab
                    .get(stake.slot)
                    .inspect(|it| it.orders.prefetch(Cell::default()))
            }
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
            _ => books.prefetch_removal(accounts, &books.orders[*self], stage - 2),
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
fn look_up<T: Keyed>(slab: &Slab<T>, id: T::Id) -> u32 {
    let hash = slab.hash(id);
    slab.prefetch_index(hash);
    hash
}

/// Starts loading the row that the cell points to, and returns its slot or `NONE`.
#[inline(always)]
fn guess<T: Keyed>(slab: &Slab<T>, hash: u32) -> Slot {
    slab.guess(hash).inspect(|&slot| slab.prefetch_row(slot)).unwrap_or(NONE)
}

//! What is loaded for an order, a cancel and a sweep at each stage of the [pipeline](crate::pipeline).

use tidewater_types::block::OrderRef;
use tidewater_types::cache::prefetch_all;
use tidewater_types::{AccountId, Key, MarketId, Order, SenderId, TimeInForce};

use super::levels::{LevelId, level_id};
use super::order::{Resting, order_id};
use super::order_groups::OrderGroupId;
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
    order_group: Sighting,
    level: Sighting,
    /// Of the message's own name, or 0.
    pub hash: u32,
    /// The account must be appraised.
    is_stale: bool,
    /// It will most likely need its order group.
    is_netted: bool,
    /// Its sender's authority must be looked up.
    has_grant: bool,
    /// Its position will be read, since its market has tiers.
    has_tiers: bool,
}

impl Default for Notes {
    fn default() -> Self {
        Self {
            named: Sighting::NONE,
            order_group: Sighting::NONE,
            level: Sighting::NONE,
            is_stale: false,
            hash: 0,
            is_netted: false,
            has_grant: false,
            has_tiers: false,
        }
    }
}

/// Where an order's order group and level were found.
#[derive(Clone, Copy)]
pub struct Guesses {
    pub order_group: Slot,
    pub level: Slot,
    /// Of its name, or 0.
    pub hash: u32,
}

impl Guesses {
    pub const NONE: Self = Self { order_group: NONE, level: NONE, hash: 0 };

    #[inline(always)]
    pub fn of(notes: &Notes) -> Self {
        Self { order_group: notes.order_group.slot, level: notes.level.slot, hash: notes.hash }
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
    may_take: bool,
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
            may_take: order.time_in_force != TimeInForce::PostOnly,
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
            self.order_groups.prefetch_counts(order.account, order.sender);
            if let Some(basket) = order.basket() {
                self.order_groups.baskets.prefetch_start(basket);
            } else if let Some(position) = order.position() {
                self.order_groups.slab.prefetch_row(order.order_group());
                accounts.positions().prefetch_row(position);
                accounts.prefetch_margin(order.account);
            }
            if order.is_noted() {
                self.notes.prefetch_index(self.notes.hash(order.name()));
            }
        } else if order.location.cell.is_linked()
            && let Some(order_group) = self.order_groups.slab.get(order.order_group())
        {
            order_group.prefetch(order.location.cell);
        }
        order.location.cell.is_linked()
    }

    /// Starts loading the cell of the index in which an order with this hash is looked for.
    #[inline(always)]
    pub fn prefetch_name(&self, hash: u32) {
        self.orders.prefetch_index(hash);
    }

    /// Waits for that cell. A processor may drop a prefetch, and new orders would then wait for their cells one after another.
    #[inline(always)]
    pub fn fetch_name(&self, hash: u32) {
        self.orders.fetch_index(hash);
    }

    /// A guess at that order's slot, once that cell has been loaded.
    #[inline(always)]
    pub fn glance(&self, hash: u32) -> Slot {
        self.orders.glance(hash)
    }

    #[inline(always)]
    pub fn prefetch_row(&self, slot: Slot) {
        self.orders.prefetch_row(slot);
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
                orders.prefetch_index(*hash);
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

    /// Says whether [`prefetch_unusual`](Self::prefetch_unusual) has anything to load in this stage, which it has not before stage 1.
    #[inline(always)]
    pub fn prefetch_order(
        self,
        order @ &Placing { account, sender, market, .. }: &Placing,
        stage: usize,
        Notes { level, is_stale, is_netted, has_grant, has_tiers, .. }: &mut Notes,
    ) -> bool {
        let Books { order_groups, levels, orders, .. } = self.books;
        match stage {
            0 => {
                if order.may_rest {
                    level.hash = look_up(&levels.slab, order.level);
                }
                order_groups.prefetch_counts(account, sender);
                self.accounts.prefetch_margin(account);
                self.markets.prefetch(market);
                self.access.grants().prefetch_unrestricted(account);
            }
            1 => {
                order_groups.baskets.prefetch_row(order_groups.basket_slot(account));
                level.slot = if order.may_rest { levels.slab.glance(level.hash) } else { NONE };
                levels.slab.prefetch_row(level.slot);
                *is_stale = self.accounts.is_stale(self.markets, account);
                *is_netted = order_groups.is_netting(account) & order.may_rest;
                *has_grant = !self.access.grants().is_surely_unrestricted(account, sender);
                *has_tiers =
                    usize::from(market.0) < self.markets.len() && self.markets.terms(market).has_tiers();
            }
            2 if order.may_rest => {
                orders.prefetch_insertion_at(order.hash);
                orders.prefetch_free(order.ahead);
                levels.prefetch_sides(market);
                order_groups.basket_of(account).inspect(|basket| basket.orders.prefetch_insertion());
                levels.slab.get(level.slot).inspect(|level| levels.queues.prefetch_end(level.orders));
            }
            _ => {}
        }
        *is_stale | *is_netted | *has_grant | *has_tiers | order.may_take
    }

    /// Follows [`prefetch_order`](Self::prefetch_order) in stages 1 to 3.
    #[inline(never)]
    pub fn prefetch_unusual(self, order: &Placing, stage: usize, notes: &mut Notes) {
        let (&Placing { account, sender, market, .. }, Books { order_groups, .. }) = (order, self.books);
        // A loss limit goes by the exact equity.
        if notes.is_stale || order.may_take && self.access.grants().losses().is_watched(account) {
            self.accounts.prefetch_appraisal(account, stage);
        }
        if order.may_take && stage < 3 {
            self.accounts.prefetch_position(account, market, stage - 1);
            self.access.grants().losses().prefetch_on(account, stage - 1);
        }
        if notes.has_tiers && stage > 1 {
            self.prefetch_lots(order, stage - 2);
        }
        if notes.has_grant {
            self.prefetch_grant(order, stage);
        }
        let (id, order_group) = ((account, sender, market), &mut notes.order_group);
        match stage {
            _ if !notes.is_netted => {}
            1 => order_group.hash = look_up(&order_groups.slab, id),
            2 => {
                order_group.slot = guess(&order_groups.slab, order_group.hash);
                if order_group.slot == NONE {
                    order_groups.prefetch_opening(self.accounts, id, 0);
                }
            }
            _ => match order_groups.slab.get(order_group.slot) {
                Some(order_group) => {
                    self.accounts.positions().prefetch_row(order_group.position);
                    order_group.prefetch_insertion();
                }
                None => order_groups.prefetch_opening(self.accounts, id, 1),
            },
        }
    }

    /// For a mass quote: the orders that it may remove, and those that it places.
    pub fn prefetch_quotes<'a>(
        self,
        sender: SenderId,
        olds: impl Iterator<Item = &'a Resting>,
        news: impl Iterator<Item = (Key, Order)>,
    ) {
        let placing = |(ahead, (key, order))| {
            let hash = self.books.orders.hash(order_id(sender, key));
            (Placing::new(sender, &order, hash, ahead), Notes::default())
        };
        let mut news = Vec::from_iter(news.enumerate().map(placing));
        for old in olds {
            look_up(&self.books.orders, old.id());
            self.books.prefetch_removal(self.accounts, old, 0);
        }
        for stage in 0..3 {
            news.iter_mut().for_each(|(order, notes)| _ = self.prefetch_order(order, stage, notes));
        }
    }

    /// With what its limits are checked against.
    #[inline(always)]
    fn prefetch_grant(self, order @ &Placing { account, sender, .. }: &Placing, stage: usize) {
        let grants = &self.access.grants().table;
        match stage {
            1 => self.prefetch_grant_of(sender, account, 1),
            2 if guess(grants, grants.hash((account, sender))) != NONE => self.prefetch_lots(order, 0),
            2 => {}
            _ => {
                let grant = grants.get(grants.glance(grants.hash((account, sender))));
                if let Some(limits) = grant.and_then(|it| it.terms.as_ref()?.limits.as_deref()) {
                    prefetch_all(limits);
                    self.prefetch_lots(order, 1);
                }
            }
        }
    }

    /// What [`Books::lots_held_and_open`] reads, in steps 0 and 1.
    #[inline(always)]
    fn prefetch_lots(self, &Placing { account, market, .. }: &Placing, step: usize) {
        let positions = self.accounts.positions();
        if step == 0 {
            look_up(positions, (account, market));
        } else {
            positions.prefetch_row(positions.glance(positions.hash((account, market))));
            self.books.order_groups.basket_of(account).inspect(|basket| basket.orders.prefetch_all());
        }
    }

    /// Starts loading what a check of authority reads, in steps 0 and 1.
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
pub struct Restored(pub Resting);

impl Prefetch<Trading<'_>> for Restored {
    type Notes = Notes;

    #[inline(always)]
    fn prefetch(
        &self,
        Trading { markets, accounts, access, books, .. }: &Trading,
        stage: usize,
        notes: &mut Notes,
    ) {
        let (loader, &Resting { account, sender, market, side, price, .. }) =
            (Loader { markets, accounts, access, books }, &self.0);
        if stage == 0 {
            *notes = Notes { hash: books.orders.hash(self.0.id()), ..Notes::default() };
        }
        let (level, hash) = (level_id(market, side, price), notes.hash);
        let order =
            Placing { account, sender, market, level, hash, may_rest: true, may_take: false, ahead: 0 };
        loader.prefetch_order(&order, stage, notes);
        if stage > 0 && notes.is_netted {
            // Nothing about it is checked.
            (notes.is_stale, notes.has_grant, notes.has_tiers) = (false, false, false);
            loader.prefetch_unusual(&order, stage, notes);
        }
    }
}

/// Orders that are being netted, and share an order group.
pub struct Netted<'a>(pub &'a [(Slot, Resting)]);

impl Prefetch<Trading<'_>> for Netted<'_> {
    type Notes = Sighting;

    #[inline(always)]
    fn prefetch(&self, Trading { accounts, books, .. }: &Trading, stage: usize, order_group: &mut Sighting) {
        let (Books { order_groups, .. }, (_, order)) = (&**books, &self.0[0]);
        match stage {
            0 => {
                order_group.hash = look_up(&order_groups.slab, order.order_group_id());
                order_groups.prefetch_counts(order.account, order.sender);
                order_groups.prefetch_opening(accounts, order.order_group_id(), 0);
                accounts.prefetch_margin(order.account);
            }
            1 => {
                order_group.slot = guess(&order_groups.slab, order_group.hash);
                order_groups.prefetch_opening(accounts, order.order_group_id(), 1);
            }
            2 => _ = order_groups.slab.get(order_group.slot).inspect(|it| it.prefetch_insertion()),
            _ => {}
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

/// An order group that a sweep kills. It has just been read.
impl Prefetch<Trading<'_>> for (OrderGroupId, Slot) {
    type Notes = ();

    #[inline(always)]
    fn prefetch(&self, Trading { books, accounts, .. }: &Trading, stage: usize, _: &mut ()) {
        let &(id @ (account, ..), slot) = self;
        if stage == 0 {
            books.order_groups.slab.prefetch_row(slot);
            look_up(&books.order_groups.slab, id);
            accounts.prefetch_margin(account);
        } else if stage == 2 {
            match &books.order_groups.slab[slot] {
                order_group if order_group.is_of_basket() => {
                    _ = look_up(&books.order_groups.baskets, account)
                }
                order_group => accounts.positions().prefetch_row(order_group.position),
            }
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

//! Loads the resting orders that some takes will meet, and all that their fills will change.
//!
//! The takes of one book are added up, so its front is walked once, and as far as they will reach together.

use tidewater_types::{MarketId, Order, Side, TimeInForce};

use super::prefetch::{Loader, guess, look_up};
use crate::markets::reaches;
use crate::store::{Keyed, Slot};

/// The sizes of orders are known only once they are loaded. So that is done for so many a take, and as many again a book.
const ORDERS_PER_TAKE: usize = 2;

/// What is wanted of one side of a book.
struct Demand {
    book: (MarketId, Side),
    lots: u64,
    /// How many of its orders are loaded.
    orders: usize,
}

pub struct Makers<'a> {
    loader: Loader<'a>,
    demands: Vec<Demand>,
    /// Those of each demand in turn, and from step 3 only those that will be met.
    orders: Vec<Slot>,
}

impl<'a> Makers<'a> {
    pub fn for_takes<'t>(loader: Loader<'a>, takes: impl Iterator<Item = &'t Order>) -> Self {
        let Loader { markets, books, .. } = loader;
        let demand = |&Order { market, side, price, size, time_in_force, .. }: &Order| {
            markets.prefetch_whole(market);
            let best = books.levels.best(market, side.opposite())?;
            (time_in_force == TimeInForce::Market || reaches(side, price, best)).then(|| Demand {
                book: (market, side.opposite()),
                lots: size.0.into(),
                orders: ORDERS_PER_TAKE,
            })
        };
        let listed = takes.filter(|order| usize::from(order.market.0) < markets.len());
        let mut demands = Vec::from_iter(listed.filter_map(demand));
        demands.sort_unstable_by_key(|&Demand { book: (market, side), .. }| (market, side as u8));
        demands.dedup_by(|later, first| {
            if later.book == first.book {
                (first.lots, first.orders) = (first.lots + later.lots, first.orders + later.orders);
            }
            later.book == first.book
        });
        demands.iter().for_each(|it| books.levels.prefetch_front(it.book, 0));
        Self { loader, demands, orders: Vec::new() }
    }

    /// Each of the steps 0 to 4 loads what the next one reads.
    pub fn prefetch(&mut self, step: usize) {
        let Self { loader: Loader { books, accounts, access, .. }, demands, orders } = self;
        match step {
            0 | 1 => demands.iter().for_each(|it| books.levels.prefetch_front(it.book, step + 1)),
            2 => {
                for demand in demands {
                    let ((market, side), before) = (demand.book, orders.len());
                    orders.extend(books.levels.orders(market, side).take(demand.orders + ORDERS_PER_TAKE));
                    demand.orders = orders.len() - before;
                    books.levels.prefetch_unsorted(&books.orders, demand.book);
                }
                orders.iter().for_each(|&slot| books.orders.prefetch_row(slot));
            }
            3 => {
                let (loaded, mut from) = (std::mem::take(orders), 0);
                for &mut Demand { mut lots, orders: count, .. } in demands {
                    for &slot in loaded[from..][..count].iter() {
                        if lots == 0 {
                            break;
                        }
                        lots = lots.saturating_sub(books.orders[slot].remaining.0.into());
                        orders.push(slot);
                    }
                    from += count;
                }
                for maker in orders.iter().map(|&slot| &books.orders[slot]) {
                    books.prefetch_removal(accounts, maker, 0);
                    accounts.prefetch_account(maker.account);
                    if let Some(basket) = maker.basket() {
                        books.order_groups.baskets.prefetch_row(basket);
                        accounts.prefetch_position(maker.account, maker.market, 0);
                    }
                    access.grants().losses().prefetch_on(maker.account, 0);
                    look_up(&books.orders, maker.id());
                    books.notes.prefetch_insertion(maker.name());
                }
            }
            _ => {
                for maker in orders.iter().map(|&slot| &books.orders[slot]) {
                    books.prefetch_removal(accounts, maker, 1);
                    if let Some(basket) = maker.basket() {
                        // Most takes leave a part of their last maker's order.
                        books.order_groups.baskets[basket].orders.prefetch(maker.location.cell);
                        accounts.prefetch_position(maker.account, maker.market, 1);
                    }
                    if access.grants().losses().is_watched(maker.account) {
                        access.grants().losses().prefetch_on(maker.account, 1);
                        accounts.prefetch_appraisal(maker.account, 2);
                    }
                    if maker.is_noted() {
                        guess(&books.notes, books.notes.hash(maker.name()));
                    }
                }
            }
        }
    }
}

//! Keeps quotes clear of the orders that a price jump left behind.
//!
//! After a jump up, asks at the old price stay on the book, and a post-only bid near the new one is
//! rejected. A real maker would bid below them until they are gone. So each rejection moves later quotes
//! on that side further back, and now and then one quote tries the reference price again. No message is
//! added or left out: only prices change.

use tidewater_types::{MarketId, Micros, Order, Price, Side};

const FIRST_STEP_TICKS: u32 = 16;
const TRY_AGAIN_US: Micros = 250_000;

/// What one thread's senders know of each side of each book, as if they all watched it.
#[derive(Default)]
pub(super) struct Requoter(Vec<Option<Retreat>>);

#[derive(Clone, Copy)]
struct Retreat {
    /// Quotes are priced behind this, in place of the reference price.
    base: Price,
    step_ticks: u32,
    try_again_us: Option<Micros>,
}

impl Requoter {
    /// The price that a quote due now stays behind.
    #[inline]
    pub fn base(&mut self, market: MarketId, side: Side, reference: Price, now_us: Micros) -> Price {
        match self.retreat(market, side) {
            Some(retreat) if is_ahead(side, reference, retreat.base) => {
                let try_again_us = retreat.try_again_us.get_or_insert(now_us + TRY_AGAIN_US);
                if now_us < *try_again_us {
                    return retreat.base;
                }
                *try_again_us = now_us + TRY_AGAIN_US;
                reference
            }
            _ => reference,
        }
    }

    /// This quote would have taken liquidity.
    pub fn crossed(&mut self, quote: &Order) {
        let retreat = self.retreat(quote.market, quote.side);
        let step_ticks = match *retreat {
            None => FIRST_STEP_TICKS,
            // It was priced before the last step, or was a try at the reference price.
            Some(Retreat { base, .. }) if is_ahead(quote.side, quote.price, base) => return,
            Some(Retreat { step_ticks, .. }) => step_ticks.saturating_mul(2),
        };
        let base = match quote.side {
            Side::Buy => quote.price.0.saturating_sub(step_ticks).max(quote.price.0 / 2),
            Side::Sell => quote.price.0.saturating_add(step_ticks),
        };
        *retreat = Some(Retreat { base: Price(base), step_ticks, try_again_us: None });
    }

    #[inline]
    pub fn rested(&mut self, order: &Order) {
        self.retreat(order.market, order.side).take_if(|it| is_ahead(order.side, order.price, it.base));
    }

    #[inline]
    fn retreat(&mut self, market: MarketId, side: Side) -> &mut Option<Retreat> {
        let place = 2 * usize::from(market.0) + side as usize;
        if place >= self.0.len() {
            self.0.resize(place + 1, None);
        }
        &mut self.0[place]
    }
}

/// Whether `price` is nearer to the other side of the book than `other` is.
#[inline]
fn is_ahead(side: Side, price: Price, other: Price) -> bool {
    if side == Side::Buy { price > other } else { price < other }
}

#[cfg(test)]
mod tests {
    use tidewater_types::{AccountId, Size, TimeInForce};

    use super::*;

    /// Quotes one tick behind its base every millisecond, against a book whose other side starts at
    /// `best`. Returns the prices that rested.
    fn quote(requoter: &mut Requoter, side: Side, best: Price, ms: std::ops::Range<u64>) -> Vec<Price> {
        let (market, reference) = (MarketId(3), Price(100_000));
        let mut rested = Vec::new();
        for now_ms in ms {
            let base = requoter.base(market, side, reference, now_ms * 1000);
            let order = Order {
                account: AccountId(0),
                market,
                side,
                time_in_force: TimeInForce::PostOnly,
                reduce_only: false,
                self_trade: Default::default(),
                price: Price(base.0.saturating_add_signed(-side.sign() as i32)),
                size: Size(1),
            };
            if is_ahead(side, best, order.price) {
                requoter.rested(&order);
                rested.push(order.price);
            } else {
                requoter.crossed(&order);
            }
        }
        rested
    }

    #[test]
    fn quotes_step_behind_what_a_jump_left_and_return_once_it_is_gone() {
        for (side, left, clear, usual) in
            [(Side::Buy, 99_700, 100_001, 99_999), (Side::Sell, 100_300, 99_999, 100_001)]
        {
            let mut requoter = Requoter::default();
            let rested = quote(&mut requoter, side, Price(left), 0..1000);
            assert!(rested.len() >= 990, "{}", rested.len());
            assert!(rested.iter().all(|price| price.0.abs_diff(left) < 300));
            assert_eq!(quote(&mut requoter, side, Price(clear), 1000..1300)[260..], [Price(usual); 40]);
        }
    }
}

//! A market in which nobody can trade is *frozen*: it is not settled, whatever its mark does.
//!
//! Deficits are measured with such markets at their settled values, and the whole halt is one jump when it ends. So no
//! price in between decides who bears a deficit. The mark only holds money back, and gets positions elsewhere closed sooner.

use tidewater_types::{AccountId, Price, Side};

use crate::Engine;
use crate::account::Standing;
use crate::doubt::Basis;
use crate::ledger::Ledger;
use crate::limits::MAX_LOT_VALUE;
use crate::market::{BILLION, Market, Markets};

impl Market {
    #[inline]
    pub fn is_frozen(&self) -> bool {
        matches!(self.basis, Basis::Frozen(_))
    }

    /// What a lot held on `side` has gained by the mark of a frozen market, rounded up. Otherwise 0.
    #[inline]
    pub fn frozen_gain(&self, side: Side) -> i128 {
        if self.is_frozen() {
            -(-i128::from(side.sign()) * self.unsettled_move()).div_euclid(BILLION)
        } else {
            0
        }
    }

    /// The mark, or the price nearest below a frozen market's settled value.
    pub fn firm_price(&self) -> Price {
        let Basis::Frozen(billionths) = self.basis else { return self.mark };
        let most = (MAX_LOT_VALUE / i128::from(self.tick_value)).min(u32::MAX.into());
        Price((billionths / BILLION / i128::from(self.tick_value)).clamp(1, most) as u32)
    }
}

/// What an account has gained and lost by the marks of frozen markets. Neither is negative.
#[derive(Clone, Copy, Default)]
pub struct Swing {
    pub gains: i128,
    pub losses: i128,
}

impl Swing {
    /// The `standing` by which its account is liquidated. Its equity is the lesser of two: that at the marks, and that with
    /// frozen markets at their settled values.
    pub fn at_worst(self, standing: Standing) -> Standing {
        Standing { equity: standing.equity - (self.gains - self.losses).max(0), ..standing }
    }
}

impl Ledger {
    pub fn swing(&self, markets: &Markets, account: AccountId) -> Swing {
        let mut swing = Swing::default();
        if markets.any_frozen() {
            for (_, position) in self.open_positions(account) {
                let side = position.closing_side().opposite();
                let gain = i128::from(position.lots.abs()) * markets[position.market].frozen_gain(side);
                (swing.gains, swing.losses) = (swing.gains + gain.max(0), swing.losses - gain.min(0));
            }
        }
        swing
    }
}

impl Engine {
    /// Comes after a block's prices, and before anything that they could move.
    pub(crate) fn freeze_markets(&mut self) {
        for id in self.markets.ids() {
            let market = &self.markets[id];
            let (Basis::Settled(value) | Basis::Frozen(value)) = market.basis;
            let is_open = self.is_matching() && (market.delisted || market.check_trading(self.now).is_ok());
            let is_frozen = !is_open && self.ledger.risk_index.open_interest(id) > 0;
            if is_frozen != market.is_frozen() {
                let basis = if is_frozen { Basis::Frozen(value) } else { Basis::Settled(value) };
                self.markets.change(id, |market| market.basis = basis);
            }
        }
    }

    /// With frozen markets at their settled values, the others at their marks, and all funding paid.
    pub(crate) fn frozen_equity(&self, account: AccountId) -> i128 {
        self.settled_equity(account, |_| false)
    }

    pub(crate) fn holds_frozen(&self, account: AccountId) -> bool {
        self.markets.any_frozen()
            && self.ledger.open_positions(account).any(|(_, it)| self.markets[it.market].is_frozen())
    }
}

//! An isolated position bears its own losses, and gets margin only as it opens lots or its trader asks.

use crate::findings::Findings;
use crate::marks::Mark;
use crate::money::Ledgers;
use crate::wire::*;

struct Pool {
    leverage: Money,
    margin: Money,
    /// The most that its last fill may bring from cross margin.
    allowance: Money,
}

#[derive(Default)]
pub struct Isolated {
    pools: Table<(AccountId, MarketId), Pool>,
    /// By account: the market of its last fill, for which any penalty is.
    last_markets: Table<AccountId, MarketId>,
    /// By account: its last change of balance, and whether an isolated position must bear that.
    unborne: Table<AccountId, (Money, bool)>,
    /// A gain of margin that only the next message can justify.
    unasked: Option<MarginMove>,
}

impl Isolated {
    pub fn choose(&mut self, choice: &LeverageChoice, money: &Ledgers, found: &mut Findings) {
        let position = (choice.account, choice.market);
        let may = self.pools.contains_key(&position) == choice.isolated
            || money.position(position.0, position.1) == 0;
        found.require(may, "isolated", || format!("{choice:?} changed the mode of a position"));
        let margin = self.pools.remove(&position).map_or(0, |it| it.margin);
        if choice.isolated {
            self.pools.insert(
                position,
                Pool { leverage: choice.leverage.unwrap_or(1).into(), margin, allowance: 0 },
            );
        }
    }

    pub fn has(&self, order: &Order) -> bool {
        self.pools.contains_key(&(order.account, order.market))
    }

    pub fn fill(&mut self, party: &Party, fill: &Fill, opened: i64, mark: &Mark, found: &mut Findings) {
        self.last_markets.insert(party.account, fill.market);
        let Some(pool) = self.pools.get_mut(&(party.account, fill.market)) else { return };
        let spread = Money::from(mark.most.max(fill.price) - mark.least.min(fill.price)) * mark.tick_value;
        let initial = Money::from(mark.most) * mark.tick_value / pool.leverage
            + 1
            + Money::from(mark.last_move) * mark.tick_value;
        // The spread bounds both the loss against the mark, and what is held back for a pending price.
        pool.allowance =
            if opened > 0 { Money::from(opened) * (initial + 2 * spread) + party.fee.max(0) } else { 0 };
        found.count("isolated fills", true);
        found.count("isolated fills that were forced", party.order.is_none());
    }

    pub fn book(&mut self, change: &BalanceChange, found: &mut Findings) {
        let market = match &change.cause {
            Cause::Fill { market, .. } | Cause::Funding { market, .. } => Some(market),
            Cause::Penalty => self.last_markets.get(&change.account),
            _ => None,
        };
        let is_isolated = market.is_some_and(|it| self.pools.contains_key(&(change.account, *it)));
        if let Some(before) = self.unborne.insert(change.account, (change.amount, is_isolated)) {
            require_borne(change.account, before, found);
        }
    }

    pub fn change(&mut self, change: &MarginChange, found: &mut Findings) {
        self.asked(None, found);
        let &MarginChange { account, market, moved, margin } = change;
        let Some(pool) = self.pools.get_mut(&(account, market)) else {
            return found.require(false, "isolated", || format!("{change:?} is of a cross position"));
        };
        let own = margin - pool.margin - moved;
        let is_booked = own == 0 || self.unborne.remove(&account).is_some_and(|it| it.0 == own);
        found.require(is_booked, "isolated", || format!("{change:?} follows a margin of {}", pool.margin));
        if moved > pool.allowance {
            self.unasked = Some(MarginMove { account, market, amount: moved });
        }
        (pool.margin, pool.allowance) = (margin, 0);
    }

    pub fn asked(&mut self, request: Option<&MarginMove>, found: &mut Findings) {
        found.count("moves of margin", request.is_some());
        if let Some(gain) = self.unasked.take() {
            found.require(request == Some(&gain), "isolated", || format!("nobody asked for {gain:?}"));
        }
    }

    pub fn seal(&mut self, money: &Ledgers, found: &mut Findings) {
        self.asked(None, found);
        self.unborne.drain().for_each(|(account, change)| require_borne(account, change, found));
        for (&(account, market), pool) in &self.pools {
            found.require(pool.margin == 0 || money.position(account, market) != 0, "isolated", || {
                format!("account {account} keeps {} for no position in market {market}", pool.margin)
            });
        }
    }
}

fn require_borne(account: AccountId, (amount, is_isolated): (Money, bool), found: &mut Findings) {
    found.require(!is_isolated || amount >= 0, "isolated", || {
        format!("account {account}'s cross margin bore {amount}")
    });
}

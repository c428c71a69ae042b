//! Closes the positions of pools below maintenance margin: on the book, or else by deleveraging.

mod crowds;
mod dealing;
mod deleveraging;
mod returns;
mod waits;

use std::collections::{BTreeMap, BTreeSet};

use tidewater_policy::planted::Mistake;
use tidewater_types::action::SelfTrade;
use tidewater_types::block::Removal;
use tidewater_types::{AccountId, MarketId, Side};

use self::crowds::Crowd;
use self::dealing::Dealer;
pub use self::deleveraging::part_of;
pub use self::returns::CutAccounts;
use super::RiskPass;
use crate::accounts::{Pool, Standing};
use crate::books::Taker;
use crate::limits::{LIQUIDATION_OVERRUN, MAX_MATCHES, MESSAGES_PER_STEP, SHORT_TURN_FILLS, SMALL_SWEEP};
use crate::scope::Scope;
use crate::store::Slot;

/// One pool's turn. It has its own limits, so that neither the book nor the pool's orders can keep
/// deleveraging from it.
struct Turn<'a> {
    pool: Pool,
    most: usize,
    orders_left: usize,
    closings_left: usize,
    /// Those to whom its deficit goes last, since it has [come back](returns), and the steps that they cost.
    spent: Vec<AccountId>,
    search_steps: usize,
    /// Its deficit has come back.
    is_back: bool,
    sequel: &'a mut Sequel,
}

/// The pools that a block will liquidate unless they are sound by their turns, and the steps that it has for that.
pub struct Distressed {
    pools: Vec<Pool>,
    budget: usize,
}

impl Distressed {
    /// Asks by account number. The others wait for a later block.
    pub fn retain(&mut self, mut is_ready: impl FnMut(Pool) -> bool) {
        self.pools.sort_unstable();
        self.pools.retain(|&pool| is_ready(pool));
    }
}

/// What a block's turns share, and leave for later in it.
struct Sequel {
    dealer: Dealer,
    /// The steps that they have taken, and the markets that have had one.
    steps: usize,
    served: BTreeSet<MarketId>,
    /// Pools that were deleveraged against, and have negative equity.
    bankrupted: BTreeSet<Pool>,
    /// Those that were deleveraged while they had profit in doubt.
    unfinished: BTreeSet<Pool>,
    /// The members of the large [closed rings](returns) that turns have found.
    large_rings: BTreeSet<AccountId>,
    crowd: Option<Crowd>,
}

impl<'a> Turn<'a> {
    fn new(pool: Pool, most: usize, sequel: &'a mut Sequel) -> Self {
        Self {
            pool,
            most,
            orders_left: most,
            closings_left: most,
            spent: Vec::new(),
            search_steps: 0,
            is_back: false,
            sequel,
        }
    }

    fn steps(&self) -> usize {
        2 * self.most - self.orders_left - self.closings_left + self.search_steps
    }
}

/// The lots of a position that are to be closed: all but `kept`.
#[derive(Clone, Copy)]
struct Part {
    slot: Slot,
    kept: u64,
}

impl Part {
    fn all(slot: Slot) -> Self {
        Self { slot, kept: 0 }
    }
}

impl RiskPass<'_> {
    /// Finds who is below maintenance margin, and which profit is in doubt. `messages` is how many the block has, whose work
    /// comes first.
    pub fn appraise(&mut self, messages: usize) -> Distressed {
        let budget = self.liquidation_budget(messages);
        self.renew_settling_budget();
        let pools = self.find_distressed(budget).into_iter().map(|rank| rank.1).collect();
        self.settle_markets();
        Distressed { pools, budget }
    }

    /// The markets must just have been settled. `draw` is the seal's.
    pub fn liquidate(&mut self, Distressed { pools, budget }: Distressed, draw: u64) {
        if self.is_liquidating() && !pools.is_empty() {
            let dealer = Dealer::new(draw, self.accounts.bankrupt(), self.bankrupt_lots(&pools));
            let (steps, served, bankrupted, unfinished, large_rings, crowd) = Default::default();
            let mut sequel = Sequel { dealer, steps, served, bankrupted, unfinished, large_rings, crowd };
            self.take_turns_to_close(pools, budget, &mut sequel);
            self.settle_markets();
            self.finish_closing(budget, &mut sequel);
        }
        if self.markets.iter().all(|it| it.winners().is_none()) {
            self.risk.cut = CutAccounts::default();
        }
        self.forget_waits();
        self.tend_pledges();
        self.settle_delisted();
    }

    /// What those of these pools that are bankrupt hold, in each market where they can be closed.
    fn bankrupt_lots(&mut self, pools: &[Pool]) -> BTreeMap<MarketId, u128> {
        let mut lots = BTreeMap::new();
        for &pool in pools {
            if self.worst_standing(pool).equity < 0 {
                for (_, it) in
                    self.accounts.positions_in(pool).filter(|(_, it)| self.liquidates_in(it.market))
                {
                    *lots.entry(it.market).or_default() += u128::from(it.lots.unsigned_abs());
                }
            }
        }
        lots
    }

    /// Of the bankrupt, those with no profit in doubt go first: what they pay may let others pay the rest.
    fn take_turns_to_close(&mut self, mut pools: Vec<Pool>, budget: usize, sequel: &mut Sequel) {
        pools.sort_by_cached_key(|&pool| {
            let ratio = self.worst_standing(pool).ratio_ppm();
            (ratio >= 0, ratio < 0 && self.has_doubt(pool), ratio, pool)
        });
        let bankrupt = Vec::from_iter(pools.extract_if(.., |&mut it| self.worst_standing(it).equity < 0));
        if !bankrupt.is_empty() {
            self.give_turns(bankrupt, budget, sequel);
            self.settle_before(&mut pools);
        }
        self.give_turns(pools, budget, sequel);
    }

    /// Lets the `solvent` pools trade with the winners of the markets whose deficits are now made up. One with a stop there waits
    /// for the next block, since that stop could not trade with them either.
    fn settle_before(&mut self, solvent: &mut Vec<Pool>) {
        if !solvent.is_empty() {
            let mut freed =
                BTreeSet::from_iter(self.markets.ids().filter(|&id| self.markets[id].is_unsettled));
            self.settle_markets();
            freed.retain(|&id| !self.markets[id].is_unsettled);
            solvent.retain(|&pool| {
                let stops = self.trading().reached_stops(pool);
                let mut stops = stops.into_iter().filter_map(|(name, _)| self.books.stops().get(name));
                !stops.any(|it| freed.contains(&it.order.market))
            });
        }
    }

    fn give_turns(&mut self, mut pools: Vec<Pool>, budget: usize, sequel: &mut Sequel) {
        // Those whom deleveraging bankrupts follow in the same block, before their counterparties can leave.
        while self.is_liquidating() && !pools.is_empty() {
            self.gather_crowd(sequel);
            for pool in pools {
                // Past the budget, each market that has had no turn still gets a short one.
                let markets = self.accounts.positions_in(pool).map(|(_, position)| position.market);
                let is_first = markets.filter(|&market| sequel.served.insert(market)).count() > 0;
                if sequel.steps < LIQUIDATION_OVERRUN * budget {
                    sequel.steps += self.liquidate_pool(pool, self.budget(MAX_MATCHES), sequel);
                } else if is_first {
                    self.liquidate_pool(pool, self.budget(SHORT_TURN_FILLS), sequel);
                }
            }
            pools = std::mem::take(&mut sequel.bankrupted).into_iter().collect();
        }
    }

    fn standing(&mut self, pool: Pool) -> Standing {
        self.accounts.standing(self.markets, pool)
    }

    /// See `Swing::at_worst`.
    fn worst_standing(&mut self, pool: Pool) -> Standing {
        self.accounts.swing(self.markets, pool).at_worst(self.standing(pool))
    }

    /// That, without any other profit that is in doubt.
    fn firm_standing(&mut self, pool: Pool) -> Standing {
        let standing = self.worst_standing(pool);
        self.accounts.without_doubt(self.markets, pool, standing, |it| !self.markets[it].is_frozen())
    }

    fn lots_in(&self, part: Part) -> u64 {
        self.accounts.positions()[part.slot].lots.unsigned_abs() - part.kept
    }

    /// Returns the steps taken. Each leaves a sound state, from which a later block goes on.
    fn liquidate_pool(&mut self, pool: Pool, most: usize, sequel: &mut Sequel) -> usize {
        self.ledger().pay_all_funding(pool);
        let open: Vec<Slot> = self.accounts.positions_in(pool).map(|(slot, _)| slot).collect();
        let closable: Vec<Slot> = open
            .iter()
            .copied()
            .filter(|&slot| self.liquidates_in(self.accounts.positions()[slot].market))
            .collect();
        let lots_before = self.accounts.lots_held(pool);
        let mut turn = Turn::new(pool, most, sequel);
        let (standing, mut swept) = (self.worst_standing(pool), 0);
        if standing.slack() < 0 && (open.is_empty() || !closable.is_empty()) && !self.may_have_slipped(pool) {
            for market in self.accounts.markets_of(pool) {
                swept += self
                    .trading()
                    .sweep_all(Scope { market, ..Scope::of_account(pool.account) }, Removal::Liquidation);
            }
            if self.worst_standing(pool).equity >= 0 {
                closable.iter().for_each(|&slot| self.reduce_solvent(&mut turn, slot));
            } else if !self.awaits_pending_prices(pool) {
                self.close_bankrupt(&mut turn, closable);
                if self.accounts.lots_held(pool) == 0 {
                    let deficit = -self.standing(pool).equity;
                    self.ledger().draw_reserve(pool, deficit.max(0));
                }
            }
        }
        self.risk.liquidations += u64::from(self.accounts.lots_held(pool) < lots_before);
        self.ledger().release_margin(pool);
        let positions = self.accounts.review(self.markets, pool);
        positions + swept.min(SMALL_SWEEP as usize) / MESSAGES_PER_STEP + turn.steps()
    }

    /// Each lot may lose its own share of equity, to the book and the penalty together. So the fund never
    /// pays for a bad price on the book, and what is left is no nearer to bankruptcy.
    fn reduce_solvent(&mut self, turn: &mut Turn, slot: Slot) {
        let (before, market) = (self.worst_standing(turn.pool), self.accounts.positions()[slot].market);
        let firm = self.firm_standing(turn.pool);
        // Profit in doubt can neither pay for a bad price nor be handed on to a maker.
        if before.slack() < 0 && firm.equity >= 0 && !self.is_in_doubt(slot) {
            let position = self.accounts.positions()[slot];
            let (maintenance, lots) = (position.lot_maintenance(&self.markets[market]), position.lots.abs());
            let gain = self.accounts.pending_gain(self.markets, turn.pool);
            let (firm, gain) = self.accounts.without_debts(turn.pool, firm, gain);
            let most = firm.most_to_lose_while_pending(gain, &self.markets[market], &position, lots);
            let share = firm.share_of_equity(maintenance).min(most.div_euclid(lots.into()));
            // Winners must stay to share their market's deficit, and their orders must not bar the way.
            let staying = self.markets[market].winners().filter(|_| !Mistake::WinnersLeave.is_planted());
            let closed = self.close_on_book(turn, Part::all(slot), share, staying);
            let left = closed * share + self.worst_standing(turn.pool).equity - before.equity;
            self.ledger().charge_penalty(turn.pool, market, left.min(closed * maintenance / 2));
        }
    }

    /// Offers lots to the book, for at most `loss` a lot against the mark. Returns the lots closed.
    fn close_on_book(&mut self, turn: &mut Turn, part: Part, loss: i128, staying: Option<Side>) -> i128 {
        let position = &self.accounts.positions()[part.slot];
        let (market, side) = (&self.markets[position.market], position.closing_side());
        let ticks = loss.div_euclid(market.tick_value.into());
        let limit = market.worse_by(side, ticks);
        // It may need a better price than there is.
        let ticks_lost = side.sign() * (i64::from(limit.0) - i64::from(market.mark.0));
        if market.delisted || i128::from(ticks_lost) > ticks {
            return 0;
        }
        let taker = Taker {
            account: turn.pool.account,
            position: part.slot,
            order: None,
            is_liquidation: true,
            market: market.id,
            side,
            limit,
            lots: self.lots_in(part),
            self_trade: SelfTrade::CancelResting,
            staying,
        };
        let mut trading = self.trading();
        let reach = trading.plan(&taker, turn.orders_left, usize::MAX, None);
        trading.carry_out(&taker);
        trading.follow_trades();
        turn.orders_left -= reach.orders_met;
        reach.lots.into()
    }
}

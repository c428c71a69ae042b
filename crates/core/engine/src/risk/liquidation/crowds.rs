//! Deficits that [come back](super::returns) among so many accounts that no turn can read them all.
//!
//! The spent accounts are then found once in a block. Those that have won as many lots as they have lost, in each market where they
//! have lost, are a ring. It closes against itself at the settled values, which costs nobody else anything. The others' deficits go
//! first to the *outsiders*: the winners that were not spent.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::{AccountId, MarketId};

use super::{Part, Sequel, Turn};
use crate::accounts::closable;
use crate::limits::{CROWD, MAX_CROWD_POSITIONS};
use crate::risk::RiskPass;
use crate::risk::forced::ForcedPrice;
use crate::store::{Slot, Tally};

#[derive(Default)]
pub(super) struct Crowd {
    /// The spent accounts on each side of each market that has moved, in order.
    winners: BTreeMap<MarketId, Vec<AccountId>>,
    losers: BTreeMap<MarketId, Vec<AccountId>>,
    /// Their lots, in the markets that a turn has asked for. `None` if they have most of them, so that a deficit soon finds them.
    outsiders: BTreeMap<MarketId, Option<Tally>>,
}

impl RiskPass<'_> {
    /// Finds the block's crowd if it has none yet, and closes the ring in it.
    pub(super) fn gather_crowd(&mut self, sequel: &mut Sequel) {
        if sequel.crowd.is_some() {
            return;
        }
        let mut spent = BTreeSet::from_iter(self.risk.cut.all().take(MAX_CROWD_POSITIONS));
        let positions = spent.iter().flat_map(|&it| self.accounts.positions_in(it.into()));
        if positions.take(MAX_CROWD_POSITIONS + 1).count() > MAX_CROWD_POSITIONS || spent.len() <= CROWD {
            return;
        }
        spent.retain(|&it| self.has_next_to_nothing(it));
        let mut crowd = Crowd::default();
        for &account in &spent {
            for (market, won) in self.lots_won(account) {
                let side = if won > 0 { &mut crowd.winners } else { &mut crowd.losers };
                side.entry(market).or_default().push(account);
            }
        }
        let ring = self.ring_among(spent, &crowd);
        self.close_ring(&ring, &crowd, sequel);
        sequel.crowd = Some(crowd);
    }

    /// The account's lots in each market that has moved. They are negative where it has lost.
    fn lots_won(&self, account: AccountId) -> impl Iterator<Item = (MarketId, i64)> {
        let positions = self.accounts.positions_in(account.into());
        positions.filter_map(|(_, it)| Some((it.market, self.markets[it.market].winners()?.sign() * it.lots)))
    }

    /// Leaves out the losers of each market in which the rest have too few winning lots, until there is no such market.
    fn ring_among(&self, mut members: BTreeSet<AccountId>, crowd: &Crowd) -> BTreeSet<AccountId> {
        let mut net = BTreeMap::<MarketId, i64>::new();
        for (market, won) in members.iter().flat_map(|&it| self.lots_won(it)) {
            *net.entry(market).or_default() += won;
        }
        let mut markets = BTreeSet::from_iter(crowd.losers.keys().copied());
        while let Some(&lacking) = markets.iter().find(|&it| net[it] < 0 || !self.liquidates_in(*it)) {
            markets.remove(&lacking);
            let left_out = crowd.losers[&lacking].iter().filter(|it| members.remove(it));
            for (market, won) in left_out.flat_map(|&it| self.lots_won(it)) {
                *net.entry(market).or_default() -= won;
            }
        }
        members
    }

    /// It must not stop half way, when some members have shed their losses and the others would hand them to outsiders.
    fn close_ring(&mut self, ring: &BTreeSet<AccountId>, crowd: &Crowd, sequel: &mut Sequel) {
        ring.iter().for_each(|&it| self.ledger().pay_all_funding(it.into()));
        for &market in crowd.losers.keys() {
            let [losers, mut winners] = [&crowd.losers, &crowd.winners].map(|side| {
                let members = side.get(&market).into_iter().flatten().filter(|it| ring.contains(it));
                Vec::from_iter(
                    members.map(|&it| (it, self.accounts.position_in(it, market).lots.unsigned_abs())),
                )
            });
            // The winners give up lots in proportion, so that what the ring has over falls to no one member.
            let [mut lost, mut won] =
                [&losers, &winners].map(|side| side.iter().map(|it| u128::from(it.1)).sum::<u128>());
            for (_, lots) in &mut winners {
                let share = lost * u128::from(*lots) / won;
                (lost, won, *lots) = (lost - share, won - u128::from(*lots), share as u64);
            }
            for (loser, mut kept) in losers {
                let slot = self.accounts.position(loser, market);
                let price =
                    self.markets[market].settled_price(self.accounts.positions()[slot].closing_side());
                let mut turn = Turn::new(loser.into(), 0, sequel);
                while kept > 0 {
                    let (winner, share) = winners.pop().expect("a ring has won what it has lost");
                    winners.extend((share > kept).then(|| (winner, share - kept)));
                    kept = kept.saturating_sub(share);
                    self.deleverage_all(&mut turn, Part { slot, kept }, winner, price);
                }
            }
        }
        ring.iter().for_each(|&it| _ = self.accounts.review(self.markets, it.into()));
    }

    /// Of the market in which this position has lost, if its deficit has come back in a crowd that holds most of the other side.
    pub(super) fn outsiders<'t>(
        &mut self,
        crowd: Option<&'t mut Crowd>,
        slot: Slot,
    ) -> Option<&'t mut Tally> {
        let position = self.accounts.positions()[slot];
        let Crowd { winners, outsiders, .. } = crowd.filter(|_| self.loss_of(slot) > 0)?;
        let (market, all) = (position.market, self.accounts.open_interest(position.market));
        let (spent, few) =
            (winners.get(&market)?, |rest: &Tally| (rest.total() < all.div_ceil(2)).then(|| rest.clone()));
        let find = || self.accounts.index_mut().with_sizes(market, position.closing_side(), spent, few);
        outsiders.entry(market).or_insert_with(find).as_mut()
    }

    /// Deals as many of the lots as those outsiders can take.
    pub(super) fn deal_to_outsiders(&mut self, turn: &mut Turn, part: Part, price: ForcedPrice) {
        let (market, lots) = (self.accounts.positions()[part.slot].market, self.lots_in(part));
        let Sequel { crowd, dealer, .. } = &mut *turn.sequel;
        let Some(outsiders) = self.outsiders(crowd.as_mut().filter(|_| turn.is_back), part.slot) else {
            return;
        };
        let mut shares = dealer.deal(outsiders, (turn.pool.account, market), lots, turn.most);
        for (other, share) in &mut shares {
            // Other fills of this block may have left it fewer.
            let held = self.accounts.position_in(*other, market).lots;
            let held = closable(held, self.accounts.positions()[part.slot].closing_side().opposite());
            *share = held.min(*share);
            outsiders.set(other.0, held - *share);
        }
        self.close_shares(turn, part, shares, price);
    }
}

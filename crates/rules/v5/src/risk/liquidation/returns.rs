//! A deficit that comes back.
//!
//! A bankrupt account with profit in doubt keeps that position, and closes only as many others as make up its deficit. If those
//! who pay are hedged the other way and have nothing, the deficit returns, and would go round until a few lots at a time had
//! closed them all. So an account that is bankrupt again turns last to those that are *spent*: they have been bankrupt
//! too, and have less than they have lost on one lot. And if its deficit can reach nobody else, its position closes at once, as
//! it would have in the end. All this takes two markets, so it concerns only cross pools.
//!
//! Finding the spent accounts reads all that are remembered, so a crash remembers only its latest. The memory grows by each
//! account that keeps returning, until it holds a ring of any size. A closed ring that outgrew the usual memory is not
//! searched again in that block, and its members close against each other in order of account. Under rules 5 that is needed only
//! for more positions than a [crowd](super::crowds) may have.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::AccountId;

use super::Turn;
use crate::accounts::{Pool, Position, closable};
use crate::limits::{MAX_CUT_ACCOUNTS, MOST_FORGETTINGS, READS_PER_STEP};
use crate::markets::{BILLION, div_up};
use crate::risk::RiskPass;
use crate::store::Slot;

/// The accounts that were bankrupt with profit in doubt, since all open markets were last settled.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct CutAccounts {
    /// Those that are remembered, the latest first.
    recent: VecDeque<AccountId>,
    /// How often each has dropped out of those.
    forgotten: BTreeMap<AccountId, u32>,
}

impl CutAccounts {
    /// Some may come twice.
    pub(super) fn all(&self) -> impl Iterator<Item = AccountId> {
        self.recent.iter().chain(self.forgotten.keys()).copied()
    }
}

impl Turn<'_> {
    pub(super) fn is_in_large_ring(&self) -> bool {
        self.pool.is_cross() && self.sequel.large_rings.contains(&self.pool.account)
    }
}

impl RiskPass<'_> {
    /// Notes that the turn's account is bankrupt with profit in doubt. If it was so before, and the block has no crowd, the turn
    /// gets the spent accounts, and the steps that finding them and their positions will take.
    pub(super) fn note_cut(&mut self, turn: &mut Turn) {
        let (account, CutAccounts { recent, forgotten }) = (turn.pool.account, &mut self.risk.cut);
        turn.is_back = forgotten.contains_key(&account);
        if !recent.contains(&account) {
            recent.push_front(account);
            let keeps_returning = forgotten.get(&account).is_some_and(|&times| times >= MOST_FORGETTINGS);
            if recent.len() > MAX_CUT_ACCOUNTS
                && !keeps_returning
                && let Some(oldest) = recent.pop_back()
            {
                *forgotten.entry(oldest).or_default() += 1;
            }
            return;
        }
        turn.is_back = true;
        if turn.sequel.crowd.is_some() {
            return;
        }
        let (cut, count) =
            (&self.risk.cut.recent, |it: AccountId| self.accounts.positions_in(it.into()).count());
        let reads: usize = cut.iter().map(|&it| count(it) + count(account)).sum();
        turn.spent = cut.iter().copied().filter(|&it| self.has_next_to_nothing(it)).collect();
        turn.search_steps = reads / READS_PER_STEP;
    }

    fn losing_positions(&self, account: AccountId) -> impl Iterator<Item = (Slot, &Position)> {
        self.accounts.positions_in(account.into()).filter(|&(slot, _)| self.loss_of(slot) > 0)
    }

    pub(super) fn has_next_to_nothing(&self, account: AccountId) -> bool {
        let moves =
            self.losing_positions(account).map(|(_, it)| self.markets[it.market].unsettled_move().abs());
        self.frozen_equity(account.into()) < div_up(moves.max().unwrap_or(0), BILLION)
    }

    /// Those of `accounts` that hold the other side of the position, and their lots.
    pub(super) fn opposite(
        &self,
        slot: Slot,
        accounts: &[AccountId],
    ) -> impl Iterator<Item = (AccountId, u64)> {
        let own = &self.accounts.positions()[slot];
        let positions = accounts.iter().filter_map(|&it| self.accounts.positions().by_id((it, own.market)));
        positions
            .filter(|it| !it.is_isolated)
            .map(|it| (it.account, closable(it.lots, own.closing_side().opposite())))
            .filter(|it| it.1 > 0)
    }

    /// Whether the position has lost, and only to `spent` accounts.
    pub(super) fn is_dead_end(&self, slot: Slot, spent: &[AccountId]) -> bool {
        let all = self.accounts.open_interest(self.accounts.positions()[slot].market);
        self.loss_of(slot) > 0 && self.opposite(slot, spent).map(|it| it.1).sum::<u64>() == all
    }

    /// Whether the account has profit in doubt, and its deficit can reach only spent accounts.
    pub(super) fn has_doubt_in_closed_ring(&self, turn: &mut Turn) -> bool {
        if turn.is_in_large_ring() {
            return self.has_doubt(turn.pool);
        }
        let Some(ring) = self.closed_ring(turn.pool, &turn.spent) else { return false };
        if ring.len() > MAX_CUT_ACCOUNTS {
            turn.sequel.large_rings.extend(ring);
        }
        true
    }

    /// All whom `first`'s deficit can reach, if they are `spent`. They then have next to nothing together, so whatever one
    /// gains of another returns.
    fn closed_ring(&self, first: Pool, spent: &[AccountId]) -> Option<BTreeSet<AccountId>> {
        let first = first.is_cross().then_some(first.account)?;
        let (mut members, mut reached, mut markets) = (vec![first], BTreeSet::from([first]), BTreeSet::new());
        while let Some(member) = members.pop() {
            for (slot, &Position { market, .. }) in
                self.losing_positions(member).filter(|it| markets.insert(it.1.market))
            {
                if !self.is_dead_end(slot, spent)
                    || self.accounts.treasury().cover(market) > 0
                    || !self.liquidates_in(market)
                {
                    return None;
                }
                members.extend(self.opposite(slot, spent).map(|it| it.0).filter(|&it| reached.insert(it)));
            }
        }
        Some(reached)
    }
}

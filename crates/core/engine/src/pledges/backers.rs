//! Who pledges a market's share of a deficit.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::{AccountId, MarketId, Side};

use super::Pledge;
use crate::Engine;
use crate::limits::{CIRCLING_VISITS, MAX_OWN_ACCOUNTS, MAX_PLEDGES};
use crate::liquidation::part_of;
use crate::settling_budget::Steps;

/// What a debtor still needs from a market.
#[derive(Clone, Copy)]
pub struct Share {
    pub market: MarketId,
    pub debtor: AccountId,
    pub wanted: i128,
}

impl Share {
    /// Takes as much of `deficit` as there are `losses`.
    pub fn in_proportion(
        debtor: AccountId,
        deficit: &mut i128,
        mut losses: Vec<(MarketId, i128)>,
    ) -> Vec<Self> {
        losses.retain(|it| it.1 > 0);
        let mut all: i128 = losses.iter().map(|(_, loss)| loss).sum();
        let share = |(market, loss)| {
            let wanted = part_of((*deficit).max(0), loss, all).min(loss);
            (*deficit, all) = (*deficit - wanted, all - loss);
            (wanted > 0).then_some(Self { market, debtor, wanted })
        };
        losses.into_iter().filter_map(share).collect()
    }
}

/// One search for backers.
pub struct Search<'a> {
    pub steps: &'a mut Steps,
    /// How often each account has had a deficit.
    pub visits: &'a mut BTreeMap<AccountId, usize>,
    /// Those that have pledged since this was last emptied.
    pub backers: BTreeSet<AccountId>,
    /// Set if it asks for profit from earlier in a halt: the winners who are passing such a request on.
    pub recalling: Option<Vec<AccountId>>,
    /// By market, and whether it is recalling.
    winners: BTreeMap<(MarketId, bool), Winners>,
}

impl<'a> Search<'a> {
    pub fn new(steps: &'a mut Steps, visits: &'a mut BTreeMap<AccountId, usize>) -> Self {
        Self { steps, visits, backers: BTreeSet::new(), recalling: None, winners: BTreeMap::new() }
    }
}

/// How hard an account is pressed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Ask {
    WhileSolvent,
    /// For all its profit, unless the deficit seems only to go round a ring through it.
    UnlessCircling,
    All,
}

/// The first of a market's winners, best entry price first.
#[derive(Default)]
struct Winners {
    listed: Vec<AccountId>,
    /// For each [`Ask`], how many have nothing more to give.
    passed: [usize; 3],
}

impl Engine {
    /// No debtor turns to new backers before all have asked their old ones. Otherwise every move of the price would pair
    /// them up afresh, and each pair is a pledge to keep.
    pub(super) fn find_backers(&mut self, mut shares: Vec<Share>, search: &mut Search) -> Option<()> {
        shares.iter_mut().try_for_each(|share| self.ask_nearest(share, search))?;
        shares.iter_mut().try_for_each(|share| self.ask_winners(share, search))
    }

    fn backing_side(&self, share: &Share) -> Side {
        self.ledger.positions.by_id((share.debtor, share.market)).expect("it has lost there").closing_side()
    }

    /// The owner's other accounts, the cover, and those who back the debtor already.
    fn ask_nearest(&mut self, share: &mut Share, search: &mut Search) -> Option<()> {
        let (Share { market, debtor, .. }, side) = (*share, self.backing_side(share));
        let owner = self.ledger.owner(debtor).expect("it has a position");
        for other in Vec::from_iter(self.registry.accounts(owner).take(MAX_OWN_ACCOUNTS)) {
            if self.ledger.positions.by_id((other, market)).is_some_and(|it| it.side() == Some(side)) {
                search.steps.take(1)?;
                self.ask(other, Ask::UnlessCircling, share, search)?;
            }
        }
        let freed = (-self.pledges.provisional_covers.of(market)).max(0);
        let freed = if search.recalling.is_some() { 0 } else { freed };
        self.take_pledge(None, self.cover(market) + freed, share, search)?;
        for other in Vec::from_iter(self.pledges.each.to(market, debtor).filter_map(|it| it.0.backer)) {
            self.ask(other, Ask::WhileSolvent, share, search)?;
        }
        Some(())
    }

    fn ask_winners(&mut self, share: &mut Share, search: &mut Search) -> Option<()> {
        let (Share { market, debtor, .. }, side) = (*share, self.backing_side(share));
        let key = (market, search.recalling.is_some());
        let mut winners = search.winners.remove(&key).unwrap_or_default();
        for ask in [Ask::WhileSolvent, Ask::UnlessCircling, Ask::All] {
            while share.wanted > 0 {
                let at = winners.passed[ask as usize];
                if at == winners.listed.len() {
                    winners.listed = self.ledger.risk_index.by_entry(market, side, 2 * at + 1);
                }
                let Some(&other) = winners.listed.get(at) else { break };
                winners.passed[ask as usize] += usize::from(self.ask(other, ask, share, search)?);
            }
        }
        // Funding is rounded against both sides, so the winners may have gained a few units less than was lost.
        let wanted = share.wanted;
        if search.recalling.is_none() && (1..=self.ledger.accounts.len() as i128).contains(&wanted) {
            search.steps.take(winners.listed.len())?;
            let backer =
                winners.listed.iter().copied().find(|&it| self.settled_equity(it, |_| true) >= wanted);
            backer.inspect(|_| self.pledge(Pledge { market, debtor, backer }, wanted));
            search.backers.extend(backer);
        }
        search.winners.insert(key, winners);
        Some(())
    }

    /// Says whether the account has given all that it can.
    fn ask(&mut self, account: AccountId, ask: Ask, share: &mut Share, search: &mut Search) -> Option<bool> {
        if share.wanted == 0 {
            return Some(false);
        }
        if search.recalling.is_some() {
            let most = self.recallable(account, share, ask == Ask::UnlessCircling, search)?;
            return self.take_pledge(Some(account), most, share, search);
        }
        if !self.pledges.unguarded.contains(&account) {
            search.steps.take(self.ledger.open_positions(account).count())?;
        }
        let limit = match ask {
            Ask::WhileSolvent => self.ledger.standing(&self.markets, account).equity,
            Ask::UnlessCircling if search.visits.get(&account) > Some(&CIRCLING_VISITS) => 0,
            _ => i128::MAX,
        };
        self.take_pledge(Some(account), self.net_gain(account, share.market).min(limit), share, search)
    }

    /// Says whether it took all of `most`.
    fn take_pledge(
        &mut self,
        backer: Option<AccountId>,
        most: i128,
        share: &mut Share,
        search: &mut Search,
    ) -> Option<bool> {
        let (Share { market, debtor, wanted }, pledges) = (*share, &self.pledges);
        let amount = most.min(wanted);
        if amount > 0 {
            search.steps.take(1)?;
            (pledges.each.0.len() + pledges.provisional.0.len() < self.budget(MAX_PLEDGES)).then_some(())?;
            let pledge = if search.recalling.is_some() { Self::pledge } else { Self::pledge_provisionally };
            pledge(self, Pledge { market, debtor, backer }, amount);
            search.backers.extend(backer);
            share.wanted -= amount;
        }
        Some(most <= wanted)
    }
}

//! Grants' loss limits, and the highest equity that each has seen in the last day. `risk::budgets` acts on them.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;
use tidewater_types::grants::{Breach, LossLimit};
use tidewater_types::{AccountId, Money, SenderId, UnixMillis};

use crate::accounts::Worth;
use crate::limits::{LOSS_PERIOD_MS, LOSS_PERIODS};
use crate::markets::BILLION;
use crate::store::{Bits, Keyed, Row, Slot, Sum, Table, Visit, Whole, pair, prefetch};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Peak {
    period: u64,
    /// As if all later deposits, withdrawals and transfers had come before it.
    equity: i128,
}

/// One agent's limit on one account.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Watch {
    pub account: AccountId,
    pub agent: SenderId,
    pub limit: LossLimit,
    pub breach: Option<Box<Breach>>,
    /// No prices can breach it before the marks' [drift](Losses::drift) is this much, unless the account trades.
    safe_until: u64,
    /// Those that no later one has reached, so the first is the highest. There is always one.
    peaks: Vec<Peak>,
    /// The first one's equity, which is all that a fill reads of them.
    highest: i128,
}

impl Keyed for Watch {
    type Id = (AccountId, SenderId);

    fn id(&self) -> Self::Id {
        (self.account, self.agent)
    }
}

impl Row for Watch {
    /// Most trades change a row, whose whole encoding would need an allocation.
    fn sum(&self) -> Sum {
        let Self { account, agent, limit, ref breach, safe_until, ref peaks, highest } = *self;
        let mut sum = Sum::of(&(account, agent, limit, safe_until, highest, breach));
        for &Peak { period, equity } in peaks {
            sum.add(Sum::of_words([pair(account.0, agent.0), period, equity as u64, (equity >> 64) as u64]));
        }
        sum
    }
}

impl Watch {
    /// Negative while equity is above all that has been noted.
    pub fn loss(&self, equity: i128) -> i128 {
        self.highest - equity
    }

    fn change_peaks(&mut self, change: impl FnOnce(&mut Vec<Peak>)) {
        change(&mut self.peaks);
        self.highest = self.peaks[0].equity;
    }
}

/// A drift below this can't cost positions that are worth `held` as much as is `left`. Moves compound, so it is a little less than
/// their ratio: `x / (1 + x)` never exceeds `ln(1 + x)`.
fn safe_drift(left: i128, held: i128) -> u64 {
    let left = left.clamp(0, held.min(i128::MAX / BILLION));
    (left * BILLION / (held + left)) as u64
}

#[derive(Default)]
pub struct Losses {
    // State.
    table: Table<Watch>,
    /// Where the next block's checks go on.
    turn: AccountId,
    /// How far the marks have moved: the sum, over all seals, of each one's largest move, in billionths.
    drift: u64,

    // Derived.
    by_safety: BTreeSet<(u64, (AccountId, SenderId))>,
    slots: BTreeMap<(AccountId, SenderId), Slot>,
    /// The same, where a fill can load them ahead.
    by_account: Vec<SmallVec<[(SenderId, Slot); 2]>>,
    watched: Bits,
    breached: BTreeSet<(AccountId, SenderId)>,

    /// The watched accounts that have traded in this seal.
    traded: Vec<AccountId>,
}

impl Losses {
    pub(super) fn sections(&mut self, visit: &mut Visit) {
        visit("loss_limits", &mut self.table);
        visit("loss_turn", &mut Whole(&mut self.turn));
        visit("marks_drift", &mut Whole(&mut self.drift));
    }

    pub(super) fn restore(read: &Self) -> Self {
        let mut losses = Self { turn: read.turn, drift: read.drift, ..Self::default() };
        read.table.sorted().for_each(|watch| losses.put(watch.clone()));
        losses
    }

    #[inline(always)]
    pub fn any(&self) -> bool {
        self.table.len() > 0
    }

    #[inline(always)]
    pub fn is_watched(&self, account: AccountId) -> bool {
        self.watched.contains(account.0)
    }

    #[inline]
    pub fn get(&self, account: AccountId, agent: SenderId) -> Option<&Watch> {
        self.is_watched(account)
            .then(|| self.slots_on(account).find(|it| it.0.1 == agent))?
            .map(|it| &self.table[it.1])
    }

    #[inline]
    pub fn is_breached(&self, account: AccountId, agent: SenderId) -> bool {
        self.breached.contains(&(account, agent))
    }

    /// In order of agent.
    pub fn on(&self, account: AccountId) -> impl Iterator<Item = &Watch> {
        self.slots_on(account).map(|(_, slot)| &self.table[slot])
    }

    /// All of them, beginning with those of the account whose turn it is.
    pub fn in_turn(&self) -> impl Iterator<Item = ((AccountId, SenderId), Slot)> {
        let first = (self.turn, SenderId(0));
        self.slots.range(first..).chain(self.slots.range(..first)).map(|(&id, &slot)| (id, slot))
    }

    pub fn slots_on(&self, account: AccountId) -> impl Iterator<Item = ((AccountId, SenderId), Slot)> {
        let all = self.by_account.get(account.0 as usize).into_iter().flatten();
        all.map(move |&(agent, slot)| ((account, agent), slot))
    }

    /// Starts loading what a fill reads of the account's limits, in steps 0 and 1.
    #[inline(always)]
    pub fn prefetch_on(&self, account: AccountId, step: usize) {
        match step {
            _ if !self.is_watched(account) => {}
            0 => prefetch(&self.by_account[account.0 as usize]),
            _ => self.slots_on(account).for_each(|(_, slot)| self.table.prefetch_row(slot)),
        }
    }

    pub fn prefetch(&self, slot: Slot, step: usize) {
        match step {
            0 => self.table.prefetch_row(slot),
            _ => prefetch(self.table[slot].peaks.as_ptr()),
        }
    }

    pub fn add_drift(&mut self, billionths: u64) {
        self.drift = self.drift.saturating_add(billionths).min(u64::MAX - 1);
    }

    /// Those that prices may have breached, the longest overdue first.
    pub fn at_risk(&self) -> impl Iterator<Item = (AccountId, SenderId)> {
        self.by_safety.iter().take_while(|it| it.0 <= self.drift).map(|it| it.1)
    }

    pub fn pass_turn(&mut self, to: AccountId) {
        self.turn = to;
    }

    #[inline(always)]
    pub fn note_trade(&mut self, account: AccountId) {
        if self.is_watched(account) {
            self.traded.push(account);
        }
    }

    /// In order, each once.
    pub fn take_traded(&mut self) -> Vec<AccountId> {
        self.traded.sort_unstable();
        self.traded.dedup();
        self.traded.drain(..).collect()
    }

    /// Money that comes or goes is neither a gain nor a loss.
    pub fn note_transfer(&mut self, account: AccountId, amount: i128) {
        for (_, slot) in Vec::from_iter(self.slots_on(account)) {
            self.table.update(slot, |watch| {
                watch.change_peaks(|peaks| peaks.iter_mut().for_each(|it| it.equity += amount))
            });
        }
    }

    /// Notes the account's equity and the value of its positions, and returns the breach if that begins one.
    ///
    /// Old peaks are forgotten only afterwards, so a fall during an outage of over a day still counts.
    pub fn judge(
        &mut self,
        slot: Slot,
        Worth { equity, held, .. }: Worth,
        now: UnixMillis,
    ) -> Option<Breach> {
        let (watch @ &Watch { account, agent, limit, .. }, period) =
            (&self.table[slot], now / LOSS_PERIOD_MS);
        let loss = Money(watch.loss(equity));
        let is_new = watch.breach.is_none() && loss.0 >= limit.max_loss.0;
        let (left, old) = (limit.max_loss.0 - loss.0.max(0), watch.safe_until);
        let safe_until = match (watch.breach.is_none() && held > 0).then(|| safe_drift(left, held)) {
            None if old <= self.drift => u64::MAX,
            Some(room) if old <= self.drift => self.drift.saturating_add(room.max(1)),
            // Half is kept back, so that few of its next trades change this again.
            Some(room) if self.drift.saturating_add(room) < old => {
                self.drift.saturating_add((room / 2).max(1))
            }
            _ => old,
        };
        if watch.peaks.last().is_some_and(|last| last.period < period || last.equity < equity) {
            self.table.update(slot, |watch| {
                watch.change_peaks(|peaks| {
                    peaks.retain(|peak| peak.equity > equity && peak.period + LOSS_PERIODS >= period);
                    peaks.push(Peak { period, equity });
                })
            });
        }
        if safe_until != old {
            self.table.update(slot, |watch| watch.safe_until = safe_until);
            self.by_safety.remove(&(old, (account, agent)));
            self.by_safety.insert((safe_until, (account, agent)));
        }
        is_new.then_some(Breach { account, agent, time: now, loss, limit })
    }

    /// A limit that takes the place of another keeps its peaks and its breach.
    pub(super) fn set(&mut self, id: (AccountId, SenderId), limit: LossLimit, equity: i128, now: UnixMillis) {
        let ((account, agent), peaks) = (id, vec![Peak { period: now / LOSS_PERIOD_MS, equity }]);
        let old = self.take(id).unwrap_or(Watch {
            account,
            agent,
            limit,
            breach: None,
            safe_until: 0,
            peaks,
            highest: equity,
        });
        self.put(Watch { limit, safe_until: 0, ..old });
    }

    pub(super) fn set_breach(&mut self, breach: Breach) {
        let watch = self.take((breach.account, breach.agent)).expect("it has a limit");
        self.put(Watch { breach: Some(breach.into()), ..watch });
    }

    fn put(&mut self, watch: Watch) {
        let id @ (account, agent) = watch.id();
        self.watched.insert(watch.account.0);
        self.by_safety.insert((watch.safe_until, id));
        self.breached.extend(watch.breach.as_ref().map(|_| id));
        let slot = self.table.insert(watch);
        self.slots.insert(id, slot);
        self.by_account.resize(self.by_account.len().max(account.0 as usize + 1), SmallVec::new());
        let all = &mut self.by_account[account.0 as usize];
        all.insert(all.partition_point(|it| it.0 < agent), (agent, slot));
    }

    pub(super) fn take(&mut self, id @ (account, agent): (AccountId, SenderId)) -> Option<Watch> {
        let watch = self.table.remove(self.slots.remove(&id)?);
        self.breached.remove(&id);
        self.by_safety.remove(&(watch.safe_until, id));
        self.by_account[account.0 as usize].retain(|it| it.0 != agent);
        if self.by_account[account.0 as usize].is_empty() {
            self.watched.remove(account.0);
        }
        Some(watch)
    }
}

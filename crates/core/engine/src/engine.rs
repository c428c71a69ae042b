//! The life of a block: commits arrive, and a seal runs what waited for it.

use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::action::Fingerprint;
use tidewater_types::batch::Routed;
use tidewater_types::block::{Block, BlockHeader, OrderRef, Record};
use tidewater_types::peer::Notice;
use tidewater_types::seal::Seal;
use tidewater_types::venue::{Genesis, Policy};
use tidewater_types::{
    AccountId, Action, Digest, Effect, Entry, Epoch, Fate, GatewayId, Height, HolderId, Key, Outcome,
    Rejection, SenderId, Size, UnixMillis,
};

use crate::book::Books;
use crate::controls::Controls;
use crate::distress::Turns;
use crate::fences::Fences;
use crate::funding::Collection;
use crate::grants::Grants;
use crate::hoards::Hoards;
use crate::idle::Hands;
use crate::insurance::Cover;
use crate::keys::{Keys, RetiredKeys};
use crate::ledger::Ledger;
use crate::market::Markets;
use crate::matching::Plan;
use crate::open_block::{Claim, OpenBlock, Phase, may_be_mended, order_of};
use crate::order::{Resting, order_id};
use crate::registry::Registry;
use crate::senders::Senders;
use crate::set_back::Times;
use crate::spent::Piles;
use crate::stakes::Stakes;
use crate::store::{Sum, Table};
use crate::ticks::Ticks;

/// The most entries that go through the pipeline together.
const CHUNK: usize = 1024;
/// About a twentieth of a millisecond's work.
const CHANGES_PER_COMMIT: usize = 256;

/// The state that is not in any table.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Totals {
    /// Deposits, also to the insurance fund, less withdrawals.
    pub deposits: i128,
    pub fees: i128,
    pub insurance: i128,
    pub ticks: Ticks,
    pub times: Times,
    /// How many there have been.
    pub withdrawals: u64,
    pub cover: Cover,
    pub controls: Controls,
    pub collection: Collection,
    pub turns: Turns,
    /// Whose turn it is, among the holders with dead-man switches that are due, and with expired grants.
    pub next_to_fire: HolderId,
    pub next_to_expire: HolderId,
}

/// What an action did, and the account that it concerned.
pub(crate) type Verdict = (Option<AccountId>, Result<Effect, Rejection>);

/// The whole venue's replicated state.
///
/// For each committed anchor call [`advance`](Self::advance), then [`apply`](Self::apply) for each of its
/// batches, and then [`seal`](Self::seal) if it ends a block.
pub struct Engine {
    pub(crate) now: UnixMillis,
    pub(crate) header: BlockHeader,
    /// The heights that the open block passes over, if it begins an epoch.
    pub(crate) skipped_heights: u64,
    /// The time of the newest anchor, which may be before `now`.
    pub(crate) offered_time: UnixMillis,
    /// Not state: the epoch in which the operator has asked for the clock to be set.
    pub(crate) clock_command: Option<Epoch>,
    pub(crate) totals: Totals,
    pub(crate) policy: Policy,
    pub(crate) policy_version: u64,
    pub(crate) keys: Keys,
    pub(crate) senders: Senders,
    pub(crate) registry: Registry,
    pub(crate) grants: Grants,
    pub(crate) fences: Fences,
    pub(crate) markets: Markets,
    pub(crate) ledger: Ledger,
    pub(crate) orders: Table<Resting>,
    pub(crate) books: Books,
    pub(crate) stakes: Stakes,
    pub(crate) piles: Piles,
    pub(crate) hands: Hands,
    pub(crate) hoards: Hoards,
    pub(crate) block: OpenBlock,
    pub(crate) plan: Plan,
    /// The hash of the policy, and the version that it was taken at.
    pub(crate) policy_sum: Option<(u64, Sum)>,
}

impl Engine {
    /// # Panics
    /// If the operator and the oracle have the same key.
    pub fn new(genesis: &Genesis) -> Self {
        let mut engine = Self::empty();
        for public_key in [genesis.operator, genesis.oracle] {
            engine.senders.onboard(public_key).expect("the operator's and the oracle's keys must differ");
        }
        engine.fit_piles();
        engine.header.state = engine.state_hash();
        engine
    }

    pub(crate) fn empty() -> Self {
        Self {
            now: 0,
            header: BlockHeader::default(),
            skipped_heights: 0,
            offered_time: UnixMillis::MAX,
            clock_command: None,
            totals: Totals::default(),
            policy: Policy::default(),
            policy_version: 0,
            keys: Keys::default(),
            senders: Senders::default(),
            registry: Registry::default(),
            grants: Grants::default(),
            fences: Fences::default(),
            markets: Markets::default(),
            ledger: Ledger::default(),
            orders: Table::default(),
            books: Books::default(),
            stakes: Stakes::default(),
            piles: Piles::default(),
            hands: Hands::default(),
            hoards: Hoards::default(),
            block: OpenBlock::default(),
            plan: Plan::default(),
            policy_sum: None,
        }
    }

    /// Moves the venue's clock on. It goes back only at the end of a block that begins an epoch.
    pub fn advance(&mut self, time: UnixMillis) {
        self.totals.times.advance(self.now, time);
        (self.now, self.offered_time) = (self.now.max(time), time);
        self.totals.ticks.follow(self.now);
        self.senders.switches.advance(self.now);
        self.grants.lapse(self.now);
        self.ledger.watch.catch_up(CHANGES_PER_COMMIT);
    }

    /// Takes in committed entries, and gives each a notice. Cancels, exits, operator actions that move no
    /// money and most post-only orders run at once. The rest get a second notice at a seal. How entries are
    /// split over calls changes nothing.
    pub fn apply(&mut self, entries: &[Routed], notify: &mut impl FnMut(GatewayId, Notice)) {
        for entries in entries.chunks(CHUNK) {
            // Hashing reads back what it has just written. Among the messages' own writes, which miss
            // the cache, that would wait for all of them.
            let mut contents = [Fingerprint::default(); CHUNK];
            for (content, Routed { entry, .. }) in contents.iter_mut().zip(entries) {
                *content = entry.action.fingerprint();
            }
            self.pipeline(entries, |engine, at, routed @ Routed { gateway, entry, .. }| {
                engine.commit(routed, contents[at], |fate| {
                    notify(*gateway, Notice { sender: entry.sender, key: entry.key, fate })
                });
            });
        }
        self.block.body.catch_up();
    }

    /// Each path calls `tell` itself. Fates that met in one variable would stall on their way through memory.
    #[inline(always)]
    fn commit(&mut self, routed: &Routed, content: Fingerprint, mut tell: impl FnMut(Fate)) {
        let Routed { gateway, stamp, ref entry } = *routed;
        if self.totals.times.is_spent(entry.key) {
            return tell(self.skip(gateway, entry.sender, entry.key));
        }
        let Some((ticket, is_cancelled)) =
            self.keys.claim(entry.sender, entry.key, content, self.now, self.open_height())
        else {
            return tell(self.skip(gateway, entry.sender, entry.key));
        };
        if entry.sender == SenderId::OPERATOR {
            self.note_activity();
        }
        let mut claim = Claim::new(gateway, content, ticket, is_cancelled);
        if let Action::Cancel { order } = entry.action
            && let Some(order) = self.unrest(order_id(entry.sender, order))
        {
            return tell(self.conclude(
                entry,
                claim,
                Some(order.account),
                Effect::Cancelled { market: Some(order.market), size: order.remaining },
            ));
        }
        let Some(phase) = Phase::of(&entry.action) else { return tell(self.run(entry, claim)) };
        if let Action::Replace { old, .. } = entry.action {
            claim.veto = self.cancel_replaced(entry.sender, entry.key, old).err();
            claim.is_doomed |= claim.veto.is_some();
        }
        if let Some(order) = order_of(&entry.action) {
            claim.priority = self.totals.ticks.admit(stamp, gateway, self.now);
            if phase == Phase::Makes && self.senders.check(entry.sender).is_ok() {
                // Nothing trades before the seal, so the order can go on the book now.
                let veto = self.veto(entry, claim, is_cancelled);
                match self.place(entry.sender, entry.key, order, claim.priority, veto) {
                    Ok(effect) => return tell(self.conclude(entry, claim, Some(order.account), effect)),
                    Err(rejection) if may_be_mended(rejection) => {}
                    Err(rejection) => {
                        return tell(self.judge(entry, claim, (Some(order.account), Err(rejection))));
                    }
                }
            }
        }
        self.block.queue(phase, entry, claim);
        tell(Fate::Committed { content });
    }

    /// Passes over a copy that repeats a key or comes too late.
    fn skip(&mut self, gateway: GatewayId, sender: SenderId, key: Key) -> Fate {
        let fate = self.fate(sender, key);
        if let Fate::Committed { .. } = fate {
            self.block.echoes.push((gateway, OrderRef { sender, key }));
        }
        if let Fate::Committed { .. } | Fate::Ran { .. } = fate {
            self.block.duplicates += 1;
            self.block.record(&Record::Duplicate { sender, key });
        } else {
            self.block.record(&Record::Expired { sender, key });
        }
        fate
    }

    #[inline(always)]
    fn run(&mut self, entry: &Entry, claim: Claim) -> Fate {
        let verdict = match self.senders.check(entry.sender) {
            Ok(()) => self.execute(entry, claim),
            Err(rejection) => (None, Err(rejection)),
        };
        self.judge(entry, claim, verdict)
    }

    #[inline(always)]
    fn judge(&mut self, entry: &Entry, claim: Claim, (account, result): Verdict) -> Fate {
        // A stranger must not be able to write to an account's feed.
        let is_stranger = matches!(result, Err(Rejection::NotAuthorised | Rejection::UnknownAccount));
        self.conclude(entry, claim, account.filter(|_| !is_stranger), result.unwrap_or_else(Effect::Rejected))
    }

    #[inline(always)]
    pub(crate) fn conclude(
        &mut self,
        entry: &Entry,
        claim: Claim,
        account: Option<AccountId>,
        effect: Effect,
    ) -> Fate {
        let outcome = Outcome { height: self.open_height(), effect };
        self.keys.settle(claim.ticket, outcome);
        self.block.ran(entry, account, effect);
        Fate::Ran { content: claim.content, outcome }
    }

    #[inline]
    fn execute(&mut self, entry: &Entry, claim: Claim) -> Verdict {
        let Entry { sender, key, ref action } = *entry;
        let done = |result: Result<(), Rejection>| result.map(|()| Effect::Done);
        match *action {
            Action::Place(ref order) | Action::Replace { ref order, .. } => {
                let veto = self.veto(entry, claim, self.keys.is_cancelled(claim.ticket));
                (Some(order.account), self.place(sender, key, order, claim.priority, veto))
            }
            _ if self.totals.controls.disks_full
                && matches!(Phase::of(action), Some(Phase::Deposits | Phase::Last)) =>
            {
                (None, Err(Rejection::DisksFull))
            }
            // `commit` has found that the order is not resting.
            Action::Cancel { order } => (
                None,
                self.cancel_early(sender, key, order)
                    .map(|()| Effect::Cancelled { market: None, size: Size(0) }),
            ),
            Action::CancelAll { account, market, agent } => (
                account.filter(|&account| self.may_read(sender, account)),
                self.cancel_all(sender, key, account, market, agent),
            ),
            Action::DeadMan { at } => (None, done(self.senders.set_dead_man(sender, key, at))),
            Action::Grant { account, agent, ref markets, expires } => {
                (Some(account), done(self.grant(sender, key, account, agent, markets, expires)))
            }
            Action::Revoke { account, agent } => (Some(account), self.revoke(sender, key, account, agent)),
            Action::RetireKey { agent } => (None, self.retire_key(sender, agent)),
            Action::MintAgent { public_key, .. } => (None, self.mint(sender, public_key)),
            Action::Withdraw { account, amount } => {
                (Some(account), done(self.withdraw(sender, account, amount)))
            }
            Action::Prices(ref prices) if sender == SenderId::ORACLE => (None, self.take_prices(prices, key)),
            Action::Operate(ref operation) if sender == SenderId::OPERATOR => self.operate(key, operation),
            Action::PlaceWith(_)
            | Action::CancelMany { .. }
            | Action::Quote(_)
            | Action::Protect(_)
            | Action::GrantWithin(_) => (None, Err(Rejection::OutOfRange)),
            Action::Prices(_) | Action::Operate(_) => (None, Err(Rejection::NotAuthorised)),
        }
    }

    /// Runs all that waited, and ends the block.
    pub fn seal(&mut self, terms: Seal, notify: &mut impl FnMut(GatewayId, Notice)) -> Block {
        let set_back = self.set_back_due();
        // No take may wait for a time that will not come.
        let terms = if set_back.is_some() { Seal { complete: UnixMillis::MAX, ..terms } } else { terms };
        self.follow_seal(&terms);
        self.fire_dead_men();
        self.expire_grants();
        self.run_phase(Phase::Prices, notify);
        self.tend_markets();
        self.fund();
        self.run_phase(Phase::Deposits, notify);
        self.block.queues[Phase::Makes as usize].sort_by_key(|(_, claim)| claim.priority);
        self.run_phase(Phase::Makes, notify);
        self.liquidate();
        self.run_takes(&terms, notify);
        self.run_phase(Phase::Last, notify);
        self.block.echoes.retain(|&(gateway, OrderRef { sender, key })| {
            let fate = self.keys.fate(sender, key, self.now);
            let is_waiting = matches!(fate, Fate::Committed { .. });
            if !is_waiting {
                notify(gateway, Notice { sender, key, fate });
            }
            is_waiting
        });
        self.books.take_changes().for_each(|level| self.block.record(&level));

        self.totals.ticks.seal(&terms, self.now);
        self.keys.retire(self.now);
        self.fences.forget(self.now);
        self.grants.forget(self.now);
        self.tidy();
        set_back.into_iter().for_each(|back| self.set_back(back));

        let (body, body_hash) = self.block.body.finish();
        self.header = BlockHeader {
            height: self.open_height(),
            time: self.now,
            parent: self.header.digest(),
            body: body_hash,
            state: Digest::default(),
            executed: mem::take(&mut self.block.executed),
            duplicates: mem::take(&mut self.block.duplicates),
        };
        self.skipped_heights = 0;
        self.header.state = self.state_hash();
        Block { header: self.header, body: body.into() }
    }

    pub(crate) fn run_phase(&mut self, phase: Phase, notify: &mut impl FnMut(GatewayId, Notice)) {
        let mut queue = mem::take(&mut self.block.queues[phase as usize]);
        self.pipeline(&queue, |engine, _, (entry, claim)| {
            let fate = engine.run(entry, *claim);
            notify(claim.gateway, Notice { sender: entry.sender, key: entry.key, fate });
            engine.block.body.catch_up();
        });
        queue.clear();
        self.block.queues[phase as usize] = queue;
    }

    #[inline]
    pub(crate) fn open_height(&self) -> Height {
        Height(self.header.height.0 + 1 + self.skipped_heights)
    }

    /// Moves the open block to the epoch of `height`. Call it before each seal.
    pub fn enter_epoch_of(&mut self, height: Height) {
        let next = Height(self.header.height.0 + 1);
        self.skipped_heights = next.in_epoch(height.epoch()).0.saturating_sub(next.0);
    }

    /// Call after adding a sender or an account.
    pub(crate) fn fit_piles(&mut self) {
        self.piles.grow(self.senders.table.len(), self.ledger.accounts.len());
        self.stakes.rosters.grow(self.senders.table.len(), self.ledger.accounts.len());
    }

    /// The newest sealed block's header. Before block 1 its height is 0.
    pub fn header(&self) -> BlockHeader {
        self.header
    }

    /// [`Fate::TooOld`] for a key whose creation time has been retired.
    pub fn fate(&self, sender: SenderId, key: Key) -> Fate {
        if self.totals.times.is_spent(key) { Fate::TooOld } else { self.keys.fate(sender, key, self.now) }
    }

    /// The keys that seals have retired since the last call. They stay in memory until taken.
    pub fn take_retired(&mut self) -> Vec<RetiredKeys> {
        self.keys.take_retired()
    }

    pub fn policy(&self) -> &Policy {
        &self.policy
    }

    /// Changes whenever the policy does. It is local to this engine, and starts again at a restore.
    pub fn policy_version(&self) -> u64 {
        self.policy_version
    }
}

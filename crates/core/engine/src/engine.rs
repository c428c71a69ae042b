//! The life of a block: commits arrive, and a seal runs what waited for it.

use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::{Block, BlockHeader, OrderRef};
use tidewater_types::peer::Notice;
use tidewater_types::seal::Seal;
use tidewater_types::venue::{Genesis, Policy};
use tidewater_types::{
    AccountId, Digest, Effect, Entry, Epoch, Fate, GatewayId, Height, HolderId, Key, Rejection, SenderId,
    UnixMillis,
};

use crate::book::Books;
use crate::controls::Controls;
use crate::cost::Meter;
use crate::distress::Turns;

use crate::early_cancels::EarlyCancels;
use crate::fences::Fences;
use crate::funding::Collection;
use crate::grants::Grants;
use crate::idle::EvictionCursors;
use crate::insurance::Cover;
use crate::kept_places::KeptPlace;
use crate::keys::{Keys, RetiredKeys};
use crate::labels::{LabelFences, Labels};
use crate::ledger::Ledger;
use crate::limits::{SMALL_SWEEP, TIMER_STEPS_PER_BLOCK, sized};
use crate::links::Links;
use crate::market::Markets;
use crate::matching::Plan;
use crate::notes::Note;
use crate::open_block::{Claim, OpenBlock, Phase};
use crate::order::Resting;
use crate::order_index::OrderIndex;
use crate::overdue::Overdue;
use crate::pledges::Pledges;
use crate::protection::Guards;
use crate::reduce_only::ReduceOnlyOrders;
use crate::registry::Registry;
use crate::senders::Senders;
use crate::set_back::Times;
use crate::settling_budget::SettlingBudget;
use crate::store::{Sum, Table};
use crate::stranded::Stranded;
use crate::sweeps::Sweeps;
use crate::ticks::Ticks;
use crate::tombstones::Tombstones;

/// About a twentieth of a millisecond's work.
const CHANGES_PER_COMMIT: usize = sized(256, 1);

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

/// How much is removed at once. A test lifts these limits, to show that no outcome depends on them.
pub(crate) struct Pace {
    pub small_sweep: u32,
    pub timer_steps: usize,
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
    pub(crate) pledges: Pledges,
    /// See [`Self::epoch_ends`].
    pub(crate) epoch_ends: Vec<Height>,
    pub(crate) settling: SettlingBudget,
    pub(crate) stranded: Table<Stranded>,
    pub(crate) senders: Senders,
    pub(crate) registry: Registry,
    pub(crate) grants: Grants,
    pub(crate) fences: Fences,
    /// The newest mass quote on each ladder.
    pub(crate) ladders: Fences,
    pub(crate) early_cancels: EarlyCancels,
    pub(crate) guards: Guards,
    pub(crate) markets: Markets,
    pub(crate) ledger: Ledger,
    pub(crate) orders: Table<Resting>,
    pub(crate) notes: Table<Note>,
    pub(crate) kept_places: Table<KeptPlace>,
    pub(crate) labels: Labels,
    pub(crate) label_fences: LabelFences,
    pub(crate) links: Links,
    pub(crate) sweeps: Sweeps,
    pub(crate) overdue: Overdue,
    pub(crate) pace: Pace,
    pub(crate) reduce_only: ReduceOnlyOrders,
    pub(crate) books: Books,
    pub(crate) order_index: OrderIndex,
    pub(crate) tombstones: Tombstones,
    pub(crate) eviction: EvictionCursors,
    pub(crate) block: OpenBlock,
    pub(crate) plan: Plan,
    pub(crate) meter: Meter,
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
        engine.fit_tables();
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
            pledges: Pledges::default(),
            epoch_ends: Vec::new(),
            settling: SettlingBudget::default(),
            stranded: Table::default(),
            senders: Senders::default(),
            registry: Registry::default(),
            grants: Grants::default(),
            fences: Fences::default(),
            ladders: Fences::default(),
            early_cancels: EarlyCancels::default(),
            guards: Guards::default(),
            markets: Markets::default(),
            ledger: Ledger::default(),
            orders: Table::default(),
            notes: Table::default(),
            kept_places: Table::default(),
            labels: Labels::default(),
            label_fences: LabelFences::default(),
            links: Links::default(),
            sweeps: Sweeps::default(),
            overdue: Overdue::default(),
            pace: Pace { small_sweep: SMALL_SWEEP, timer_steps: TIMER_STEPS_PER_BLOCK },
            reduce_only: ReduceOnlyOrders::default(),
            books: Books::default(),
            order_index: OrderIndex::default(),
            tombstones: Tombstones::default(),
            eviction: EvictionCursors::default(),
            block: OpenBlock::default(),
            plan: Plan::default(),
            meter: Meter::default(),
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
        self.ledger.risk_index.catch_up(CHANGES_PER_COMMIT);
    }

    /// Runs all that waited, and ends the block.
    pub fn seal(&mut self, terms: Seal, notify: &mut impl FnMut(GatewayId, Notice)) -> Block {
        self.block.details.clear();
        self.block.forget_queued();
        if self.skipped_heights > 0 {
            // After a restore or a forced start, what has run in this block was given a height that no block has.
            self.keys.renumber(Height(self.header.height.0 + 1), self.open_height());
            self.epoch_ends.push(self.header.height);
        }
        let set_back = self.set_back_due();
        // No take may wait for a time that will not come.
        let terms = if set_back.is_some() { Seal { complete: UnixMillis::MAX, ..terms } } else { terms };
        self.follow_seal(&terms);
        self.fire_timers();
        self.run_phase(Phase::Prices, notify);
        self.tend_markets();
        self.fund();
        self.run_phase(Phase::Deposits, notify);
        self.block.queues[Phase::Makes as usize].sort_by_key(|(_, claim)| claim.priority);
        self.run_phase(Phase::Makes, notify);
        self.liquidate();
        self.follow_trades();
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
        self.clear_slice();
        self.books.take_changes().for_each(|level| self.block.record(&level));

        self.totals.ticks.seal(&terms, self.now);
        self.keys.retire(self.now);
        self.fences.forget(self.now);
        self.ladders.forget(self.now);
        self.early_cancels.forget(self.now);
        self.links.forget(self.now);
        self.label_fences.forget(self.now);
        self.grants.forget(self.now);
        self.tidy();
        self.meter.steps = 0;
        set_back.into_iter().for_each(|back| self.set_back(back));
        self.note_overdue();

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
        self.pipeline(&queue, |engine, _, (entry, claim), _| engine.run_at_seal(entry, *claim, notify));
        queue.clear();
        self.block.queues[phase as usize] = queue;
    }

    #[inline]
    pub(crate) fn run_at_seal(
        &mut self,
        entry: &Entry,
        claim: Claim,
        notify: &mut impl FnMut(GatewayId, Notice),
    ) {
        // What the venue does by itself is nobody's cost.
        self.meter.steps = 0;
        if self.any_overdue() {
            self.fire_overdue_before(entry);
        }
        let fate = self.run(entry, claim);
        notify(claim.gateway, Notice { sender: entry.sender, key: entry.key, fate });
        self.block.body.catch_up();
    }

    #[inline]
    pub(crate) fn open_height(&self) -> Height {
        Height(self.header.height.0 + 1 + self.skipped_heights)
    }

    /// The last block of each epoch that this chain has left . An archive that was away learns from them
    /// which of its blocks are still true, even if no node has those around the fork.
    pub fn epoch_ends(&self) -> &[Height] {
        &self.epoch_ends
    }

    /// Moves the open block to the epoch of `height`. Call it before each seal.
    pub fn enter_epoch_of(&mut self, height: Height) {
        let next = Height(self.header.height.0 + 1);
        self.skipped_heights = next.in_epoch(height.epoch()).0.saturating_sub(next.0);
    }

    /// Call after adding a sender or an account.
    pub(crate) fn fit_tables(&mut self) {
        self.tombstones.grow(self.senders.table.len(), self.ledger.accounts.len());
        self.order_index.scopes.grow(self.senders.table.len(), self.ledger.accounts.len());
    }

    /// The newest sealed block's header. Before block 1 its height is 0.
    pub fn header(&self) -> BlockHeader {
        self.header
    }

    /// [`Fate::TooOld`] for a key whose creation time has been retired.
    pub fn fate(&self, sender: SenderId, key: Key) -> Fate {
        match self.keys.fate(sender, key, self.now) {
            fate if fate != Fate::TooOld && !self.totals.times.is_spent(key) => fate,
            _ => self.stranded.by_id(OrderRef { sender, key }).map_or(Fate::TooOld, Stranded::fate),
        }
    }

    /// Where [`RetiredKeys::created`] will begin for the next keys to be retired. It never falls.
    pub fn retired_until(&self) -> u64 {
        self.keys.retired_until()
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

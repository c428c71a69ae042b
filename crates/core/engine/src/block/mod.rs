//! The block that is being built: its records so far, and the messages that wait for its seal.

use foldhash::HashMap;
use tidewater_types::action::{Fingerprint, Operation};
use tidewater_types::block::{OrderRef, Record, Removal};
use tidewater_types::detail::{Detail, Traded};
use tidewater_types::quick::RAN_TAG;
use tidewater_types::risk::Control;
use tidewater_types::{AccountId, Action, Effect, Entry, GatewayId, Order, Rejection, Size, TimeInForce};

use crate::body::Body;
use crate::fences::{CommitFences, Moment};
use crate::keys::Ticket;
use crate::order::Resting;
use crate::placement::name_of;
use crate::prefetch::Guesses;
use crate::store::prefetch_beyond;
use crate::ticks::Priority;

/// The parts of a seal in which messages run, in order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Prices,
    Deposits,
    /// Post-only orders that failed at their commit, for a reason that [`may_be_mended`].
    Makes,
    Takes,
    /// Withdrawals, which so see the block's losses, and grants, which so apply from the next block.
    Last,
}

impl Phase {
    #[inline(always)]
    pub fn of_order(order: &Order) -> Self {
        if order.time_in_force == TimeInForce::PostOnly { Self::Makes } else { Self::Takes }
    }

    /// `None` for an action that runs as soon as it is committed.
    #[inline]
    pub fn of(action: &Action) -> Option<Self> {
        match action {
            Action::Place(order) | Action::Replace { order, .. } => Some(Self::of_order(order)),
            Action::PlaceWith(placement) => Some(Self::of_order(&placement.order)),
            Action::Cancel { .. }
            | Action::CancelAll { .. }
            | Action::DeadMan { .. }
            | Action::RetireKey { .. }
            | Action::Revoke { .. } => None,
            Action::Grant { .. } | Action::MintAgent { .. } | Action::Withdraw { .. } => Some(Self::Last),
            Action::GrantWithin(_) | Action::Transfer(_) => Some(Self::Last),
            Action::AddAccount => Some(Self::Deposits),
            Action::PlaceLabelled(it) => Some(Self::of_order(&it.placement.order)),
            Action::CancelLabelled(_) | Action::SetSigner(_) => None,
            Action::CancelMany { .. } | Action::Quote(_) | Action::Protect(_) => None,
            Action::Prices(_) => Some(Self::Prices),
            Action::Operate(operation) if let Operation::Admin(admin) = &**operation => {
                crate::admin::phase(admin)
            }
            // These follow the seal's own view of an outage, and move a mark.
            Action::Operate(operation)
                if let Operation::Control(Control::Reopen { .. } | Control::Delist { .. }) = **operation =>
            {
                Some(Self::Prices)
            }
            Action::Operate(operation) => matches!(
                **operation,
                Operation::OpenAccount { .. } | Operation::Deposit { .. } | Operation::FundInsurance { .. }
            )
            .then_some(Self::Deposits),
        }
    }
}

/// Whether the block's later cancels, prices or deposits could let a post-only order pass that failed for this reason.
#[inline]
pub fn may_be_mended(rejection: Rejection) -> bool {
    use Rejection::*;
    matches!(
        rejection,
        WouldTake
            | Margin
            | TooManyOrders
            | WouldNotReduce
            | GrantLimit
            | PriceBand
            | StaleOracle
            | UnknownAccount
    )
}

/// The first copy of a key, between its commit and its outcome.
#[derive(Clone, Copy)]
pub struct Claim {
    pub gateway: GatewayId,
    pub content: Fingerprint,
    pub ticket: Ticket,
    pub committed: Moment,
    /// Of an order.
    pub priority: Priority,
    /// What the orders that it amends have filled.
    pub filled: Size,
    pub guesses: Guesses,
    /// It was committed in an earlier block.
    pub has_waited: bool,
    /// For its holder's turn to take.
    pub waited_ms: u16,
    /// How the cancel half of a replace failed, or that it has waited too long.
    pub veto: Option<Rejection>,
    /// It will most likely be rejected before its price is looked at. This only spares prefetching.
    pub is_doomed: bool,
}

impl Claim {
    #[inline(always)]
    pub fn new(gateway: GatewayId, content: Fingerprint, ticket: Ticket, is_doomed: bool) -> Self {
        Self {
            gateway,
            content,
            ticket,
            committed: Moment::default(),
            priority: Priority::default(),
            filled: Size(0),
            guesses: Guesses::NONE,
            has_waited: false,
            waited_ms: 0,
            veto: None,
            is_doomed,
        }
    }
}

#[derive(Default)]
pub struct OpenBlock {
    pub body: Body,
    pub executed: u32,
    pub duplicates: u32,
    /// By phase.
    pub queues: [Vec<(Entry, Claim)>; 5],
    /// The phase and place of the first so many of each queue. Few messages are looked for, so it is filled on demand.
    places: (HashMap<OrderRef, (usize, usize)>, [usize; 5]),
    pub cancel_alls: CommitFences,
    /// The priorities that later copies of queued takes would have had.
    pub retries: Vec<(OrderRef, Priority)>,
    /// Later copies of queued keys, whose gateways also want the outcome.
    pub echoes: Vec<(GatewayId, OrderRef)>,
    /// Not state, and nor are the next two: they pass on the numbers behind outcomes.
    pub details: Vec<(GatewayId, OrderRef, Detail)>,
    /// By the last match.
    pub traded: Traded,
    /// At the last rejection for margin.
    pub margin_lacking: i128,
}

impl OpenBlock {
    /// Whether nothing has been committed since the last seal.
    pub fn is_empty(&self) -> bool {
        self.body.is_empty() && self.queues.iter().flatten().all(|(_, claim)| claim.has_waited)
    }

    /// Not for use during a seal.
    pub fn queued_order(&mut self, name: OrderRef) -> Option<(Order, Claim)> {
        let (places, counts) = &mut self.places;
        for (phase, (queue, count)) in self.queues.iter().zip(counts).enumerate() {
            places.extend((*count..queue.len()).map(|at| (name_of(&queue[at].0), (phase, at))));
            *count = queue.len();
        }
        let (entry, claim) = places.get(&name).map(|&(phase, at)| &self.queues[phase][at])?;
        Some((*entry.action.order()?, *claim))
    }

    /// Call before the queues run.
    pub fn forget_queued(&mut self) {
        self.places = Default::default();
    }

    /// Call once the orders have run. The takes that still wait come before all of the next block's cancel-alls.
    pub fn forget_cancel_alls(&mut self) {
        self.cancel_alls = CommitFences::default();
        self.queues.iter_mut().flatten().for_each(|(_, claim)| claim.committed = Moment::default());
    }

    #[inline]
    pub fn record(&mut self, record: &Record) {
        self.body.append(record);
    }

    #[inline(always)]
    pub fn removed(&mut self, order: &Resting, cause: Removal) {
        let (name, Resting { account, market, remaining: size, .. }) = (order.name(), *order);
        if !self.body.try_append(|cursor| cursor.removed(name, account, market, size, cause)) {
            self.record(&Record::Removed { order: name, account, market, size, cause });
        }
    }

    /// Writes a [`Record::Ran`] without cloning the entry.
    #[inline(always)]
    pub fn ran(&mut self, entry: &Entry, account: Option<AccountId>, effect: Effect) {
        if !self.body.try_append(
            #[inline(always)]
            |cursor| cursor.ran(entry, account, effect),
        ) {
            self.body.append(&(RAN_TAG, entry, account, effect));
        }
        self.executed += 1;
    }

    #[inline(always)]
    pub fn queue(&mut self, phase: Phase, entry: &Entry, claim: Claim) {
        let queue = &mut self.queues[phase as usize];
        // Orders are copied whole. A clone goes field by field through memory, which stalls the processor.
        let Entry { sender, key, .. } = *entry;
        match entry.action {
            Action::Place(order) => queue.push((Entry { sender, key, action: Action::Place(order) }, claim)),
            _ => queue.push((entry.clone(), claim)),
        }
        prefetch_beyond(queue);
    }
}

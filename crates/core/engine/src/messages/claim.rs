//! What is known of a message between its commit and its outcome, and when it runs.

use tidewater_types::action::{Fingerprint, Operation};
use tidewater_types::block::OrderRef;
use tidewater_types::risk::Control;
use tidewater_types::{AccountId, Action, GatewayId, MarketId, Order, Rejection, Size, TimeInForce};

use super::cost::Arrival;
use crate::books::{Guesses, Priority};
use crate::fences::{Candidate, Moment};
use crate::keys::Ticket;

/// The parts of a seal in which messages run, in order.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    Prices,
    Deposits,
    /// Post-only orders that failed at their commit, for a reason that [`may_be_mended`].
    Makes,
    Takes,
    /// Withdrawals, which so see the block's losses, and grants, which so apply from the next block. Transfers and moves
    /// of margin wait here too, but run before liquidation if they can.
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
            Action::Place(_)
            | Action::Replace { .. }
            | Action::PlaceWith(_)
            | Action::PlaceLabelled(_)
            | Action::PlaceUntil(_) => action.order().map(Self::of_order),
            Action::Cancel { .. }
            | Action::CancelAll { .. }
            | Action::DeadMan { .. }
            | Action::ClientDeadMan(_)
            | Action::RetireKey { .. }
            | Action::RevokeAndClose(_)
            | Action::ClosePositions(_)
            | Action::Revoke { .. } => None,
            Action::Grant { .. } | Action::MintAgent { .. } | Action::Withdraw { .. } => Some(Self::Last),
            Action::GrantWithin(_) | Action::Transfer(_) | Action::MoveMargin(_) => Some(Self::Last),
            Action::GrantSupervisor(_) | Action::Delegate(_) | Action::LiftBreach(_) => Some(Self::Last),
            Action::AddAccount | Action::SetLeverage(_) => Some(Self::Deposits),

            Action::FenceLabel(_) => None,
            Action::CancelLabelled(_) | Action::SetSigner(_) | Action::PlaceStop(_) => None,
            Action::CancelMany { .. }
            | Action::CancelChains(_)
            | Action::Quote(_)
            | Action::Protect(_)
            | Action::PreventSelfTrades(_) => None,
            Action::Prices(_) => Some(Self::Prices),
            Action::Operate(operation) if let Operation::Admin(admin) = &**operation => {
                super::admin::phase(admin)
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
    pub arrived: Arrival,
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
            arrived: Arrival::default(),
            veto: None,
            is_doomed,
        }
    }

    #[inline(always)]
    pub fn candidate(&self, name: OrderRef, account: AccountId, market: MarketId) -> Candidate {
        Candidate { name, account, market, label: None, ticket: Some(self.ticket), committed: self.committed }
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
            | TotalValue
            | PriceBand
            | StaleOracle
            | UnknownAccount
    )
}

//! What passes between the steps of a check.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::action::Fingerprint;
use tidewater_types::block::OrderRef;
use tidewater_types::client::Verdict;
use tidewater_types::{
    Action, Class, Effect, Fate, GatewayId, Height, HolderId, Micros, Outcome, Refusal, Rejection,
    TimeInForce,
};

use crate::chain::Bills;
use crate::spill::{Spill, SpillWriter};

/// Names a copy in the whole history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct CopyNumber {
    pub stream: u16,
    pub index: u32,
}

/// What a message asks for, as far as the report tells kinds apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Kind {
    Cancel,
    /// A post-only order, or a replace by one.
    Quote,
    /// Any other order.
    Take,
    CancelAll,
    Revocation,
    Other,
}

impl Kind {
    pub fn of(action: &Action) -> Self {
        match action {
            Action::FenceLabel(_) => Self::Cancel,
            Action::Cancel { .. } | Action::CancelMany { .. } | Action::CancelLabelled(_) => Self::Cancel,
            Action::CancelChains(_) => Self::Cancel,
            Action::Quote(ladder) if ladder.quotes().next().is_none() => Self::Cancel,
            Action::Quote(_) => Self::Quote,
            _ if let Some(order) = action.order() => {
                if order.time_in_force == TimeInForce::PostOnly {
                    Self::Quote
                } else {
                    Self::Take
                }
            }
            Action::CancelAll { .. } => Self::CancelAll,
            Action::Revoke { .. } | Action::RevokeAndClose(_) => Self::Revocation,
            _ => Self::Other,
        }
    }
}

/// What a message uses of a share: 1, or the number of its parts.
pub(crate) fn list_price(action: &Action) -> u32 {
    let parts = match action {
        Action::CancelMany { orders } => orders.len(),
        Action::CancelChains(it) => it.0.orders().count(),
        Action::Grant { markets, .. } => markets.len(),
        Action::GrantWithin(grant) => grant.markets.len(),
        Action::Delegate(it) => it.0.markets.len(),
        Action::ClosePositions(it) => it.0.markets.len(),
        Action::Quote(ladder) => {
            ladder.bids.iter().chain(&ladder.asks).filter(|(_, size)| size.0 > 0).count()
        }
        _ => 1,
    };
    parts.max(1) as u32
}

/// How a copy ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum End {
    Outcome {
        outcome: Outcome,
        duplicate: bool,
    },
    Throttled,
    Unavailable,
    Invalid,
    InDoubt,
    Expired,
    KeyReused,
    TooOld,
    /// No final reply came, on a connection that stayed up and was read.
    Silent,
    /// No final reply came, on a connection that closed or was not read.
    Unheard,
}

impl End {
    /// `None` for an ack, which ends nothing.
    pub fn of(verdict: &Verdict) -> Option<Self> {
        Some(match *verdict {
            Verdict::Ack => return None,
            Verdict::Outcome { outcome, duplicate } => Self::Outcome { outcome, duplicate },
            Verdict::Refused(Refusal::Throttled { .. }) => Self::Throttled,
            Verdict::Refused(Refusal::Unavailable) => Self::Unavailable,
            Verdict::Refused(_) => Self::Invalid,
            Verdict::InDoubt => Self::InDoubt,
            Verdict::Expired => Self::Expired,
            Verdict::KeyReused => Self::KeyReused,
            Verdict::TooOld => Self::TooOld,
        })
    }

    /// A mass quote over its share is not refused, but cut down to its cancels, and an order may be rejected
    /// after a wait.
    pub fn is_throttled(self) -> bool {
        match self {
            Self::Outcome { outcome, duplicate: false } => {
                matches!(outcome.effect, Effect::Rejected(Rejection::CancelsOnly | Rejection::Overloaded))
            }
            end => end == Self::Throttled,
        }
    }

    pub fn is_overloaded(self) -> bool {
        matches!(self, Self::Outcome { outcome, .. } if outcome.effect == Effect::Rejected(Rejection::Overloaded))
    }

    pub fn is_refusal(self) -> bool {
        matches!(self, Self::Throttled | Self::Unavailable | Self::Invalid)
    }

    pub fn is_duplicate(self) -> bool {
        matches!(self, Self::Outcome { duplicate: true, .. })
    }

    /// Whether the venue left it open that this copy ran.
    pub fn may_have_run(self) -> bool {
        matches!(self, Self::Outcome { .. } | Self::InDoubt | Self::Silent | Self::Unheard)
    }
}

/// A copy, joined with its replies.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Transmission {
    pub number: CopyNumber,
    pub due_us: Micros,
    pub sent_us: Micros,
    pub gateway: GatewayId,
    /// The gateway that its sender was using when it fell due.
    pub meant_for: GatewayId,
    pub seen: Height,
    pub kind: Kind,
    pub class: Option<Class>,
    pub content: Fingerprint,
    /// From its first reply.
    pub arrived: Option<Height>,
    pub acked_us: Option<Micros>,
    pub end: End,
    pub ended_us: Micros,
}

impl Transmission {
    /// Whether it used share and got in.
    pub fn is_admitted(&self) -> bool {
        match self.end {
            End::Outcome { duplicate, .. } => !duplicate && !self.end.is_throttled(),
            _ => self.acked_us.is_some(),
        }
    }
}

/// A record's place in the chain, counting from the first record of block 1.
pub(crate) type Position = u64;

/// One piece of evidence about a key.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Evidence {
    /// It is a stop, and was accepted.
    Waited,
    Copy(Transmission),
    LookedUp {
        at_us: Micros,
        fate: Fate,
    },
    Ran {
        position: Position,
        content: Fingerprint,
        outcome: Outcome,
    },
    /// A cancel of this order succeeded while the order was not on the book.
    CancelledUnseen {
        position: Position,
    },
    /// This order rested before that cancel-all ran, was in its scope, and still rested afterwards.
    Outlived {
        cancel_all: OrderRef,
    },
    /// A copy of a cancel of this order was sent.
    CancelSent {
        copy: CopyNumber,
        sent_us: Micros,
    },
    /// This cancel reached its gateway this long before a take that filled its order.
    Overtaken {
        head_start_ms: u64,
    },
    /// This order was the maker of the fill with this number.
    Made {
        fill: u32,
    },
    Took {
        fill: u32,
    },
}

pub(crate) type KeyRecord = (OrderRef, Evidence);

impl SpillWriter<'_, KeyRecord> {
    /// Keys made at nearly the same time share a bucket, so a bucket touches little of a time series.
    pub fn file(&mut self, name: OrderRef, evidence: Evidence) -> io::Result<()> {
        const SPAN_MS: u64 = 16;
        self.push((name.key.created() / SPAN_MS) as usize % self.buckets(), &(name, evidence))
    }
}

/// A copy that drew on a share, which those answered as duplicates do not.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Offer {
    /// As [`crate::run::Run::offset_us`] gives it.
    pub sent_us: Micros,
    pub copy: CopyNumber,
    pub holder: HolderId,
    pub class: Class,
    /// Its message's [`short_name`].
    pub name: u64,
    /// For how long the workload held it up on its link.
    pub held_us: u32,
    pub list_price: u16,
    /// The list price, until [`Offers`] reads it.
    pub cost: u32,
    /// It was admitted, or else it is the copy that got its key's outcome.
    pub ran: bool,
    pub admitted: bool,
    pub throttled: bool,
    /// It was a take that was cut short for its share. What it cost was admitted, and the rest throttled.
    pub cut: bool,
    /// Its group is marked as served.
    pub served: bool,
    /// A fault excuses it, or its replies went unheard, so that nobody knows whether it was admitted.
    pub unjudged: bool,
}

impl Offer {
    /// The most that a take can cost. One that was cut does not show how much it wanted.
    const WHOLE_TAKE: u32 = 32_768;

    pub fn released_us(&self) -> Micros {
        self.sent_us + Micros::from(self.held_us)
    }

    /// What `unfair` takes it to have offered.
    pub fn demand(&self) -> u32 {
        if self.cut { Self::WHOLE_TAKE } else { self.cost }
    }
}

pub(crate) fn short_name(name: OrderRef) -> u64 {
    std::hash::BuildHasher::hash_one(&foldhash::quality::FixedState::default(), name)
}

/// Each second's offers. Those that ran count by the cost that their blocks show.
pub(crate) struct Offers<'a> {
    pub by_second: &'a Spill<Offer>,
    pub bills: &'a Bills,
}

impl Offers<'_> {
    pub fn read(&self, second: usize, mut visit: impl FnMut(Offer)) -> io::Result<()> {
        self.by_second.read(second, |offer| {
            let cut = offer.ran && self.bills.is_cut(offer.name);
            let pulled = offer.ran && offer.class == Class::Make && self.bills.is_pulled(offer.name);
            let (admitted, throttled) = (offer.admitted && !pulled || cut, offer.throttled || cut || pulled);
            let cost =
                (admitted && offer.ran).then(|| self.bills.cost(offer.name)).flatten().unwrap_or(offer.cost);
            visit(Offer { cost, admitted, throttled, cut, ..offer })
        })
    }
}

//! What becomes of a message.

use serde::{Deserialize, Serialize};
use tidewater_types::action::Fingerprint;
use tidewater_types::units::Catalog;
use tidewater_types::{self as wire, AccountId, Height, MarketId, SenderId, Size, client};
use utoipa::ToSchema;

use crate::orders::{bits, slots};
use crate::{Decimal, Details, Problem, Rejection, Result};

/// What the gateway says of one copy of a key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Verdict {
    /// The message is in a committed batch on four replicas' disks. Another verdict follows.
    Ack,
    /// `duplicate` says that this copy was answered without using share.
    Outcome { outcome: Outcome, duplicate: bool },
    /// This copy entered no batch. That says nothing of other copies of the key.
    Refused { error: Problem },
    /// The gateway passed this copy on and then lost touch. It may still run.
    InDoubt,
    /// The key's deadline has passed. It never ran and never will.
    Expired,
    /// The key was used for other content, which stands.
    KeyReused,
    /// The key is older than the kept history. This copy did not run.
    TooOld,
}

/// Final, replicated and the same from every gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Outcome {
    pub height: u64,
    pub effect: Effect,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub details: Option<Box<Details>>,
}

/// What the engine did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Effect {
    /// An order traded `filled` at once, and left `resting` on the book.
    Placed {
        market: String,
        filled: Decimal,
        resting: Decimal,
    },
    /// `size` left the book. If the order had not run yet it now never will, and `market` is null.
    Cancelled {
        market: Option<String>,
        size: Decimal,
    },
    /// A cancel-all or a revocation took this many orders off the books.
    Swept {
        orders: u32,
    },
    Registered {
        sender: u32,
    },
    Opened {
        account: u32,
    },
    Listed {
        market_id: u16,
    },
    Done,
    Rejected {
        reason: Rejection,
        message: String,
    },
    /// The oracle's prices were taken, except for `refused` of them. The first of those is named, and the
    /// outcome's details list them all.
    PartlyPriced {
        refused: u16,
        market_id: u16,
        market: Option<String>,
        reason: Rejection,
        message: String,
    },
    /// A mass quote ran. These are the slots that now hold an order.
    Quoted {
        bids: Vec<u32>,
        asks: Vec<u32>,
    },
    #[serde(skip_deserializing)]
    Unknown,
}

/// What the venue knows of a key. `fingerprint` is that of the action's binary form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Fate {
    Ran {
        fingerprint: u32,
        outcome: Outcome,
    },
    /// It runs when its block is sealed.
    Committed {
        fingerprint: u32,
    },
    /// Not seen so far among this sender's keys. It may still run.
    Unseen,
    /// Its deadline has passed, and no message of this sender ran with it or ever will. That says nothing of another
    /// sender's key, such as an agent's: an account's order history has those.
    NeverRan,
    /// Older than the kept history.
    TooOld,
}

impl Verdict {
    pub fn describe(verdict: &client::Verdict, catalog: &Catalog) -> Result<Self> {
        use client::Verdict as V;
        Ok(match *verdict {
            V::Ack => Self::Ack,
            V::Outcome { outcome, duplicate } => {
                Self::Outcome { outcome: Outcome::describe(outcome, catalog)?, duplicate }
            }
            V::Refused(ref refusal) => Self::Refused { error: refusal.into() },
            V::InDoubt => Self::InDoubt,
            V::Expired => Self::Expired,
            V::KeyReused => Self::KeyReused,
            V::TooOld => Self::TooOld,
        })
    }

    pub(crate) fn resolve(self, catalog: &Catalog) -> Result<client::Verdict> {
        use client::Verdict as V;
        Ok(match self {
            Self::Ack => V::Ack,
            Self::Outcome { outcome, duplicate } => {
                V::Outcome { outcome: outcome.resolve(catalog)?, duplicate }
            }
            Self::Refused { error } => V::Refused(error.into()),
            Self::InDoubt => V::InDoubt,
            Self::Expired => V::Expired,
            Self::KeyReused => V::KeyReused,
            Self::TooOld => V::TooOld,
        })
    }
}

impl Outcome {
    pub fn describe(outcome: wire::Outcome, catalog: &Catalog) -> Result<Self> {
        Ok(Self {
            height: outcome.height.0,
            effect: Effect::describe(outcome.effect, catalog)?,
            details: None,
        })
    }

    fn resolve(self, catalog: &Catalog) -> Result<wire::Outcome> {
        Ok(wire::Outcome { height: Height(self.height), effect: self.effect.resolve(catalog)? })
    }
}

impl Effect {
    pub(crate) fn describe(effect: wire::Effect, catalog: &Catalog) -> Result<Self> {
        use wire::Effect as E;
        let decimal = |market, size: Size| catalog.spec(market).map(|spec| Decimal(spec.format_lots(size.0)));
        Ok(match effect {
            E::Placed { market, filled, resting } => Self::Placed {
                market: catalog.symbol(market)?,
                filled: decimal(market, filled)?,
                resting: decimal(market, resting)?,
            },
            E::Cancelled { market: Some(market), size } => {
                Self::Cancelled { market: Some(catalog.symbol(market)?), size: decimal(market, size)? }
            }
            E::Cancelled { market: None, .. } => Self::Cancelled { market: None, size: Decimal("0".into()) },
            E::Swept { orders } => Self::Swept { orders },
            E::Registered { sender } => Self::Registered { sender: sender.0 },
            E::Opened { account } => Self::Opened { account: account.0 },
            E::Listed { market } => Self::Listed { market_id: market.0 },
            E::Done => Self::Done,
            E::Unknown(_) => Self::Unknown,
            E::Quoted { bids, asks } => Self::Quoted { bids: slots(bids), asks: slots(asks) },
            E::PartlyPriced { refused, market, reason } => Self::PartlyPriced {
                refused,
                market_id: market.0,
                market: catalog.symbol(market).ok(),
                reason: reason.into(),
                message: reason.to_string(),
            },
            E::Rejected(reason) => Self::Rejected { reason: reason.into(), message: reason.to_string() },
        })
    }

    fn resolve(self, catalog: &Catalog) -> Result<wire::Effect> {
        use wire::Effect as E;
        let lots = |market, size: Decimal| catalog.spec(market)?.parse_size(&size.0);
        Ok(match self {
            Self::Placed { market, filled, resting } => {
                let market = catalog.id(&market)?;
                E::Placed { market, filled: lots(market, filled)?, resting: lots(market, resting)? }
            }
            Self::Cancelled { market: Some(market), size } => {
                let market = catalog.id(&market)?;
                E::Cancelled { market: Some(market), size: lots(market, size)? }
            }
            Self::Cancelled { market: None, .. } => E::Cancelled { market: None, size: Size(0) },
            Self::Swept { orders } => E::Swept { orders },
            Self::Registered { sender } => E::Registered { sender: SenderId(sender) },
            Self::Opened { account } => E::Opened { account: AccountId(account) },
            Self::Listed { market_id } => E::Listed { market: MarketId(market_id) },
            Self::Done => E::Done,
            Self::Unknown => E::Unknown(wire::later::Skipped),
            Self::Quoted { bids, asks } => E::Quoted { bids: bits(&bids), asks: bits(&asks) },
            Self::PartlyPriced { refused, market_id, reason, .. } => {
                E::PartlyPriced { refused, market: MarketId(market_id), reason: reason.into() }
            }
            Self::Rejected { reason, .. } => E::Rejected(reason.into()),
        })
    }
}

impl Fate {
    pub fn describe(fate: wire::Fate, catalog: &Catalog) -> Result<Self> {
        use wire::Fate as F;
        Ok(match fate {
            F::Ran { content, outcome } => {
                Self::Ran { fingerprint: content.0, outcome: Outcome::describe(outcome, catalog)? }
            }
            F::Committed { content } => Self::Committed { fingerprint: content.0 },
            F::Unseen => Self::Unseen,
            F::NeverRan => Self::NeverRan,
            F::TooOld => Self::TooOld,
        })
    }

    pub(crate) fn resolve(self, catalog: &Catalog) -> Result<wire::Fate> {
        use wire::Fate as F;
        Ok(match self {
            Self::Ran { fingerprint, outcome } => {
                F::Ran { content: Fingerprint(fingerprint), outcome: outcome.resolve(catalog)? }
            }
            Self::Committed { fingerprint } => F::Committed { content: Fingerprint(fingerprint) },
            Self::Unseen => F::Unseen,
            Self::NeverRan => F::NeverRan,
            Self::TooOld => F::TooOld,
        })
    }
}

//! Budgets on grants, and the closing of positions by the venue. All of it is known from rules 7 on.
//!
//! `docs/budgets.md` has the rules.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::later::Delimited;
use crate::orders::{LimitedGrant, Limits};
use crate::{AccountId, Action, MarketId, Money, SenderId, UnixMillis};

/// How far from the mark positions are closed, unless the owner says otherwise. A supervisor may not allow more.
pub const DEFAULT_SLIPPAGE_BPS: u16 = 100;
/// The most grants with a [`LossLimit`] on one account.
pub const MAX_LOSS_LIMITS: usize = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum OnBreach {
    /// The agent is frozen, and the venue closes the account's positions in the grant's markets.
    #[default]
    Close,
    /// The agent is frozen. The positions stay, so losses may go on.
    Freeze,
}

/// Bounds the fall of the account's equity from its highest in the last 24 hours, net of transfers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LossLimit {
    pub max_loss: Money,
    pub on_breach: OnBreach,
    /// How far from the mark a position may be closed once the limit is reached, by the venue or by the agent.
    pub max_slippage_bps: u16,
}

impl LossLimit {
    pub fn new(max_loss: Money) -> Self {
        Self { max_loss, on_breach: OnBreach::default(), max_slippage_bps: DEFAULT_SLIPPAGE_BPS }
    }
}

/// What an agent may put at risk, over all of its markets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Budget {
    /// Of the account's positions in the grant's markets, at the marks, if the open orders on each one's worse side filled.
    /// A loss limit brings one if this is `None`: see [`Self::total_value_in_force`].
    pub max_total_value: Option<Money>,
    pub loss: Option<LossLimit>,
}

impl Budget {
    /// Positions may be closed at the limit's slippage however much has been lost. So with no bound on their value, an agent could
    /// give away far more than its limit. Unless the owner sets one, it is that at which the slippage costs the limit once more.
    pub fn total_value_in_force(&self) -> Option<Money> {
        let by_loss = |it: LossLimit| {
            Money(
                it.max_loss.0.saturating_mul(10_000)
                    / i128::from(it.max_slippage_bps.max(DEFAULT_SLIPPAGE_BPS)),
            )
        };
        self.max_total_value.or(self.loss.map(by_loss))
    }
}

/// A grant to trade, with all that a message can say of it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delegation {
    pub account: AccountId,
    pub agent: SenderId,
    /// None means all of them.
    pub markets: Vec<MarketId>,
    pub expires: Option<UnixMillis>,
    pub limits: Limits,
    pub budget: Budget,
    /// The agent may change the account's leverage and margin mode.
    pub may_set_leverage: bool,
}

impl Delegation {
    /// For all markets, with no limits and no end.
    pub fn new(account: AccountId, agent: SenderId) -> Self {
        let (markets, expires, limits, budget, may_set_leverage) = Default::default();
        Self { account, agent, markets, expires, limits, budget, may_set_leverage }
    }
}

impl From<Delegation> for Action {
    /// The shortest action that says it.
    fn from(it: Delegation) -> Self {
        if it.budget != Budget::default() || it.may_set_leverage {
            return Self::Delegate(Delimited(it).into());
        }
        let Delegation { account, agent, markets, expires, limits, .. } = it;
        match limits == Limits::default() {
            true => Self::Grant { account, agent, markets, expires },
            false => Self::GrantWithin(LimitedGrant { account, agent, markets, expires, limits }.into()),
        }
    }
}

/// Ends an agent's breach, stops the closing that it began, and counts losses afresh. For the account's owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lift {
    pub account: AccountId,
    pub agent: SenderId,
}

impl From<Lift> for Action {
    fn from(lift: Lift) -> Self {
        Self::LiftBreach(Delimited(lift))
    }
}

/// Revokes an agent, and has the venue close the account's positions in its grant's markets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Dismissal {
    pub account: AccountId,
    pub agent: SenderId,
    pub max_slippage_bps: u16,
}

impl From<Dismissal> for Action {
    fn from(dismissal: Dismissal) -> Self {
        Self::RevokeAndClose(Delimited(dismissal))
    }
}

/// Has the venue close positions. For the account's owner and its supervisors.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Closure {
    pub account: AccountId,
    /// None means all of them.
    pub markets: Vec<MarketId>,
    pub max_slippage_bps: u16,
}

impl From<Closure> for Action {
    fn from(closure: Closure) -> Self {
        Self::ClosePositions(Delimited(closure).into())
    }
}

/// An account's loss has reached an agent's limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Breach {
    pub account: AccountId,
    pub agent: SenderId,
    pub time: UnixMillis,
    pub loss: Money,
    pub limit: LossLimit,
}

/// The venue has closed lots of a position, or has found none left to close. Its fills come before this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Closed {
    pub account: AccountId,
    pub market: MarketId,
    /// Whose breach or revocation it follows.
    pub agent: Option<SenderId>,
    pub filled: u64,
    /// It will try again for these.
    pub left: u64,
}

/// A grant in force, and how much of its budget is used.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FullGrant {
    pub account: AccountId,
    pub agent: SenderId,
    pub markets: Vec<MarketId>,
    pub expires: Option<UnixMillis>,
    pub is_supervisor: bool,
    pub limits: Limits,
    pub budget: Budget,
    pub may_set_leverage: bool,
    /// What counts towards [`Budget::max_total_value`].
    pub total_value: Money,
    /// What counts towards its loss limit, if it has one.
    pub loss: Option<Money>,
    pub breach: Option<Breach>,
    /// The markets in which the venue has yet to close the positions, after that breach.
    pub closing: Vec<MarketId>,
}

impl Action {
    /// The grant to trade that this message makes, whichever of the three actions says it.
    pub fn delegation(&self) -> Option<Delegation> {
        match self {
            &Self::Grant { account, agent, ref markets, expires } => {
                Some(Delegation { markets: markets.clone(), expires, ..Delegation::new(account, agent) })
            }
            Self::GrantWithin(it) => {
                let LimitedGrant { account, agent, ref markets, expires, limits } = **it;
                Some(Delegation {
                    markets: markets.clone(),
                    expires,
                    limits,
                    ..Delegation::new(account, agent)
                })
            }
            Self::Delegate(it) => Some(it.0.clone()),
            _ => None,
        }
    }

    /// The account and the agent whose grant this message ends.
    pub fn revocation(&self) -> Option<(AccountId, SenderId)> {
        match *self {
            Self::Revoke { account, agent }
            | Self::RevokeAndClose(Delimited(Dismissal { account, agent, .. })) => Some((account, agent)),
            _ => None,
        }
    }

    /// The markets that a grant or a closure lists, each of which costs as much as a message.
    #[inline]
    pub fn listed_markets(&self) -> &[MarketId] {
        match self {
            Self::Grant { markets, .. } => markets,
            Self::GrantWithin(it) => &it.markets,
            Self::Delegate(it) => &it.0.markets,
            Self::ClosePositions(it) => &it.0.markets,
            _ => &[],
        }
    }
}

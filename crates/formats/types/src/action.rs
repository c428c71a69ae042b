//! What a sender can ask the venue to do.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::admin::Admin;
use crate::balance::Transfer;
use crate::block::OrderRef;
use crate::fixes::Fix;
use crate::label::{Label, Labelled};
use crate::later::Delimited;
use crate::margin::{LeverageChoice, MarginMove, MarketTiers};
use crate::orders::{Ladder, LimitedGrant, Placement, Protection};
use crate::quick::{Cursor, MOST_BYTES};
use crate::seal::Rules;
use crate::venue::{Budgets, MarketSpec};
use crate::{AccountId, HolderId, Key, MarketId, Money, Price, PublicKey, SenderId, Size, UnixMillis};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Side {
    Buy,
    Sell,
}

impl Side {
    #[inline]
    pub fn opposite(self) -> Self {
        if self == Self::Buy { Self::Sell } else { Self::Buy }
    }

    /// What one lot traded on this side adds to a position.
    #[inline]
    pub fn sign(self) -> i64 {
        if self == Self::Buy { 1 } else { -1 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TimeInForce {
    GoodTillCancelled,
    PostOnly,
    ImmediateOrCancel,
    FillOrKill,
    /// Immediate-or-cancel, with `price` read as the most slippage from the mark, in basis points.
    Market,
}

/// What happens when an order would trade with a resting order of the same account.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SelfTrade {
    #[default]
    CancelResting,
    CancelIncoming,
    CancelBoth,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub account: AccountId,
    pub market: MarketId,
    pub side: Side,
    pub time_in_force: TimeInForce,
    pub reduce_only: bool,
    pub self_trade: SelfTrade,
    pub price: Price,
    pub size: Size,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    Place(Order),
    /// Cancels the order with this key that is the sender's, or else on an account that it owns, even one that
    /// has not arrived yet.
    Cancel {
        order: Key,
    },
    /// Cancels `old` and places `order` under this message's key.
    Replace {
        old: Key,
        order: Order,
    },
    /// Cancels the sender's resting orders, and those on their way with smaller keys, narrowed by account and
    /// market. With an `account` that the sender owns or supervises, it also covers that account's agents, or only `agent`.
    CancelAll {
        account: Option<AccountId>,
        market: Option<MarketId>,
        agent: Option<SenderId>,
    },
    /// Cancels all of the sender's orders once the venue's clock passes `at`. `None` disarms it, and the switches of the
    /// sender's clients too.
    DeadMan {
        at: Option<UnixMillis>,
    },
    /// Lets `agent` trade `account` from the next block on. No `markets` means all of them.
    Grant {
        account: AccountId,
        agent: SenderId,
        markets: Vec<MarketId>,
        expires: Option<UnixMillis>,
    },
    Revoke {
        account: AccountId,
        agent: SenderId,
    },
    /// Registers an agent key that draws on the sender's own share.
    MintAgent {
        public_key: PublicKey,
        /// That key's signature of [`mint_message`](crate::client::mint_message), which gateways check.
        proof: Box<[u8; 64]>,
    },
    Withdraw {
        account: AccountId,
        amount: Money,
    },
    /// Oracle only.
    Prices(Vec<(MarketId, Price)>),
    /// Operator only.
    Operate(Box<Operation>),
    /// Ends a minted key for good: it loses its orders and its logins. For its minter and the operator.
    RetireKey {
        agent: SenderId,
    },
    /// An order that amends another, or has a deadline of its own.
    PlaceWith(Box<Placement>),
    /// Cancels each of these that is the sender's own, or on an account that it owns.
    CancelMany {
        orders: Vec<OrderRef>,
    },
    /// Sets all of the sender's quotes on one account in one market.
    Quote(Box<Ladder>),
    /// Sets the sender's market-maker protection, and lets it quote again if that had tripped. `None` turns it off.
    Protect(Option<Box<Protection>>),
    GrantWithin(Box<LimitedGrant>),
    PlaceLabelled(Box<Labelled>),
    /// Cancels the sender's orders that have this label. It also stops those on their way with smaller keys.
    CancelLabelled(Box<Label>),
    /// Opens another account, with no money, for a holder that owns one.
    AddAccount,
    /// Moves money between two of the sender's accounts.
    Transfer(Box<Transfer>),
    /// For a [link](crate::link) only.
    SetSigner(Box<crate::link::Signer>),
    /// An order that waits until the mark reaches its trigger.
    PlaceStop(Delimited<Box<crate::stops::Stop>>),
    /// For whoever may trade the account in that market, as is the next.
    SetLeverage(Box<Delimited<LeverageChoice>>),
    MoveMargin(Box<Delimited<MarginMove>>),
    GrantSupervisor(Delimited<crate::orders::Supervisor>),
    /// An order that is good till a time.
    PlaceUntil(Box<Delimited<crate::orders::Expiring>>),
    /// Says whether all of the sender's accounts count as one for [`SelfTrade`].
    PreventSelfTrades(Delimited<bool>),
    /// As `DeadMan`, with a switch for each client of the sender.
    ClientDeadMan(Delimited<crate::orders::ClientSwitch>),
    /// A grant that has a budget, or lets its agent set leverage.
    Delegate(Box<Delimited<crate::grants::Delegation>>),
    LiftBreach(Delimited<crate::grants::Lift>),
    RevokeAndClose(Delimited<crate::grants::Dismissal>),
    ClosePositions(Box<Delimited<crate::grants::Closure>>),
    /// A `Cancel` or a `CancelMany` that also ends the earlier orders of its chains.
    CancelChains(Box<Delimited<crate::chain_cancel::ChainCancel>>),
    FenceLabel(Box<Delimited<crate::label::Fence>>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    /// Registers a sender as a holder of its own.
    Onboard {
        public_key: PublicKey,
        weight: u32,
    },
    OpenAccount {
        owner: SenderId,
        deposit: Money,
    },
    Deposit {
        account: AccountId,
        amount: Money,
    },
    FundInsurance {
        amount: Money,
    },
    ListMarket(MarketSpec),
    Halt {
        market: MarketId,
    },
    Resume {
        market: MarketId,
    },
    SetWeight {
        holder: HolderId,
        weight: u32,
    },
    SetCapacity {
        per_second: u32,
    },
    SetBudgets(Budgets),
    Control(crate::risk::Control),
    Admin(Admin),
    SetTiers(Delimited<MarketTiers>),
    /// Until `Resume` or `Halt`, the market takes only orders that close. It ends a halt.
    ReduceOnly(Delimited<MarketId>),
    SetFees(Delimited<crate::fees::HolderFees>),
}

/// A traffic type with a guaranteed part of capacity.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "lowercase")]
pub enum Class {
    Exit,
    Cancel,
    Make,
    Take,
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Exit, Self::Cancel, Self::Make, Self::Take];

    pub fn name(self) -> &'static str {
        ["exit", "cancel", "make", "take"][self as usize]
    }
}

impl Order {
    #[inline]
    pub fn class(&self) -> Class {
        if self.time_in_force == TimeInForce::PostOnly { Class::Make } else { Class::Take }
    }
}

impl Action {
    /// The budget that this action draws on. Oracle and operator actions draw on none.
    #[inline]
    pub fn class(&self) -> Option<Class> {
        match self {
            Self::Revoke { .. } | Self::RetireKey { .. } | Self::CancelAll { .. } | Self::DeadMan { .. } => {
                Some(Class::Exit)
            }
            Self::Protect(_) | Self::SetSigner(_) | Self::ClientDeadMan(_) => Some(Class::Exit),
            Self::Cancel { .. } | Self::CancelMany { .. } | Self::CancelLabelled(_) => Some(Class::Cancel),
            Self::CancelChains(_) => Some(Class::Cancel),
            Self::FenceLabel(_) => Some(Class::Cancel),
            Self::Quote(ladder) if ladder.cancels_only || ladder.quotes().next().is_none() => {
                Some(Class::Cancel)
            }
            Self::Quote(_) => Some(Class::Make),
            Self::PlaceLabelled(it) => Some(it.placement.order.class()),
            Self::SetLeverage(_) | Self::MoveMargin(_) | Self::GrantSupervisor(_) => Some(Class::Take),
            Self::AddAccount | Self::Transfer(_) | Self::PlaceStop(_) => Some(Class::Take),
            Self::PlaceWith(placement) => Some(placement.order.class()),
            Self::PlaceUntil(it) => Some(it.0.placement.order.class()),
            Self::PreventSelfTrades(_) => Some(Class::Take),
            Self::Delegate(_) | Self::LiftBreach(_) | Self::ClosePositions(_) => Some(Class::Take),
            Self::RevokeAndClose(_) => Some(Class::Exit),
            Self::Place(order) | Self::Replace { order, .. } => Some(order.class()),
            Self::Grant { .. } | Self::GrantWithin(_) | Self::MintAgent { .. } | Self::Withdraw { .. } => {
                Some(Class::Take)
            }
            Self::Prices(_) | Self::Operate(_) => None,
        }
    }

    /// Whether an engine that runs these rules can decode it. Any other takes it for the end of its batch.
    #[inline]
    pub fn is_known_under(&self, rules: Rules) -> bool {
        match self {
            Self::CancelChains(_) => rules.has(Fix::ChainsCancelIsPlain),
            Self::ClientDeadMan(_) => rules.has(Fix::ClientsKeepOwnSwitches),
            Self::FenceLabel(_) => rules.has(Fix::LabelsHaveFences),
            Self::Delegate(_) | Self::LiftBreach(_) | Self::RevokeAndClose(_) | Self::ClosePositions(_) => {
                rules.has(Fix::GrantsHaveBudgets)
            }
            Self::Operate(it)
                if let Operation::Admin(Admin::RecallPayment(_) | Admin::RecallStop(_)) = **it =>
            {
                rules.has(Fix::OperatorRecallsRules4)
            }
            _ => true,
        }
    }

    /// Tells a retry from a key that was reused for other content.
    #[inline]
    pub fn fingerprint(&self) -> Fingerprint {
        let quick = Cursor::new(&mut [0; MOST_BYTES]).hash(self);
        Fingerprint(quick.unwrap_or_else(|| self.hash_of_encoding()) as u32)
    }

    #[inline(never)]
    fn hash_of_encoding(&self) -> u64 {
        match self {
            Self::Quote(ladder) if ladder.cancels_only => {
                Self::Quote(Box::new(Ladder { cancels_only: false, ..Ladder::clone(ladder) }))
                    .hash_of_encoding()
            }
            Self::CancelChains(it) => it.0.asked().hash_of_encoding(),
            _ => crate::codec::with_encoding(self, xxh3_64),
        }
    }
}

/// The low 32 bits of the XXH3 hash of an action's encoding.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint(pub u32);

/// An authenticated message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub sender: SenderId,
    pub key: Key,
    pub action: Action,
}

//! The operator's dealings with customers: their keys, their money and their limits.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::block::OrderRef;
use crate::later::Delimited;
use crate::operators::{OperatorKey, OperatorKeyView, Proposal};
use crate::venue::Identity;
use crate::{AccountId, Digest, Fate, Height, HolderId, Key, Money, PublicKey, SenderId, UnixMillis};

/// The longest that a payment's reference may be. It may not be empty.
pub const MAX_REFERENCE_BYTES: usize = 128;

/// A `reference` is the operator's own name for a payment. Each can be used once, for ever.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Admin {
    /// Gives a sender a new key. Its number, accounts, grants and orders stay, and its old key never works
    /// again. This also gives [`SenderId::READER`] its first key.
    ReplaceKey { sender: SenderId, public_key: PublicKey },
    /// A frozen account loses its orders, and can place none, grant nothing and withdraw nothing.
    Freeze { account: AccountId, frozen: bool },
    /// Onboards a holder, opens its account and credits it. For a key that is known it does none of these.
    Enrol { public_key: PublicKey, weight: u32, deposit: Money, reference: String },
    /// A deposit that can be repeated safely, looked up and reversed.
    Credit { account: AccountId, amount: Money, reference: String },
    /// Takes a deposit back, if the account could withdraw that much.
    Reverse { reference: String },
    /// Pays collected fees out of the venue, or into the insurance fund.
    PayFees { amount: Money, to_insurance: bool, reference: String },
    /// Holds a holder to this many messages a second in the classes `make` and `take` together, however idle
    /// the venue is. Its cancels and exits keep their share. `None` lifts the limit.
    Restrict { holder: HolderId, per_second: Option<u32> },
    /// Closes every connection on which one of the holder's keys has logged in.
    Disconnect { holder: HolderId },
    /// Opens an account for a holder and credits it. If the reference is used it does neither.
    OpenAccount { owner: SenderId, deposit: Money, reference: String },
    /// Puts money in the insurance fund. It cannot be reversed.
    FundInsurance { amount: Money, reference: String },
    /// Registers a key as one more oracle, of 9 at most. Its holder is [`SenderId::ORACLE`].
    AddOracle(Delimited<PublicKey>),
    /// Any but the last.
    RemoveOracle(Delimited<SenderId>),
    /// Adds a named key, or changes the roles and the limit of the one that has this name and public key.
    SetOperatorKey(Delimited<OperatorKey>),
    /// For good.
    RemoveOperatorKey(Delimited<SenderId>),
    /// By its id.
    DropProposal(Delimited<Digest>),
    /// Gives the exact reference of a payment that rules 4 or older made. Any that looks the same then names it too. It moves no money.
    RecallPayment(Delimited<String>),
    /// Says that this resting reduce-only order is a stop which fired under rules 4. It is then spared as any other is.
    RecallStop(Delimited<OrderRef>),
}

/// For the operator and the reader.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AdminQuery {
    /// The sender that has this key, or once had it.
    KeyOwner {
        public_key: PublicKey,
    },
    Sender {
        sender: SenderId,
    },
    Fate {
        sender: SenderId,
        key: Key,
    },
    Payment {
        reference: String,
    },
    /// One page of the blocks in which the operator acted, from this time on.
    Activity {
        since: UnixMillis,
    },
    /// The last block in which a replaced key of the operator's may still have acted, as rules 2 allowed. Not found if
    /// there is none.
    OldKeysUntil,
    Oracles,
    OperatorKeys,
    Proposals,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AdminAnswer {
    Sender(SenderView),
    Fate(Fate),
    Payment(Payment),
    /// The oldest first. To go on, ask from just after the last one's time.
    Activity(Vec<Activity>),
    OldKeysUntil(Height),
    Oracles(Vec<OracleView>),
    OperatorKeys(Vec<OperatorKeyView>),
    Proposals(Vec<Proposal>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OracleView {
    pub sender: SenderId,
    pub public_key: PublicKey,
    /// Towards a majority. One that was added counts from its first price.
    pub counts: bool,
    /// How many open markets it has not priced for 5 s.
    pub silent_markets: u16,
    /// In how many its price is far from the median.
    pub far_markets: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SenderView {
    pub identity: Identity,
    /// Its newest key.
    pub public_key: PublicKey,
    pub retired: bool,
    /// Its holder's limit under [`Admin::Restrict`].
    pub restricted_per_s: Option<u32>,
    /// The first 1,000 accounts that it owns, and those of them that are frozen.
    pub accounts: Vec<AccountId>,
    pub frozen: Vec<AccountId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payment {
    /// `None` for a payment of fees, or into the insurance fund.
    pub account: Option<AccountId>,
    pub amount: Money,
    pub height: Height,
    /// The block in which it was reversed.
    pub reversed: Option<Height>,
}

/// A block that holds messages of the operator's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Activity {
    pub height: Height,
    /// When the first of them ran, and the operator's key until then.
    pub time: UnixMillis,
    pub public_key: PublicKey,
}

/// Has gateways close connections. The venue numbers its logouts from 0, so a gateway can ask for just those that it missed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Logout {
    pub number: u32,
    pub whose: LoggedOut,
}

impl Logout {
    /// The most in one answer to a gateway.
    pub const PAGE: usize = 256;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LoggedOut {
    /// It was replaced or retired.
    Key(PublicKey),
    /// Those of its senders that logged in before.
    Holder(HolderId),
}

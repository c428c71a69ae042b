//! The operator's dealings with customers.

use serde::{Deserialize, Serialize};
use tidewater_types::block::OrderRef;
use tidewater_types::later::Delimited;
use tidewater_types::units::Catalog;
use tidewater_types::{AccountId, Digest, HolderId, PublicKey, SenderId, admin, operators};
use utoipa::ToSchema;

use crate::{Decimal, Fate, Hex, Invalid, Key, Label, OperatorKey, Proposal, Result, Role, each};

/// A `reference` is the operator's own name for a payment, of 1 to 128 bytes. Each can be used once, for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
pub enum Admin {
    /// Gives a sender a new key. The operator is 0, the oracle 1 and the reader 4294967295.
    ReplaceKey { sender: u32, public_key: Hex },
    /// A frozen account loses its orders, and can place none, grant nothing and withdraw nothing.
    Freeze { account: u32, frozen: bool },
    /// Onboards a holder, opens its account and credits it. For a key that is known it does none of these.
    Enrol { public_key: Hex, weight: u32, deposit: Decimal, reference: String },
    /// A deposit that can be repeated safely, looked up and reversed.
    Credit { account: u32, amount: Decimal, reference: String },
    /// Takes a deposit back, if the account could withdraw that much.
    Reverse { reference: String },
    /// Pays collected fees out of the venue, or into the insurance fund.
    PayFees { amount: Decimal, to_insurance: bool, reference: String },
    /// Limits a holder's messages in the classes `make` and `take` together. Null lifts the limit.
    Restrict {
        holder: u32,
        #[serde(deserialize_with = "Option::deserialize")]
        per_second: Option<u32>,
    },
    /// Closes the holder's connections.
    Disconnect { holder: u32 },
    /// Opens an account for a holder and credits it. If the reference is used it does neither.
    OpenAccount { owner: u32, deposit: Decimal, reference: String },
    /// Puts money in the insurance fund. It cannot be reversed.
    FundInsurance { amount: Decimal, reference: String },
    /// Registers a key as one more oracle, of 9 at most.
    AddOracle { public_key: Hex },
    /// Any but the last. `oracle` is its sender's number.
    RemoveOracle { oracle: u32 },
    /// Adds a named operator key, or changes the terms of the one that has this name and public key. `daily_limit` is
    /// what it may move in any 24 hours with no second key.
    SetOperatorKey { name: Label, public_key: Hex, roles: Vec<Role>, daily_limit: Decimal },
    /// Ends a named key for good.
    RemoveOperatorKey { sender: u32 },
    /// Turns a proposal down, or takes it back.
    DropProposal { id: Hex },
    /// Gives the exact reference of a payment that release 0.4.0 or older made, so that any which looks the same names it too.
    RecallPayment { reference: String },
    /// Says that this resting reduce-only order is a stop which fired under release 0.4.0.
    RecallStop { sender: u32, order: Key },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "about", rename_all = "snake_case", deny_unknown_fields)]
pub enum AdminQuery {
    /// The sender that has this key, or once had it.
    KeyOwner {
        public_key: Hex,
    },
    Sender {
        sender: u32,
    },
    Fate {
        sender: u32,
        key: Key,
    },
    Payment {
        reference: String,
    },
    /// One page of the blocks in which the operator acted.
    Activity {
        since_ms: u64,
    },
    /// The last block in which a replaced key of the operator's may still have acted, under an earlier release.
    OldKeysUntil,
    Oracles,
    OperatorKeys,
    /// The payments that await a second key.
    Proposals,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "about", rename_all = "snake_case")]
pub enum AdminAnswer {
    Sender {
        sender: u32,
        holder: u32,
        /// Its newest key.
        public_key: Hex,
        retired: bool,
        restricted_per_s: Option<u32>,
        /// The first 1,000 accounts that it owns, and those of them that are frozen.
        accounts: Vec<u32>,
        frozen: Vec<u32>,
    },
    Fate {
        fate: Fate,
    },
    /// `account` is null for a payment of fees. `reversed` is a block's height.
    Payment {
        account: Option<u32>,
        amount: Decimal,
        height: u64,
        reversed: Option<u64>,
    },
    /// The oldest first. To go on, ask from just after the last one's time.
    Activity {
        blocks: Vec<Activity>,
    },
    OldKeysUntil {
        height: u64,
    },
    Oracles {
        oracles: Vec<Oracle>,
    },
    OperatorKeys {
        keys: Vec<OperatorKey>,
    },
    Proposals {
        proposals: Vec<Proposal>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Oracle {
    pub sender: u32,
    pub public_key: Hex,
    /// Towards a majority. One that was added counts from its first price.
    pub counts: bool,
    /// How many open markets it has not priced for 5 s.
    pub silent_markets: u16,
    /// In how many its price is far from the median.
    pub far_markets: u16,
}

/// A block that holds messages of the operator's: when the first ran, and the operator's key until then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    pub height: u64,
    pub time_ms: u64,
    pub public_key: Hex,
}

fn checked(reference: &str) -> Result<String> {
    let fits = (1..=admin::MAX_REFERENCE_BYTES).contains(&reference.len());
    fits.then(|| reference.to_owned()).ok_or(Invalid::Shape("a reference is 1 to 128 bytes long"))
}

impl Admin {
    pub fn resolve(&self) -> Result<admin::Admin> {
        use admin::Admin as A;
        Ok(match *self {
            Self::ReplaceKey { sender, public_key } => {
                A::ReplaceKey { sender: SenderId(sender), public_key: PublicKey(public_key.0) }
            }
            Self::Freeze { account, frozen } => A::Freeze { account: AccountId(account), frozen },
            Self::Enrol { public_key, weight, ref deposit, ref reference } => A::Enrol {
                public_key: PublicKey(public_key.0),
                weight,
                deposit: deposit.money()?,
                reference: checked(reference)?,
            },
            Self::OpenAccount { owner, ref deposit, ref reference } => A::OpenAccount {
                owner: SenderId(owner),
                deposit: deposit.money()?,
                reference: checked(reference)?,
            },
            Self::Credit { account, ref amount, ref reference } => A::Credit {
                account: AccountId(account),
                amount: amount.money()?,
                reference: checked(reference)?,
            },
            Self::Reverse { ref reference } => A::Reverse { reference: checked(reference)? },
            Self::PayFees { ref amount, to_insurance, ref reference } => {
                A::PayFees { amount: amount.money()?, to_insurance, reference: checked(reference)? }
            }
            Self::FundInsurance { ref amount, ref reference } => {
                A::FundInsurance { amount: amount.money()?, reference: checked(reference)? }
            }
            Self::Restrict { holder, per_second } => A::Restrict { holder: HolderId(holder), per_second },
            Self::AddOracle { public_key } => A::AddOracle(Delimited(PublicKey(public_key.0))),
            Self::RemoveOracle { oracle } => A::RemoveOracle(Delimited(SenderId(oracle))),
            Self::SetOperatorKey { name, public_key, ref roles, ref daily_limit } => {
                A::SetOperatorKey(Delimited(operators::OperatorKey {
                    name: name.0,
                    public_key: PublicKey(public_key.0),
                    roles: roles.iter().map(|&role| role.into()).collect(),
                    daily_limit: daily_limit.money()?,
                }))
            }
            Self::RemoveOperatorKey { sender } => A::RemoveOperatorKey(Delimited(SenderId(sender))),
            Self::DropProposal { id } => A::DropProposal(Delimited(Digest(id.0))),
            Self::RecallPayment { ref reference } => A::RecallPayment(Delimited(reference.clone())),
            Self::RecallStop { sender, order } => {
                A::RecallStop(Delimited(OrderRef { sender: SenderId(sender), key: order.0 }))
            }
            Self::Disconnect { holder } => A::Disconnect { holder: HolderId(holder) },
        })
    }
}

impl From<admin::Admin> for Admin {
    fn from(admin: admin::Admin) -> Self {
        use admin::Admin as A;
        match admin {
            A::ReplaceKey { sender, public_key } => {
                Self::ReplaceKey { sender: sender.0, public_key: Hex(public_key.0) }
            }
            A::Freeze { account, frozen } => Self::Freeze { account: account.0, frozen },
            A::Enrol { public_key, weight, deposit, reference } => {
                Self::Enrol { public_key: Hex(public_key.0), weight, deposit: deposit.into(), reference }
            }
            A::OpenAccount { owner, deposit, reference } => {
                Self::OpenAccount { owner: owner.0, deposit: deposit.into(), reference }
            }
            A::Credit { account, amount, reference } => {
                Self::Credit { account: account.0, amount: amount.into(), reference }
            }
            A::Reverse { reference } => Self::Reverse { reference },
            A::PayFees { amount, to_insurance, reference } => {
                Self::PayFees { amount: amount.into(), to_insurance, reference }
            }
            A::FundInsurance { amount, reference } => {
                Self::FundInsurance { amount: amount.into(), reference }
            }
            A::Restrict { holder, per_second } => Self::Restrict { holder: holder.0, per_second },
            A::AddOracle(Delimited(public_key)) => Self::AddOracle { public_key: Hex(public_key.0) },
            A::RemoveOracle(Delimited(oracle)) => Self::RemoveOracle { oracle: oracle.0 },
            A::SetOperatorKey(Delimited(key)) => Self::SetOperatorKey {
                name: Label(key.name),
                public_key: Hex(key.public_key.0),
                roles: key.roles.into_iter().map(Into::into).collect(),
                daily_limit: key.daily_limit.into(),
            },
            A::RemoveOperatorKey(Delimited(sender)) => Self::RemoveOperatorKey { sender: sender.0 },
            A::DropProposal(Delimited(id)) => Self::DropProposal { id: Hex(id.0) },
            A::RecallPayment(Delimited(reference)) => Self::RecallPayment { reference },
            A::RecallStop(Delimited(it)) => Self::RecallStop { sender: it.sender.0, order: Key(it.key) },
            A::Disconnect { holder } => Self::Disconnect { holder: holder.0 },
        }
    }
}

impl From<AdminQuery> for admin::AdminQuery {
    fn from(query: AdminQuery) -> Self {
        match query {
            AdminQuery::KeyOwner { public_key } => Self::KeyOwner { public_key: PublicKey(public_key.0) },
            AdminQuery::Sender { sender } => Self::Sender { sender: SenderId(sender) },
            AdminQuery::Fate { sender, key } => Self::Fate { sender: SenderId(sender), key: key.0 },
            AdminQuery::Payment { reference } => Self::Payment { reference },
            AdminQuery::Activity { since_ms } => Self::Activity { since: since_ms },
            AdminQuery::Oracles => Self::Oracles,
            AdminQuery::OperatorKeys => Self::OperatorKeys,
            AdminQuery::Proposals => Self::Proposals,
            AdminQuery::OldKeysUntil => Self::OldKeysUntil,
        }
    }
}

impl From<admin::AdminQuery> for AdminQuery {
    fn from(query: admin::AdminQuery) -> Self {
        use admin::AdminQuery as Q;
        match query {
            Q::KeyOwner { public_key } => Self::KeyOwner { public_key: Hex(public_key.0) },
            Q::Sender { sender } => Self::Sender { sender: sender.0 },
            Q::Fate { sender, key } => Self::Fate { sender: sender.0, key: Key(key) },
            Q::Payment { reference } => Self::Payment { reference },
            Q::Activity { since } => Self::Activity { since_ms: since },
            Q::Oracles => Self::Oracles,
            Q::OperatorKeys => Self::OperatorKeys,
            Q::Proposals => Self::Proposals,
            Q::OldKeysUntil => Self::OldKeysUntil,
        }
    }
}

impl AdminAnswer {
    pub(crate) fn describe(answer: &admin::AdminAnswer, catalog: &Catalog) -> Result<Self> {
        use admin::AdminAnswer as A;
        let numbers = |accounts: &[AccountId]| accounts.iter().map(|account| account.0).collect();
        Ok(match answer {
            A::Sender(view) => Self::Sender {
                sender: view.identity.sender.0,
                holder: view.identity.holder.0,
                public_key: Hex(view.public_key.0),
                retired: view.retired,
                restricted_per_s: view.restricted_per_s,
                accounts: numbers(&view.accounts),
                frozen: numbers(&view.frozen),
            },
            A::Fate(fate) => Self::Fate { fate: Fate::describe(*fate, catalog)? },
            A::Payment(payment) => Self::Payment {
                account: payment.account.map(|account| account.0),
                amount: payment.amount.into(),
                height: payment.height.0,
                reversed: payment.reversed.map(|height| height.0),
            },
            A::OldKeysUntil(height) => Self::OldKeysUntil { height: height.0 },
            A::OperatorKeys(keys) => Self::OperatorKeys { keys: keys.iter().map(Into::into).collect() },
            A::Proposals(all) => {
                Self::Proposals { proposals: each(all, |it| Proposal::describe(it, catalog))? }
            }
            A::Oracles(oracles) => {
                let describe = |it: &admin::OracleView| Oracle {
                    sender: it.sender.0,
                    public_key: Hex(it.public_key.0),
                    counts: it.counts,
                    silent_markets: it.silent_markets,
                    far_markets: it.far_markets,
                };
                Self::Oracles { oracles: oracles.iter().map(describe).collect() }
            }
            A::Activity(blocks) => {
                let describe = |it: &admin::Activity| Activity {
                    height: it.height.0,
                    time_ms: it.time,
                    public_key: Hex(it.public_key.0),
                };
                Self::Activity { blocks: blocks.iter().map(describe).collect() }
            }
        })
    }
}

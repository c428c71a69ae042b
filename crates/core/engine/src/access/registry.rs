//! What the operator has put on record: keys that changed, frozen accounts, restricted holders, payments by
//! reference, and the blocks in which it acted. Most senders and accounts appear nowhere here.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::admin::{Activity, LoggedOut, Logout, Payment};
use tidewater_types::login::Generation;
use tidewater_types::{
    AccountId, Digest, Height, HolderId, Key, PublicKey, Rejection, SenderId, UnixMillis, operators,
};

use crate::store::{Bits, Keyed, Row, Table};

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub enum Fact {
    /// Whose key this is or was. It stands above the table of senders, which keeps each one's first key.
    Login {
        public_key: PublicKey,
        sender: SenderId,
    },
    /// The newest key of a sender whose first no longer works.
    Credential(SenderId, Credential),
    /// In these two, `by` is the message that decided it. One that it overtook must not undo it.
    Freeze {
        account: AccountId,
        frozen: bool,
        by: Key,
    },
    Restriction {
        holder: HolderId,
        per_second: Option<u32>,
        by: Key,
    },
    /// By the hash of its reference.
    Payment(Digest, Payment),
    Activity(Activity),
    /// How often the operator had disconnected a holder under earlier rules. Only an import writes it.
    Disconnects(HolderId, u32),
    /// The last block of release 0.2.0, if the operator's key had been replaced by then. Only an import writes it.
    OldKeysUntil(Height),
    Logout(Logout),
    /// From rules 5 on, the hash of the action behind a payment that names no account.
    Purpose {
        reference: Digest,
        operation: Digest,
    },
    /// From rules 5 on: the owner's key was replaced during a freeze, when this was the next sender's number.
    Recovery {
        owner: SenderId,
        trusted_from: SenderId,
    },
    /// From rules 6 on: older rules kept the payment whose reference has this `look` under the hash of its `exact` text.
    Alias {
        look: Digest,
        exact: Digest,
    },
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Credential {
    pub public_key: PublicKey,
    pub retired: bool,
    /// A replacement with a smaller key comes too late.
    pub next_from: Key,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Login(PublicKey),
    Credential(SenderId),
    Freeze(AccountId),
    Restriction(HolderId),
    Payment(Digest),
    Activity(Height),
    Disconnects(HolderId),
    OldKeysUntil,
    Logout(u32),
    Purpose(Digest),
    Recovery(SenderId),
    Alias(Digest),
}

impl Keyed for Fact {
    type Id = Subject;

    fn id(&self) -> Subject {
        match *self {
            Self::Login { public_key, .. } => Subject::Login(public_key),
            Self::Credential(sender, _) => Subject::Credential(sender),
            Self::Freeze { account, .. } => Subject::Freeze(account),
            Self::Restriction { holder, .. } => Subject::Restriction(holder),
            Self::Payment(reference, _) => Subject::Payment(reference),
            Self::Activity(activity) => Subject::Activity(activity.height),
            Self::Disconnects(holder, _) => Subject::Disconnects(holder),
            Self::OldKeysUntil(_) => Subject::OldKeysUntil,
            Self::Logout(logout) => Subject::Logout(logout.number),
            Self::Purpose { reference, .. } => Subject::Purpose(reference),
            Self::Recovery { owner, .. } => Subject::Recovery(owner),
            Self::Alias { look, .. } => Subject::Alias(look),
        }
    }
}

impl Row for Fact {}

#[derive(Default)]
pub struct Registry {
    pub table: Table<Fact>,
    /// These are derived from `table`, for the checks that every order passes and for listing.
    frozen: BTreeSet<AccountId>,
    retired: BTreeSet<SenderId>,
    generations: BTreeMap<SenderId, Generation>,
    /// Those in the table of senders that have a credential. A named operator key's messages always say their generation.
    rekeyed: Bits,
    pub restrictions: BTreeMap<HolderId, u32>,
    activity: BTreeMap<(UnixMillis, Height), PublicKey>,
    /// By number.
    pub logouts: Vec<Logout>,

    /// Not state: how many of those this node has no more to tell its gateways of.
    pub logouts_taken: usize,
}

impl Registry {
    pub fn restore(table: &Table<Fact>) -> Self {
        let mut registry = Self::default();
        table.sorted().for_each(|&fact| registry.put(fact));
        Self { logouts_taken: registry.logouts.len(), ..registry }
    }

    /// Takes the place of any fact about the same subject.
    pub fn put(&mut self, fact: Fact) {
        if let Fact::Credential(sender, _) = fact
            && sender.0 < operators::NUMBERS.start
        {
            self.rekeyed.insert(sender.0);
        }
        match fact {
            // No key is registered twice.
            Fact::Login { sender, .. } => self.generations.entry(sender).or_default().0 += 1,
            Fact::Freeze { account, frozen: true, .. } => _ = self.frozen.insert(account),
            Fact::Freeze { account, .. } => _ = self.frozen.remove(&account),
            Fact::Restriction { holder, per_second: Some(rate), .. } => {
                _ = self.restrictions.insert(holder, rate)
            }
            Fact::Restriction { holder, .. } => _ = self.restrictions.remove(&holder),
            Fact::Credential(sender, Credential { retired: true, .. }) => _ = self.retired.insert(sender),
            Fact::Activity(it) => _ = self.activity.insert((it.time, it.height), it.public_key),
            Fact::Logout(logout) => self.logouts.push(logout),
            Fact::Credential(..)
            | Fact::Payment(..)
            | Fact::Disconnects(..)
            | Fact::OldKeysUntil(_)
            | Fact::Purpose { .. }
            | Fact::Recovery { .. }
            | Fact::Alias { .. } => {}
        }
        self.table.take(fact.id());
        self.table.insert(fact);
    }

    /// Fails if a message with a greater key than `key` has frozen, thawed or restricted the subject.
    pub fn check_newest(&self, subject: Subject, key: Key) -> Result<(), Rejection> {
        match self.table.by_id(subject) {
            Some(Fact::Freeze { by, .. } | Fact::Restriction { by, .. }) if key < *by => {
                Err(Rejection::Superseded)
            }
            _ => Ok(()),
        }
    }

    #[inline]
    pub fn is_frozen(&self, account: AccountId) -> bool {
        !self.frozen.is_empty() && self.frozen.contains(&account)
    }

    #[inline]
    pub fn is_retired(&self, sender: SenderId) -> bool {
        (self.is_rekeyed(sender) || sender.operates()) && self.retired.contains(&sender)
    }

    /// Whether a key of the sender's has been replaced or retired.
    #[inline(always)]
    pub fn is_rekeyed(&self, sender: SenderId) -> bool {
        self.rekeyed.contains(sender.0)
    }

    pub fn generation(&self, sender: SenderId) -> Generation {
        self.generations.get(&sender).copied().unwrap_or_default()
    }

    pub fn next_logout(&self) -> u32 {
        self.logouts.len() as u32
    }

    pub fn log_out(&mut self, whose: LoggedOut) {
        self.put(Fact::Logout(Logout { number: self.next_logout(), whose }));
    }

    pub fn login(&self, public_key: PublicKey) -> Option<SenderId> {
        let &Fact::Login { sender, .. } = self.table.by_id(Subject::Login(public_key))? else { return None };
        Some(sender)
    }

    pub fn credential(&self, sender: SenderId) -> Option<Credential> {
        let &Fact::Credential(_, credential) = self.table.by_id(Subject::Credential(sender))? else {
            return None;
        };
        Some(credential)
    }

    pub fn payment(&self, reference: Digest) -> Option<Payment> {
        let &Fact::Payment(_, payment) = self.table.by_id(Subject::Payment(reference))? else { return None };
        Some(payment)
    }

    pub fn purpose(&self, reference: Digest) -> Option<Digest> {
        let &Fact::Purpose { operation, .. } = self.table.by_id(Subject::Purpose(reference))? else {
            return None;
        };
        Some(operation)
    }

    pub fn activity(&self, since: UnixMillis) -> impl Iterator<Item = Activity> {
        let later = self.activity.range((since, Height(0))..);
        later.map(|(&(time, height), &public_key)| Activity { height, time, public_key })
    }
}

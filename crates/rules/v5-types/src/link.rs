//! Links: minted keys that have no Ed25519 secret. A gateway acts for one when it is shown the token that the key is the
//! hash of, with a signature of the token's wallet or of one of the link's [`Signer`]s.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::label::Label;
use crate::{Action, Key, PublicKey, UnixMillis};

/// The signers that a link may have. One that has ended counts until the deadline of the message that set it.
pub const MAX_SIGNERS: usize = 16;
/// A link's clients have no keys of their own to retry with, only labels. So no two of its open orders share a label,
/// and that of an order which has traded stays taken until this long after the order's creation.
pub const LABEL_HOLD_MS: u64 = 60_000;

const PREFIX: [u8; 8] = *b"link v1\0";

impl PublicKey {
    /// Nobody can log in with this key, so minting it needs no proof. Nobody can mint it first without the token.
    pub fn of_link(token: &[u8]) -> Self {
        let mut key = blake3::derive_key("tidewater link v1", token);
        key[..PREFIX.len()].copy_from_slice(&PREFIX);
        Self(key)
    }

    #[inline]
    pub fn is_link(&self) -> bool {
        self.0.starts_with(&PREFIX)
    }
}

impl Key {
    /// Whether it has the form that a link's orders have: a UUID that ends in zeros, so that a short number can name it.
    #[inline]
    pub fn is_of_link_order(self) -> bool {
        self.as_u128() as u64 == 1 << 63
    }
}

impl Action {
    /// Whether a link may send it with a key from the future, while the clock is
    /// [unconfirmed](crate::clock::ClockState::Unconfirmed). Its clients make keys by their own wall clocks, which are
    /// then ahead by a whole outage.
    pub fn may_be_early(&self) -> bool {
        matches!(self, Self::Cancel { .. } | Self::CancelLabelled(_) | Self::DeadMan { .. })
    }
}

/// An Ethereum address that may sign a link's orders and cancels. It replaces the signer that has its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signer {
    pub name: Option<Label>,
    pub address: [u8; 20],
    pub expires: Option<UnixMillis>,
}

impl Signer {
    pub fn is_valid(&self, now: UnixMillis) -> bool {
        self.expires.is_none_or(|expires| now < expires)
    }
}

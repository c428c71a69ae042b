//! Idempotency keys.

use std::str::FromStr;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use uuid::Uuid;

use crate::UnixMillis;

/// A key never runs later than this after its creation time, by the venue's clock.
pub const KEY_LIFETIME_MS: u64 = 10_000;
/// A key created further than this ahead of the venue's clock is refused.
pub const KEY_FUTURE_MS: u64 = 1_000;
/// The engine runs a key that is this far ahead, since a gateway's idea of the time may be a little ahead of the newest anchor's.
pub const KEY_LEAD_MS: u64 = 2 * KEY_FUTURE_MS;

/// What is added to keys' creation times where they are filed, if rules 2 or 3 set the venue's clock back so
/// often. Times then came twice, and places in the archive do not.
pub fn shift(set_backs: u32) -> u64 {
    u64::from(set_backs) << 48
}

/// A message's idempotency key, scoped to its sender: the 16 bytes of a UUIDv7 or ULID, whose first
/// six are its creation time, big-endian. Keys compare as byte strings. An order is named by its key.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key(pub [u8; 16]);

// The derived forms are not inlined, and every message has one or two keys.
impl BorshSerialize for Key {
    #[inline(always)]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for Key {
    #[inline(always)]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut bytes = [0; 16];
        reader.read_exact(&mut bytes)?;
        Ok(Self(bytes))
    }
}

impl Key {
    /// The key with this creation time, and the low 80 bits of `rest` after it.
    pub fn new(created: UnixMillis, rest: u128) -> Self {
        Self((u128::from(created) << 80 | rest & ((1 << 80) - 1)).to_be_bytes())
    }

    #[inline]
    pub fn as_u128(self) -> u128 {
        u128::from_be_bytes(self.0)
    }

    #[inline]
    pub fn created(self) -> UnixMillis {
        (self.as_u128() >> 80) as u64
    }

    /// The last venue time at which this key may run.
    #[inline]
    pub fn deadline(self) -> UnixMillis {
        self.created() + KEY_LIFETIME_MS
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Uuid::from_bytes(self.0).fmt(f)
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Key {
    type Err = uuid::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Uuid::parse_str(text).map(|uuid| Self(uuid.into_bytes()))
    }
}

//! One sending of a copy from its gateway to a worker, as its batch records it.
//!
//! | bits | content |
//! |---|---|
//! | 3 | `110`, with which no action and no signatory begins |
//! | 1, 1, 1 | [`Attempt::is_trial`], [`Attempt::is_repeat`], [`Attempt::is_heavy`] |
//! | 10 | [`Attempt::waited_ms`], in whole units of 5 ms, high bits first |
//! | 32 | [`Attempt::serial`], little-endian |

const TAG: u8 = 0b110;
const WAIT_UNIT_MS: u16 = 5;
const MOST_WAIT_UNITS: u16 = (1 << 10) - 1;

/// What the engine needs to judge an entry by its holder's share, and to refuse that entry and no other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Attempt {
    /// Tells it from its gateway's other attempts at the same key.
    pub serial: u32,
    /// How much longer than usual it lay unread at its gateway and on the way to its worker. Its stamp is that late.
    pub waited_ms: u16,
    /// It only times its worker. The engine always refuses it, and it uses no share.
    pub is_trial: bool,
    /// The gateway had given the copy to another worker before. Its holder sent it only once.
    pub is_repeat: bool,
    /// It went by a heavy lane, where it may have been held back on purpose.
    pub is_heavy: bool,
}

impl Attempt {
    pub const BYTES: usize = 6;

    #[inline(always)]
    pub fn begins_with(byte: u8) -> bool {
        byte >> 5 == TAG
    }

    #[inline(always)]
    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        let [high, low] = (self.waited_ms / WAIT_UNIT_MS).min(MOST_WAIT_UNITS).to_be_bytes();
        let [a, b, c, d] = self.serial.to_le_bytes();
        let flags = u8::from(self.is_trial) << 2 | u8::from(self.is_repeat) << 1 | u8::from(self.is_heavy);
        [TAG << 5 | flags << 2 | high, low, a, b, c, d]
    }

    #[inline(always)]
    pub fn from_bytes([first, low, serial @ ..]: [u8; Self::BYTES]) -> Self {
        Self {
            serial: u32::from_le_bytes(serial),
            waited_ms: (u16::from_be_bytes([first, low]) & MOST_WAIT_UNITS) * WAIT_UNIT_MS,
            is_trial: first & 1 << 4 != 0,
            is_repeat: first & 1 << 3 != 0,
            is_heavy: first & 1 << 2 != 0,
        }
    }
}

//! The notice of a cut in leverage: open positions keep the maintenance margin of the old terms for an hour.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::UnixMillis;
use tidewater_types::seal::Rules;

use crate::limits::{MARGIN_NOTICE_MS, MAX_LEVERAGE};
use crate::set_back::SetBack;

/// Leverages above the terms', each with the time at which its notice ends. The highest is first, and ends first.
#[derive(Clone, Default)]
pub struct OldLeverages(pub Vec<(u16, UnixMillis)>);

impl OldLeverages {
    #[inline]
    pub fn highest(&self) -> Option<u16> {
        self.0.first().map(|&(leverage, _)| leverage)
    }

    /// Follows a change of the terms' leverage. Under rules 2 each change began the one notice again.
    pub fn replace(&mut self, old: u16, new: u16, now: UnixMillis, rules: Rules) {
        let old = if rules < Rules::V3 { self.0.pop().map_or(old, |(leverage, _)| leverage) } else { old };
        self.0.push((old, now.saturating_add(MARGIN_NOTICE_MS)));
        self.0.retain(|&(leverage, _)| leverage > new);
    }

    pub fn any_ends(&self, now: UnixMillis) -> bool {
        self.0.first().is_some_and(|&(_, until)| now >= until)
    }

    pub fn end(&mut self, now: UnixMillis) {
        self.0.retain(|&(_, until)| now < until);
    }

    pub fn set_back(&mut self, back: SetBack) {
        self.0.iter_mut().for_each(|(_, until)| *until = back.time(*until));
    }
}

const _: () = assert!(MAX_LEVERAGE <= u8::MAX as u16);

/// The count is one byte, so that none or one is encoded as the `Option` that rules 2 stored.
impl BorshSerialize for OldLeverages {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.0.len() as u8).serialize(writer)?;
        self.0.iter().try_for_each(|notice| notice.serialize(writer))
    }
}

impl BorshDeserialize for OldLeverages {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let count = u8::deserialize_reader(reader)?;
        (0..count).map(|_| BorshDeserialize::deserialize_reader(reader)).collect::<io::Result<_>>().map(Self)
    }
}

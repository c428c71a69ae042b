//! A client's own name for an order. Unlike a key, it passes from an order to the one that replaces it.

use std::hash::{Hash, Hasher};
use std::str::FromStr;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::later::Delimited;
use crate::orders::Placement;
use crate::query::OpenOrder;
use crate::{AccountId, Action, Size};

/// Enough for a UUID.
pub const MAX_LABEL_BYTES: usize = 36;

/// From 1 to [`MAX_LABEL_BYTES`] bytes of text with no control character, encoded as a string.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Label([u8; MAX_LABEL_BYTES]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a label is 1 to {MAX_LABEL_BYTES} bytes of text, with no control character")]
pub struct BadLabel;

impl Label {
    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("it was made from text")
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        // Only the padding is 0, so a count needs no branch for each byte.
        &self.0[..self.0.iter().map(|&byte| u8::from(byte != 0)).fold(0, u8::wrapping_add).into()]
    }

    /// The first `len` of these bytes. The rest must be 0.
    #[inline]
    fn checked(bytes: [u8; MAX_LABEL_BYTES], len: usize) -> Result<Self, BadLabel> {
        let printable =
            bytes.iter().map(|byte| u8::from((b' '..=b'~').contains(byte))).fold(0, u8::wrapping_add);
        let is_text = || str::from_utf8(&bytes[..len]).is_ok_and(|text| !text.contains(char::is_control));
        (len > 0 && (usize::from(printable) == len || is_text())).then_some(Self(bytes)).ok_or(BadLabel)
    }

    /// No two orders of a link share a label. So the second of a pair gets this, and a cancel by the first's ends both.
    pub fn companion(self) -> Option<Self> {
        let mut bytes = self.0;
        *bytes.get_mut(self.as_bytes().len())? = b'+';
        Some(Self(bytes))
    }
}

impl FromStr for Label {
    type Err = BadLabel;

    fn from_str(text: &str) -> Result<Self, BadLabel> {
        let mut bytes = [0; MAX_LABEL_BYTES];
        bytes.get_mut(..text.len()).ok_or(BadLabel)?.copy_from_slice(text.as_bytes());
        Self::checked(bytes, text.len())
    }
}

/// In whole words, which takes a third of the time.
impl Hash for Label {
    #[inline]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let (words, rest) = self.0.as_chunks();
        words.iter().for_each(|&word| hasher.write_u128(u128::from_le_bytes(word)));
        hasher.write_u32(u32::from_le_bytes(rest.try_into().expect("four bytes are left")));
    }
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.as_str())
    }
}

impl fmt::Debug for Label {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self.as_str(), f)
    }
}

impl BorshSerialize for Label {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.as_bytes().serialize(writer)
    }
}

impl BorshDeserialize for Label {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let invalid = |bad| io::Error::new(io::ErrorKind::InvalidData, bad);
        let (len, mut bytes) = (u32::deserialize_reader(reader)? as usize, [0; MAX_LABEL_BYTES]);
        reader.read_exact(bytes.get_mut(..len).ok_or(BadLabel).map_err(invalid)?)?;
        Self::checked(bytes, len).map_err(invalid)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Labelled {
    pub placement: Placement,
    pub label: Label,
}

/// Stops the sender's orders with this label that have smaller keys and have not run. Those that have run are left alone.
///
/// With [`Which::Fenced`](crate::query::past::Which::Fenced), it lets a client that stores nothing run a label only once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fence {
    /// Where the sender means to use the label. It must be one that the sender may read.
    pub account: AccountId,
    pub label: Label,
}

impl From<Fence> for Action {
    fn from(fence: Fence) -> Self {
        Self::FenceLabel(Delimited(fence).into())
    }
}

impl Action {
    /// The label that it gives to its order or stop, unless that is inherited.
    pub fn label(&self) -> Option<Label> {
        match self {
            Self::PlaceLabelled(it) => Some(it.label),
            Self::PlaceUntil(it) => it.0.label,
            _ => self.stop()?.label,
        }
    }
}

impl Placement {
    /// The shortest action that says it. Without a label, an order has that of the one it replaces.
    pub fn labelled(self, label: Option<Label>) -> Action {
        label
            .map_or(self.into(), |label| Action::PlaceLabelled(Box::new(Labelled { placement: self, label })))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LabelledOrder {
    pub open: OpenOrder,
    pub label: Option<Label>,
    /// By it, and by the orders that it amends.
    pub filled: Size,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_is_encoded_as_its_text_and_only_such_text_decodes() {
        let odd = ["", "a", "\0", "a\0", "\0a", "\x7f", "\u{85}", "\u{e9} ~", "\n"].map(String::from);
        for text in odd.into_iter().chain([36, 37, 300].map(|len| "x".repeat(len))) {
            let is_valid = (1..=MAX_LABEL_BYTES).contains(&text.len()) && !text.contains(char::is_control);
            let bytes = borsh::to_vec(&text).unwrap();
            let label = borsh::from_slice::<Label>(&bytes).ok();
            assert_eq!((label.is_some(), label), (is_valid, text.parse().ok()), "{text:?}");
            label.inspect(|it| assert_eq!((it.as_str(), borsh::to_vec(it).unwrap()), (&*text, bytes)));
        }
        assert!(borsh::from_slice::<Label>(&[2, 0, 0, 0, b'a', 0xc3]).is_err());
    }
}

//! A client's own name for an order. Unlike a key, it passes from an order to the one that replaces it.

use std::str::FromStr;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::orders::Placement;
use crate::query::OpenOrder;
use crate::{Action, Size};

/// Enough for a UUID.
pub const MAX_LABEL_BYTES: usize = 36;

/// From 1 to [`MAX_LABEL_BYTES`] bytes of text with no control character, encoded as a string.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Label([u8; MAX_LABEL_BYTES]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a label is 1 to {MAX_LABEL_BYTES} bytes of text, with no control character")]
pub struct BadLabel;

impl Label {
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("it was made from text").trim_end_matches('\0')
    }

    /// No two orders of a link share a label. So the second of a pair gets this, and a cancel by the first's ends both.
    pub fn companion(self) -> Option<Self> {
        let mut bytes = self.0;
        *bytes.get_mut(self.as_str().len())? = b'+';
        Some(Self(bytes))
    }
}

impl FromStr for Label {
    type Err = BadLabel;

    fn from_str(text: &str) -> Result<Self, BadLabel> {
        if text.is_empty() || text.len() > MAX_LABEL_BYTES || text.contains(char::is_control) {
            return Err(BadLabel);
        }
        let mut bytes = [0; MAX_LABEL_BYTES];
        bytes[..text.len()].copy_from_slice(text.as_bytes());
        Ok(Self(bytes))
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
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.as_str().serialize(writer)
    }
}

impl BorshDeserialize for Label {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        String::deserialize_reader(reader)?
            .parse()
            .map_err(|bad| io::Error::new(io::ErrorKind::InvalidData, bad))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Labelled {
    pub placement: Placement,
    pub label: Label,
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

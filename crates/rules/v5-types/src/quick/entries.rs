//! An [`Entry`]'s encoding: its sender, its key and its action.

use std::io::{self, Read, Write};

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};

use super::{CANCEL_TAG, Cursor, MOST_BYTES, ORDER_BYTES, PLACE_TAG, REPLACE_TAG, read, take_order};
use crate::{Action, Entry, Key, Order, SenderId};

impl BorshSerialize for Entry {
    #[inline]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut bytes = [0; MOST_BYTES];
        let name = Cursor::new(&mut bytes).put(self.sender.0.to_le_bytes()).put(self.key.0);
        let common = name.action(
            &self.action,
            #[inline(always)]
            |cursor| cursor.write_to(writer),
        );
        common.unwrap_or_else(|| (self.sender, self.key, &self.action).serialize(writer))
    }
}

impl BorshDeserialize for Entry {
    #[inline(always)]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (sender, key) = (SenderId(u32::from_le_bytes(read(reader)?)), Key(read(reader)?));
        let action = match read(reader)? {
            [PLACE_TAG] => Action::Place(read_order(reader)?),
            [CANCEL_TAG] => Action::Cancel { order: Key(read(reader)?) },
            [REPLACE_TAG] => Action::Replace { old: Key(read(reader)?), order: read_order(reader)? },
            [tag] => read_rare(reader, tag)?,
        };
        Ok(Self { sender, key, action })
    }
}

#[inline(always)]
fn read_order(reader: &mut impl Read) -> io::Result<Order> {
    let bytes: [u8; ORDER_BYTES] = read(reader)?;
    // The derived code says what is wrong.
    take_order(&mut &bytes[..]).map_or_else(|| borsh::from_slice(&bytes), Ok)
}

#[inline(never)]
fn read_rare(reader: &mut impl Read, tag: u8) -> io::Result<Action> {
    Action::deserialize_variant(reader, tag)
}

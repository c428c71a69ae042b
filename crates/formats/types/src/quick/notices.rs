//! A list of [`Notice`]s between nodes, in about half the bytes of its Borsh encoding.
//!
//! After a `u32` count come items, each with a tag. The outcome of an order or a cancel leaves out its sender, its
//! block and the first bytes of its key, which are those of the last `RUN`. Any other notice is in Borsh.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Cursor, MOST_BYTES, read, take};
use crate::action::Fingerprint;
use crate::peer::Notice;
use crate::{Effect, Fate, Height, Key, MarketId, Outcome, SenderId, Size};

const OTHER: u8 = 0;
const RUN: u8 = 1;
const PLACED: u8 = 2;
const CANCELLED: u8 = 3;
/// Room for more is taken only as they come.
const MOST_RESERVED: u32 = 1 << 14;

pub fn write_notices(notices: &[Notice], writer: &mut impl Write) -> io::Result<()> {
    (notices.len() as u32).serialize(writer)?;
    let mut run = None;
    for notice @ &Notice { sender, key: Key([a, b, c, d, key_end @ ..]), fate } in notices {
        let Fate::Ran { content, outcome: Outcome { height, effect } } = fate else {
            (OTHER, notice).serialize(writer)?;
            continue;
        };
        let common = (sender, height, [a, b, c, d]);
        if run.replace(common) != Some(common) {
            (RUN, common).serialize(writer)?;
        }
        let mut bytes = [0; MOST_BYTES];
        let cursor = Cursor::new(&mut bytes);
        let head = |tag, market: MarketId, size: Size| {
            let name = cursor.put([tag]).put(key_end).put(content.0.to_le_bytes());
            name.put(market.0.to_le_bytes()).put(size.0.to_le_bytes())
        };
        match effect {
            Effect::Placed { market, filled, resting } => {
                head(PLACED, market, resting).put(filled.0.to_le_bytes()).write_to(writer)
            }
            Effect::Cancelled { market: Some(market), size } => {
                head(CANCELLED, market, size).write_to(writer)
            }
            _ => (OTHER, notice).serialize(writer),
        }?;
    }
    Ok(())
}

pub fn read_notices(reader: &mut impl Read) -> io::Result<Vec<Notice>> {
    let count = u32::deserialize_reader(reader)?;
    let mut notices = Vec::with_capacity(count.min(MOST_RESERVED) as usize);
    let (mut sender, mut height, mut key_start) = (SenderId(0), Height(0), [0; 4]);
    while notices.len() < count as usize {
        match read(reader)? {
            [OTHER] => notices.push(Notice::deserialize_reader(reader)?),
            [RUN] => (sender, height, key_start) = BorshDeserialize::deserialize_reader(reader)?,
            [tag @ (PLACED | CANCELLED)] => {
                let (key, content, market, size) =
                    fields(key_start, &read(reader)?).expect("the sizes are fixed");
                let effect = match tag {
                    PLACED => Effect::Placed {
                        market,
                        filled: Size(u32::from_le_bytes(read(reader)?)),
                        resting: size,
                    },
                    _ => Effect::Cancelled { market: Some(market), size },
                };
                notices.push(Notice {
                    sender,
                    key,
                    fate: Fate::Ran { content, outcome: Outcome { height, effect } },
                });
            }
            [tag] => {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    format!("no notice has the tag {tag}"),
                ));
            }
        }
    }
    Ok(notices)
}

#[inline(always)]
fn fields(key_start: [u8; 4], bytes: &[u8; 22]) -> Option<(Key, Fingerprint, MarketId, Size)> {
    let (rest, mut key) = (&mut &bytes[..], [0; 16]);
    key[..4].copy_from_slice(&key_start);
    key[4..].copy_from_slice(&take::<12>(rest)?);
    let (content, market) = (u32::from_le_bytes(take(rest)?), u16::from_le_bytes(take(rest)?));
    Some((Key(key), Fingerprint(content), MarketId(market), Size(u32::from_le_bytes(take(rest)?))))
}

//! Encodes a stream of similar values as differences.
//!
//! A value's Borsh encoding is cut into *fields* of at most eight bytes, and only those that differ from
//! the last value of the same *source* are written. A source's first value is compared with the last value of
//! any source.
//!
//! | bytes | content |
//! |---|---|
//! | 1 | The source, plus 128 if the stream starts afresh here |
//! | varint | The number of fields |
//! | varint, and more | Each change: four times the unchanged fields before it, plus its form |
//! | 1 | Zero |
//!
//! | form | what follows |
//! |---|---|
//! | 1 | A zigzag varint to add to the field |
//! | 2 | A byte that picks one of the last eight values written whole at this place, by any source |
//! | 3 | The field's width, and its bytes |

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::REPLICAS;

const AFRESH: u8 = 128;
const MOST_FIELDS: u64 = 1 << 16;
/// A greater difference is most likely between two digests, which other sources will repeat.
const MOST_STEP: u64 = 1 << 42;
const RECENT: usize = 8;
const STEP: u64 = 1;
const REPEAT: u64 = 2;
const WHOLE: u64 = 3;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Field {
    value: u64,
    width: u8,
}

/// Borsh writes each integer by itself, which so becomes one field.
#[derive(Clone, Default)]
struct Fields(Vec<Field>);

impl io::Write for Fields {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        let (whole, rest) = bytes.as_chunks();
        for &bytes in whole {
            self.0.push(Field { value: u64::from_le_bytes(bytes), width: 8 });
        }
        if !rest.is_empty() {
            self.0.push(field(rest));
        }
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[inline]
fn field(bytes: &[u8]) -> Field {
    let value = bytes.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte));
    Field { value, width: bytes.len() as u8 }
}

/// One end of a stream, which either writes it or reads it. A new one starts the stream afresh.
#[derive(Clone, Default)]
pub struct Differ {
    bases: [Vec<Field>; REPLICAS],
    last_source: Option<usize>,
    /// By place, newest first.
    recent: Vec<[Field; RECENT]>,
    scratch: Fields,
}

impl Differ {
    /// Whether `bytes` can be read without the values before them.
    pub fn starts_afresh(bytes: &[u8]) -> bool {
        bytes.first().is_some_and(|first| first & AFRESH != 0)
    }

    pub fn write<T: BorshSerialize>(&mut self, source: usize, value: &T, out: &mut Vec<u8>) {
        self.scratch.0.clear();
        value.serialize(&mut self.scratch).expect("writing to memory cannot fail");
        out.push(source as u8 | if self.last_source.is_none() { AFRESH } else { 0 });
        put_varint(out, self.scratch.0.len() as u64);
        self.prepare(source, self.scratch.0.len());
        let mut next = 0;
        for (place, (&new, old)) in self.scratch.0.iter().zip(&mut self.bases[source]).enumerate() {
            if new == *old {
                continue;
            }
            let skipped = (place - std::mem::replace(&mut next, place + 1)) as u64 * 4;
            let step = new.value.wrapping_sub(old.value) as i64;
            if new.width == old.width && step.unsigned_abs() < MOST_STEP {
                put_varint(out, skipped + STEP);
                put_varint(out, (step << 1 ^ step >> 63) as u64);
            } else if let Some(pick) = self.recent[place].iter().position(|&recent| recent == new) {
                put_varint(out, skipped + REPEAT);
                out.push(pick as u8);
            } else {
                put_varint(out, skipped + WHOLE);
                out.push(new.width);
                out.extend_from_slice(&new.value.to_le_bytes()[..usize::from(new.width)]);
                remember(&mut self.recent[place], new);
            }
            *old = new;
        }
        out.push(0);
    }

    /// Takes one value off `bytes`.
    pub fn read<T: BorshDeserialize>(&mut self, bytes: &mut &[u8]) -> io::Result<T> {
        let encoding = self.apply(bytes).ok_or_else(|| io::Error::other("a difference is malformed"))?;
        borsh::from_slice(&encoding)
    }

    fn apply(&mut self, bytes: &mut &[u8]) -> Option<Vec<u8>> {
        if Self::starts_afresh(bytes) {
            *self = Self::default();
        } else {
            self.last_source?;
        }
        let source = Some(usize::from(bytes.split_off_first()? & !AFRESH)).filter(|&it| it < REPLICAS)?;
        let count = take_varint(bytes).filter(|&count| count <= MOST_FIELDS)? as usize;
        self.prepare(source, count);
        let (fields, mut place) = (&mut self.bases[source][..count], 0_usize);
        while let change @ 1.. = take_varint(bytes)? {
            place = place.checked_add((change / 4) as usize)?;
            let old = fields.get_mut(place)?;
            match change % 4 {
                STEP => {
                    let step = take_varint(bytes)?;
                    old.value = old.value.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg());
                }
                REPEAT => *old = *self.recent[place].get(usize::from(*bytes.split_off_first()?))?,
                WHOLE => {
                    let width = Some(usize::from(*bytes.split_off_first()?)).filter(|&width| width <= 8)?;
                    *old = field(bytes.split_off(..width)?);
                    remember(&mut self.recent[place], *old);
                }
                _ => return None,
            }
            place += 1;
        }
        let (mut encoding, mut length) = (vec![0; 8 * count], 0);
        for field in fields {
            encoding[length..length + 8].copy_from_slice(&field.value.to_le_bytes());
            length += usize::from(field.width);
        }
        encoding.truncate(length);
        Some(encoding)
    }

    /// Fields beyond a shorter value are kept, so that an optional part at the end is cheap when it returns.
    fn prepare(&mut self, source: usize, count: usize) {
        if let Some(last) = self.last_source.replace(source).filter(|_| self.bases[source].is_empty()) {
            self.bases[source] = self.bases[last].clone();
        }
        let base = &mut self.bases[source];
        base.resize(base.len().max(count), Field::default());
        self.recent.resize(self.recent.len().max(count), Default::default());
    }
}

fn remember(recent: &mut [Field; RECENT], field: Field) {
    recent.copy_within(..RECENT - 1, 1);
    recent[0] = field;
}

fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 128 {
        out.push(value as u8 | 128);
        value >>= 7;
    }
    out.push(value as u8);
}

#[inline]
fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        value |= u64::from(byte & 127) << shift;
        if byte < 128 {
            return Some(value);
        }
    }
    None
}

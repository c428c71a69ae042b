//! Borsh helpers for values and for buffers of values laid end to end.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

/// Appends the encoding of `value` to `buffer`.
#[inline]
pub fn append<T: BorshSerialize>(buffer: &mut Vec<u8>, value: &T) {
    value.serialize(buffer).expect("writing to memory cannot fail");
}

/// The encoding of `value`.
pub fn encode<T: BorshSerialize>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    append(&mut buffer, value);
    buffer
}

/// Lends the encoding of `value` to `read`, without allocating if it is short.
#[inline(always)]
pub fn with_encoding<T: BorshSerialize, R>(value: &T, read: impl FnOnce(&[u8]) -> R) -> R {
    let mut short = Short { bytes: [0; 96], len: 0 };
    let long;
    read(if value.serialize(&mut short).is_ok() {
        &short.bytes[..short.len]
    } else {
        long = encode(value);
        &long
    })
}

/// Unlike a slice it never takes part of a write, so a field is one move rather than a call to `memcpy`.
struct Short {
    bytes: [u8; 96],
    len: usize,
}

impl io::Write for Short {
    #[inline(always)]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline(always)]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        let end = self.len + bytes.len();
        self.bytes.get_mut(self.len..end).ok_or(io::ErrorKind::WriteZero)?.copy_from_slice(bytes);
        self.len = end;
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Decodes values laid end to end. Ends after the first error.
pub fn sequence<T: BorshDeserialize>(mut bytes: &[u8]) -> impl Iterator<Item = io::Result<T>> {
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        Some(T::deserialize(&mut bytes).inspect_err(|_| bytes = &[]))
    })
}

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

/// Decodes values laid end to end. Ends after the first error.
pub fn sequence<T: BorshDeserialize>(mut bytes: &[u8]) -> impl Iterator<Item = io::Result<T>> {
    std::iter::from_fn(move || {
        if bytes.is_empty() {
            return None;
        }
        Some(T::deserialize(&mut bytes).inspect_err(|_| bytes = &[]))
    })
}

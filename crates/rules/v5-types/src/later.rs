//! Values that carry their length.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec;

/// A value behind its length, so that a client which does not know its variant can pass over it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delimited<T>(pub T);

impl<T: BorshSerialize> BorshSerialize for Delimited<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        codec::with_encoding(&self.0, |bytes| bytes.serialize(writer))
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Delimited<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        // Read in place, so that decoding stops just after an unknown tag inside it too.
        let length = u32::deserialize_reader(reader)?;
        let mut fields = reader.take(length.into());
        let value = T::deserialize_reader(&mut fields)?;
        if fields.limit() == 0 { Ok(Self(value)) } else { Err(io::ErrorKind::InvalidData.into()) }
    }
}

/// Stands for a [`Delimited`] value that was passed over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Skipped;

impl BorshSerialize for Skipped {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        Delimited(()).serialize(writer)
    }
}

impl BorshDeserialize for Skipped {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Vec::<u8>::deserialize_reader(reader).map(|_| Self)
    }
}

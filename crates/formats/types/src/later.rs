//! How a client reads the replies of a later release. Nodes never use this: they refuse what they do not know.
//!
//! Borsh gives a value no length, so nothing after an unknown tag could be found. Hence the rule of
//! `docs/protocol.md`: a variant that is added to an enum in the middle of a reply holds one [`Delimited`] field, or
//! no field at all if it is a `Rejection` or a `QueryError`.
//!
//! The enums that a client must act on end with `Unknown = 255`, which no gateway sends. Decoding stops just after a
//! tag that it does not know. That tag is rewritten as 255, and the value is decoded again.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::block::{Block, Record};
use crate::client::{Reply, Update, Verdict};
use crate::query::{Answer, QueryError};
use crate::{AccountId, Effect, codec};

const UNKNOWN_TAG: u8 = 255;
const COPY_TAG: u8 = 3;
const ANSWER_TAG: u8 = 4;
const FEED_TAG: u8 = 5;
const ACCOUNT_UPDATE_TAG: u8 = 5;
const RAN_TAG: u8 = 0;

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

/// Takes one value from the front of `bytes`, with `Unknown` for each later variant. If one is of an enum that has
/// no `Unknown`, this fails and leaves `bytes` just after its tag.
fn take<T: BorshDeserialize>(bytes: &mut &[u8]) -> io::Result<T> {
    let all = *bytes;
    // Only as much is copied as has been read, since a whole block may follow.
    let mut mended = Vec::new();
    loop {
        let (front, mut rest) = (&mended[..], &all[mended.len()..]);
        let value = T::deserialize_reader(&mut front.chain(&mut rest));
        *bytes = rest;
        let read = all.len() - rest.len();
        if value.is_ok() || read == mended.len() {
            return value;
        }
        mended.extend_from_slice(&all[mended.len()..read - 1]);
        mended.push(UNKNOWN_TAG);
    }
}

/// Takes one record from the front of `bytes`. `None` if its kind is unknown, or that of the action which it shows.
fn take_record(bytes: &mut &[u8]) -> io::Result<Option<Record>> {
    let is_ran = bytes.first() == Some(&RAN_TAG);
    take(bytes).map(Some).or_else(|_| {
        Skipped::deserialize(bytes)?;
        if is_ran {
            take::<(Option<AccountId>, Effect)>(bytes)?;
        }
        Ok(None)
    })
}

impl Block {
    /// The records that this release knows. The body stays as it came, so its hash can still be checked.
    pub fn known_records(&self) -> impl Iterator<Item = io::Result<Record>> {
        self.records_if_known().filter_map(Result::transpose)
    }

    /// Likewise, with `None` in the place of each other record.
    pub fn records_if_known(&self) -> impl Iterator<Item = io::Result<Option<Record>>> {
        let mut bytes = &self.body[..];
        std::iter::from_fn(move || {
            (!bytes.is_empty()).then(|| take_record(&mut bytes).inspect_err(|_| bytes = &[]))
        })
    }
}

/// What this release knows of a frame, or `None` if that is nothing. Every request still gets its reply: a later
/// verdict leaves its copy in doubt, and a later answer is an error.
pub fn reply(frame: &[u8]) -> io::Result<Option<Reply>> {
    if let Ok(reply) = borsh::from_slice(frame) {
        return Ok(Some(reply));
    }
    let rest = &mut &*frame;
    Ok(Some(match u8::deserialize(rest)? {
        COPY_TAG => {
            let (id, arrived) = take(rest)?;
            Reply::Copy { id, arrived, verdict: take(rest).unwrap_or(Verdict::InDoubt) }
        }
        ANSWER_TAG => Reply::Answer {
            id: take(rest)?,
            answer: take(rest).unwrap_or(Answer::Error(QueryError::Unknown)),
        },
        FEED_TAG => {
            let (id, height) = take(rest)?;
            return Ok(update(rest)?.map(|update| Reply::Feed { id, height, update }));
        }
        _ => return unless_new(frame),
    }))
}

fn update(bytes: &[u8]) -> io::Result<Option<Update>> {
    let Some((&ACCOUNT_UPDATE_TAG, mut rest)) = bytes.split_first() else { return unless_new(bytes) };
    let records = (0..take::<u32>(&mut rest)?).filter_map(|_| take_record(&mut rest).transpose());
    Ok(Some(Update::Account(records.collect::<io::Result<_>>()?)))
}

/// `None` if its very first tag is unknown. A value of a known kind that cannot be read must not pass for no news.
fn unless_new<T: BorshDeserialize>(bytes: &[u8]) -> io::Result<Option<T>> {
    let mut rest = bytes;
    take(&mut rest)
        .map(Some)
        .or_else(|error| if rest.len() + 1 == bytes.len() { Ok(None) } else { Err(error) })
}

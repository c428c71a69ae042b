//! The bytes of a datagram.
//!
//! | bytes | content |
//! |---|---|
//! | 8 | The link's name |
//! | 1 | The [`Kind`] |
//! | 8 | The payload's place in its TCP stream, or the number of a probe. Little-endian |
//! | up to 1,199 | The payload: part of the connection's TLS records, which are encrypted already |
//! | 16 | A keyed BLAKE3 hash of all that |
//!
//! TLS would notice a false payload too, but only by ending the link. The name and each direction's key are exported from the
//! urgent connection's TLS session, so they are new for each link.

use std::io;

use crate::TlsStream;

/// Every IPv6 path carries this much.
pub(super) const DATAGRAM_BYTES: usize = 1_232;
const TAG_BYTES: usize = 16;
pub const COPY_HEADER_BYTES: usize = size_of::<Name>() + 1 + size_of::<u64>() + TAG_BYTES;
pub const COPY_PAYLOAD_BYTES: usize = DATAGRAM_BYTES - COPY_HEADER_BYTES;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-tidewater-copies-v1";

pub(crate) type Name = [u8; 8];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Urgent,
    Bulk,
    /// Asks whether datagrams arrive.
    Probe,
    /// Says that they do. From the end that dialled, it also asks again.
    Answer,
}

impl Kind {
    const ALL: [Self; 4] = [Self::Urgent, Self::Bulk, Self::Probe, Self::Answer];

    pub(super) fn of_channel(channel: usize) -> Self {
        Self::ALL[channel]
    }

    pub(crate) fn channel(self) -> Option<usize> {
        matches!(self, Self::Urgent | Self::Bulk).then_some(self as usize)
    }
}

/// Anyone may have sent it, until [`Keys::is_genuine`] says otherwise.
pub(crate) struct Datagram<'a> {
    pub name: Name,
    pub kind: Kind,
    pub offset: u64,
    pub payload: &'a [u8],
    signed: &'a [u8],
    tag: &'a [u8; TAG_BYTES],
}

impl<'a> Datagram<'a> {
    pub(super) fn parse(bytes: &'a [u8]) -> Option<Self> {
        let (signed, tag) = bytes.split_last_chunk().filter(|_| bytes.len() <= DATAGRAM_BYTES)?;
        let (&name, rest) = signed.split_first_chunk()?;
        let (&kind, rest) = rest.split_first()?;
        let (&offset, payload) = rest.split_first_chunk()?;
        let kind = *Kind::ALL.get(usize::from(kind))?;
        Some(Self { name, kind, offset: u64::from_le_bytes(offset), payload, signed, tag })
    }
}

pub(super) struct Keys {
    pub name: Name,
    mine: [u8; blake3::KEY_LEN],
    theirs: [u8; blake3::KEY_LEN],
}

impl Keys {
    pub(super) fn of(urgent: &TlsStream, has_dialled: bool) -> io::Result<Self> {
        let [mine, theirs]: [&[u8]; 2] =
            if has_dialled { [b"dialler", b"dialled"] } else { [b"dialled", b"dialler"] };
        Ok(Self {
            name: urgent.export_secret(EXPORTER_LABEL, b"name")?,
            mine: urgent.export_secret(EXPORTER_LABEL, mine)?,
            theirs: urgent.export_secret(EXPORTER_LABEL, theirs)?,
        })
    }

    /// Appends datagrams that carry `bytes`. All but the last are full.
    pub(super) fn seal(&self, kind: Kind, mut offset: u64, bytes: &[u8], out: &mut Vec<u8>) {
        for payload in bytes.chunks(COPY_PAYLOAD_BYTES).chain(bytes.is_empty().then_some(bytes)) {
            let start = out.len();
            for part in [&self.name[..], &[kind as u8], &offset.to_le_bytes(), payload] {
                out.extend_from_slice(part);
            }
            let hash = blake3::keyed_hash(&self.mine, &out[start..]);
            out.extend_from_slice(&hash.as_bytes()[..TAG_BYTES]);
            offset += payload.len() as u64;
        }
    }

    pub(super) fn is_genuine(&self, datagram: &Datagram) -> bool {
        let hash = blake3::keyed_hash(&self.theirs, datagram.signed);
        let mut claimed = *hash.as_bytes();
        claimed[..TAG_BYTES].copy_from_slice(datagram.tag);
        // Whole hashes are compared in constant time.
        hash == claimed
    }
}

//! The binary client protocol: over TLS, frames of a little-endian `u32` length and one value.
//!
//! The gateway speaks first, with [`Reply::Hello`]. Any number of senders may then log in on the one
//! connection, each by signing [`login_message`].

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use sha2::{Digest, Sha256};

use crate::block::{Block, BlockHeader, Record};
use crate::detail::Detail;
use crate::margin::MarginView;
use crate::query::market::{FullTicker, Ticker};
use crate::query::past::{PastFill, Row};
use crate::query::{Answer, BookView, Query, QueryError};
use crate::venue::Identity;
use crate::{
    AccountId, Entry, GatewayId, Height, Key, MarketId, Outcome, Price, PublicKey, Refusal, SenderId, Side,
    Size, UnixMillis, codec,
};

pub const PROTOCOL_VERSION: u16 = 1;
/// The reason of a [`Reply::LoginFailed`] for a key that is unknown, replaced or retired.
pub const NOT_REGISTERED: &str = "this public key is not registered";
/// The longest frame that a client may send.
pub const MAX_REQUEST_BYTES: usize = 16 * 1024;

/// The SHA-256 hash of the certificate that a gateway shows in the TLS handshake.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CertificateHash(pub [u8; 32]);

impl CertificateHash {
    pub fn of(der: &[u8]) -> Self {
        Self(Sha256::digest(der).into())
    }

    /// What stands in for it where a client, such as a page in a browser, cannot see the certificate. No certificate
    /// begins with these letters.
    pub fn of_host(name: &str) -> Self {
        Self::of(format!("host:{}", name.to_ascii_lowercase()).as_bytes())
    }
}

/// What a sender signs with Ed25519 to log in. A server that passes on another's challenge cannot show
/// that one's certificate, so the signature is of no use to it.
pub fn login_message(challenge: &[u8; 32], certificate: CertificateHash) -> Vec<u8> {
    [b"tidewater login v1".as_slice(), challenge, &certificate.0].concat()
}

/// What a new agent key signs to let `minter`, and nobody else, register it.
pub fn mint_message(minter: SenderId) -> Vec<u8> {
    [b"tidewater mint v1".as_slice(), &minter.0.to_le_bytes()].concat()
}

/// Appends one frame to `buffer`.
#[inline]
pub fn append_frame<T: BorshSerialize>(buffer: &mut Vec<u8>, value: &T) {
    let start = buffer.len();
    buffer.extend_from_slice(&[0; 4]);
    codec::append(buffer, value);
    let length = (buffer.len() - start - 4) as u32;
    buffer[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

#[derive(Debug, thiserror::Error)]
#[error("a frame of {length} bytes is over the limit of {limit}")]
pub struct FrameTooLong {
    pub length: usize,
    pub limit: usize,
}

/// Takes the first frame off `bytes` and returns its content, or `None` if it is not all there yet.
#[inline]
pub fn split_frame<'a>(bytes: &mut &'a [u8], limit: usize) -> Result<Option<&'a [u8]>, FrameTooLong> {
    let Some((length, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let length = u32::from_le_bytes(*length) as usize;
    if length > limit {
        return Err(FrameTooLong { length, limit });
    }
    let Some((frame, rest)) = rest.split_at_checked(length) else { return Ok(None) };
    *bytes = rest;
    Ok(Some(frame))
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Login {
        version: u16,
        public_key: PublicKey,
        signature: [u8; 64],
    },
    /// One copy of a key. Its replies carry `id`, which the client chooses.
    Submit {
        id: u32,
        entry: Entry,
    },
    Query {
        id: u32,
        asker: SenderId,
        query: Query,
    },
    /// Streams `topic` from block `from`, or from now. To resume, pass the last height received plus 1.
    Subscribe {
        id: u32,
        asker: SenderId,
        topic: Topic,
        from: Option<Height>,
    },
    Unsubscribe {
        id: u32,
    },
    Ping {
        id: u32,
    },
    /// Does nothing, and has no reply.
    Extend,
    /// Asks for a [`Reply::Detail`] for each number behind an outcome. It has no reply.
    Explain,
    /// As `Ping`, but a gateway that is cut off or slow answers [`Reply::Ailing`].
    Probe {
        id: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Hello {
        version: u16,
        gateway: GatewayId,
        challenge: [u8; 32],
        time: UnixMillis,
        height: Height,
    },
    LoggedIn {
        public_key: PublicKey,
        identity: Identity,
    },
    LoginFailed {
        public_key: PublicKey,
        reason: String,
    },
    /// About the copy `id`, which arrived when the gateway had published block `arrived`. A copy gets
    /// at most one `Ack`, and then exactly one other verdict.
    Copy {
        id: u32,
        arrived: Height,
        verdict: Verdict,
    },
    Answer {
        id: u32,
        answer: Answer,
    },
    /// All that block `height` holds for the subscription `id`.
    Feed {
        id: u32,
        height: Height,
        update: Update,
    },
    /// The subscription is over. Resume it from `next`.
    FeedEnded {
        id: u32,
        next: Height,
        reason: QueryError,
    },
    Pong {
        id: u32,
        time: UnixMillis,
        height: Height,
    },
    /// The gateway is closing the connection.
    Goodbye {
        reason: String,
    },
    /// Comes before the outcome of the copy `id`, if that is the copy that ran. Otherwise ask [`Query::Details`].
    Detail {
        id: u32,
        detail: Detail,
    },
    /// The `Pong` to a [`Request::Probe`] of a gateway that is cut off or slow. Prefer one that does not say so.
    Ailing {
        id: u32,
        time: UnixMillis,
        height: Height,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// The message is in a committed batch on the disks of four replicas.
    Ack,
    /// It implies the ack. `duplicate` says that this copy was answered without using share.
    Outcome {
        outcome: Outcome,
        duplicate: bool,
    },
    Refused(Refusal),
    /// The gateway passed this copy on and then lost touch. It may still run.
    InDoubt,
    /// The key's deadline has passed. It never ran and never will.
    Expired,
    /// The key was used for other content, which stands.
    KeyReused,
    /// The key is older than the history that the venue keeps. This copy did not run.
    TooOld,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum Topic {
    /// Every block's header, as the gateway publishes it.
    Headers,
    /// Operator only: every whole block.
    Blocks,
    /// A snapshot, unless resuming, and then changed levels.
    Book(MarketId),
    Trades(MarketId),
    /// The account's orders and fills, without the other side's names.
    Account(AccountId),
    /// The tickers of one market or of all, and then those that change. It has no past: each start, also from a
    /// cursor, gives them all as they stand.
    Tickers(Option<MarketId>),
    /// As `Tickers`, and says which markets are delisted.
    FullTickers(Option<MarketId>),
    /// A book's best levels, as an [`Update::BookSnapshot`] whenever they change. It has no past.
    Depth(Depth),
    /// The account's fills, each as its row of the past.
    Fills(AccountId),
    /// Its positions and margin as they stand, after each block that concerns it. It has no past.
    Margin(AccountId),
}

/// The best `levels` of each side of a book, at most once in `interval_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Depth {
    pub market: MarketId,
    pub levels: u16,
    pub interval_ms: u16,
}

impl Depth {
    /// There are few choices, so that many subscribers share each update.
    pub const CHOICES: &str =
        "`levels` must be 1, 5, 10, 20, 50 or 100, and `interval_ms` 0, 100, 250 or 1000";

    pub fn is_offered(self) -> bool {
        matches!((self.levels, self.interval_ms), (1 | 5 | 10 | 20 | 50 | 100, 0 | 100 | 250 | 1_000))
    }
}

impl Topic {
    /// The topic whose data it is made from.
    pub fn basis(self) -> Self {
        match self {
            Self::FullTickers(market) => Self::Tickers(market),
            Self::Depth(depth) => Self::Book(depth.market),
            Self::Fills(account) | Self::Margin(account) => Self::Account(account),
            _ => self,
        }
    }

    /// Whether [`SenderId::PUBLIC`] may follow it.
    pub fn is_public(self) -> bool {
        matches!(self.basis(), Self::Headers | Self::Book(_) | Self::Trades(_) | Self::Tickers(_))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Update {
    /// `source` names the executor or follower that made it.
    Header {
        #[borsh(deserialize_with = "read_source")]
        source: crate::NodeId,
        header: BlockHeader,
    },
    Block {
        #[borsh(deserialize_with = "read_source")]
        source: crate::NodeId,
        block: Block,
    },
    BookSnapshot(BookView),
    /// The new size at each changed price.
    Levels(Arc<[(Side, Price, u64)]>),
    /// The taker's side, the price and the size.
    Trades(Arc<[(Side, Price, Size)]>),
    Account(Vec<Record>),
    Tickers(Vec<Ticker>),
    FullTickers(Vec<FullTicker>),
    Fills(Vec<Row<PastFill>>),
    Margin(Box<MarginView>),
}

/// The protocol has only the kinds of node that its first clients knew, so a relay is never a source.
fn read_source(reader: &mut impl Read) -> io::Result<crate::NodeId> {
    match u8::deserialize_reader(reader)? {
        tag @ ..5 => crate::NodeId::deserialize_reader(&mut [tag].chain(reader)),
        tag => Err(io::Error::new(io::ErrorKind::InvalidData, format!("Unexpected variant tag: {tag}"))),
    }
}

/// A fresh key from the system clock. Keys made by one process rise strictly.
pub fn fresh_key() -> Key {
    Key(uuid::Uuid::now_v7().into_bytes())
}

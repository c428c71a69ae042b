//! What a span or a summary consists of. Its file is `TWSPAN`, the version, the [`Manifest`] in Borsh and a CRC-32 of those.

use std::io;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::BlockHeader;
use tidewater_types::{Digest, Epoch, Height, UnixMillis, codec};

use super::RowsFile;
use crate::table::invalid;
use crate::{Catalog, Kind, Piece, attempt_prefix};

const MAGIC: [u8; 7] = *b"TWSPAN\x01";
const MARK_PREFIX: &str = "stored-";

/// Where a span ends. The default is before the first block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub height: Height,
    /// The start of that header's hash.
    hash: u128,
    /// The blocks so far have settled the fates below this.
    pub fates_end: u64,
}

fn shortened(hash: Digest) -> u128 {
    u128::from_be_bytes(*hash.0.first_chunk().expect("32 bytes"))
}

impl Mark {
    pub const SPAN_PREFIX: &str = "span-";

    pub fn new(last: &BlockHeader, fates_end: u64) -> Self {
        Self { height: last.height, hash: shortened(last.digest()), fates_end }
    }

    pub fn is_before(self, child: &BlockHeader) -> bool {
        self.hash == shortened(child.parent)
    }

    pub fn is_at(self, header: &BlockHeader) -> bool {
        self == Self::new(header, self.fates_end)
    }

    pub fn number(self) -> u64 {
        self.height.number()
    }

    /// The first block's number, or the first keys' time, that lies beyond it.
    pub fn end(self, kind: Kind) -> u64 {
        if kind == Kind::Fates { self.fates_end } else { self.number() + 1 }
    }

    /// Whether these pieces hold all that lies before it.
    pub fn is_covered_by(self, pieces: &Catalog) -> bool {
        let has_all = |kind| pieces.covers(Piece::new(kind, u64::from(kind != Kind::Fates)..self.end(kind)));
        Kind::ALL.into_iter().all(has_all)
    }

    /// Of the empty file by which a node remembers it.
    pub fn name(self) -> String {
        format!("{MARK_PREFIX}{:016}-{:032x}-{:016}", self.height.0, self.hash, self.fates_end)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let mut words = name.strip_prefix(MARK_PREFIX)?.split('-');
        let mark = Self {
            height: Height(words.next()?.parse().ok()?),
            hash: u128::from_str_radix(words.next()?, 16).ok()?,
            fates_end: words.next()?.parse().ok()?,
        };
        (mark.name() == name).then_some(mark)
    }

    pub fn manifest_name(self, level: u8) -> String {
        let prefix = if level == 0 { Self::SPAN_PREFIX.to_owned() } else { format!("summary-{level}-") };
        format!("{prefix}{:016}-{:032x}", self.height.0, self.hash)
    }

    /// Of a span or a summary.
    pub fn height_of_manifest(name: &str) -> Option<Height> {
        let of_summary = || name.strip_prefix("summary-")?.split('-').nth(1)?.parse().ok().map(Height);
        Self::height_of_span(name).or_else(of_summary)
    }

    pub fn height_of_span(manifest_name: &str) -> Option<Height> {
        manifest_name.strip_prefix(Self::SPAN_PREFIX)?.split_once('-')?.0.parse().ok().map(Height)
    }
}

/// A span, or at a higher level a summary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Span {
    pub level: u8,
    pub after: Mark,
    pub until: Mark,
    /// Of its last block.
    pub time: UnixMillis,
}

impl Span {
    pub fn range(&self, kind: Kind) -> Range<u64> {
        self.after.end(kind)..self.until.end(kind)
    }

    pub fn numbers(&self) -> Range<u64> {
        self.range(Kind::Records)
    }
}

/// A piece in the folder of one history of an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredPiece {
    pub epoch: Epoch,
    pub attempt: u32,
    pub piece: Piece,
    pub length: u64,
}

impl StoredPiece {
    pub fn name(&self) -> String {
        format!("{}{}", attempt_prefix(self.attempt), self.piece)
    }
}

#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    pub span: Span,
    /// Oldest first. A summary's are those that it sums up. A span's are the roots, which hold all blocks up to its last.
    pub branches: Vec<Span>,
    /// They count only within the span, and what they lack of it is gone for good.
    pub pieces: Vec<StoredPiece>,
    pub index: Vec<RowsFile>,
    /// An entry for each list that has rows. In a summary its byte has a bit for each branch that has them.
    pub lists: Vec<RowsFile>,
}

impl Manifest {
    /// A name gives only the end. So a copy from another store may have replaced a manifest by one that begins elsewhere.
    pub fn check_is_of(&self, branch: Span) -> io::Result<()> {
        if self.span.numbers() == branch.numbers() { Ok(()) } else { Err(invalid("it begins elsewhere")) }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut file = codec::encode(&(MAGIC, self));
        file.extend(crc32fast::hash(&file).to_le_bytes());
        file
    }

    /// `name` is the one that it was asked for by.
    pub fn decode(name: &str, file: &[u8]) -> io::Result<Self> {
        let checked =
            file.split_last_chunk().filter(|(rest, sum)| crc32fast::hash(rest).to_le_bytes() == **sum);
        let (content, _) = checked.ok_or_else(|| invalid(format!("{name} has the wrong checksum")))?;
        let other = || io::Error::new(io::ErrorKind::Unsupported, format!("{name} is of a later release"));
        let manifest: Self = borsh::from_slice(content.strip_prefix(&MAGIC).ok_or_else(other)?)?;
        let is_named = manifest.span.until.manifest_name(manifest.span.level) == name;
        if is_named { Ok(manifest) } else { Err(invalid(format!("{name} holds another manifest"))) }
    }
}

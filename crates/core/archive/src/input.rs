//! A block's input, in three parts of an `input` piece.
//!
//! | part | content |
//! |---|---|
//! | entries | the entries of all its batches, as [`columns`] |
//! | outline | zstd of the [`Replay`] with its batches and its DAG left empty, and each batch's length. The DAG's last 16 KiB are its prefix |
//! | DAG | zstd of [`Replay::dag`] |
//!
//! The entries can be read whatever becomes of the other types, since the block's records rest on them.

use std::io::{self, Read};
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use tidewater_types::batch::Routed;
use tidewater_types::codec;
use tidewater_types::peer::{Replay, Step};

use crate::columns::{self, Compressor, LEVEL, Rows};
use crate::piece::{of_heights, tags_of};
use crate::table::{Table, Tags, invalid};
use crate::{Kind, Piece};

pub const PARTS: u64 = 3;
const PREFIX_BYTES: usize = 16 << 10;

/// The room that input takes in the archive.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InputBytes {
    pub entries: u64,
    /// Anchors, headers and the bounds of batches.
    pub outline: u64,
    pub dag: u64,
}

impl std::ops::AddAssign for InputBytes {
    fn add_assign(&mut self, other: Self) {
        self.entries += other.entries;
        self.outline += other.outline;
        self.dag += other.dag;
    }
}

pub fn bodies(replay: &Replay) -> impl Iterator<Item = &Bytes> {
    replay.steps.iter().filter_map(|step| if let Step::Apply(body) = step { Some(body) } else { None })
}

/// Takes the first entry off a batch. What does not parse is one row, so any bytes come back as they were.
#[inline(always)]
pub fn split_off<'a>(batch: &mut &'a [u8]) -> &'a [u8] {
    Routed::split_off(batch).map_or_else(|| std::mem::take(batch), |(_, row)| row)
}

type Packed = Result<Vec<Vec<u8>>, String>;
type Packing = Box<dyn FnOnce() -> Packed + Send>;

/// The input of one or more consecutive blocks. It is compressed once, by the first thread that needs it, however many
/// files it goes into.
#[derive(Clone)]
pub struct Input {
    pub piece: Piece,
    pub(crate) tags: Tags,
    parts: Arc<LazyLock<Packed, Packing>>,
}

impl Input {
    pub fn new(replays: Vec<Arc<Replay>>) -> Self {
        let piece = of_heights(Kind::Input, replays.iter().map(|replay| replay.header.height.number()));
        let tags = tags_of(&replays);
        let packing: Packing = Box::new(move || encode(&replays).map_err(|error| error.to_string()));
        Self { piece, tags, parts: Arc::new(LazyLock::new(packing)) }
    }

    pub fn compress(&self) -> io::Result<&[Vec<u8>]> {
        (**self.parts).as_deref().map_err(|cause| io::Error::other(cause.clone()))
    }
}

fn encode(replays: &[Arc<Replay>]) -> io::Result<Vec<Vec<u8>>> {
    let (mut by_column, mut plainly) = (Compressor::new()?, zstd::bulk::Compressor::new(LEVEL)?);
    let (mut parts, mut rows) = (Vec::new(), Rows::default());
    for replay in replays {
        bodies(replay).for_each(|body| rows.push_all(body, |rest| _ = split_off(rest)));
        let lengths: Vec<u32> = bodies(replay).map(|body| body.len() as u32).collect();
        let mut outline = Replay { dag: Bytes::new(), ..Replay::clone(replay) };
        for step in &mut outline.steps {
            if let Step::Apply(body) = step {
                body.clear();
            }
        }
        parts.push(rows.compress(&mut by_column)?);
        let mut after_dag = zstd::bulk::Compressor::new(LEVEL)?;
        after_dag.context_mut().ref_prefix(tail(&replay.dag)).map_err(|_| invalid("zstd takes no prefix"))?;
        parts.push(after_dag.compress(&codec::encode(&(outline, lengths)))?);
        parts.push(plainly.compress(&replay.dag)?);
    }
    Ok(parts)
}

/// The end of a block's DAG, which holds its last anchor's history and digests.
fn tail(dag: &[u8]) -> &[u8] {
    &dag[dag.len().saturating_sub(PREFIX_BYTES)..]
}

/// The batches of the block at this place in the piece, laid end to end.
pub fn entries(table: &Table, place: u64) -> io::Result<Vec<u8>> {
    columns::decompress(&table.part(place * PARTS)?)
}

/// The block's input with its batches left empty, and each batch's length.
pub fn outline(table: &Table, place: u64) -> io::Result<(Replay, Vec<u32>)> {
    let dag = zstd::decode_all(&table.part(place * PARTS + 2)?[..])?;
    let (packed, mut outline) = (table.part(place * PARTS + 1)?, Vec::new());
    zstd::Decoder::with_ref_prefix(&packed[..], tail(&dag))?.read_to_end(&mut outline)?;
    let (replay, lengths) = borsh::from_slice(&outline)?;
    Ok((Replay { dag: dag.into(), ..replay }, lengths))
}

pub fn decode(table: &Table, place: u64) -> io::Result<Replay> {
    let (mut replay, lengths) = outline(table, place)?;
    let (mut entries, mut lengths) = (Bytes::from(entries(table, place)?), lengths.into_iter());
    for step in &mut replay.steps {
        if let Step::Apply(body) = step {
            let length =
                lengths.next().map(|length| length as usize).filter(|&length| length <= entries.len());
            *body = entries.split_to(length.ok_or_else(|| invalid("a batch is longer than its entries"))?);
        }
    }
    Ok(replay)
}

pub fn stored_bytes(table: &Table, place: u64) -> io::Result<InputBytes> {
    let of = |part| table.stored_bytes(place * PARTS + part);
    Ok(InputBytes { entries: of(0)?, outline: of(1)?, dag: of(2)? })
}

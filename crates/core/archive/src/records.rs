//! A block, in two parts of a `records` piece: its [`Head`], and its body as a zstd frame.
//!
//! Most of a body repeats the block's entries, whose keys are random and don't compress. So the frame refers to
//! the archived entries as its prefix, as `zstd --patch-from` does.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::{Block, BlockHeader};
use tidewater_types::codec;
use tidewater_types::peer::Replay;
use zstd::zstd_safe::{self, CCtx, CParameter, DCtx, DParameter};

use crate::columns::LEVEL;
use crate::input;
use crate::table::{Table, invalid};

const PARTS: u64 = 2;
const LONGEST_WINDOW_LOG: u32 = 30;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub header: BlockHeader,
    body_bytes: u32,
    /// Whether the frame has the entries as its prefix.
    pub needs_entries: bool,
}

fn failed(code: usize) -> io::Error {
    invalid(zstd_safe::get_error_name(code))
}

fn compress(body: &[u8], entries: &[u8]) -> Result<Vec<u8>, usize> {
    let window_log = (body.len() + entries.len()).next_power_of_two().ilog2().clamp(10, LONGEST_WINDOW_LOG);
    let mut context = CCtx::create();
    for parameter in [
        CParameter::CompressionLevel(LEVEL),
        CParameter::WindowLog(window_log),
        // The level's own table would have forgotten the first entries before it reached the body.
        CParameter::HashLog((window_log - 2).min(20)),
        CParameter::ChecksumFlag(true),
    ] {
        context.set_parameter(parameter)?;
    }
    context.ref_prefix(entries)?;
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(body.len()));
    context.compress2(&mut frame, body)?;
    frame.shrink_to_fit();
    Ok(frame)
}

pub fn encode(blocks: &[(Block, Option<Arc<Replay>>)]) -> io::Result<Vec<Vec<u8>>> {
    let (mut parts, mut entries) = (Vec::new(), Vec::new());
    for (Block { header, body }, replay) in blocks {
        entries.clear();
        replay
            .iter()
            .flat_map(|replay| input::bodies(replay))
            .for_each(|batch| entries.extend_from_slice(batch));
        let head =
            Head { header: *header, body_bytes: body.len() as u32, needs_entries: !entries.is_empty() };
        parts.extend([codec::encode(&head), compress(body, &entries).map_err(failed)?]);
    }
    Ok(parts)
}

pub fn head(table: &Table, place: u64) -> io::Result<Head> {
    borsh::from_slice(&table.part(place * PARTS)?)
}

pub fn decode(table: &Table, place: u64, head: &Head, entries: &[u8]) -> io::Result<Block> {
    let (frame, mut context) = (table.part(place * PARTS + 1)?, DCtx::create());
    let mut body = Vec::with_capacity(head.body_bytes as usize);
    context.set_parameter(DParameter::WindowLogMax(LONGEST_WINDOW_LOG)).map_err(failed)?;
    context.ref_prefix(entries).map_err(failed)?;
    context.decompress(&mut body, &frame).map_err(failed)?;
    Ok(Block { header: head.header, body: body.into() })
}

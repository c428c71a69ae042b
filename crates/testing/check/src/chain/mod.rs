//! Replays the recorded blocks: their hashes, the order within each, and what each key did.

mod authority;
mod bills;
mod feeds;
mod isolation;
mod ledger;
mod money;
mod orders;
mod reopening;
mod rereading;
mod solvency;

use std::ops::RangeInclusive;
use std::sync::mpsc;
use std::{io, thread};

use tidewater_types::action::Operation;
use tidewater_types::block::{Block, BlockHeader, OrderRef, Record, Removal};
use tidewater_types::{Action, Digest, Effect, Entry, Height, Outcome, Rejection, TimeInForce, UnixMillis};

pub(crate) use bills::Bills;
pub(crate) use feeds::Feeds;
pub(crate) use money::replay_money;
pub(crate) use orders::replay_orders;
pub(crate) use reopening::check_reopenings;
pub(crate) use rereading::check_rereading;
pub(crate) use solvency::check_solvency;
pub use solvency::insolvent;

use self::reopening::{Markets, Trading};
use crate::findings::{Findings, Promise};
use crate::headers;
use crate::history::{Stream, invalid};
use crate::records::{Evidence, KeyRecord, Position};
use crate::spill::Spill;

/// In blocks.
const DECODED_AHEAD: usize = 2;

#[derive(Default)]
pub(crate) struct Chain {
    blocks: Vec<BlockSummary>,
    pub bills: Bills,
    /// How many fills had an order on both sides.
    pub fills: u32,
}

pub(crate) struct BlockSummary {
    pub header: BlockHeader,
    pub entries: u64,
    pub duplicates: u64,
    pub has_run_any: bool,
    /// The operator's ceiling, and what the machines were found to carry, if it changes those.
    pub ceiling: Option<u32>,
    pub found: Option<Option<u32>>,
    trading: Trading,
}

impl Chain {
    pub fn block(&self, height: Height) -> Option<&BlockSummary> {
        self.blocks.get(usize::try_from(height.0.checked_sub(1)?).ok()?)
    }

    pub fn blocks(&self) -> impl Iterator<Item = &BlockSummary> {
        self.blocks.iter()
    }

    pub fn height(&self) -> Height {
        Height(self.blocks.len() as u64)
    }
}

/// The longest stream of blocks, and the others.
pub(crate) fn longest(streams: &[Stream]) -> io::Result<(&Stream, Vec<&Stream>)> {
    let sized = streams.iter().map(|stream| Ok((stream.size_bytes()?, stream)));
    let mut streams = sized.collect::<io::Result<Vec<_>>>()?;
    streams.sort_by_key(|&(size_bytes, _)| size_bytes);
    let (_, longest) = streams.pop().ok_or_else(|| invalid("the history holds no stream of blocks"))?;
    Ok((longest, streams.into_iter().map(|(_, stream)| stream).collect()))
}

/// Calls `visit` with each block, its records, and the position of the first of them. Another thread reads and decodes them.
fn replay(
    stream: &Stream,
    mut visit: impl FnMut(&Block, &[Record], Position) -> io::Result<()>,
) -> io::Result<()> {
    let ((decoded, to_visit), (visited, to_reuse)) = (mpsc::sync_channel(DECODED_AHEAD), mpsc::channel());
    let mut height = 0;
    let decode = move |block: Block| {
        height += 1;
        if block.header.height.0 != height {
            return Err(invalid(format!("block {} stands where block {height} should", block.header.height)));
        }
        let mut records: Vec<Record> = to_reuse.try_recv().unwrap_or_default();
        records.clear();
        for record in block.records() {
            records.push(record.map_err(|error| invalid(format!("block {height}: {error}")))?);
        }
        decoded.send((block, records)).map_err(|_| io::ErrorKind::BrokenPipe.into())
    };
    thread::scope(|scope| {
        let (reading, mut position) = (scope.spawn(|| stream.read(decode)), 0);
        for (block, records) in to_visit {
            visit(&block, &records, position)?;
            position += records.len() as u64;
            _ = visited.send(records);
        }
        reading.join().expect("decoding does not panic")
    })
}

/// Files what each key did, and checks all that can be seen in one block.
pub(crate) fn index(
    stream: &Stream,
    others: Vec<&Stream>,
    by_key: &Spill<KeyRecord>,
) -> io::Result<(Chain, Findings)> {
    let (mut chain, mut findings, mut by_key) = (Chain::default(), Findings::default(), by_key.writer());
    let mut markets = Markets::default();
    replay(stream, |block, records, first| {
        let height = block.header.height;
        check_body(block, &mut findings);
        if chain.blocks.last().is_some_and(|last| last.header.digest() != block.header.parent) {
            findings.add(Promise::Diverged, || {
                format!("block {height} does not name the block before as its parent")
            });
        }
        check_order(height, records, &mut findings);
        let trading = markets.apply(&block.header, records, &mut findings);
        let ran = chain.blocks.last().map_or(0, |last| last.header.time)..=block.header.time;
        let mut summary = BlockSummary {
            header: block.header,
            entries: 0,
            duplicates: 0,
            has_run_any: false,
            ceiling: records.iter().rev().find_map(committed_ceiling),
            found: None,
            trading,
        };
        for (record, position) in records.iter().zip(first..) {
            match *record {
                Record::Ran { ref entry, effect, .. } => {
                    let (content, outcome) = (entry.action.fingerprint(), Outcome { height, effect });
                    check_deadline(entry, outcome, &ran, &mut findings);
                    chain.bills.note_outcome(entry, outcome, &mut findings);
                    by_key.file(name(entry), Evidence::Ran { position, content, outcome })?;
                    summary.entries += 1;
                    summary.has_run_any = true;
                }
                Record::Duplicate { .. } => {
                    summary.entries += 1;
                    summary.duplicates += 1;
                }
                Record::Expired { .. } => summary.entries += 1,
                Record::Capacity { per_s } => summary.found = Some(per_s),
                Record::Detail { message, detail } => chain.bills.note_detail(message, detail),
                Record::Fill(fill) => {
                    if let (Some(maker), Some(taker)) = (fill.maker.order, fill.taker.order) {
                        by_key.file(maker, Evidence::Made { fill: chain.fills })?;
                        by_key.file(taker, Evidence::Took { fill: chain.fills })?;
                        chain.fills += 1;
                    }
                }
                _ => {}
            }
        }
        chain.blocks.push(summary);
        Ok(())
    })?;
    by_key.finish()?;
    for other in others {
        other.read(|block: Block| {
            check_body(&block, &mut findings);
            if let Some(ours) = chain.block(block.header.height) {
                headers::compare((&"one stream", &ours.header), (&"another", &block.header), &mut findings);
            }
            Ok(())
        })?;
    }
    Ok((chain, findings))
}

fn committed_ceiling(record: &Record) -> Option<u32> {
    match record {
        Record::Ran {
            entry: Entry { action: Action::Operate(operation), .. }, effect: Effect::Done, ..
        } if let Operation::SetCapacity { per_second } = **operation => Some(per_second),
        _ => None,
    }
}

fn check_body(block: &Block, findings: &mut Findings) {
    if Digest::of(&block.body) != block.header.body {
        findings
            .add(Promise::Diverged, || format!("block {} does not match its header", block.header.height));
    }
}

fn check_order(height: Height, records: &[Record], findings: &mut Findings) {
    let takes = |record: &Record| match record {
        Record::Fill(_) | Record::Fired(_) => true,
        Record::Ran { entry, effect: Effect::Placed { .. }, .. } => {
            entry.action.order().is_some_and(|order| order.time_in_force != TimeInForce::PostOnly)
        }
        _ => false,
    };
    for record in records.iter().skip_while(|record| !takes(record)) {
        if let Record::Ran { entry, .. } = record
            && matches!(
                entry.action,
                Action::Cancel { .. }
                    | Action::CancelMany { .. }
                    | Action::CancelChains(_)
                    | Action::CancelAll { .. }
                    | Action::CancelLabelled(_)
                    | Action::Revoke { .. }
                    | Action::RevokeAndClose(_)
            )
        {
            findings.add(Promise::BlockOrder, || format!("block {height} runs {entry:?} after a take"));
        }
    }
    let liquidates = |record: &Record| match record {
        Record::Fill(fill) => fill.taker.order.is_none(),
        Record::Removed { cause, .. } => *cause == Removal::Liquidation,
        _ => false,
    };
    for record in records.iter().skip_while(|record| !liquidates(record)) {
        if let Record::Fired(fired) = record {
            findings.add(Promise::BlockOrder, || {
                format!("block {height} fires {:?} after a liquidation", fired.0.name)
            });
        }
    }
}

/// The message ran at some time in `ran`.
fn check_deadline(
    entry: &Entry,
    outcome: Outcome,
    ran: &RangeInclusive<UnixMillis>,
    findings: &mut Findings,
) {
    let times = match &entry.action {
        Action::PlaceUntil(it) => [it.0.placement.deadline, Some(it.0.expires)],
        Action::PlaceStop(it) => [it.0.deadline, it.0.expires],
        action => [action.placement().and_then(|it| it.deadline), None],
    };
    let deadline = times.into_iter().flatten().min().unwrap_or(UnixMillis::MAX);
    let (promise, problem) = match outcome.effect {
        Effect::Placed { .. } if *ran.start() > deadline => (Promise::RefusedButExecuted, "runs"),
        // An order that was committed in time may still be waiting when its key's deadline comes.
        Effect::Rejected(Rejection::Late) if *ran.end() < deadline.min(entry.key.deadline()) => {
            (Promise::WronglyThrottled, "rejects")
        }
        _ => return,
    };
    findings.add(promise, || {
        format!("block {}, at {ran:?}, {problem} {entry:?}, against its deadline", outcome.height)
    });
}

fn name(entry: &Entry) -> OrderRef {
    OrderRef { sender: entry.sender, key: entry.key }
}

fn succeeded(effect: Effect) -> bool {
    !matches!(effect, Effect::Rejected(_))
}

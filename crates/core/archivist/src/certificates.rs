//! Reads certificates out of the part of the DAG that is archived with each block.

use std::sync::Arc;

use memchr::memmem;
use tidewater_dag::{HistoryReader, certificates_of_block};
use tidewater_past::Blocks;
use tidewater_runner::histories;
use tidewater_types::action::Fingerprint;
use tidewater_types::batch::Routed;
use tidewater_types::block::{BlockHeader, Record};
use tidewater_types::dag::Anchor;
use tidewater_types::peer::Step;
use tidewater_types::query::QueryError;
use tidewater_types::query::certificate::{Certificate, KeyCertificate};
use tidewater_types::{Fate, Height, Key, QUORUM, REPLICAS, SenderId, codec};

use crate::history::View;

/// In the order that the block's batches ran. Some may still lack receipts.
fn each_of_block(view: &View, height: Height) -> Result<Vec<Certificate>, QueryError> {
    let (first, newest) = (view.searched_replay(height)?, view.newest().height.number());
    let (height, number) = (first.header.height, height.number());
    let parent = match number {
        1 => Arc::new(Anchor::genesis((first.anchor.cut.0.len() / REPLICAS) as u8)),
        _ => view.searched_replay(Height(number - 1))?.anchor.clone(),
    };
    let read = |number| {
        let mut reader = HistoryReader::default();
        let histories = histories(&*view.searched_replay(Height(number))?).ok_or(QueryError::NotFound)?;
        histories.iter().map(|history| reader.read(history).map_err(|_| QueryError::NotFound)).collect()
    };
    let found = certificates_of_block(&parent, number..=newest, read)?.into_iter().map(|found| {
        let tidewater_dag::Certificate { lane, first, tip, anchor, replicas } = found;
        Certificate { lane, first, tip, anchor: anchor.index, height, replicas }
    });
    Ok(found.collect())
}

/// `Busy` until a sealed block holds the fourth receipt.
fn complete(certificate: Certificate) -> Result<Certificate, QueryError> {
    if certificate.replicas.len() == QUORUM { Ok(certificate) } else { Err(QueryError::Busy) }
}

pub fn of_block(view: &View, height: Height) -> Result<Vec<Certificate>, QueryError> {
    each_of_block(view, height)?.into_iter().map(complete).collect()
}

/// `fate` is the key's. Its batch is in the block of its outcome, or before it if the message had to wait. Times cannot
/// say how far back: the key may have been ahead of the clock, or the clock set back since.
///
/// It also gives the milliseconds for which the message may have lain unread before its stamp.
pub fn of_key(
    view: &View,
    sender: SenderId,
    key: Key,
    fate: Fate,
) -> Result<(KeyCertificate, Option<u16>), QueryError> {
    let (last, content) = match fate {
        Fate::Ran { outcome, content } if outcome.height.number() <= view.newest().height.number() => {
            (outcome.height, content)
        }
        Fate::Ran { .. } | Fate::Committed { .. } => return Err(QueryError::Busy),
        Fate::Unseen | Fate::NeverRan => return Err(QueryError::NotFound),
        Fate::TooOld => return Err(QueryError::TooOld),
    };
    for height in (1..=last.number()).rev().map(Height) {
        let replay = view.searched_replay(height)?;
        let copies = copies(&replay.steps, sender, key);
        if copies.is_empty() {
            continue;
        }
        let duplicates = duplicates(view, &replay.header, Record::Duplicate { sender, key })?;
        if let Some((place, Routed { gateway, stamp, attempt, .. })) =
            the_one_that_ran(copies, duplicates, content)
        {
            let certificates = each_of_block(view, height)?;
            let mut batches =
                certificates.iter().flat_map(|it| (it.first..=it.tip.seq).map(move |batch| (it, batch)));
            let (certificate, batch) = batches.nth(place).ok_or(QueryError::NotFound)?;
            let stamp = stamp.time(replay.header.time);
            let found = KeyCertificate { certificate: complete(certificate.clone())?, batch, gateway, stamp };
            return Ok((found, attempt.map(|it| it.waited_ms)));
        }
    }
    Err(QueryError::NotFound)
}

/// How often a block has this record. Searching its bytes is far quicker than decoding it, and nearly always finds none.
fn duplicates(view: &View, header: &BlockHeader, duplicate: Record) -> Result<usize, QueryError> {
    if header.duplicates == 0 {
        return Ok(0);
    }
    let block = view.searched_block(header.height)?;
    Ok(match memmem::find(&block.body, &codec::encode(&duplicate)) {
        Some(_) => block.records().filter(|record| matches!(record, Ok(it) if *it == duplicate)).count(),
        None => 0,
    })
}

/// A block's entries under this key, each with the place of its batch.
fn copies(steps: &[Step], sender: SenderId, key: Key) -> Vec<(usize, Routed)> {
    let is_copy = |Routed { entry, attempt, .. }: &Routed| {
        attempt.is_none_or(|it| !it.is_trial) && (entry.sender, entry.key) == (sender, key)
    };
    let bodies = steps.iter().filter_map(|step| if let Step::Apply(body) = step { Some(body) } else { None });
    let finder = memmem::Finder::new(&key.0);
    let found =
        bodies.enumerate().filter(|(_, body)| finder.find(body).is_some()).flat_map(|(place, body)| {
            codec::sequence::<Routed>(body)
                .map_while(Result::ok)
                .filter(is_copy)
                .map(move |copy| (place, copy))
        });
    found.collect()
}

/// Those before it were refused for their share, which leaves no record. Each of those after it has a `Duplicate` record.
/// Only an attempt can be refused, and another message that reused the key is no copy.
fn the_one_that_ran(
    mut copies: Vec<(usize, Routed)>,
    duplicates: usize,
    content: Fingerprint,
) -> Option<(usize, Routed)> {
    copies.truncate(copies.len().saturating_sub(duplicates));
    copies.retain(|(_, copy)| copy.entry.action.fingerprint() == content);
    copies.iter().find(|(_, copy)| copy.attempt.is_none()).or(copies.last()).cloned()
}

#[cfg(test)]
mod tests {
    use tidewater_types::attempt::Attempt;
    use tidewater_types::stamp::Stamp;
    use tidewater_types::{Action, Entry, GatewayId};

    use super::*;

    const RAN: Action = Action::DeadMan { at: Some(5_000) };
    const REUSED: Action = Action::DeadMan { at: None };

    /// Each action has a batch of its own.
    fn certified(actions: &[Action], duplicates: usize) -> Option<usize> {
        let (sender, key) = (SenderId(2), Key::new(1_000, 1));
        let steps = Vec::from_iter(actions.iter().cloned().map(|action| {
            let routed = Routed::new(GatewayId(0), Stamp::at(1_000), Entry { sender, key, action });
            Step::Apply(codec::encode(&Routed { attempt: Some(Attempt::default()), ..routed }).into())
        }));
        the_one_that_ran(copies(&steps, sender, key), duplicates, RAN.fingerprint()).map(|(place, _)| place)
    }

    #[test]
    fn a_message_that_reused_a_key_is_not_certified_in_place_of_the_one_that_ran() {
        assert_eq!((certified(&[REUSED], 0), certified(&[REUSED, RAN], 0)), (None, Some(1)));
    }

    #[test]
    fn neither_a_refused_copy_nor_a_duplicate_is_certified() {
        assert_eq!(certified(&[RAN, RAN, REUSED, RAN], 2), Some(1));
        assert_eq!(certified(&[RAN], 1), None);
    }
}

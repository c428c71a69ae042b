//! Sends a series to its readers in order and without gaps, each at the pace at which it takes them.

use std::collections::{BTreeMap, VecDeque};

use tidewater_types::disk::Disk;
use tidewater_types::peer::Message;
use tidewater_types::{Height, Micros, NodeId};

use super::allowance::Allowance;
use crate::feed::Context;
use crate::history::{Item, Series};

/// Nothing more is sent to a reader that has not acknowledged this much.
const WINDOW_BYTES: usize = 8 << 20;

#[derive(Default)]
struct Stream {
    /// `None` once it has ended.
    next: Option<Height>,
    /// The height and size of each item that is not acknowledged.
    sent: VecDeque<(Height, usize)>,
    sent_bytes: usize,
}

#[derive(Default)]
pub struct Streams {
    streams: BTreeMap<NodeId, Stream>,
    /// For items that must be read from the disk.
    allowance: Allowance,
}

impl Streams {
    /// Starts, restarts or ends a reader's stream. What it was sent counts against its window until it is
    /// acknowledged, since it may still be waiting in the link.
    pub fn set(&mut self, reader: NodeId, from: Option<Height>) {
        self.streams.entry(reader).or_default().next = from.map(|from| from.max(Height(1)));
    }

    /// Ends a reader's stream, and expects no acknowledgement of what it was sent.
    pub fn forget(&mut self, reader: NodeId) {
        self.streams.remove(&reader);
    }

    pub fn acknowledge(&mut self, reader: NodeId, height: Height) {
        if let Some(stream) = self.streams.get_mut(&reader) {
            while let Some((sent, bytes)) = stream.sent.pop_front_if(|(sent, _)| *sent <= height) {
                stream.sent_bytes -= bytes;
                // A restart may have asked for it again while it was on its way.
                stream.next = stream.next.map(|next| if next == sent { Height(sent.0 + 1) } else { next });
            }
        }
    }

    /// The lowest height that some reader has yet to be sent.
    pub fn pinned(&self) -> Option<Height> {
        self.streams.values().filter_map(|stream| stream.next).min()
    }

    /// Sends each reader its next item up to `newest`, and returns when to call again. `message` is
    /// given the height, and the item unless it is no longer kept, which ends the stream.
    pub fn poll<T: Item>(
        &mut self,
        series: &Series<T>,
        newest: Height,
        disk: &dyn Disk,
        context: &mut Context,
        message: impl Fn(Height, Option<T>) -> Message,
    ) -> Micros {
        let due =
            |stream: &Stream| stream.next.filter(|&next| next <= newest && stream.sent_bytes < WINDOW_BYTES);
        // Readers at the same height share one encoding.
        let mut groups: BTreeMap<Height, Vec<NodeId>> = BTreeMap::new();
        for (&reader, stream) in &self.streams {
            if let Some(next) = due(stream) {
                groups.entry(next).or_default().push(reader);
            }
        }
        let mut again_us = Micros::MAX;
        for (height, readers) in groups.into_iter().rev() {
            let is_recent = series.recent(height).is_some();
            if !is_recent && context.now_us < self.allowance.opens_us() {
                again_us = again_us.min(self.allowance.opens_us());
                continue;
            }
            let item = series.get(disk, height);
            let bytes = item.as_ref().map(Item::bytes);
            if !is_recent {
                self.allowance.spend(context.now_us, 1, bytes.unwrap_or(0));
            }
            for reader in &readers {
                let (Some(bytes), Some(stream)) = (bytes, self.streams.get_mut(reader)) else {
                    self.set(*reader, None);
                    continue;
                };
                stream.sent.push_back((height, bytes));
                stream.sent_bytes += bytes;
                stream.next = Some(Height(height.0 + 1));
                if due(stream).is_some() {
                    again_us = context.now_us;
                }
            }
            context.out.multicast(readers, message(height, item));
        }
        again_us
    }
}

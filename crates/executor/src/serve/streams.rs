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

struct Stream {
    next: Height,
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
    /// Starts, restarts or ends a reader's stream.
    pub fn set(&mut self, reader: NodeId, from: Option<Height>) {
        match from {
            Some(from) => {
                let stream = Stream { next: from.max(Height(1)), sent: VecDeque::new(), sent_bytes: 0 };
                self.streams.insert(reader, stream)
            }
            None => self.streams.remove(&reader),
        };
    }

    pub fn acknowledge(&mut self, reader: NodeId, height: Height) {
        if let Some(stream) = self.streams.get_mut(&reader) {
            while let Some((_, bytes)) = stream.sent.pop_front_if(|(sent, _)| *sent <= height) {
                stream.sent_bytes -= bytes;
            }
        }
    }

    /// The lowest height that some reader has yet to be sent.
    pub fn pinned(&self) -> Option<Height> {
        self.streams.values().map(|stream| stream.next).min()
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
        let is_ready = |stream: &Stream| stream.next <= newest && stream.sent_bytes < WINDOW_BYTES;
        // Readers at the same height share one encoding.
        let mut groups: BTreeMap<Height, Vec<NodeId>> = BTreeMap::new();
        for (&reader, stream) in self.streams.iter().filter(|(_, stream)| is_ready(stream)) {
            groups.entry(stream.next).or_default().push(reader);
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
                    self.streams.remove(reader);
                    continue;
                };
                stream.sent.push_back((height, bytes));
                stream.sent_bytes += bytes;
                stream.next.0 += 1;
                if is_ready(stream) {
                    again_us = context.now_us;
                }
            }
            context.out.multicast(readers, message(height, item));
        }
        again_us
    }
}

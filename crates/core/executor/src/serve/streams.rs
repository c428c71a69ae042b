//! Sends a series to its readers in order and without gaps, each at the pace at which it takes them.

use std::collections::BTreeMap;

use tidewater_archivist::Item;
use tidewater_policy::allowance::Allowance;
use tidewater_policy::stream::Stream;
use tidewater_types::machine::Context;
use tidewater_types::peer::Message;
use tidewater_types::query::QueryError;
use tidewater_types::{Height, Micros, NodeId};

use super::Recent;

pub struct Streams<T> {
    streams: BTreeMap<NodeId, Stream>,
    /// For items that come from the archive.
    allowance: Allowance,
    /// Those that have been asked for, each with what came. There is at most one for each reader.
    loading: BTreeMap<Height, Option<Result<T, QueryError>>>,
}

impl<T: Item> Streams<T> {
    pub fn new() -> Self {
        Self { streams: BTreeMap::new(), allowance: Allowance::default(), loading: BTreeMap::new() }
    }

    /// Takes what [`Self::poll`] asked for.
    pub fn loaded(&mut self, height: Height, item: Result<T, QueryError>) {
        self.loading.insert(height, Some(item));
    }

    /// Ends the streams that wait for the archive.
    pub fn give_up_loading(&mut self) {
        self.loading.values_mut().for_each(|item| _ = item.get_or_insert(Err(QueryError::Unavailable)));
    }

    /// Starts, restarts or ends a reader's stream.
    pub fn set(&mut self, reader: NodeId, from: Option<Height>) {
        self.streams.entry(reader).or_default().restart(from);
    }

    /// Ends a reader's stream, and expects no acknowledgement of what it was sent.
    pub fn forget(&mut self, reader: NodeId) {
        self.streams.remove(&reader);
    }

    pub fn acknowledge(&mut self, reader: NodeId, height: Height) {
        if let Some(stream) = self.streams.get_mut(&reader) {
            stream.acknowledge(height);
        }
    }

    /// The lowest height that some reader has yet to be sent.
    pub fn pinned(&self) -> Option<Height> {
        self.streams.values().filter_map(|stream| stream.next).min()
    }

    /// Sends each reader its next item up to `newest`, and returns when to call again. `load` asks the archive
    /// for an item. `message` is given the height, and the item or else the error that ends the stream.
    pub fn poll(
        &mut self,
        recent: &Recent<T>,
        newest: Height,
        context: &mut Context,
        mut load: impl FnMut(Height),
        message: impl Fn(Height, Result<T, QueryError>) -> Message,
    ) -> Micros {
        let due = |stream: &Stream| stream.due().filter(|next| next.number() <= newest.number());
        // Readers at the same height share one encoding.
        let mut groups: BTreeMap<Height, Vec<NodeId>> = BTreeMap::new();
        for (&reader, stream) in &self.streams {
            if let Some(next) = due(stream) {
                groups.entry(next).or_default().push(reader);
            }
        }
        self.loading.retain(|height, item| item.is_none() || groups.contains_key(height));
        let mut again_us = Micros::MAX;
        for (height, readers) in groups.into_iter().rev() {
            let item = match (recent.get(height), self.loading.remove(&height)) {
                (Some(item), _) => Ok(item.clone()),
                (None, Some(Some(item))) => {
                    self.allowance.spend(context.now_us, item.as_ref().map_or(0, Item::bytes));
                    item
                }
                (None, None) if context.now_us < self.allowance.opens_us() => {
                    again_us = again_us.min(self.allowance.opens_us());
                    continue;
                }
                (None, asked) => {
                    self.loading.insert(height, None);
                    if asked.is_none() {
                        load(height);
                    }
                    continue;
                }
            };
            let sent = item.as_ref().ok().map(|item| (item.height(), item.bytes()));
            for reader in &readers {
                let (Some((height, bytes)), Some(stream)) = (sent, self.streams.get_mut(reader)) else {
                    self.set(*reader, None);
                    continue;
                };
                stream.note_sent(height, bytes);
                if due(stream).is_some() {
                    again_us = context.now_us;
                }
            }
            context.out.multicast(readers, message(height, item));
        }
        again_us
    }
}

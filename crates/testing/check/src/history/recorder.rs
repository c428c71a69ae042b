//! Writing a history. Recording an event appends a few bytes to a buffer, and nothing more.

use std::io;
use std::path::Path;

use tidewater_types::block::Block;

use super::stream::Writer;
use super::{BLOCKS_EXTENSION, CopyId, EVENTS_EXTENSION, Event, Sent, Stream};

const BYTES_PER_COPY: f64 = 130.0;

/// Records what one thread's connections send and receive.
pub struct Recorder {
    writer: Writer,
    copies: u32,
}

impl Recorder {
    /// Writes `NAME.events` in a history's folder. No other recorder of the run may use that name.
    pub fn create(folder: &Path, name: &str) -> io::Result<Self> {
        Ok(Self { writer: Writer::create(folder.join(format!("{name}.{EVENTS_EXTENSION}")))?, copies: 0 })
    }

    pub fn in_memory() -> Self {
        Self { writer: Writer::in_memory(), copies: 0 }
    }

    /// Makes room for so many copies and their replies.
    pub fn reserve(&self, copies: f64) -> io::Result<()> {
        self.writer.reserve((copies * BYTES_PER_COPY) as u64)
    }

    /// Records a copy. Ids count up from 0, so they can serve as the ids on the wire.
    #[inline]
    pub fn sent(&mut self, sent: Sent) -> CopyId {
        let copy = CopyId(self.copies);
        self.record(&Event::Sent(sent));
        copy
    }

    #[inline]
    pub fn record(&mut self, event: &Event) {
        self.copies += u32::from(matches!(event, Event::Sent(_)));
        self.writer.push(event);
    }

    pub fn finish(self) -> io::Result<Stream> {
        self.writer.finish()
    }
}

/// Records whole blocks, in order from height 1 and without gaps.
pub struct BlockRecorder(Writer);

impl BlockRecorder {
    /// Writes `NAME.blocks` in a history's folder.
    pub fn create(folder: &Path, name: &str) -> io::Result<Self> {
        Writer::create(folder.join(format!("{name}.{BLOCKS_EXTENSION}"))).map(Self)
    }

    pub fn in_memory() -> Self {
        Self(Writer::in_memory())
    }

    pub fn record(&mut self, block: &Block) {
        self.0.push(block);
    }

    pub fn finish(self) -> io::Result<Stream> {
        self.0.finish()
    }
}

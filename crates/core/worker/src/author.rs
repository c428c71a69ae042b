//! One of this worker's own lanes: the batch being filled, and those that wait for their commit.

use std::collections::VecDeque;

use tidewater_types::batch::{Batch, LaneId, Tip};
use tidewater_types::packed::PackedBatch;
use tidewater_types::{Height, Micros};

/// A batch is cut early at this size.
const FULL_BYTES: usize = 128 << 10;

pub struct Author {
    pub lane: LaneId,
    body: Vec<u8>,
    list_price: u32,
    tip: Tip,
    /// Each uncommitted batch's place, time and size.
    uncommitted: VecDeque<(u64, Micros, usize)>,
    uncommitted_bytes: usize,
}

impl Author {
    pub fn new(lane: LaneId) -> Self {
        Self {
            lane,
            body: Vec::new(),
            list_price: 0,
            tip: Tip::default(),
            uncommitted: VecDeque::new(),
            uncommitted_bytes: 0,
        }
    }

    /// Adds one encoded [`tidewater_types::batch::Routed`].
    pub fn push(&mut self, routed: &[u8], list_price: u32) {
        self.list_price += list_price;
        self.body.extend_from_slice(routed);
    }

    pub fn is_full(&self) -> bool {
        self.body.len() >= FULL_BYTES
    }

    pub fn is_empty(&self) -> bool {
        self.body.is_empty()
    }

    /// The last batch to be cut.
    pub fn newest_seq(&self) -> u64 {
        self.tip.seq
    }

    /// Returns the batch and its list price.
    pub fn cut(&mut self, now_us: Micros, since: u64, watermark: Option<Height>) -> (PackedBatch, u32) {
        let batch = Batch::new(self.lane, since, self.tip, watermark, std::mem::take(&mut self.body).into());
        let packed = PackedBatch::of(&batch);
        self.uncommitted.push_back((batch.tip.seq, now_us, batch.body.len()));
        self.uncommitted_bytes += batch.body.len();
        // Nothing else holds the body, so its memory serves the next batch too.
        (self.tip, self.body) = (batch.tip, batch.body.into());
        self.body.clear();
        (packed, std::mem::take(&mut self.list_price))
    }

    pub fn commit(&mut self, seq: u64) {
        assert!(seq <= self.tip.seq, "no other run writes this lane");
        while let Some((.., bytes)) = self.uncommitted.pop_front_if(|(cut, ..)| *cut <= seq) {
            self.uncommitted_bytes -= bytes;
        }
    }

    /// When the oldest uncommitted batch was cut.
    pub fn waiting_since_us(&self) -> Option<Micros> {
        self.uncommitted.front().map(|&(_, cut_us, _)| cut_us)
    }

    pub fn waiting_bytes(&self) -> usize {
        self.uncommitted_bytes + self.body.len()
    }
}

//! Puts one lane's batches back in order. Workers and executors both get them from several peers at once.

use std::collections::BTreeMap;

use tidewater_types::batch::{Batch, Tip};

/// The batches of one lane that wait for those before them. Its owner bounds [`Self::bytes`].
#[derive(Default)]
pub struct ReorderBuffer {
    batches: BTreeMap<u64, Batch>,
    bytes: usize,
}

/// The next batch of a lane has another parent than the lane's tip.
#[derive(Debug, PartialEq, Eq)]
pub struct BrokenChain;

/// The memory that a batch takes.
#[inline]
pub fn weight(batch: &Batch) -> usize {
    size_of::<Batch>() + batch.body.len()
}

impl ReorderBuffer {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn contains(&self, seq: u64) -> bool {
        self.batches.contains_key(&seq)
    }

    /// The last batch that is lacking before the first that waits.
    pub fn gap_end(&self) -> Option<u64> {
        self.batches.keys().next().map(|seq| seq - 1)
    }

    #[inline]
    pub fn insert(&mut self, batch: Batch) {
        self.bytes += weight(&batch);
        self.bytes -= self.batches.insert(batch.tip.seq, batch).as_ref().map_or(0, weight);
    }

    /// Takes out the batch that follows `tip`, and drops any before it.
    #[inline]
    pub fn pop_after(&mut self, tip: Tip) -> Option<Result<Batch, BrokenChain>> {
        loop {
            let batch = self.batches.first_entry().filter(|first| *first.key() <= tip.seq + 1)?.remove();
            self.bytes -= weight(&batch);
            if batch.tip.seq > tip.seq {
                return Some(if batch.parent == tip.digest { Ok(batch) } else { Err(BrokenChain) });
            }
        }
    }
}

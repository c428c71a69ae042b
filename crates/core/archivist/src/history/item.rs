//! What blocks and their inputs have in common.

use std::sync::Arc;

use tidewater_types::Height;
use tidewater_types::block::Block;
use tidewater_types::peer::{Replay, Step};

pub trait Item: Clone {
    fn height(&self) -> Height;

    /// About its size, in memory or encoded.
    fn bytes(&self) -> usize;
}

impl Item for Block {
    fn height(&self) -> Height {
        self.header.height
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.body.len()
    }
}

impl Item for Arc<Replay> {
    fn height(&self) -> Height {
        self.header.height
    }

    fn bytes(&self) -> usize {
        size_of::<Replay>()
            + size_of_val(&self.anchor.cut.0[..])
            + size_of_val(&self.steps[..])
            + self.steps.iter().map(Step::bytes).sum::<usize>()
            + self.dag.len()
    }
}

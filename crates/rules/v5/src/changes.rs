//! Lists the rows that each block changes, so that a later release can copy the state ahead while this one trades.
//!
//! A watched table sends its reads and writes down the slow path that it has for pages which a snapshot shares. So
//! nothing is spent on this until [`Engine::watch`] is called, and no way to write a row can escape it.

use std::collections::BTreeMap;

use tidewater_types::block::BlockHeader;

use crate::store::{Change, Sum};
use crate::{Engine, Snapshot};

/// What a copy of the state has been told. The default is that of a copy which has nothing.
#[derive(Default)]
pub struct Watch {
    sums: BTreeMap<&'static str, Sum>,
}

/// What leads up to the state that `header` hashes.
pub struct Changes {
    pub header: BlockHeader,
    pub sections: Vec<(&'static str, Change)>,
}

impl Engine {
    /// The state now, and a watch that lists what changes after it. Call it between blocks, and have one watch at a time.
    pub fn watch(&mut self) -> (Snapshot, Watch) {
        let mut watch = Watch::default();
        self.sections(&mut |name, section| {
            section.watch(true);
            watch.sums.insert(name, section.sum());
        });
        (self.snapshot(), watch)
    }
}

impl Watch {
    /// What has changed since the last call, by section. Call it between blocks.
    pub fn changes(&mut self, engine: &mut Engine) -> Changes {
        engine.assert_between_blocks();
        let mut changes = Vec::new();
        engine.sections(&mut |name, section| {
            let sum = section.sum();
            let has_changed = self.sums.insert(name, sum) != Some(sum);
            let change = section.changes().or_else(|| has_changed.then(|| Change::Whole(section.encode())));
            changes.extend(change.filter(|it| !it.is_nothing()).map(|it| (name, it)));
        });
        Changes { header: engine.header(), sections: changes }
    }

    pub fn end(self, engine: &mut Engine) {
        engine.sections(&mut |_, section| section.watch(false));
    }
}

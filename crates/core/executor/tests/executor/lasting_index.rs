//! An index that outlasts a restart, beside an archive that discards.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::io;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use tidewater_executor::Retention;
use tidewater_past::{Batch, Entries, Memory, Store, StoreKey};
use tidewater_types::batch::LaneKind;
use tidewater_types::query::past::{PastAnswer, PastQuery, Span};
use tidewater_types::query::{Answer, Query};
use tidewater_types::{AccountId, Action, Entry, MarketId, NodeId, Price};

use crate::venue::{ALICE, frequent};
use crate::world::{World, executor};

const NODE: NodeId = executor(0);

#[derive(Clone, Default)]
pub struct Lasting {
    rows: Arc<Mutex<Memory>>,
    volumes: Arc<Mutex<BTreeMap<u64, Self>>>,
    never_ends_a_write: bool,
    /// While this is set, a scan panics.
    pub has_a_bug: Arc<AtomicBool>,
}

impl Store for Lasting {
    fn write(&mut self, batch: Arc<Batch>) -> io::Result<()> {
        self.rows.lock().unwrap().write(batch)
    }

    fn has_written(&mut self) -> io::Result<bool> {
        Ok(!self.never_ends_a_write)
    }

    fn scan(&self, keys: RangeInclusive<StoreKey>) -> Entries<'_> {
        assert!(!self.has_a_bug.load(Relaxed), "a planted bug");
        let rows: Vec<_> = self.rows.lock().unwrap().scan(keys).collect();
        Box::new(rows.into_iter())
    }

    fn clear(&mut self) -> io::Result<()> {
        self.rows.lock().unwrap().clear()
    }

    fn volume(&self, first: u64) -> Box<dyn Store> {
        Box::new(self.volumes.lock().unwrap().entry(first).or_default().clone())
    }

    fn volumes(&self) -> io::Result<Vec<u64>> {
        Ok(self.volumes.lock().unwrap().keys().copied().collect())
    }
}

fn discarding() -> Retention {
    Retention { discard_beyond_mb: Some(1), ..frequent() }
}

fn restart(world: &mut World) {
    let disk = world.kill(NODE);
    world.start_replica(0, discarding(), disk);
    world.run_ms(2_000);
}

fn venue(index: Lasting) -> World {
    let mut world = World::with_venue(1, discarding());
    world.index = Some(index);
    restart(&mut world);
    world
}

#[test]
fn a_restart_loses_no_rows_of_blocks_that_were_discarded() {
    let mut world = venue(Lasting::default());
    world.trade_ms(15_000, 20);
    world.run_ms(500);
    assert!(world.metric(NODE, "archive_oldest_block") > 500.0);
    assert!(world.metric(NODE, "history_bytes") <= 1e6);
    let first_fills = |world: &mut World| {
        let query = PastQuery::Fills { account: AccountId(0), span: Span::default() };
        match world.query(NODE, ALICE, Query::Past(query)) {
            Answer::Past(PastAnswer::Fills(page)) => page,
            other => panic!("got {other:?}"),
        }
    };
    let before = first_fills(&mut world);
    assert!(!before.incomplete && !before.rows.is_empty());
    restart(&mut world);
    assert!(first_fills(&mut world) == before);
}

/// A large message that does not compress.
fn noise(random: &mut DefaultHasher) -> Action {
    let price = |index| {
        random.write_u8(index);
        (MarketId(0), Price(random.finish() as u32))
    };
    Action::Prices((0..200).map(price).collect())
}

#[test]
fn an_index_that_is_stuck_does_not_fill_the_disk() {
    let mut world = venue(Lasting { never_ends_a_write: true, ..Lasting::default() });
    let mut random = DefaultHasher::new();
    let has_discarded = (0..100).any(|_| {
        for _ in 0..10 {
            let entry = |_| Entry { sender: ALICE, key: world.key(), action: noise(&mut random) };
            let entries = (0..100).map(entry).collect();
            world.batch(0, LaneKind::Orders, entries);
            world.run_ms(100);
        }
        assert!(world.metric(NODE, "history_bytes") <= 33e6);
        world.metric(NODE, "archive_oldest_block") > 1.0
    });
    assert!(has_discarded, "{} bytes", world.metric(NODE, "history_bytes"));
}

//! Manifests that are replaced while other nodes read or change them.

use std::io::{self, Read};
use std::sync::atomic::AtomicU64;

use tidewater_archive::spans::Manifest;
use tidewater_archive::{Extent, Store};

use super::*;

fn limit(mb: u64) -> Retention {
    Retention { discard_beyond_mb: Some(mb), cache_mb: Some(100), ..in_spans() }
}

/// The spans lack the first blocks. Replica 2's index lists those, and replica 1, which has no store yet, still has them.
fn with_a_hole() -> Venue {
    let mut venue = Venue::without_a_store(Rules::NEWEST, 3, limit(1));
    let store = venue.world.store.take();
    venue.restart(1, limit(9));
    venue.world.index = Some(Default::default());
    venue.restart(2, limit(1));
    venue.trade(2);
    venue.world.trade_ms(15_000, 20);
    venue.world.store = store;
    venue.restart(2, limit(1));
    venue.world.index = None;
    venue.restart(0, limit(1));
    venue.trade(2);
    venue
}

#[test]
fn an_index_gives_its_rows_up_to_no_manifest_that_it_cached_while_they_were_lacking() {
    let (mut venue, node) = (with_a_hole(), executor(2));
    let first = Query::Block { height: Height(1) };
    assert_eq!(venue.ask(node, &first), Answer::Error(QueryError::TooOld));
    venue.restart(1, limit(9));
    for _ in 0..12 {
        venue.trade(1);
        let [page, whole] = [node, WHOLE].map(|node| venue.ask(node, &fills(Span::default())));
        assert!(page == whole, "rows are missing");
    }
    assert!(venue.world.metric(node, "index_local_from_block") > 1_000.0);
    assert_eq!(venue.ask(node, &first), venue.ask(WHOLE, &first));
}

/// Another node's change to a manifest lands just after each of this one's first reads of it.
struct Racing {
    store: Arc<FakeBucket>,
    manifest: String,
    changes: AtomicU64,
}

impl Store for Racing {
    fn list(&self, epoch: Epoch, prefix: &str, after: Option<&str>) -> io::Result<Vec<(String, u64)>> {
        self.store.list(epoch, prefix, after)
    }

    fn list_between(&self, epoch: Epoch, after: &str, before: &str) -> io::Result<Vec<(String, u64)>> {
        self.store.list_between(epoch, after, before)
    }

    fn read(&self, extents: &[Extent]) -> Vec<io::Result<Vec<u8>>> {
        self.store.read(extents)
    }

    fn get(&self, epoch: Epoch, name: &str) -> io::Result<Vec<u8>> {
        let file = self.store.get(epoch, name);
        if name == self.manifest && self.changes.load(Relaxed) < 5 {
            let mut theirs = Manifest::decode(name, file.as_ref().unwrap())?;
            theirs.span.time += 1;
            self.changes.fetch_add(1, Relaxed);
            self.store.put(epoch, name, &mut &theirs.encode()[..])?;
        }
        file
    }

    fn put(&self, epoch: Epoch, name: &str, content: &mut dyn Read) -> io::Result<()> {
        self.store.put(epoch, name, content)
    }

    fn delete(&self, epoch: Epoch, name: &str) -> io::Result<()> {
        self.store.delete(epoch, name)
    }
}

#[test]
fn a_node_that_adds_its_pieces_to_a_span_undoes_no_others_change() {
    let mut venue = with_a_hole();
    venue.world.kill(NODE);
    venue.world.kill(executor(2));
    let (store, name) = (venue.store.clone(), venue.store.list(SPANS, "span-", None).unwrap().remove(0).0);
    let read = || Manifest::decode(&name, &store.get(SPANS, &name).unwrap()).unwrap();
    let racing = Arc::new(Racing { store: store.clone(), manifest: name.clone(), changes: 0.into() });
    let before = read();
    venue.world.store = Some(racing.clone());
    venue.restart(1, limit(9));
    assert!((0..1_000).any(|_| {
        venue.world.run_ms(10);
        read().pieces.len() > before.pieces.len()
    }));
    assert_eq!(read().span.time, before.span.time + racing.changes.load(Relaxed));
}

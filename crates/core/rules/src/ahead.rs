//! Copies the state into the next rules' engine while this one trades, as a virtual machine is moved. Rules 5 have the engine of
//! rules 4, and need no copy.
//!
//! The first round copies a snapshot, and each later one the rows that changed during the one before. A round is a
//! [`Chore`] for another thread. Only one is ever under way, so a slow thread makes rounds longer and queues nothing.

use std::sync::{Arc, Mutex};

use tidewater_engine::{Changes, Engine, Snapshot, Successor, Watch};
use tidewater_types::seal::Rules;

use crate::AnyEngine;
use crate::engine::Kind;

/// Work that must not hold up the engine's thread. One that never runs costs only time, at the switch.
pub type Chore = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub(crate) struct Ahead {
    copying: Option<Copying>,
    chore: Option<Chore>,
}

struct Copying {
    watch: Watch,
    copy: Arc<Mutex<StateCopy>>,
    /// Blocks since the newest round began.
    blocks: u32,
    /// Rounds of changes that ended within a block.
    quick_rounds: u32,
}

/// After this many, the copy counts as keeping up.
const QUICK_ROUNDS: u32 = 2;

#[derive(Default)]
struct StateCopy {
    successor: Option<Successor>,
    /// These wait to be copied.
    snapshot: Option<Snapshot>,
    changes: Option<Changes>,
}

impl StateCopy {
    fn is_idle(&self) -> bool {
        self.snapshot.is_none() && self.changes.is_none()
    }

    fn end_round(&mut self) {
        if let Some(snapshot) = self.snapshot.take() {
            self.successor = Some(Successor::of(snapshot));
        }
        if let Some(changes) = self.changes.take() {
            self.successor.as_mut().expect("the snapshot comes first").follow(changes);
        }
    }
}

impl Ahead {
    /// The engine that takes over from `engine`. It is the same however far the copy had got, and if there was none.
    pub fn take_over(&mut self, engine: &mut Engine, rules: Rules) -> Engine {
        let Some(Copying { mut watch, copy, .. }) = self.copying.take() else {
            return Successor::of(engine.snapshot()).finish(rules);
        };
        let mut copy = copy.lock().expect("copying does not panic");
        copy.end_round();
        let mut successor = copy.successor.take().expect("a round has ended");
        successor.follow(watch.changes(engine));
        successor.finish(rules)
    }

    /// Freeing a large state takes a while.
    pub fn discard(&mut self, engine: Engine) {
        self.chore = Some(Box::new(move || drop(engine)));
    }

    fn begin_round(&mut self, engine: &mut Engine) {
        if let Some(copying) = &mut self.copying {
            copying.blocks += 1;
            let Some(mut copy) = copying.copy.try_lock().ok().filter(|it| it.is_idle()) else { return };
            copy.changes = Some(copying.watch.changes(engine));
            copying.quick_rounds += u32::from(std::mem::take(&mut copying.blocks) == 1);
        }
        let Copying { copy, .. } = self.copying.get_or_insert_with(|| {
            let (snapshot, watch) = engine.watch();
            let copy = Mutex::new(StateCopy { snapshot: Some(snapshot), ..StateCopy::default() });
            Copying { watch, copy: Arc::new(copy), blocks: 0, quick_rounds: 0 }
        });
        let copy = copy.clone();
        self.chore = Some(Box::new(move || copy.lock().expect("copying does not panic").end_round()));
    }
}

impl AnyEngine {
    /// Call it after each seal while an upgrade is announced, and then run [`Self::take_chore`].
    pub fn copy_ahead(&mut self) {
        if let Kind::Live(engine) = &mut self.kind
            && engine.rules() >= Rules::NEWEST
        {
            self.ahead.begin_round(engine);
        }
    }

    /// Whether the copy keeps within a block of the state, or none is needed.
    pub fn is_copied(&self) -> bool {
        self.rules() < Rules::NEWEST
            || self.ahead.copying.as_ref().is_some_and(|it| it.quick_rounds >= QUICK_ROUNDS)
    }

    pub fn take_chore(&mut self) -> Option<Chore> {
        self.ahead.chore.take()
    }
}

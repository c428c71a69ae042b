//! Both engines, given the same calls. Each has its own copy of every type, so values cross as their bytes.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_engine::{Engine, Shortcuts};
use tidewater_types::batch::Routed;
use tidewater_types::block::Block;
use tidewater_types::seal::{Rules, Seal};
use tidewater_types::{Epoch, UnixMillis};

use super::super::released;
use crate::venue::{bytes, genesis};

pub struct Pair {
    pub live: Engine,
    pub released: released::Engine,
    /// How many entries the live engine loads together, if not the usual.
    piece: Option<usize>,
}

/// `None` if only later rules know it.
fn try_convert<T: BorshDeserialize>(value: &impl BorshSerialize) -> Option<T> {
    borsh::from_slice(&borsh::to_vec(value).unwrap()).ok()
}

pub fn convert<T: BorshDeserialize>(value: &impl BorshSerialize) -> T {
    try_convert(value).expect("both have this type")
}

/// Compares two lists of things, and names the first difference.
#[track_caller]
pub fn assert_same<Live: BorshSerialize + Debug, Released: BorshSerialize + Debug>(
    what: &dyn Debug,
    live: impl IntoIterator<Item = Live>,
    released: impl IntoIterator<Item = Released>,
) {
    let (mut live, mut released) = (live.into_iter(), released.into_iter());
    while let (its, theirs) = (live.next(), released.next())
        && (its.is_some() || theirs.is_some())
    {
        let is_same = borsh::to_vec(&its).unwrap() == borsh::to_vec(&theirs).unwrap();
        assert!(is_same, "{what:?} differs\n    live: {its:?}\nreleased: {theirs:?}");
    }
}

/// Evaluates one expression for both engines, and compares the items that it yields.
macro_rules! both {
    ($pair:expr, $engine:ident => $items:expr) => {
        assert_same(
            &stringify!($items),
            {
                let $engine = &mut $pair.live;
                Vec::from_iter($items)
            },
            {
                let $engine = &mut $pair.released;
                Vec::from_iter($items)
            },
        )
    };
}

impl Pair {
    pub fn new(seed: u64) -> Self {
        let released = released::Engine::under(convert(&Rules::V5), &convert(&genesis()));
        let piece = [None, Some(1), Some(3), Some(8)][(seed / 2 % 4) as usize];
        let mut pair = Self { live: Engine::under(Rules::V5, &genesis()), released, piece };
        pair.set_piece();
        both!(pair, it => [it.header()]);
        pair
    }

    fn set_piece(&mut self) {
        self.piece.inspect(|&piece| self.live.set_shortcuts(Shortcuts::default().with_piece(piece)));
    }

    /// Returns the number of entries, and adds to that of the refusals.
    pub fn commit(&mut self, time: UnixMillis, batch: &[Routed], refusals: &mut u64) -> u64 {
        let its_batch = Vec::from_iter(batch.iter().filter_map(try_convert));
        // Through their encoding, as in a real batch, which keeps waits only roughly.
        let batch: Vec<Routed> = convert(&its_batch);
        let (mut notices, mut its_notices) = (Vec::new(), Vec::new());
        self.live.advance(time);
        self.live.apply(&batch, &mut |gateway, notice| notices.push((gateway, notice)));
        self.released.advance(time);
        self.released.apply(&its_batch, &mut |gateway, notice| its_notices.push((gateway, notice)));
        assert_same(&"a commit's notice", notices, its_notices);
        let refused = Vec::from_iter(self.live.take_refusals());
        *refusals += refused.len() as u64;
        assert_same(&"a refusal", refused, self.released.take_refusals());
        self.compare_news();
        batch.len() as u64
    }

    pub fn seal(&mut self, epoch: Epoch, terms: Seal) -> Block {
        let height = self.live.header().height.in_epoch(epoch);
        let (mut notices, mut its_notices) = (Vec::new(), Vec::new());
        self.live.enter_epoch_of(height);
        let block = self.live.seal(terms, &mut |gateway, notice| notices.push((gateway, notice)));
        self.released.enter_epoch_of(convert(&height));
        let its =
            self.released.seal(convert(&terms), &mut |gateway, notice| its_notices.push((gateway, notice)));
        assert_same(&"a record", block.records().map(Result::unwrap), its.records().map(Result::unwrap));
        assert_same(&"the header", [block.header], [its.header]);
        assert_same(&"the block", [&block], [&its]);
        assert_same(&"a seal's notice", notices, its_notices);
        self.compare_news();
        both!(self, it => it.take_retired().iter().map(|keys| (keys.created(), Vec::from_iter(keys.iter()))));
        both!(self, it => it.epoch_ends().to_vec());
        both!(self, it => it.epoch_tags().to_vec());
        block
    }

    /// All else that an executor takes from its engine, and passes on.
    fn compare_news(&mut self) {
        both!(self, it => it.take_details());
        both!(self, it => it.take_duplicates());
        both!(self, it => it.take_bills());
        both!(self, it => it.take_logouts());
        both!(self, it => it.take_clock_order());
        both!(self, it => it.take_cut_level_per_s());
        both!(self, it => it.figures());
        both!(self, it => it.restrictions());
        both!(self, it => [(it.policy().clone(), it.retired_until(), it.awaits_clock())]);
    }

    /// A ledger that sleeps pays nobody.
    pub fn is_ledger_awake(&self) -> bool {
        self.live.figures().iter().any(|it| it.paid != Default::default())
    }

    /// Each engine reads the other's snapshot, which checks its hash. With `goes_on`, those two take over.
    pub fn swap_snapshots(&mut self, goes_on: bool) {
        let mut its = Vec::new();
        self.released.snapshot().write_to(&mut its).unwrap();
        let live = Engine::restore(&mut &its[..]).expect("the release's snapshot is read");
        let released = released::Engine::restore(&mut &bytes(&self.live.snapshot())[..]);
        let released = released.expect("the release reads the live engine's snapshot");
        assert_same(&"a snapshot's header", [live.header(), self.live.header()], [released.header(); 2]);
        if goes_on {
            (self.live, self.released) = (live, released);
            self.set_piece();
        }
    }
}

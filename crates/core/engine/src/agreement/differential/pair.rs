//! The live engine and its judge, given the same calls. The release has its own copy of every type, so values cross as their bytes.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_engine::{Engine, Shortcuts};
use tidewater_types::batch::Routed;
use tidewater_types::block::Block;
use tidewater_types::seal::{Rules, Seal};
use tidewater_types::{Epoch, UnixMillis};

use super::super::released;
use super::restarts::Restarting;
use crate::venue::{bytes, genesis};

pub struct Pair {
    pub live: Engine,
    pub judge: Judge,
    /// Only its blocks are compared, since a restart loses notices and figures that are no part of the state.
    restarting: Option<Restarting>,
    shortcuts: Shortcuts,
}

pub enum Judge {
    /// For rules 5.
    Release(Box<released::Engine>),
    /// For later rules, which no release has.
    WithoutShortcuts(Box<Engine>),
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
pub fn assert_same<Live: BorshSerialize + Debug, Judged: BorshSerialize + Debug>(
    what: &dyn Debug,
    live: impl IntoIterator<Item = Live>,
    judged: impl IntoIterator<Item = Judged>,
) {
    let (mut live, mut judged) = (live.into_iter(), judged.into_iter());
    while let (its, theirs) = (live.next(), judged.next())
        && (its.is_some() || theirs.is_some())
    {
        let is_same = borsh::to_vec(&its).unwrap() == borsh::to_vec(&theirs).unwrap();
        assert!(is_same, "{what:?} differs\n live: {its:?}\njudge: {theirs:?}");
    }
}

/// Evaluates an expression for whichever engine the judge is.
macro_rules! with_judge {
    ($judge:expr, $engine:ident => $body:expr) => {
        match $judge {
            Judge::Release($engine) => $body,
            Judge::WithoutShortcuts($engine) => $body,
        }
    };
}
pub(super) use with_judge;

/// Evaluates one expression for both engines, and compares the items that it yields.
macro_rules! both {
    ($pair:expr, $engine:ident => $items:expr) => {{
        let live = {
            let $engine = &mut $pair.live;
            Vec::from_iter($items)
        };
        with_judge!(&mut $pair.judge, $engine => assert_same(&stringify!($items), live, Vec::from_iter($items)))
    }};
}

impl Pair {
    pub fn new(seed: u64, rules: Rules) -> Self {
        let engine = || Engine::under(rules, &genesis());
        let (judge, restarting) = match rules {
            Rules::V5 => {
                (Judge::Release(released::Engine::under(convert(&rules), &convert(&genesis())).into()), None)
            }
            _ => (Judge::WithoutShortcuts(engine().into()), Some(Restarting::new(seed, engine()))),
        };
        let piece = [None, Some(1), Some(3), Some(8)][(seed / 2 % 4) as usize];
        let shortcuts = piece.map_or(Shortcuts::default(), |it| Shortcuts::default().with_piece(it));
        let mut pair = Self { live: engine(), judge, restarting, shortcuts };
        pair.set_shortcuts();
        both!(pair, it => [it.header()]);
        pair
    }

    fn set_shortcuts(&mut self) {
        self.live.set_shortcuts(self.shortcuts);
        if let Judge::WithoutShortcuts(engine) = &mut self.judge {
            engine.set_shortcuts(Shortcuts::NONE);
        }
    }

    /// Returns the number of entries, and adds to that of the refusals.
    pub fn commit(&mut self, time: UnixMillis, batch: &[Routed], refusals: &mut u64) -> u64 {
        with_judge!(&mut self.judge, judge => {
            let its_batch = Vec::from_iter(batch.iter().filter_map(try_convert));
            // Through their encoding, as in a real batch, which keeps waits only roughly.
            let batch: Vec<Routed> = convert(&its_batch);
            let (mut notices, mut its_notices) = (Vec::new(), Vec::new());
            self.live.advance(time);
            self.live.apply(&batch, &mut |gateway, notice| notices.push((gateway, notice)));
            judge.advance(time);
            judge.apply(&its_batch, &mut |gateway, notice| its_notices.push((gateway, notice)));
            assert_same(&"a commit's notice", notices, its_notices);
            let refused = Vec::from_iter(self.live.take_refusals());
            *refusals += refused.len() as u64;
            assert_same(&"a refusal", refused, judge.take_refusals());
            self.compare_news();
            self.restarting.iter_mut().for_each(|it| it.commit(time, &batch));
            batch.len() as u64
        })
    }

    pub fn seal(&mut self, epoch: Epoch, terms: Seal) -> Block {
        let (height, mut notices) = (self.live.header().height.in_epoch(epoch), Vec::new());
        self.live.enter_epoch_of(height);
        let block = self.live.seal(terms, &mut |gateway, notice| notices.push((gateway, notice)));
        with_judge!(&mut self.judge, judge => {
            let mut its_notices = Vec::new();
            judge.enter_epoch_of(convert(&height));
            let its = judge.seal(convert(&terms), &mut |gateway, notice| its_notices.push((gateway, notice)));
            assert_same(&"a record", block.records().map(Result::unwrap), its.records().map(Result::unwrap));
            assert_same(&"the header", [block.header], [its.header]);
            assert_same(&"the block", [&block], [&its]);
            assert_same(&"a seal's notice", notices, its_notices);
        });
        self.restarting.iter_mut().for_each(|it| it.seal(terms, &block));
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
        let (ours, mut its) = (bytes(&self.live.snapshot()), Vec::new());
        with_judge!(&mut self.judge, judge => judge.snapshot().write_to(&mut its).unwrap());
        let live = Engine::restore(&mut &its[..]).expect("the judge's snapshot is read");
        let judge = match self.judge {
            Judge::Release(_) => {
                released::Engine::restore(&mut &ours[..]).map(|it| Judge::Release(it.into()))
            }
            Judge::WithoutShortcuts(_) => {
                Engine::restore(&mut &ours[..]).map(|it| Judge::WithoutShortcuts(it.into()))
            }
        };
        let judge = judge.expect("the judge reads the live engine's snapshot");
        let headers = [live.header(), self.live.header()];
        with_judge!(&judge, it => assert_same(&"a snapshot's header", headers, [it.header(); 2]));
        if goes_on {
            (self.live, self.judge) = (live, judge);
            self.set_shortcuts();
        }
    }
}

//! Engines that must agree, under seeded traffic.
//!
//! These are unit tests so that every threshold of size is [tiny](crate::limits::sized). A venue of eight accounts then
//! has large sweeps, overdue timers, refusals, takes that are cut or wait, and rows that are dropped. `AGREEMENT_SEEDS=100000` runs more,
//! from `FIRST_SEED` on.

mod differential;
mod netting;
mod rough;
mod shortcuts;

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use tidewater_rules_v5_small as released;
use tidewater_types::block::{Block, Record};
use tidewater_types::detail::Detail;
use tidewater_types::query::{Answer, Query};
use tidewater_types::{AccountId, Effect, MarketId, Rejection, SenderId};

use self::rough::{Input, Rough};
use crate::Engine;

use crate::venue::{audit, genesis, restored};

const BLOCKS: usize = 100;

fn for_each_seed(usual: u64, run: impl Fn(u64)) {
    let seeds =
        std::env::var("AGREEMENT_SEEDS").map_or(usual, |seeds| seeds.parse().expect("a number of seeds"));
    let first = std::env::var("FIRST_SEED").map_or(0, |seed| seed.parse().expect("a seed"));
    let mut failed =
        (first..first + seeds).filter(|&seed| catch_unwind(AssertUnwindSafe(|| run(seed))).is_err());
    assert_eq!(failed.next(), None, "this seed fails");
}

fn play(engine: &mut Engine, Input { commits, epoch, seal }: &Input) -> Block {
    for (time, batch) in commits {
        engine.advance(*time);
        engine.apply(batch, &mut |_, _| {});
    }
    engine.enter_epoch_of(engine.header().height.in_epoch(*epoch));
    engine.seal(*seal, &mut |_, _| {})
}

fn records(block: &Block) -> impl Iterator<Item = Record> {
    block.records().map(Result::unwrap)
}

/// Names the first difference, since the whole would fill the screen.
#[track_caller]
fn assert_same<T: PartialEq + std::fmt::Debug>(
    one: impl IntoIterator<Item = T>,
    other: impl IntoIterator<Item = T>,
) {
    let mut other = other.into_iter();
    one.into_iter().for_each(|item| assert_eq!(Some(item), other.next()));
    assert_eq!(None, other.next());
}

fn account_views(engine: &Engine) -> Vec<Option<Answer>> {
    let accounts = (0..audit(engine).accounts.len() as u32).map(AccountId);
    let queries = accounts.flat_map(|account| {
        [
            Query::Account { account },
            Query::LabelledOrders { account, after: None },
            Query::Stops { account, after: None },
        ]
    });
    queries.map(|query| engine.query(SenderId::OPERATOR, &query)).collect()
}

fn market_views(engine: &Engine) -> Vec<Option<Answer>> {
    let books = (0..3).map(|market| Query::Book { market: MarketId(market), depth: u16::MAX });
    let queries = books.chain([Query::Risk, Query::Status, Query::Audit]);
    queries.map(|query| engine.query(SenderId::OPERATOR, &query)).collect()
}

/// One replica is restored after every block, and the other now and then.
#[test]
fn nothing_that_a_snapshot_leaves_out_reaches_a_block() {
    for_each_seed(300, |seed| {
        let mut rough = Rough::new(seed);
        let [mut engine, mut replicas @ ..] = [(); 3].map(|()| Engine::new(&genesis()));
        for _ in 0..BLOCKS {
            let input = rough.block();
            let block = play(&mut engine, &input);
            for (replica, one_in) in replicas.iter_mut().zip([1, 20]) {
                let its_block = play(replica, &input);
                assert_same(records(&block), records(&its_block));
                assert_eq!(block.header, its_block.header);
                if rough.traffic.one_in(one_in) {
                    *replica = restored(&replica.snapshot());
                    assert_eq!(replica.state_hash(), block.header.state, "a restore changes the state");
                }
            }
            for replica in &replicas {
                assert_same(account_views(&engine), account_views(replica));
                assert_same(market_views(&engine), market_views(replica));
            }
        }
    });
}

/// What messages did, without the removals. A cancel that finds no order has several ways to say so, which depend on how
/// long a grant's row is kept.
fn outcome(mut record: Record) -> Option<Record> {
    use Rejection::{OrderGone, UnknownOrder};
    match &mut record {
        Record::Ran { effect, .. } => {
            if let Effect::Cancelled { market: None, .. } | Effect::Rejected(UnknownOrder) = effect {
                *effect = Effect::Rejected(OrderGone);
            }
        }
        Record::Removed { .. } | Record::Sweep(_) | Record::Level { .. } => return None,
        Record::Detail { detail: Detail::Cost(_), .. } => return None,
        _ => {}
    }
    Some(record)
}

/// The eager engine removes every order as it ends, so it never has a dead or an overdue one.
#[test]
fn an_order_that_has_ended_counts_for_nothing() {
    let whole = Cell::new(0);
    for_each_seed(300, |seed| {
        let mut rough = Rough::new(seed).without_budgets();
        let [mut lazy, mut eager] = [(); 2].map(|()| Engine::new(&genesis()));
        eager.books.make_eager();
        [&mut lazy, &mut eager].into_iter().for_each(|it| it.books.remove_expired_at_once());
        for _ in 0..BLOCKS {
            let input = rough.block();
            let [block, eagers] = [&mut lazy, &mut eager].map(|engine| play(engine, &input));
            // An order that overtook a large sweep of its scope rests at the back of its tick, and may so fill later.
            if lazy.books.has_put_back() {
                return;
            }
            assert_same(records(&block).filter_map(outcome), records(&eagers).filter_map(outcome));
            assert_same(account_views(&lazy), account_views(&eager));
        }
        whole.set(whole.get() + 1);
    });
    assert!(whole.get() >= 50, "only {} seeds were compared to their end", whole.get());
}

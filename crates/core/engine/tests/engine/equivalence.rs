//! The engine against the reference model, and against a replica that is restored from snapshots.

mod cases;

use std::collections::{BTreeMap, BTreeSet};

use rand::prelude::*;
use tidewater_engine::{Engine, Shortcuts};
use tidewater_types::batch::Routed;
use tidewater_types::block::{Block, OrderRef, Record};
use tidewater_types::seal::Seal;
use tidewater_types::*;

use crate::generate::{Traffic, add_attempts};
use crate::reference::Reference;
use crate::seeds::{on_threads, seeds};
use crate::venue::{assert_conserved, audit, genesis, restored};

const BLOCKS: usize = 120;

struct Trial {
    seed: u64,
    traffic: Traffic,
    engine: Engine,
    replica: Engine,
    reference: Reference,
    /// The books, as a reader of the blocks would keep them.
    levels: BTreeMap<(MarketId, Side, Price), u64>,
    /// The sum of each account's changes of balance.
    balances: BTreeMap<AccountId, i128>,
    /// The kinds of record seen.
    seen: BTreeSet<String>,
}

fn variant(value: impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take_while(|letter| letter.is_alphabetic()).collect()
}

fn kind(record: &Record) -> String {
    match record {
        Record::Ran {
            entry: Entry { action: it @ (Action::CancelChains(_) | Action::FenceLabel(_)), .. },
            effect,
            ..
        } => {
            let how =
                if let Effect::Rejected(rejection) = effect { variant(rejection) } else { variant(effect) };
            variant(it) + &how
        }
        Record::Ran { effect: Effect::Rejected(rejection), .. } => variant(rejection),
        Record::Ran { effect, .. } => variant(effect),
        Record::Fired(it) => format!("Fired{}", variant(it.0.result().2)),
        Record::Removed { cause, .. } => format!("Removed{}", variant(cause)),
        Record::Fill(fill) if fill.maker.order.is_none() => "Deleveraged".into(),
        Record::Fill(fill) if fill.taker.order.is_none() && fill.taker.fee.0 == 0 => "Liquidated".into(),
        Record::Insurance { amount, .. } if amount.0 < 0 => "Penalty".into(),
        Record::Detail { detail: detail::Detail::Margin { .. }, .. } => "Lacking".into(),
        Record::Detail { detail: detail::Detail::CUT, .. } => "Cut".into(),
        Record::Detail { detail, .. } => variant(detail),
        Record::Balance(balance::BalanceChange { cause: balance::Cause::Transfer { .. }, .. }) => {
            "Transfer".into()
        }
        record => variant(record),
    }
}

/// What each take that was cut has cost.
fn cuts(block: &Block) -> BTreeMap<OrderRef, u32> {
    let mut cuts = BTreeMap::new();
    for record in block.records() {
        if let Record::Detail { message, detail: detail::Detail::Cost(cost) } = record.unwrap()
            && (cost == 0 || cuts.contains_key(&message))
        {
            cuts.insert(message, cost);
        }
    }
    cuts
}

/// `money::isolated` shows that a position is liquidated just past its own.
fn without_liquidation_prices(mut answer: query::Answer) -> query::Answer {
    if let query::Answer::Margin(view) = &mut answer {
        view.positions.iter_mut().for_each(|it| it.liquidation_price = None);
    }
    answer
}

/// A notice does not show that a mass quote became a pull, if it was rejected for another cause.
fn as_sent(mut record: Record) -> Record {
    if let Record::Ran {
        entry: Entry { action: Action::Quote(ladder), .. },
        effect: Effect::Rejected(_),
        ..
    } = &mut record
    {
        ladder.cancels_only = false;
    }
    record
}

impl Trial {
    fn new(seed: u64) -> Self {
        let genesis = genesis();
        Self {
            seed,
            traffic: Traffic::new(seed),
            engine: Engine::new(&genesis),
            replica: restored(&Engine::new(&genesis).snapshot()),
            reference: Reference::new(&genesis),
            levels: BTreeMap::new(),
            balances: BTreeMap::new(),
            seen: BTreeSet::new(),
        }
    }

    fn commit(&mut self, time: u64, batch: &[Routed]) {
        self.advance(time);
        self.apply(batch);
    }

    fn advance(&mut self, time: u64) {
        self.replica.set_shortcuts(Shortcuts::NONE);
        self.engine.advance(time);
        self.replica.advance(time);
        self.reference.advance(time);
    }

    /// The reference keeps no ledger. It is given only what the engine admitted, so a refusal must change nothing else.
    fn apply(&mut self, batch: &[Routed]) {
        let [(notices, refused), replicas] = [&mut self.engine, &mut self.replica].map(|engine| {
            let mut notices = Vec::new();
            engine.apply(batch, &mut |gateway, notice| notices.push((gateway, notice)));
            (notices, Vec::from_iter(engine.take_refusals()))
        });
        let is_admitted = |&(place, _): &(u32, _)| refused.iter().all(|it| it.serial != place);
        let mut admitted: Vec<Routed> =
            (0..).zip(batch).filter(is_admitted).map(|(_, it)| it.clone()).collect();
        for (Routed { entry, .. }, (_, notice)) in admitted.iter_mut().zip(&notices) {
            let pulled = Effect::Rejected(Rejection::CancelsOnly);
            if matches!(notice.fate, Fate::Ran { outcome, .. } if outcome.effect == pulled)
                && entry.action.keep_only_cancels()
            {
                self.seen.insert("Pulled".into());
            }
        }
        self.seen.extend(refused.first().map(variant));
        assert_eq!(notices, self.reference.apply(&admitted), "seed {}", self.seed);
        assert_eq!((notices, refused), replicas, "seed {}", self.seed);
    }

    fn seal(&mut self) {
        let seal = self.traffic.seal();
        self.seal_on(seal);
    }

    fn seal_on(&mut self, seal: Seal) {
        let (seed, mut notices) = (self.seed, Vec::new());
        let block = self.engine.seal(seal, &mut |gateway, notice| notices.push((gateway, notice)));
        let fired = block
            .records()
            .filter_map(|it| if let Ok(Record::Fired(it)) = it { Some(it.0.name) } else { None });
        let (expected_notices, expected) = self.reference.seal(seal, cuts(&block), &fired.collect());
        let mut expected = expected.into_iter();
        for record in block.records().map(Result::unwrap) {
            self.seen.insert(kind(&record));
            if let Record::Balance(change) = record {
                *self.balances.entry(change.account).or_default() += change.amount.0;
            }
            match record {
                Record::Level { market, side, price, size: 0 } => {
                    _ = self.levels.remove(&(market, side, price));
                }
                Record::Level { market, side, price, size } => {
                    _ = self.levels.insert((market, side, price), size);
                }
                // The rule is pinned in `cost.rs`. The replica shows that it depends on nothing but the state.
                Record::Detail { detail: tidewater_types::detail::Detail::Cost(_), .. } => {}
                record => {
                    assert_eq!(
                        Some(as_sent(record)),
                        expected.next().map(as_sent),
                        "seed {seed}, block {}",
                        block.header.height
                    )
                }
            }
        }
        assert_eq!(expected.next(), None, "seed {seed}");
        assert_eq!(notices, expected_notices, "seed {seed}");
        assert_eq!(
            self.replica.seal(seal, &mut |_, _| {}),
            block,
            "seed {seed}: the restored replica differs"
        );
        if self.traffic.one_in(15) {
            self.replica = restored(&self.replica.snapshot());
        }
        assert_conserved(&self.engine, self.reference.deposits());
        for (id, (balance, _)) in (0..).zip(audit(&self.engine).accounts) {
            assert_eq!(self.balances.get(&AccountId(id)).unwrap_or(&0), &balance.0, "seed {seed}");
        }

        let mut levels = BTreeMap::new();
        for market in self.reference.audit().markets {
            let book = self.reference.book(market.id);
            for (side, its) in [(Side::Buy, book.bids), (Side::Sell, book.asks)] {
                levels.extend(its.into_iter().map(|(price, size)| ((market.id, side, price), size)));
            }
        }
        assert_eq!(self.levels, levels, "seed {seed}");
    }

    fn ask(&mut self) {
        let asker = SenderId(self.traffic.rng.random_range(0..16u32).saturating_sub(8));
        for (query, answer) in self.reference.answers(asker) {
            for engine in [&self.engine, &self.replica] {
                assert_eq!(
                    engine.query(asker, &query).map(without_liquidation_prices).as_ref(),
                    Some(&answer),
                    "seed {}: {query:?}",
                    self.seed
                );
            }
        }
        for &Entry { sender, key, .. } in self.traffic.made.iter().rev().step_by(7).take(40) {
            for engine in [&self.engine, &self.replica] {
                assert_eq!(
                    engine.fate(sender, key),
                    self.reference.fate(OrderRef { sender, key }),
                    "seed {}",
                    self.seed
                );
            }
        }
    }
}

fn run(seed: u64) -> BTreeSet<String> {
    let mut trial = Trial::new(seed);
    let set_up = trial.traffic.set_up();
    trial.commit(trial.traffic.now, &set_up);
    for _ in 0..BLOCKS {
        trial.seal();
        for _ in 0..trial.traffic.rng.random_range(0..4) {
            let (time, mut batch) = (trial.traffic.tick(), trial.traffic.batch());
            if seed % 8 == 7 {
                batch.extend(trial.traffic.overload());
                add_attempts(&mut batch);
            }
            trial.commit(time, &batch);
        }
        trial.ask();
    }
    trial.commit(u64::MAX, &set_up);
    trial.seal();
    trial.seen
}

/// Any change to the traffic gives these other messages, so what they found is scripted in [`cases`].
#[test]
fn seeds_that_once_differed_have_the_models_records() {
    for seed in [58_522, 203_119, 300_625, 1_008_960, 1_019_373, 2_079_853, 2_080_551, 2_082_047] {
        run(seed);
    }
}

/// `ENGINE_SEEDS=100000` runs more seeds.
#[test]
fn the_engine_agrees_with_the_reference_model() {
    let seen = on_threads(seeds("ENGINE_SEEDS", 460, 1), run);
    let wanted = "Placed Cancelled Swept Registered Opened Listed Done Duplicate Expired Fill Level Funding \
        Liquidated Penalty Insurance Deleveraged NotAuthorised UnknownAccount UnknownMarket UnknownSender \
        OrderGone CancelledFirst WouldTake CannotFill WouldNotReduce Margin PriceBand TooSmall Halted \
        StaleOracle AlreadyExists OutOfRange Superseded RemovedReplaced RemovedCancelAll RemovedDeadMan \
        RemovedRevoked RemovedGrantExpired RemovedSelfTrade RemovedReduceOnly RemovedMargin RemovedLiquidation \
        RemovedDelisted Balance FundingRate PartlyPriced Reopening Stopped DisksFull OpenInterest Delisted KeyInFuture \
        Late UnknownOrder CancelsOnly Protected GrantLimit Quoted Reduced RemovedCancelled RemovedProtection \
        BadLeverage BadTiers MarginModeLocked NotIsolated IsolatedMargin AwaitsApproval UnknownProposal \
        Labelled Band Lacking PriceRefused Transfer Refused Pulled Cut Overloaded \
        FiredFilled FiredOpen FiredWaiting FiredLapsed FiredRejected RemovedPair RemovedEntry RemovedExpired TriggerReached NotLinkable \
        TotalValue LossLimit LeverageNotGranted NoGrant Breach RemovedBreach Closed \
        CancelChainsCancelled CancelChainsSwept CancelChainsOrderGone CancelChainsAmbiguous FenceLabelDone FenceLabelNotAuthorised";
    for kind in wanted.split_whitespace() {
        assert!(seen.contains(kind), "the traffic never caused {kind}");
    }
}

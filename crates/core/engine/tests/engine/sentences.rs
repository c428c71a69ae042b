//! A seeded search for breaches of what `docs/trading.md` says of cancels, chains and stops.
//!
//! An owner, two agents and a supervisor trade one account. They share keys, and their messages overtake each other. Unlike
//! the reference model, the [judge](judge) knows nothing of how the engine works, so it cannot share its mistakes.

mod judge;

use std::collections::BTreeSet;

use rand::prelude::*;
use tidewater_policy::planted::Mistake;
use tidewater_types::block::OrderRef;
use tidewater_types::orders::{LimitedGrant, Limits, Placement, Predecessor, Supervisor};
use tidewater_types::stops::{Stop, Trigger};
use tidewater_types::*;

use self::judge::{Judge, Sentence};
use crate::desk::A;
use crate::venue::{DOLLAR, Venue, open_orders, order};

const OWNER: SenderId = SenderId(2);
const ACCOUNT: AccountId = AccountId(0);
const OTHER: (SenderId, AccountId) = (SenderId(3), AccountId(1));
const AGENTS: [SenderId; 2] = [SenderId(4), SenderId(5)];
const SUPERVISOR: SenderId = SenderId(6);

struct Search {
    rng: StdRng,
    venue: Venue,
    judge: Judge,
    mark: u32,
    /// The orders and stops that have been sent.
    sent: Vec<OrderRef>,
    on_the_way: Vec<Entry>,
}

impl Search {
    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        *all.choose(&mut self.rng).unwrap()
    }

    fn recent(&mut self, of: Option<SenderId>) -> Option<OrderRef> {
        let sent = self.sent.iter().rev().filter(|it| of.is_none_or(|sender| it.sender == sender));
        sent.take(5).copied().choose(&mut self.rng)
    }

    fn maybe_key(&mut self, of: Option<SenderId>) -> Option<Key> {
        self.recent(of).filter(|_| self.rng.random_ratio(1, 3)).map(|it| it.key)
    }

    fn terms(&mut self, account: AccountId) -> Order {
        let cents = self.mark - 100 + 20 * self.rng.random_range(0..=10);
        order(account, self.pick(&[Side::Buy, Side::Sell]), self.rng.random_range(1..=12), cents)
    }

    fn stop(&mut self, sender: SenderId) -> Action {
        let (time_in_force, price) = self.pick(&[
            (TimeInForce::Market, 30),
            (TimeInForce::GoodTillCancelled, self.mark - 20),
            (TimeInForce::ImmediateOrCancel, self.mark - 200),
        ]);
        let order = Order { time_in_force, reduce_only: true, ..order(ACCOUNT, Side::Sell, 12, price) };
        let [entry, pair, replaces] = [(); 3].map(|()| self.maybe_key(Some(sender)));
        let trigger = Trigger { entry, pair, ..Trigger::stop(Price(self.mark - 10)) };
        Stop { replaces, ..Stop::new(order, trigger) }.into()
    }

    fn grant(&mut self, agent: SenderId) -> Action {
        let limits = Limits { max_distance_bps: self.pick(&[None, Some(50)]), ..Limits::default() };
        let expires = Some(self.venue.now + 11_000);
        Action::GrantWithin(
            LimitedGrant { account: ACCOUNT, agent, markets: Vec::new(), expires, limits }.into(),
        )
    }

    fn send(&mut self) {
        let (trader, agent) = (self.pick(&[OWNER, AGENTS[0], AGENTS[1]]), self.pick(&AGENTS));
        let (sender, action) = match (self.rng.random_range(0..200), self.recent(None)) {
            (0..20, Some(it)) => (self.pick(&[OWNER, it.sender]), Action::Cancel { order: it.key }),
            (20..30, Some(it)) => (self.pick(&[OWNER, SUPERVISOR]), Action::CancelMany { orders: vec![it] }),
            (30..38, _) => (OWNER, Supervisor { account: ACCOUNT, agent: SUPERVISOR }.into()),
            (38..46, _) => (OWNER, Action::Revoke { account: ACCOUNT, agent: SUPERVISOR }),
            (46, _) => (OWNER, self.grant(agent)),
            (47..50, _) => (trader, Action::DeadMan { at: Some(self.venue.now) }),
            (50..100, _) => (trader, self.stop(trader)),
            (100..130, _) => (OTHER.0, Action::Place(self.terms(OTHER.1))),
            _ => {
                let old = self.maybe_key(Some(trader).filter(|&it| it != OWNER));
                let after = old.map(|old| self.pick(&[Predecessor::Replace(old), Predecessor::Amend(old)]));
                (trader, Placement { order: self.terms(ACCOUNT), after, deadline: None }.into())
            }
        };
        let mut entry = self.venue.entry(sender, action);
        if entry.action.order_or_stop().is_some() && sender != OTHER.0 {
            let shared = self.maybe_key(None).filter(|&key| !self.sent.contains(&OrderRef { sender, key }));
            entry.key = shared.unwrap_or(entry.key);
            self.sent.push(OrderRef { sender, key: entry.key });
        }
        self.on_the_way.push(entry);
    }

    fn seal(&mut self) {
        self.venue.send(SenderId::ORACLE, Action::Prices(vec![(A, Price(self.mark))]));
        self.judge.read(&self.venue.seal());
        self.venue.wait(200);
    }
}

fn breaches(seed: u64) -> BTreeSet<Sentence> {
    let mut venue = Venue::new();
    let [owner, other] = [(); 2].map(|()| venue.open(10_000_000 * DOLLAR));
    assert_eq!([(); 3].map(|()| venue.onboard()), [AGENTS[0], AGENTS[1], SUPERVISOR]);
    venue.seal();
    venue.trade(A, owner, other, 5_000);
    let (rng, (judge, sent, on_the_way)) = (StdRng::seed_from_u64(seed), Default::default());
    let mut search = Search { rng, venue, judge, mark: 10_000, sent, on_the_way };
    for grant in AGENTS.map(|agent| search.grant(agent)) {
        search.venue.send(OWNER, grant);
    }
    for _ in 0..100 {
        search.seal();
        (0..4).for_each(|_| search.send());
        search.on_the_way.shuffle(&mut search.rng);
        let late = search.on_the_way.len() / 3;
        search.on_the_way.drain(late..).for_each(|entry| _ = search.venue.commit(entry));
        search.mark = search.mark + 20 - search.pick(&[0, 20, 40]);
    }
    // The mark goes back above the last triggers, and there is a bid for all.
    search.mark += 60;
    search.seal();
    search.venue.send(OTHER.0, Action::Place(order(OTHER.1, Side::Buy, 100_000, search.mark)));
    (0..10).for_each(|_| search.seal());
    search.judge.finish()
}

/// `SENTENCE_SEEDS=100000` runs more seeds.
#[test]
fn no_sentence_is_broken() {
    let seeds =
        std::env::var("SENTENCE_SEEDS").map_or(500, |seeds| seeds.parse().expect("a number of seeds"));
    for seed in 0..seeds {
        assert_eq!(breaches(seed), BTreeSet::new(), "seed {seed}");
    }
}

#[test]
fn an_owners_replacement_is_not_taken_for_its_agents_pair_of_the_same_key() {
    // This seed found the case, which other traffic would miss.
    assert_eq!(breaches(4_716), BTreeSet::new());

    let (mut venue, mut judge, agent) = (Venue::new(), Judge::default(), AGENTS[0]);
    let [owner, other] = [(); 2].map(|()| venue.open(10_000_000 * DOLLAR));
    assert_eq!(venue.onboard(), agent);
    venue.seal();
    venue.trade(A, owner, other, 12);
    venue.send(OWNER, Action::Grant { account: ACCOUNT, agent, markets: Vec::new(), expires: None });
    judge.read(&venue.seal());
    let pair = venue.send(agent, Action::Place(order(ACCOUNT, Side::Sell, 12, 10_100)));
    judge.read(&venue.seal());
    let trigger = Trigger { pair: Some(pair), ..Trigger::stop(Price(9_900)) };
    let old = venue.send(agent, Stop::new(order(ACCOUNT, Side::Sell, 12, 9_800), trigger).into());
    judge.read(&venue.seal());
    assert_eq!(venue.effect(agent, old), Effect::Done);

    let action = Action::Replace { old, order: order(ACCOUNT, Side::Sell, 12, 10_200) };
    venue.commit(Entry { sender: OWNER, key: pair, action });
    judge.read(&venue.seal());
    let resting = open_orders(&venue, ACCOUNT).into_iter().map(|it| it.order);
    assert_eq!(Vec::from_iter(resting), [OrderRef { sender: OWNER, key: pair }]);
    assert_eq!(judge.finish(), BTreeSet::new());
}

#[cfg(debug_assertions)]
#[test]
fn the_search_finds_each_planted_mistake() {
    let missed = Vec::from_iter(
        [
            (Mistake::CancelMissesAgentsOrders, Sentence::CancelledOrderNeverRuns),
            (Mistake::CancelBarsEveryAgent, Sentence::OnlyWhatWasNamedIsCancelledFirst),
            (Mistake::CancelForgetsWhatRan, Sentence::OrderThatRanIsNotSaidNeverToHave),
            (Mistake::AmendmentForgetsFills, Sentence::AmendmentIncludesFills),
            (Mistake::RejectedStopReplaces, Sentence::RejectedStopReplacesNothing),
            (Mistake::SwitchEndsExits, Sentence::SwitchLeavesReduceOnlyStops),
            (Mistake::HeldBackStopEnds, Sentence::HeldBackStopIsTriedAgain),
            (Mistake::FiredStopSleeps, Sentence::FiredStopFinishes),
            (Mistake::ReplacedStopLeavesPair, Sentence::RestingPairGoesWithItsStop),
        ]
        .into_iter()
        .filter(|(mistake, sentence)| {
            mistake.plant();
            !(0..500).any(|seed| breaches(seed).contains(sentence))
        }),
    );
    assert_eq!(missed, []);
}

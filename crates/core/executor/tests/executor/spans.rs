//! A node whose past is in the store, beside one that keeps everything.

mod losses;
mod rewrites;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tidewater_archive::spans::{Kept, Mark, Scratch};
use tidewater_archive::{Kind, Piece, SPANS};
use tidewater_executor::{Retention, Role};
use tidewater_store::{FakeBucket, FakeDisk};
use tidewater_types::block::OrderRef;
use tidewater_types::label::Labelled;
use tidewater_types::orders::{Ladder, Placement, Predecessor};
use tidewater_types::query::market::MarketQuery;
use tidewater_types::query::past::{Lines, PastAnswer, PastQuery, Span, Which};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::seal::Rules;
use tidewater_types::*;

use crate::history::remove;
use crate::snapshots::prune;
use crate::venue::{ALICE, BOB, frequent};
use crate::world::{World, executor};

const NODE: NodeId = executor(0);
const WHOLE: NodeId = NodeId::Follower(FollowerId(0));
const MINE: AccountId = AccountId(0);
/// A venue runs under the last release's until its upgrade is final.
const RULES: [Rules; 2] = [Rules::CURRENT, Rules::NEWEST];
const UNAVAILABLE: Answer = Answer::Error(QueryError::Unavailable);

/// A span lasts a second.
pub fn in_spans() -> Retention {
    Retention { span_blocks: Some(100), cache_mb: Some(1), ..frequent() }
}

struct Venue {
    world: World,
    store: Arc<FakeBucket>,
    /// Some of Alice's orders, each with the block before its own.
    orders: Vec<(Key, Height)>,
}

impl Venue {
    fn new(replicas: u8) -> Self {
        Self::under(Rules::NEWEST, replicas)
    }

    fn under_both_rules(replicas: u8) -> impl Iterator<Item = Self> {
        RULES.into_iter().map(move |rules| Self::under(rules, replicas))
    }

    fn under(rules: Rules, replicas: u8) -> Self {
        let mut venue = Self::without_a_store(rules, replicas, in_spans());
        (0..replicas).for_each(|replica| venue.restart(replica, in_spans()));
        venue
    }

    /// The follower never gets the store. A replica does when it restarts.
    fn without_a_store(rules: Rules, replicas: u8, retention: Retention) -> Self {
        let mut world = World::with_venue_under(rules, replicas, retention);
        let upstreams = (0..replicas).map(executor).collect();
        world.start(WHOLE, Role::Follower { upstreams }, frequent(), FakeDisk::default());
        let store = Arc::new(FakeBucket::default());
        world.store = Some(store.clone());
        Self { world, store, orders: Vec::new() }
    }

    fn restart(&mut self, replica: u8, retention: Retention) {
        let disk = self.world.kill(executor(replica));
        self.world.start_replica(replica, retention, disk);
    }

    /// Each round takes 2.5 s, most of which is quiet. Its orders end some rounds later, or never.
    fn trade(&mut self, rounds: usize) {
        let (world, market) = (&mut self.world, MarketId(0));
        for _ in 0..rounds {
            let round = self.orders.len();
            world.trade_ms(100, 3);
            let order = Order {
                account: MINE,
                market,
                side: Side::Buy,
                time_in_force: TimeInForce::GoodTillCancelled,
                reduce_only: false,
                self_trade: Default::default(),
                price: Price(if round.is_multiple_of(4) { 1_000 } else { 990 }),
                size: Size(15),
            };
            let earlier = |rounds| round.checked_sub(rounds).map(|at: usize| self.orders[at].0);
            let after = earlier(2).filter(|_| round.is_multiple_of(5)).map(Predecessor::Amend);
            let (placement, label) = (Placement { order, after, deadline: None }, label(round));
            let key = world.submit(0, ALICE, Action::PlaceLabelled(Box::new(Labelled { placement, label })));
            if let Some(order) =
                earlier(if round.is_multiple_of(2) { 3 } else { 36 }).filter(|_| round.is_multiple_of(3))
            {
                world.submit(0, ALICE, Action::Cancel { order });
            }
            let bids = vec![(Price(970 + round as u32 % 7), Size(1))];
            let ladder = Ladder { account: MINE, market, bids, asks: Vec::new(), cancels_only: false };
            world.submit(0, ALICE, Action::Quote(Box::new(ladder)));
            world.submit(0, BOB, Action::Withdraw { account: AccountId(1), amount: Money(1) });
            self.orders.push((key, world.next.height));
            world.run_ms(2_400);
        }
    }

    fn ask(&mut self, node: NodeId, query: &Query) -> Answer {
        let asker = if matches!(query, Query::Fate { .. } | Query::Details { .. }) {
            ALICE
        } else {
            SenderId::OPERATOR
        };
        // A node answers only while blocks come. The follower is asked second, about the same ones.
        self.world.run_ms(if node == WHOLE { 0 } else { 10 });
        let answer = self.world.query(node, asker, query.clone());
        // Readers get only part of the thread.
        self.world.wait_ms(borsh::object_length(&answer).unwrap() as u64 / 10_000);
        answer
    }

    fn spans(&self) -> Vec<Span> {
        let time = |part: usize| Some(self.orders[self.orders.len() * part / 8].0.created());
        let times = [(None, None), (time(1), None), (time(2), time(3)), (None, time(5)), (time(7), None)];
        let both = |(since, until)| {
            [false, true].map(|newest_first| Span { since, until, newest_first, ..Span::default() })
        };
        times.into_iter().flat_map(both).collect()
    }

    /// Those that the index answers alone.
    fn questions_of_rows(&self) -> Vec<Query> {
        let (account, market) = (MINE, MarketId(0));
        let of_span = |span @ Span { since, until, .. }| {
            [
                Query::Past(PastQuery::Fills { account, span }),
                Query::Past(PastQuery::Ledger { account: AccountId(1), lines: Lines::All, span }),
                Query::Past(PastQuery::Withdrawals { from_number: 0, span }),
                Query::Market(MarketQuery::Trades { market, span }),
                Query::Market(MarketQuery::Candles { market, minutes: 1, since, until, limit: 9 }),
            ]
        };
        self.spans().into_iter().flat_map(of_span).collect()
    }

    fn questions(&self) -> Vec<Query> {
        let (account, mut questions) = (MINE, self.questions_of_rows());
        questions.push(Query::Market(MarketQuery::Days { market: None }));
        for span in self.spans() {
            let which = Which::Labelled { sender: ALICE, label: label(0) };
            let pages = [
                PastQuery::OrderStates { account, which: Which::All, span },
                PastQuery::OrderStates { account, which, span },
                PastQuery::OrderChanges { account, span },
                PastQuery::OperatorBlocks { span },
            ];
            questions.extend(pages.map(Query::Past));
        }
        for &(key, height) in self.orders.iter().step_by(self.orders.len() / 8 + 1) {
            let which = Which::Named(OrderRef { sender: ALICE, key });
            questions.extend([
                Query::Fate { key },
                Query::Fate { key: Key::new(key.created(), u64::MAX.into()) },
                Query::Details { key },
                Query::Block { height },
                Query::Header { height: Some(height) },
                Query::Past(PastQuery::OrderStates { account, which, span: Span::default() }),
            ]);
        }
        questions
    }

    #[track_caller]
    fn assert_same(&mut self, node: NodeId) {
        for question in self.questions() {
            let [answer, expected] = [node, WHOLE].map(|node| self.ask(node, &question));
            assert!(!matches!(expected, Answer::Error(_)), "{question:?}: {expected:?}");
            assert_eq!(answer, expected, "{question:?}");
        }
    }

    #[track_caller]
    fn assert_same_once_mended(&mut self) {
        for question in self.questions() {
            let is_served = (0..200).any(|_| {
                self.world.run_ms(100);
                let [answer, expected] = [NODE, WHOLE].map(|node| self.ask(node, &question));
                let must_wait = matches!(answer, Answer::Error(QueryError::Unavailable | QueryError::Busy));
                assert!(answer == expected || must_wait, "{question:?}: {answer:?} for {expected:?}");
                answer == expected
            });
            assert!(is_served, "{question:?}");
        }
    }

    #[track_caller]
    fn assert_flat(&self, node: NodeId) {
        let held =
            self.world.header(node).height.number() as f64 - self.world.metric(node, "archive_oldest_block");
        let files = self.world.files(node, "");
        assert!(held < 500.0 && files.len() < 25, "{held} blocks in {files:?}");
        let [local, stored] =
            ["index_local_from_block", "archive_stored_block"].map(|it| self.world.metric(node, it));
        assert!(local + 200.0 > stored, "{local} and {stored}");
        assert!(self.world.metric(node, "archive_cache_bytes") <= 1e6);
        assert_eq!(
            self.world.metric(node, "archive_fetching") + self.world.metric(node, "archive_gaps"),
            0.0,
            "{files:?}"
        );
    }

    fn damage(&self, is_hit: impl Fn(&str) -> bool) {
        let mut files = self.store.files();
        let hit = files.iter_mut().filter(|((_, name), _)| is_hit(name));
        assert!(hit.map(|(_, file)| file.iter_mut().step_by(50).for_each(|byte| *byte ^= 1)).count() > 0);
    }
}

fn label(round: usize) -> label::Label {
    format!("round {}", round % 6).parse().unwrap()
}

fn fills(span: Span) -> Query {
    Query::Past(PastQuery::Fills { account: MINE, span })
}

#[test]
fn the_disk_stays_flat_and_every_read_is_as_on_a_node_that_kept_everything() {
    for mut venue in Venue::under_both_rules(1) {
        // Enough for a summary of summaries.
        for _ in 0..2 {
            venue.trade(28);
            venue.assert_same(NODE);
            venue.assert_flat(NODE);
        }
        assert!(venue.store.files().keys().any(|(_, name)| name.starts_with("summary-2-")));
        tidewater_verify::verify(Arc::new(venue.world.node(NODE).disk.copy()), None, None, |_| {}).unwrap();
        assert!(crate::store::verified(&venue.store) > 14_000);
    }
}

#[test]
fn each_span_is_made_once_and_new_disks_serve_them_all_without_fetching_them() {
    for mut venue in Venue::under_both_rules(3) {
        venue.trade(14);
        let made = [0, 1, 2].map(|replica| venue.world.metric(executor(replica), "archive_spans_made_total"));
        assert!(made[0] > 30.0 && made[1..] == [0.0; 2], "{made:?}");
        for replica in 0..3 {
            venue.world.kill(executor(replica));
            venue.trade(2);
            prune(&mut venue.world);
            venue.world.start_replica(replica, in_spans(), FakeDisk::default());
            venue.trade(2);
            assert!(venue.world.metric(executor(replica), "archive_fetched_pieces_total") < 25.0);
        }
        venue.trade(9);
        for node in [0, 1, 2].map(executor) {
            venue.assert_flat(node);
            venue.assert_same(node);
        }
    }
}

#[test]
fn another_replica_makes_the_spans_while_the_first_is_away() {
    for mut venue in Venue::under_both_rules(2) {
        venue.trade(6);
        venue.world.kill(NODE);
        venue.trade(6);
        venue.assert_flat(executor(1));
        venue.assert_same(executor(1));
    }
}

#[test]
fn while_the_store_is_down_old_reads_are_unavailable_and_new_ones_are_served() {
    for mut venue in Venue::under_both_rules(1) {
        venue.trade(12);
        venue.store.set_down(true);
        venue.world.run_ms(1_000);
        let (oldest, since) = (venue.world.metric(NODE, "archive_oldest_block"), Some(venue.world.time()));
        venue.trade(4);
        venue.world.assert_agreed();
        assert!(venue.world.metric(NODE, "archive_oldest_block") <= oldest + 100.0);
        let (key, height) = venue.orders[1];
        for old in
            [fills(Span::default()), Query::Fate { key }, Query::Past(PastQuery::Certificates { height })]
        {
            assert_eq!(venue.ask(NODE, &old), UNAVAILABLE);
        }
        let span = Span { since, ..Span::default() };
        for new in [fills(span), Query::Past(PastQuery::Orders { account: MINE, span })] {
            assert_eq!(venue.ask(NODE, &new), venue.ask(WHOLE, &new));
        }
        venue.store.set_down(false);
        venue.trade(2);
        venue.assert_flat(NODE);
        venue.assert_same(NODE);
    }
}

#[test]
fn a_node_keeps_what_it_cannot_read_back_and_makes_that_span_again() {
    for mut venue in Venue::under_both_rules(2) {
        venue.store.set_down(true);
        venue.trade(2);
        let disk = venue.world.kill(executor(1));
        venue.store.set_down(false);
        venue.trade(1);
        assert!(venue.world.metric(NODE, "archive_oldest_block") > 300.0);
        venue.damage(|name| Piece::parse(name).is_some_and(|it| it.kind != Kind::Fates && it.end < 300));
        venue.world.start_replica(1, in_spans(), disk);
        venue.trade(9);
        assert!(venue.world.metric(executor(1), "archive_store_damage_found_total") > 0.0);
        venue.assert_flat(executor(1));
        venue.restart(0, in_spans());
        venue.trade(1);
        venue.assert_same(NODE);
        venue.assert_same(executor(1));
    }
}

#[test]
fn a_damaged_index_or_manifest_gives_no_wrong_answer_and_is_made_again() {
    for rules in RULES {
        for prefix in ["rows-", "span-", "summary-"] {
            let mut venue = Venue::under(rules, 1);
            venue.world.index = Some(Default::default());
            venue.restart(0, in_spans());
            venue.trade(8);
            venue.damage(|name| name.starts_with(prefix));
            venue.restart(0, in_spans());
            venue.assert_same_once_mended();
            venue.assert_flat(NODE);
        }
    }
}

#[test]
fn neighbouring_manifests_that_are_lost_are_made_again_with_their_fates() {
    for mut venue in Venue::under_both_rules(1) {
        venue.trade(12);
        let is_lost =
            |name: &str| Mark::height_of_span(name).is_some_and(|it| (1_400..=1_500).contains(&it.0));
        venue.store.files().retain(|(_, name), _| !is_lost(name));
        venue.restart(0, in_spans());
        venue.world.run_ms(2_000);
        assert_eq!(venue.ask(NODE, &Query::Block { height: Height(1_450) }), UNAVAILABLE);
        venue.world.run_ms(2_000);
        venue.assert_same(NODE);
    }
}

#[test]
fn a_damaged_piece_of_a_span_is_reported_until_a_follower_supplies_it() {
    for mut venue in Venue::under_both_rules(1) {
        venue.trade(8);
        let disk = venue.world.kill(WHOLE);
        venue.damage(|name| {
            Piece::parse(name).is_some_and(|it| it.kind != Kind::Fates && it.range().contains(&8))
        });
        let first_orders = Query::Past(PastQuery::Orders { account: MINE, span: Span::default() });
        assert_eq!(venue.ask(NODE, &first_orders), UNAVAILABLE);
        venue.trade(2);
        assert_eq!(venue.world.metric(NODE, "archive_store_failing"), 1.0);
        venue.world.store = None;
        venue.world.start(WHOLE, Role::Follower { upstreams: vec![NODE] }, frequent(), disk);
        venue.trade(4);
        assert_eq!(venue.world.metric(NODE, "archive_store_failing"), 0.0);
        venue.assert_same_once_mended();
        venue.assert_flat(NODE);
        assert!(crate::store::verified(&venue.store) > 3_000);
    }
}

#[test]
fn a_restore_keeps_the_spans_before_its_fork_and_none_after() {
    for mut venue in Venue::under_both_rules(1) {
        venue.trade(8);
        let world = &mut venue.world;
        // The follower is copied first, so that it has nothing that the restore undoes.
        let follower = world.node(WHOLE).disk.copy();
        world.run_ms(1_500);
        let (backup, index) = (world.node(NODE).disk.copy(), world.node(NODE).reported_snapshot);
        venue.trade(8);
        let (undone, _) = venue.orders.split_off(8)[1];
        let world = &mut venue.world;
        [NODE, WHOLE].into_iter().for_each(|node| drop(world.kill(node)));
        world.begin_epoch(index, 10);
        world.start_replica(0, in_spans(), backup);
        let everything = Retention { everything: true, ..frequent() };
        world.start(WHOLE, Role::Follower { upstreams: vec![NODE] }, everything, follower);
        venue.trade(16);
        assert_eq!(venue.world.fate(NODE, undone), Fate::NeverRan);
        venue.assert_flat(NODE);
        venue.assert_same(NODE);
    }
}

#[test]
fn an_archive_of_the_last_release_goes_to_the_store_however_often_its_node_is_killed() {
    let mut venue = Venue::without_a_store(Rules::V3, 1, frequent());
    venue.trade(6);
    venue.world.set_clock_back(8_000);
    // No key runs until the clock is past the times that it has used.
    venue.world.run_ms(10_000);
    venue.trade(6);
    venue.world.upgrade();
    for requests in (0..300).step_by(7) {
        venue.store.go_down_after(Some(requests));
        venue.restart(0, in_spans());
        venue.world.run_ms(600);
        if requests % 5 == 0 {
            venue.store.set_down(false);
            let [answer, expected] =
                [NODE, WHOLE].map(|node| venue.ask(node, &Query::Block { height: venue.orders[0].1 }));
            assert_eq!(answer, expected);
        }
    }
    venue.store.set_down(false);
    venue.trade(4);
    venue.assert_flat(NODE);
    venue.assert_same(NODE);
}

#[test]
fn rows_whose_blocks_were_discarded_before_there_was_a_store_stay() {
    for rules in RULES {
        let discarding = Retention { discard_beyond_mb: Some(1), ..in_spans() };
        let mut venue = Venue::without_a_store(rules, 1, discarding);
        venue.world.index = Some(Default::default());
        let store = venue.world.store.take();
        venue.restart(0, discarding);
        venue.trade(8);
        venue.world.trade_ms(10_000, 20);
        assert!(venue.world.metric(NODE, "archive_oldest_block") > 1_000.0);
        let before =
            Vec::from_iter(venue.questions_of_rows().into_iter().map(|it| (venue.ask(NODE, &it), it)));
        venue.world.kill(WHOLE);
        venue.world.store = store;
        for _ in 0..2 {
            venue.restart(0, discarding);
            venue.world.run_ms(20_000);
            venue.assert_flat(NODE);
            for (answer, question) in &before {
                assert!(
                    !format!("{answer:?}").contains("incomplete: true")
                        && !matches!(answer, Answer::Error(_))
                );
                assert_eq!(venue.ask(NODE, question), *answer, "{question:?}");
            }
        }
        venue.world.index = None;
        venue.restart(0, discarding);
        venue.world.run_ms(2_000);
        let page = venue.ask(NODE, &fills(Span::default()));
        assert!(matches!(&page, Answer::Past(PastAnswer::Fills(page)) if page.incomplete), "{page:?}");
    }
}

#[test]
fn blocks_that_only_the_stores_pieces_hold_are_served_once_their_spans_are_made() {
    for mut venue in Venue::under_both_rules(1) {
        venue.trade(12);
        let disk = venue.world.kill(NODE);
        remove(&disk, "stored-");
        venue.store.files().retain(|(folder, _), _| *folder != SPANS);
        // As full as a node that has long discarded, so that it fetches nothing.
        venue.world.start_replica(0, Retention { discard_beyond_mb: Some(0), ..in_spans() }, disk);
        venue.trade(4);
        venue.assert_flat(NODE);
        venue.assert_same(NODE);
    }
}

#[test]
fn a_follower_without_the_store_does_not_call_the_past_gone() {
    for mut venue in Venue::under_both_rules(1) {
        // Too many blocks for a follower to run.
        venue.trade(18);
        venue.world.kill(WHOLE);
        venue.world.store = None;
        venue.world.start(WHOLE, Role::Follower { upstreams: vec![NODE] }, frequent(), FakeDisk::default());
        venue.trade(2);
        let (key, height) = venue.orders[0];
        for old in [Query::Fate { key }, Query::Block { height }] {
            assert_eq!(venue.ask(WHOLE, &old), UNAVAILABLE);
        }
    }
}

#[test]
fn ten_times_the_age_costs_a_cold_page_only_a_few_more_requests() {
    for rules in RULES {
        let [young, old] = [4, 40].map(|rounds| {
            let mut venue = Venue::under(rules, 1);
            venue.trade(rounds);
            venue.restart(0, in_spans());
            venue.world.run_ms(2_000);
            let before = venue.world.metric(NODE, "archive_store_reads_total");
            let question = fills(Span { limit: 20, ..Span::default() });
            assert_eq!(venue.ask(NODE, &question), venue.ask(WHOLE, &question));
            let cold = venue.world.metric(NODE, "archive_store_reads_total") - before;
            venue.store.set_down(true);
            assert_eq!(venue.ask(NODE, &question), venue.ask(WHOLE, &question));
            cold
        });
        assert!(young > 0.0 && old <= young + 12.0, "{young} and {old}");
    }
}

#[test]
fn a_cold_page_across_many_spans_asks_for_them_side_by_side() {
    for rules in RULES {
        let retention = Retention { span_blocks: Some(16), cache_mb: Some(100), ..frequent() };
        let mut venue = Venue::without_a_store(rules, 1, retention);
        venue.restart(0, retention);
        venue.world.trade_ms(25_000, 1);
        venue.restart(0, retention);
        venue.world.run_ms(2_000);
        venue.store.round_trips.store(0, Relaxed);
        let orders =
            Query::Past(PastQuery::Orders { account: MINE, span: Span { limit: 8, ..Span::default() } });
        let [page, whole] = [NODE, WHOLE].map(|node| venue.ask(node, &orders));
        assert!(
            matches!(&page, Answer::Past(PastAnswer::Orders(page)) if page.rows.len() == 8) && page == whole
        );
        let round_trips = venue.store.round_trips.load(Relaxed);
        assert!(round_trips < 80, "{round_trips}");
    }
}

#[test]
fn an_empty_replica_lists_nothing_before_it_knows_how_old_the_venue_is() {
    for mut venue in Venue::under_both_rules(1) {
        venue.trade(2);
        [NODE, WHOLE].into_iter().for_each(|node| drop(venue.world.kill(node)));
        prune(&mut venue.world);
        venue.store.requests.store(0, Relaxed);
        venue.world.start_replica(0, in_spans(), FakeDisk::default());
        venue.world.run_ms(3_000);
        assert_eq!(venue.store.requests.load(Relaxed), 0);
    }
}

#[test]
fn a_venue_whose_store_is_lost_says_unavailable_until_its_marks_are_removed() {
    for mut venue in Venue::under_both_rules(7) {
        venue.world.index = Some(Default::default());
        venue.restart(0, in_spans());
        venue.trade(8);
        venue.store.files().clear();
        venue.restart(0, in_spans());
        venue.trade(2);
        assert_eq!(venue.ask(NODE, &fills(Span::default())), UNAVAILABLE);
        assert_eq!(venue.world.metric(NODE, "archive_store_failing"), 1.0);
        venue.world.kill(WHOLE);
        for (replica, disk) in
            Vec::from_iter((0..7).map(|replica| (replica, venue.world.kill(executor(replica)))))
        {
            remove(&disk, "stored-");
            if replica == 6 {
                venue.trade(4);
                // It may have the blocks that the others lack.
                assert_eq!(venue.world.metric(NODE, "archive_stored_block"), 0.0);
            }
            venue.world.start_replica(replica, in_spans(), disk);
            venue.world.index = None;
        }
        for _ in 0..200 {
            let page = venue.ask(NODE, &fills(Span::default()));
            assert!(!matches!(&page, Answer::Past(PastAnswer::Fills(page)) if !page.incomplete), "{page:?}");
        }
        venue.trade(8);
        venue.assert_flat(NODE);
        let page = venue.ask(NODE, &fills(Span::default()));
        assert!(
            matches!(&page, Answer::Past(PastAnswer::Fills(page)) if page.incomplete && page.more),
            "{page:?}"
        );
    }
}

#[test]
fn a_replica_that_has_discarded_less_than_the_maker_adds_its_blocks_to_the_spans() {
    for rules in RULES {
        let limit = |mb| Retention { discard_beyond_mb: Some(mb), ..in_spans() };
        let mut venue = Venue::without_a_store(rules, 2, limit(1));
        let store = venue.world.store.take();
        venue.restart(1, limit(9));
        venue.world.trade_ms(15_000, 20);
        assert!(venue.world.metric(NODE, "archive_oldest_block") > 300.0);
        venue.world.store = store;
        venue.restart(0, limit(1));
        venue.trade(2);
        venue.restart(1, limit(9));
        venue.trade(8);
        venue.assert_flat(executor(1));
        let first = Query::Block { height: Height(1) };
        assert_eq!(venue.ask(executor(1), &first), venue.ask(WHOLE, &first));
    }
}

#[test]
fn the_spans_wait_for_what_only_an_archive_follower_has() {
    for rules in RULES {
        let discarding = Retention { discard_beyond_mb: Some(1), ..in_spans() };
        let mut venue = Venue::without_a_store(rules, 1, discarding);
        venue.trade(4);
        venue.world.trade_ms(15_000, 20);
        assert!(venue.world.metric(NODE, "archive_oldest_block") > 1_000.0);
        venue.world.archive_from = Some(1);
        venue.restart(0, discarding);
        venue.trade(2);
        assert_eq!(venue.world.metric(NODE, "archive_store_failing"), 1.0);
        let (disk, everything) = (venue.world.kill(WHOLE), Retention { everything: true, ..frequent() });
        venue.world.start(WHOLE, Role::Follower { upstreams: vec![NODE] }, everything, disk);
        venue.trade(10);
        venue.assert_flat(NODE);
        venue.assert_same(NODE);
    }
}

#[test]
fn a_nearly_full_disk_makes_and_reads_spans_without_scratch_files() {
    struct Forbidden;
    impl Scratch for Forbidden {
        fn keep(&self, _: &[u8]) -> std::io::Result<Box<dyn Kept>> {
            panic!("a scratch file was written into the reserve")
        }
    }
    for rules in RULES {
        let mut venue = Venue::under(rules, 1);
        venue.world.node(NODE).disk.set_free_bytes(2 << 30);
        venue.world.scratch = || Box::new(Forbidden);
        venue.restart(0, in_spans());
        venue.trade(8);
        venue.assert_flat(NODE);
        venue.assert_same(NODE);
        assert!(!venue.store.files().keys().any(|(_, name)| name.starts_with("scratch-")));
    }
}

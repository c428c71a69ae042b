//! Stories in which all wall clocks go wrong together. The oracle and the traders take their time from a gateway, as the
//! SDKs do, and must go on trading.

use rand::{Rng, SeedableRng};
use tidewater_config::Topology;
use tidewater_types::block::BlockHeader;
use tidewater_types::client::Verdict;
use tidewater_types::clock::ClockState;
use tidewater_types::epoch::Plan;
use tidewater_types::machine::{Outbox, WRONG_CLOCKS};
use tidewater_types::peer::{ClockOrder, ToPrimary};
use tidewater_types::query::{Answer, Query};
use tidewater_types::risk::Status;
use tidewater_types::{
    AccountId, Action, Effect, Entry, Epoch, GatewayId, Height, Key, MarketId, Micros, Money, NodeId, Price,
    QUORUM, REPLICAS, Refusal, ReplicaId, SenderId,
};

use super::Story;
use crate::clients::{Kind, Traders};
use crate::node::EPOCH_MS;
use crate::scenario::{Profile, Scenario};
use crate::world::Failure;
use crate::{MS, Random};

const STEP_MS: i64 = 2_000;
/// Steering takes twenty times as long as the step.
const SECONDS_PER_STEP: u64 = 42;
const TOLERANCE_MS: u64 = 250;
const HOUR_MS: i64 = 3_600_000;

fn tell(seeds: u64, play: impl Fn(&mut Story, &mut Traders) -> Result<(), Failure>) {
    for seed in 0..seeds {
        let mut random = Random::seed_from_u64(seed);
        let mut scenario = Scenario::draw(seed, Profile::Calm, &mut random);
        if seed == 1 {
            scenario.set_topology(Topology::Metro);
        }
        let mut story = Story::new(&scenario, random);
        story.found().unwrap();
        story.world.witness.clock_may_lead = true;
        let mut traders = Traders::new(0, &scenario, &mut story.world.random);
        play(&mut story, &mut traders).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

#[test]
fn trading_goes_on_while_all_clocks_step_back_and_forward() {
    tell(1, step);
}

/// The gateways have counted the outage, and must go back to the venue's time.
#[test]
fn a_cold_start_reopens_on_clocks_that_are_far_behind() {
    tell(12, |story, traders| restart_and_reopen(story, traders, -30_000));
}

/// They are behind by a little less than the outage, and so seem right.
#[test]
fn a_cold_start_reopens_though_the_clocks_show_a_short_outage() {
    tell(12, |story, traders| restart_and_reopen(story, traders, -3_700));
}

#[test]
fn a_cold_start_reopens_while_the_clock_eases_and_it_eases_on() {
    tell(2, |story, traders| {
        story.set_wall_clocks(-20_000);
        story.set_clock()?;
        restart_and_reopen(story, traders, -20_000)?;
        assert_eq!(story.world.witness.time.state, ClockState::Easing);
        Ok(())
    });
}

#[test]
fn a_lead_is_eased_away_in_twice_its_length_through_changes_of_leader_while_trading_goes_on() {
    tell(2, |story, traders| {
        story.set_wall_clocks(-8_000);
        story.set_clock()?;
        let end_us = story.world.now_us() + 16_500 * MS;
        // A follower misses the first seconds of it.
        let follower = usize::from(story.world.witness.leader().0 + 1) % REPLICAS;
        story.world.nodes[follower].paused_until_us = story.world.now_us() + 3_000 * MS;
        while story.world.now_us() < end_us {
            story.trade_by_a_gateways_time(traders)?;
            story.world.run_for(3_000 * MS)?;
            let leader = story.world.index(NodeId::Primary(story.world.witness.leader()));
            story.world.nodes[leader].paused_until_us = story.world.now_us() + 500 * MS;
            story.world.run_for(1_000 * MS)?;
        }
        assert_eq!((story.world.witness.time.state, story.complaints()), (ClockState::Steady, Vec::new()));
        story.expect_the_wall_clocks_time()
    });
}

#[test]
fn a_cold_start_that_finds_the_clocks_far_on_takes_only_cancels_until_the_operator_confirms_them() {
    tell(4, |story, traders| {
        let key = Key::new(story.ask_the_time()?, 9);
        let (sender, action) = traders.harmless(Kind::Take, key);
        let ran = Entry { sender, key, action };
        let Verdict::Outcome { outcome, .. } = story.verdict_of(ran.clone())? else {
            panic!("it did not run")
        };
        let BlockHeader { height, time: before, .. } = story.world.witness.newest;
        story.restart(500 * MS, 24 * HOUR_MS)?;
        // An executor may replay a command from before the start, which must not count.
        for replica in ReplicaId::all() {
            let (index, now_us) = (story.world.index(NodeId::Primary(replica)), story.world.now_us());
            let (now, order) =
                (story.world.nodes[index].now(now_us), ToPrimary::SetClock(ClockOrder::Set(height)));
            let primary = story.world.nodes[index].program.as_mut().expect("it runs").machine();
            primary.handle_message(now, NodeId::Executor(replica), order.into(), &mut Outbox::default());
        }
        story.world.run_for(1_000 * MS)?;
        assert!(story.world.witness.newest.time < key.deadline());
        assert_eq!(story.verdict_of(ran)?, Verdict::Outcome { outcome, duplicate: true });
        // Another start changes nothing.
        story.restart(500 * MS, 24 * HOUR_MS)?;
        story.world.run_for(3_000 * MS)?;
        assert!(story.world.witness.newest.time < before + 60_000 && story.status()?.stopped);
        let complaints = story.complaints();
        assert!(complaints.len() == REPLICAS && complaints.iter().all(|it| it.contains("only cancels")));
        let time = story.ask_the_time()?;
        for (kind, key) in
            [Kind::Quote, Kind::Take].into_iter().zip([time, time + 86_400_000].map(|it| Key::new(it, 0)))
        {
            let (sender, action) = traders.harmless(kind, key);
            let verdict = story.verdict_of(Entry { sender, key, action })?;
            assert!(matches!(&verdict, Verdict::Refused(Refusal::Invalid(why)) if why.contains("set-clock")));
        }
        story.cancel_all()?;

        story.set_clock()?;
        story.expect_the_wall_clocks_time()?;
        let status = story.status()?;
        assert!(!status.stopped && status.reopening_until.is_some() && story.complaints().is_empty());
        story.end_the_reopening()?;
        story.trade_by_a_gateways_time(traders)
    });
}

#[test]
fn one_that_was_misled_by_them_needs_no_command_once_they_are_right() {
    tell(4, |story, traders| {
        story.restart(2_000 * MS, 9_000 * HOUR_MS)?;
        assert!(story.status()?.stopped);
        story.set_wall_clocks(0);
        story.world.run_for(8_000 * MS)?;
        story.expect_the_wall_clocks_time()?;
        story.trade_by_a_gateways_time(traders)
    });
}

/// Nothing tells them from an outage of that length (`journal/clock-never-goes-back.md`).
#[test]
#[should_panic(expected = "has followed them")]
fn known_issue_a_cold_start_does_not_follow_clocks_that_are_all_four_minutes_ahead() {
    tell(1, |story, _| {
        let before = story.world.witness.newest.time;
        story.restart(500 * MS, 240_000)?;
        assert!(story.world.witness.newest.time < before + 60_000, "the venue has followed them");
        Ok(())
    });
}

#[test]
fn a_forced_start_follows_no_far_leap_of_the_clocks_unasked() {
    tell(4, |story, traders| {
        let (order, before) = (Vec::from_iter(ReplicaId::all()), story.world.witness.newest.time);
        story.stop(&story.nodes_of(&order));
        story.set_wall_clocks(9_000 * HOUR_MS);
        story.force(&order[3..], &[])?;
        story.start(&story.nodes_of(&order[..3]));
        story.expect_no_trace_of_the_clocks(before, traders)
    });
}

/// The clocks are right: their step stands for the outage.
#[test]
fn a_key_that_expired_while_the_only_survivor_was_away_never_runs_after_a_long_outage() {
    tell(4, |story, _| {
        let key = Key::new(story.ask_the_time()?, 7);
        let action = Action::CancelAll { account: None, market: None, agent: None };
        let entry = Entry { sender: Traders::senders()[0].id, key, action };
        let (order, kept) = story.go_on_without_a_follower()?;
        assert_eq!(story.verdict_of(entry.clone())?, Verdict::Expired);
        story.stop_and_go_back_to(kept, true);
        story.force_after(HOUR_MS, &order[..1], &order[1..])?;
        story.await_all_in(story.epoch())?;
        let new = story.world.witness.newest.height;
        story.wait_for("a new block at each gateway", |world, _| world.clients.have_seen(new))?;
        assert!(story.world.witness.newest.time > key.deadline(), "the key's time has come again");
        assert!(matches!(story.verdict_of(entry)?, Verdict::Expired | Verdict::TooOld));
        Ok(())
    });
}

#[test]
fn absent_replicas_follow_a_forced_start_in_which_one_clock_was_slow() {
    tell(4, |story, _| force_with_slow_clocks(story, 1));
}

#[test]
fn absent_replicas_follow_a_forced_start_in_which_two_of_four_clocks_were_slow() {
    tell(1, |story, _| force_with_slow_clocks(story, 2));
}

#[test]
fn gateways_follow_a_restore_from_an_epoch_that_began_on_clocks_three_minutes_ahead() {
    tell(4, |story, _| restore_on_fast_clocks_and_again(story, false));
}

#[test]
fn a_gateway_follows_that_restore_though_it_was_down_until_the_wrong_date_had_passed() {
    tell(4, |story, _| restore_on_fast_clocks_and_again(story, true));
}

#[test]
fn a_restore_follows_no_far_leap_of_the_clocks_unasked() {
    tell(4, |story, traders| {
        let planned = story.restore_after(0, 9_000 * HOUR_MS)?;
        story.expect_no_trace_of_the_clocks(planned, traders)
    });
}

#[test]
fn a_forced_start_long_after_a_restore_is_not_held_to_the_restores_plan() {
    tell(4, |story, traders| {
        story.restore_after(0, 0)?;
        story.await_all_in(Epoch(0).after_restore())?;
        force_an_hour_later(story, traders)
    });
}

#[test]
fn nor_to_the_plan_of_a_restore_that_was_never_made() {
    tell(4, |story, traders| {
        let plan = story.plan_a_restore();
        story.hand_out(plan);
        force_an_hour_later(story, traders)
    });
}

/// So no time comes again that the undone blocks had.
#[test]
fn a_restore_leaps_as_far_as_the_operators_clock_agrees() {
    for error_ms in [0, 9_000 * HOUR_MS] {
        tell(2, |story, _| {
            let planned = story.restore_after(24 * HOUR_MS, error_ms)?;
            story.world.run_for(5_000 * MS)?;
            story.wait_until_ready()?;
            assert!((planned..planned + 60_000).contains(&story.world.witness.newest.time));
            assert_eq!(story.status()?.stopped, error_ms > 0);
            Ok(())
        });
    }
}

/// The clocks are ahead by less than the outage, and then by more. Either way its times would have come again, had
/// `set-clock` put the venue's clock back to theirs.
#[test]
fn a_key_that_expired_in_an_outage_never_runs_after_set_clock() {
    for lead_ms in [8_000, 25_000] {
        tell(1, |story, _| {
            story.set_wall_clocks(lead_ms);
            story.set_clock()?;
            let key = Key::new(story.ask_the_time()? + 9_000, 0);
            let action = Action::Withdraw { account: AccountId(0), amount: Money(1) };
            let entry = Entry { sender: Traders::senders()[0].id, key, action };
            story.restart(21_000 * MS, lead_ms)?;
            assert_eq!(story.verdict_of(entry.clone())?, Verdict::Expired);
            story.set_wall_clocks(-10_000);
            story.set_clock()?;
            while EPOCH_MS + story.world.now_us() / MS < key.deadline() + 12_000 {
                assert_eq!(story.verdict_of(entry.clone())?, Verdict::Expired);
                story.world.run_for(1_000 * MS)?;
            }
            Ok(())
        });
    }
}

/// What was sent to a primary lies unread while it is paused, and its round trips seem that long.
#[test]
fn a_pause_of_primaries_raises_no_complaint_of_clocks_and_puts_no_stamp_ahead() {
    tell(2, |story, _| {
        let world = &mut story.world;
        for (paused, span_ms) in [(1, 5_000), (3, 5_000)].into_iter().chain([(REPLICAS, 800); 40]) {
            let end_us = world.now_us() + span_ms * MS + world.random.random_range(0..200 * MS);
            for node in &mut world.nodes[..paused] {
                node.paused_until_us = end_us + world.random.random_range(0..20 * MS);
            }
            world.run_for(end_us + 20 * MS - world.now_us())?;
            for _ in 0..400 {
                world.run_for(MS)?;
                let now_us = world.now_us();
                let statuses = world.nodes[..REPLICAS].iter_mut().filter_map(|node| node.status(now_us));
                let errors = statuses.flat_map(|it| it.metrics).filter(|it| it.name == "clock_error_seconds");
                let error_s = errors.map(|it| it.value.abs()).fold(0.0, f64::max);
                assert!(error_s < 0.5, "a primary takes the clocks to be {error_s} s apart");
                let lead_us = world.witness.latest_stamp_us.saturating_sub(EPOCH_MS * MS + now_us);
                assert!(lead_us < 50 * MS, "stamps are {lead_us} us ahead");
            }
        }
        Ok(())
    });
}

/// The operator has the venue follow its clocks forward, and then ease after them. They then step, and it is steered.
#[test]
fn every_page_by_time_is_a_plain_filter_of_all_the_rows_however_the_clocks_step() {
    tell(4, |story, _| {
        for (error_ms, is_followed) in
            [(0, false), (60_000, true), (56_000, true), (90_000, true), (88_000, false)]
        {
            story.set_wall_clocks(error_ms);
            if is_followed {
                story.set_clock()?;
                story.end_the_reopening()?;
            }
            let before = story.world.witness.fills.len();
            story.start_trading();
            story
                .world
                .run_until("ten fills", 10_000 * MS, |world| world.witness.fills.len() > before + 10)?;
            story.stop_trading();
        }
        story.world.run_for(1_000 * MS)?;
        story.check_pages(12)
    });
}

fn force_an_hour_later(story: &mut Story, traders: &mut Traders) -> Result<(), Failure> {
    story.world.run_for(2_000 * MS)?;
    let order = Vec::from_iter(ReplicaId::all());
    story.stop(&story.nodes_of(&order));
    (story.world.witness.clock_may_lead, story.world.witness.time.is_confirmed) = (true, true);
    story.force_after(HOUR_MS, &order[2..], &[])?;
    story.start(&story.nodes_of(&order[..2]));
    story.await_all_in(story.epoch())?;
    story.expect_the_wall_clocks_time()?;
    story.end_the_reopening()?;
    story.trade_by_a_gateways_time(traders)
}

fn force_with_slow_clocks(story: &mut Story, slow: usize) -> Result<(), Failure> {
    let (order, kept) = story.go_on_without_a_follower()?;
    story.stop_and_go_back_to(kept, false);
    for index in story.nodes_of(&order[1..=slow]) {
        story.world.nodes[index].clock_error_ms = -HOUR_MS;
    }
    story.force(&order[..1], &order[1..QUORUM])?;
    story.start(&story.nodes_of(&order[QUORUM..]));
    story.await_all_in(story.epoch())
}

fn restore_on_fast_clocks_and_again(story: &mut Story, a_gateway_is_late: bool) -> Result<(), Failure> {
    let (order, first) = (Vec::from_iter(ReplicaId::all()), Epoch(0).after_restore());
    let (backup, kept) = story.back_up(&order)?;
    let restore = |story: &mut Story, error_ms| {
        story.stop_and_go_back_to(kept, false);
        let plan = Plan { planned_ms: 0, ..story.plan_a_restore() };
        story.hand_out(plan);
        order.iter().for_each(|&replica| story.put_back(replica, &backup, plan));
        story.set_wall_clocks(error_ms);
        story.start(&story.nodes_of(&order));
    };
    restore(story, 180_000);
    story.await_all_in(first)?;
    restore(story, 0);
    if a_gateway_is_late {
        let gateway = [story.world.index(NodeId::Gateway(GatewayId(0)))];
        story.stop(&gateway);
        story.await_replicas(&order)?;
        story.set_wall_clocks(240_000);
        story.start(&gateway);
    }
    story.await_all_in(first.after_restore())
}

fn restart_and_reopen(story: &mut Story, traders: &mut Traders, error_ms: i64) -> Result<(), Failure> {
    story.trade_by_a_gateways_time(traders)?;
    story.restart(4_000 * MS, error_ms)?;
    story.cancel_all()?;
    let until = story.status()?.reopening_until.ok_or("no reopening follows the outage")?;
    story.world.run_until("the reopening to end", 8_000 * MS, |world| world.witness.newest.time >= until)?;
    story.trade_by_a_gateways_time(traders)
}

fn step(story: &mut Story, traders: &mut Traders) -> Result<(), Failure> {
    for error_ms in [-STEP_MS, 0] {
        story.set_wall_clocks(error_ms);
        let end_us = story.world.now_us() + SECONDS_PER_STEP * 1_000 * MS;
        while story.world.now_us() < end_us {
            story.trade_by_a_gateways_time(traders)?;
            story.world.run_for(2_000 * MS)?;
        }
        story.expect_the_wall_clocks_time()?;
    }
    Ok(())
}

impl Story<'_> {
    fn set_wall_clocks(&mut self, error_ms: i64) {
        self.world.nodes.iter_mut().for_each(|node| node.clock_error_ms = error_ms);
    }

    /// Stops every primary for a while, and starts them on clocks with this error.
    fn restart(&mut self, down_us: Micros, error_ms: i64) -> Result<(), Failure> {
        let world = &mut self.world;
        for index in 0..world.nodes.len() {
            if matches!(world.nodes[index].id, NodeId::Primary(_) | NodeId::Executor(_)) {
                world.stop(index, false);
                world.start_at(world.now_us() + down_us, index);
            }
        }
        self.set_wall_clocks(error_ms);
        self.world.run_for(down_us)?;
        self.wait_until_ready()?;
        let new = Height(self.world.witness.newest.height.0 + 1);
        self.wait_for("a new block at each gateway", |world, _| world.clients.have_seen(new))
    }

    /// For longer than a key lives. Returns the replicas with that one first, and a block that it has.
    fn go_on_without_a_follower(&mut self) -> Result<(Vec<ReplicaId>, BlockHeader), Failure> {
        let (mut order, kept) = (Vec::from_iter(ReplicaId::all()), self.world.witness.newest);
        self.world.run_for(1_000 * MS)?;
        order.rotate_left(self.world.witness.leader().index() + 1);
        self.stop(&self.nodes_of(&order[..1]));
        self.world.run_for(12_000 * MS).map(|()| (order, kept))
    }

    /// Stops every replica, before a start that may undo what followed `kept`.
    fn stop_and_go_back_to(&mut self, kept: BlockHeader, is_a_long_outage: bool) {
        self.stop(&self.nodes_of(&Vec::from_iter(ReplicaId::all())));
        self.world.witness.go_back_to(kept, self.world.scenario.layout.shards);
        (self.world.witness.clock_may_lead, self.world.witness.time.is_confirmed) = (true, is_a_long_outage);
    }

    /// Forces a start of the stopped replicas after an outage this long, by every clock.
    fn force_after(
        &mut self,
        outage_ms: i64,
        survivors: &[ReplicaId],
        lost: &[ReplicaId],
    ) -> Result<(), Failure> {
        self.set_wall_clocks(outage_ms);
        let plan = self.begin_to_force(survivors, lost);
        self.hand_out(Plan { planned_ms: plan.planned_ms.strict_add_signed(outage_ms), ..plan });
        self.await_replicas(&[survivors, lost].concat())?;
        self.wait_beats(2)
    }

    /// Restores a backup that is this old, on clocks with this error. Returns the true time.
    fn restore_after(&mut self, age_ms: i64, error_ms: i64) -> Result<u64, Failure> {
        let order = Vec::from_iter(ReplicaId::all());
        let (backup, kept) = self.back_up(&order)?;
        self.stop_and_go_back_to(kept, age_ms > 0);
        let plan = self.plan_a_restore();
        let plan = Plan { planned_ms: plan.planned_ms.strict_add_signed(age_ms), ..plan };
        self.hand_out(plan);
        order.iter().for_each(|&replica| self.put_back(replica, &backup, plan));
        self.set_wall_clocks(age_ms + error_ms);
        self.start(&self.nodes_of(&order));
        Ok(plan.planned_ms)
    }

    /// The venue has begun an epoch on clocks that are far on from `before`. They are then put right.
    fn expect_no_trace_of_the_clocks(&mut self, before: u64, traders: &mut Traders) -> Result<(), Failure> {
        self.world.run_for(5_000 * MS)?;
        self.wait_until_ready()?;
        let BlockHeader { height, time, .. } = self.world.witness.newest;
        assert!(
            height.epoch() > Epoch(0) && time < before + 60_000,
            "block {height} is {} ms on",
            time - before
        );
        assert!(self.status()?.stopped && self.complaints().len() == REPLICAS);
        self.set_wall_clocks(0);
        self.world.run_for(1_000 * MS)?;
        self.expect_the_wall_clocks_time()?;
        self.end_the_reopening()?;
        self.trade_by_a_gateways_time(traders)
    }

    fn complaints(&mut self) -> Vec<String> {
        let now_us = self.world.now_us();
        let waits = self.world.nodes.iter_mut().filter_map(|node| node.status(now_us)?.waiting_for);
        waits.filter(|it| it.starts_with(WRONG_CLOCKS)).collect()
    }

    pub(super) fn status(&mut self) -> Result<Status, Failure> {
        match self.ask(Query::Status)? {
            Answer::Status(status) => Ok(status),
            other => Err(format!("the status is {other:?}")),
        }
    }

    fn expect_the_wall_clocks_time(&mut self) -> Result<(), Failure> {
        let told = self.ask_the_time()?;
        let wall =
            (EPOCH_MS + self.world.now_us() / MS).strict_add_signed(self.world.nodes[0].clock_error_ms);
        if told.abs_diff(wall) > TOLERANCE_MS {
            return Err(format!("a gateway tells {told} where the wall clocks read {wall}"));
        }
        Ok(())
    }

    fn cancel_all(&mut self) -> Result<(), Failure> {
        let key = Key::new(self.ask_the_time()?, 7);
        self.expect(
            Traders::senders()[0].id,
            key,
            Action::CancelAll { account: None, market: None, agent: None },
        )
    }

    fn verdict_of(&mut self, entry: Entry) -> Result<Verdict, Failure> {
        let ticket = self.world.clients.submit(self.world.now_us(), entry, None, 0);
        self.wait_for("a verdict", |world, _| world.clients.is_idle())?;
        self.world.clients.intents[ticket].verdict.clone().ok_or("no verdict came".into())
    }

    fn ask_the_time(&mut self) -> Result<u64, Failure> {
        self.world.clients.ping();
        self.wait_for("a pong", |world, _| world.clients.told.is_some())?;
        Ok(self.world.clients.told.take().expect("just waited for"))
    }

    fn trade_by_a_gateways_time(&mut self, traders: &mut Traders) -> Result<(), Failure> {
        let time = self.ask_the_time()?;
        let key = Key::new(time, 0);
        let prices = Action::Prices([0, 1].map(|market| (MarketId(market), Price(1_000))).into());
        for (sender, action) in [(SenderId::ORACLE, prices), traders.harmless(Kind::Take, key)] {
            self.expect(sender, key, action)?;
        }
        Ok(())
    }

    /// Sends one copy, which must run.
    fn expect(&mut self, sender: SenderId, key: Key, action: Action) -> Result<(), Failure> {
        let ticket = self.world.clients.submit(self.world.now_us(), Entry { sender, key, action }, None, 0);
        self.wait_for("an outcome", |world, _| world.clients.intents[ticket].effect.is_some())?;
        match self.world.clients.intents[ticket].effect {
            Some(Effect::Rejected(cause)) => {
                Err(format!("sender {sender} was rejected at {}: {cause}", key.created()))
            }
            _ => Ok(()),
        }
    }
}

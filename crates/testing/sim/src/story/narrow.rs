//! `workloads/calm-then-burst.toml` on links and disks that lose packets or carry only so much.
//!
//! The rates of cost and of bytes are the real ones. To spare the simulator, a maker's message cancels twenty orders. Their
//! keys are random, so it weighs about as much as twenty cancels that have been packed.

use std::fmt::{self, Display, Formatter};
use std::ops::Range;

use rand::{Rng, SeedableRng};
use tidewater_check::history::Sender;
use tidewater_check::{Promise, Report};
use tidewater_types::action::Operation;
use tidewater_types::block::OrderRef;
use tidewater_types::client::Verdict;
use tidewater_types::{Action, Entry, GatewayId, HolderId, Key, Micros, REPLICAS, ReplicaId, SenderId};

use super::Story;
use super::recovery::{one_gateway_each, p99_us, trade};
use crate::clients::{Ticket, Traders, public_key};
use crate::network::Congestion;
use crate::outcome::Outcome;
use crate::scenario::Scenario;
use crate::world::World;
use crate::{MS, Random};

const MAKERS: Range<u32> = 11..51;
const ORDERS_PER_MESSAGE: u64 = 20;
/// These two stand for the thousands of quiet holders of a real venue.
const QUIET: [HolderId; 2] = [HolderId(3), HolderId(4)];
const QUIET_WEIGHT: u32 = 5_000;
const QUIET_PER_MS: u32 = 2;
const CALM_MS: u64 = 2_000;
/// Latency must be calm again so soon after the offers fit. It is then measured for a second.
const RECOVERY_MS: u64 = 2_000;
const MBIT: u64 = 125_000;

#[derive(Clone, Copy)]
struct Conditions {
    seed: u64,
    /// Of the packets between any two sites, and between the first two regions.
    loss_percent: f64,
    loss_between_two_regions_percent: f64,
    congestion: Congestion,
    /// For each node, each way.
    link_bytes_per_s: Option<u64>,
    /// The most by which the hosts of one replica in each region delay a packet, whatever the load.
    unsteady_us: Micros,
    /// Every host does that, and its programs and its disk also stand still for up to as long, a fifth of the time.
    are_hosts_shared: bool,
    /// TCP's windows are large as the burst begins.
    has_stale_windows: bool,
    /// A few makers send most, and so are heavy in the calm too.
    is_skewed: bool,
    /// For each replica.
    disk_bytes_per_s: Option<u64>,
    /// What the makers offer in the calm, and what they add in the burst, in cost.
    calm_per_s: u64,
    burst_per_s: u64,
    burst_ms: u64,
    /// The machines carry the burst, so the makers must not be throttled.
    is_served: bool,
    /// A third of the way through the burst the leader's replica dies, and it starts again a second later.
    leader_dies: bool,
    /// The venue has had the conditions for so much longer when its calm is measured.
    lead_in_ms: u64,
}

const CLEAN: Conditions = Conditions {
    seed: 0,
    loss_percent: 0.0,
    loss_between_two_regions_percent: 0.0,
    congestion: Congestion::Tolerant,
    link_bytes_per_s: None,
    unsteady_us: 0,
    are_hosts_shared: false,
    has_stale_windows: false,
    is_skewed: false,
    disk_bytes_per_s: None,
    calm_per_s: 80_000,
    burst_per_s: 1_500_000,
    burst_ms: 200,
    is_served: true,
    leader_dies: false,
    lead_in_ms: 0,
};

const AS_ON_REAL_KERNELS: Conditions = Conditions { has_stale_windows: true, is_skewed: true, ..CLEAN };

/// What the checker follows the committed capacity down to, where the links or disks carry less than is offered.
const CAPACITY_FLOOR: u32 = 20_000;

struct Run {
    /// Of the quiet holders' cancels: before the burst, in it, in the two seconds after it, and then.
    p99s_us: [Micros; 4],
    /// What nodes gave their links to other sites, and the most that waited on one connection.
    written_bytes: u64,
    most_queued_bytes: u64,
    /// The makers' messages that got an outcome, and those that were refused.
    served: usize,
    refused: usize,
    /// Those that got neither, of all.
    unsettled_part: f64,
    outcome: Outcome,
}

struct Market<'a, 'b> {
    world: &'b mut World<'a>,
    conditions: Conditions,
    traders: Traders,
    due: i64,
    makers: Vec<Ticket>,
    most_queued_bytes: u64,
}

impl Market<'_, '_> {
    /// Returns the quiet holders' cancels.
    fn offer(&mut self, per_s: u64, span_ms: u64) -> Vec<(Ticket, Micros)> {
        let (world, mut cancels) = (&mut *self.world, Vec::new());
        for ms in 0..span_ms {
            self.due += per_s as i64 / 1_000;
            while self.due > 0 {
                self.due -= ORDERS_PER_MESSAGE as i64;
                let (now_us, sender) = (world.now_us(), self.conditions.draw_maker(&mut world.random));
                let (key, home) =
                    (world.clients.key(now_us, 0), GatewayId((sender.0 % REPLICAS as u32) as u16));
                let order = |_| {
                    let created = key.created() - world.random.random_range(20_000..80_000);
                    OrderRef { sender, key: Key::new(created, world.random.random()) }
                };
                let action = Action::CancelMany { orders: (0..ORDERS_PER_MESSAGE).map(order).collect() };
                self.makers.push(world.clients.submit(now_us, Entry { sender, key, action }, Some(home), 0));
            }
            if self.conditions.are_hosts_shared {
                steal_time(world, self.conditions.unsteady_us);
            }
            cancels.extend(trade(world, &mut self.traders, QUIET_PER_MS, 1));
            if ms % 50 == 0 {
                let most_bytes = world.network.most_queued_bytes(world.now_us());
                self.most_queued_bytes = self.most_queued_bytes.max(most_bytes);
            }
        }
        cancels
    }
}

fn draw_scenario(seed: u64) -> (Scenario, Random) {
    let mut random = Random::seed_from_u64(seed);
    (Scenario { seed, capacity: 2_000_000, ..one_gateway_each(&mut random) }, random)
}

fn found(scenario: &Scenario, random: Random) -> Story<'_> {
    let mut story = Story::new(scenario, random);
    story.found().unwrap();
    let makers = MAKERS.map(|place| Operation::Onboard { public_key: public_key(place), weight: 1 });
    let weights = QUIET.map(|holder| Operation::SetWeight { holder, weight: QUIET_WEIGHT });
    story.operate("the makers", makers.chain(weights).collect()).unwrap();
    story.world.clients.register(MAKERS.len() as u32);
    story.wait_until_ready().unwrap();
    story
}

fn restart_the_leader(world: &mut World) {
    let leader = Some(world.witness.leader());
    for index in 0..world.nodes.len() {
        if world.nodes[index].id.replica() == leader {
            world.stop(index, false);
            world.start_at(world.now_us() + 1_000 * MS, index);
        }
    }
}

/// Called in each millisecond.
fn steal_time(world: &mut World, most_us: Micros) {
    let now_us = world.now_us();
    for replica in ReplicaId::all() {
        for is_disk in [false, true] {
            if !world.random.random_ratio(2 * MS as u32, 5 * most_us as u32) {
                continue;
            }
            let span_us = world.random.random_range(0..=most_us);
            for node in world.nodes.iter_mut().filter(|node| node.id.replica() == Some(replica)) {
                if is_disk {
                    node.slow_disk = (span_us, now_us + 2 * MS);
                } else {
                    node.paused_until_us = node.paused_until_us.max(now_us + span_us);
                }
            }
        }
    }
}

impl Conditions {
    fn draw_maker(self, random: &mut Random) -> SenderId {
        SenderId(match self.is_skewed {
            // The first sends a sixth, as in the workload.
            true => MAKERS.start + (MAKERS.len() as f64 * random.random::<f64>().powi(2)) as u32,
            false => random.random_range(MAKERS),
        })
    }

    fn impose(self, world: &mut World, until_us: Micros) {
        let regions = world.scenario.layout.regions;
        let regions = Vec::from_iter(world.nodes.iter().map(|node| regions[node.site.index()]));
        world.network.congestion = self.congestion;
        for from in 0..regions.len() {
            for to in 0..regions.len() {
                let is_between = regions[from] + regions[to] == 1;
                let percent =
                    self.loss_percent + if is_between { self.loss_between_two_regions_percent } else { 0.0 };
                if percent > 0.0 {
                    world.network.set_loss(from, to, percent / 100.0, until_us);
                }
            }
            self.link_bytes_per_s.inspect(|&per_s| world.network.cap(from, per_s, until_us));
            if self.unsteady_us > 0
                && (self.are_hosts_shared || world.nodes[from].site.index().is_multiple_of(3))
            {
                world.network.unsteady(from, self.unsteady_us, until_us);
            }
        }
        if let Some(per_s) = self.disk_bytes_per_s {
            world.volumes.iter_mut().for_each(|volume| volume.cap(per_s, until_us));
        }
    }

    /// Whatever happens to its service, the venue must stay safe, and trade again once the conditions have ended.
    fn play(self) -> Run {
        let (scenario, random) = draw_scenario(self.seed);
        let mut story = found(&scenario, random);

        let world = &mut story.world;
        let (start_us, written_bytes) = (world.now_us(), world.network.written_between_sites_bytes);
        self.impose(world, start_us + (self.lead_in_ms + CALM_MS + self.burst_ms + RECOVERY_MS + 1_500) * MS);
        story.measured.start = start_us;
        let traders = Traders::new(0, &scenario, &mut world.random);
        let mut market =
            Market { world, conditions: self, traders, due: 0, makers: Vec::new(), most_queued_bytes: 0 };
        // Connections open their windows.
        market.offer(self.calm_per_s, 500 + self.lead_in_ms);
        let calm = market.offer(self.calm_per_s, CALM_MS - 700);
        market.offer(self.calm_per_s, 200);
        if self.has_stale_windows {
            market.world.network.open_windows();
        }
        let first_ms = if self.leader_dies { self.burst_ms / 3 } else { self.burst_ms };
        let mut burst = market.offer(self.calm_per_s + self.burst_per_s, first_ms);
        if self.leader_dies {
            restart_the_leader(market.world);
        }
        burst.extend(market.offer(self.calm_per_s + self.burst_per_s, self.burst_ms - first_ms));
        let cancels =
            [calm, burst, market.offer(self.calm_per_s, RECOVERY_MS), market.offer(self.calm_per_s, 1_000)];
        market.offer(self.calm_per_s, 500);
        let Market { makers, most_queued_bytes, .. } = market;
        let written_bytes = story.world.network.written_between_sites_bytes - written_bytes;
        story.stop_trading();
        let failure = story.demand_progress().and_then(|()| story.close_books()).err();

        let p99s_us = cancels.map(|it| p99_us(&story.world, &it));
        let verdicts = || makers.iter().map(|&ticket| &story.world.clients.intents[ticket].verdict);
        let served = verdicts().filter(|it| matches!(it, Some(Verdict::Outcome { .. }))).count();
        let refused = verdicts().filter(|it| matches!(it, Some(Verdict::Refused(_)))).count();
        let (mut facts, group) = (story.facts(), Some((!self.is_served).into()));
        facts.senders.extend(MAKERS.map(|id| Sender { id: SenderId(id), holder: HolderId(id), group }));
        facts.weights.extend(QUIET.map(|holder| (holder, QUIET_WEIGHT)));
        facts.capacity_floor = (!self.is_served).then_some(CAPACITY_FLOOR);
        let has_recovered = failure.is_none();
        let outcome = story.judge_by(facts, failure);
        assert!(has_recovered && outcome.report.as_ref().is_some_and(Report::is_safe), "{outcome}");
        let unsettled_part = 1.0 - (served + refused) as f64 / makers.len() as f64;
        let run = Run { p99s_us, written_bytes, most_queued_bytes, served, refused, unsettled_part, outcome };
        println!("{run}");
        run
    }

    /// The same load on perfect links and disks.
    fn clean(self) -> Run {
        Self {
            seed: self.seed,
            calm_per_s: self.calm_per_s,
            burst_per_s: self.burst_per_s,
            burst_ms: self.burst_ms,
            lead_in_ms: self.lead_in_ms,
            is_served: self.is_served,
            ..CLEAN
        }
        .play()
    }

    /// Every promise holds, and quiet cancels take at most so many times as long: in the calm, and in the burst.
    fn assert_hardly_felt(self, times: [f64; 2]) {
        let (run, clean) = (self.play(), self.clean());
        assert!(run.outcome.failure.is_none(), "promises broke: {}", run.outcome);
        let is_quick = |phase: usize| run.p99s_us[phase] as f64 <= times[phase] * clean.p99s_us[phase] as f64;
        assert!(is_quick(0) && is_quick(1), "quiet cancels were slow");
    }

    /// The venue carries less than is offered, and only the makers pay for that.
    fn assert_no_collapse(self) {
        let conditions = Self { is_served: false, ..self };
        let run = conditions.play();
        assert_eq!(
            run.report().violations[&Promise::WronglyThrottled],
            0,
            "it collapsed: shares were refused"
        );
        assert!(run.p99s_us.iter().all(|&it| it < 250 * MS), "it collapsed: quiet cancels were slow");
        assert!(2 * run.p99s_us[3] <= 3 * run.p99s_us[0], "it collapsed: it was not calm again");
        assert!(
            2 * run.written_bytes <= 3 * conditions.clean().written_bytes,
            "it collapsed: the traffic grew"
        );
    }
}

impl Run {
    fn report(&self) -> &Report {
        self.outcome.report.as_ref().expect("it was judged")
    }
}

impl Display for Run {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (report, [written_mb, queued_mb]) =
            (self.report(), [self.written_bytes, self.most_queued_bytes].map(|it| it as f64 / 1e6));
        writeln!(
            f,
            "quiet cancels' p99 in ms (calm, burst, next 2 s, then): {:?}",
            self.p99s_us.map(|it| (it / MS).min(99_999))
        )?;
        writeln!(f, "  {written_mb:.0} MB between sites, at most {queued_mb:.1} queued on one connection")?;
        writeln!(
            f,
            "  makers: {} served, {} refused; {}",
            self.served,
            self.refused,
            report.cause.as_deref().unwrap_or("no promise broke")
        )?;
        let mut capacities =
            Vec::from_iter(report.timeline.iter().map(|it| (it.start_s, it.capacity / 1_000)));
        capacities.dedup_by_key(|(_, thousands)| *thousands);
        write!(f, "  capacity in thousands:")?;
        capacities.iter().try_for_each(|(at_s, thousands)| write!(f, " {thousands} at {at_s:.1} s,"))
    }
}

#[test]
fn clean_links_serve_the_burst() {
    let run = CLEAN.play();
    assert!(run.outcome.failure.is_none(), "{}", run.outcome);
}

#[test]
fn a_loss_of_one_packet_in_a_thousand_is_hardly_felt() {
    Conditions { loss_percent: 0.1, ..CLEAN }.assert_hardly_felt([1.5, 1.5]);
}

#[test]
fn a_loss_of_five_percent_between_two_regions_is_hardly_felt() {
    Conditions { loss_between_two_regions_percent: 5.0, ..CLEAN }.assert_hardly_felt([1.5, 1.5]);
}

#[test]
fn a_loss_of_one_percent_is_hardly_felt() {
    Conditions { loss_percent: 1.0, ..CLEAN }.assert_hardly_felt([1.5, 2.5]);
}

#[test]
fn delays_that_no_queue_causes_hold_no_burst_back() {
    let run = Conditions { unsteady_us: 25 * MS, ..CLEAN }.play();
    assert!(run.outcome.failure.is_none(), "{}", run.outcome);
}

/// Any of the three kinds of delay could be taken for a queue: of packets, of programs and of syncs.
#[test]
fn hosts_that_others_share_hold_no_burst_back() {
    let run = Conditions { unsteady_us: 25 * MS, are_hosts_shared: true, ..AS_ON_REAL_KERNELS }.play();
    assert!(run.outcome.failure.is_none(), "{}", run.outcome);
}

#[test]
fn a_burst_overfills_no_port_of_100_mbit_though_tcp_would_let_it() {
    let run =
        Conditions { link_bytes_per_s: Some(100 * MBIT), is_served: false, ..AS_ON_REAL_KERNELS }.play();
    assert!(run.outcome.failure.is_none(), "{}", run.outcome);
    assert!(run.p99s_us.iter().all(|&it| it < 60 * MS), "quiet cancels were slow");
}

/// The first figure of the capacity comes some time before the makers' first throttle.
#[test]
fn a_flood_does_not_go_round_the_heavy_queue_before_it_is_throttled() {
    let capped = Conditions { link_bytes_per_s: Some(100 * MBIT), is_served: false, ..AS_ON_REAL_KERNELS };
    let run = Conditions { burst_ms: 600, ..capped }.play();
    assert!(run.p99s_us.iter().all(|&it| it < 150 * MS), "quiet cancels were slow");
}

#[test]
fn a_loss_of_one_percent_with_reno_is_no_collapse() {
    Conditions { loss_percent: 1.0, congestion: Congestion::Reno, ..CLEAN }.assert_no_collapse();
}

#[test]
fn a_loss_of_five_percent_is_no_collapse() {
    Conditions { loss_percent: 5.0, ..CLEAN }.assert_no_collapse();
}

#[test]
fn links_of_100_mbit_are_no_collapse() {
    Conditions { link_bytes_per_s: Some(100 * MBIT), ..CLEAN }.assert_no_collapse();
}

#[test]
fn packets_that_a_full_link_drops_bring_no_copies() {
    let capped = Conditions { link_bytes_per_s: Some(100 * MBIT), is_served: false, ..CLEAN };
    // The usual burst is slowed before it fills the link's buffer.
    let coverage = Conditions { burst_per_s: 4_000_000, burst_ms: 100, ..capped }.play().outcome.coverage.0;
    assert!(coverage["packets lost"] > 0);
    assert_eq!(coverage.get("bytes copied").copied().unwrap_or(0), 0);
}

#[test]
fn a_lasting_flood_on_links_of_100_mbit_is_no_collapse() {
    Conditions { link_bytes_per_s: Some(100 * MBIT), burst_ms: 3_000, ..CLEAN }.assert_no_collapse();
}

#[test]
fn a_venue_on_links_of_10_mbit_carries_a_burst_once_it_has_slowed_its_pace() {
    let narrow = Conditions { link_bytes_per_s: Some(10 * MBIT), lead_in_ms: 2_000, ..CLEAN };
    Conditions { calm_per_s: 2_000, burst_per_s: 24_000, ..narrow }.assert_no_collapse();
}

#[test]
fn ten_times_what_links_of_40_mbit_carry_costs_only_refusals() {
    let narrow = Conditions { link_bytes_per_s: Some(40 * MBIT), is_served: false, ..CLEAN };
    let run = Conditions { calm_per_s: 20_000, burst_per_s: 2_400_000, burst_ms: 4_000, ..narrow }.play();
    assert!(run.unsettled_part < 0.01, "{} of the makers' messages are in doubt", run.unsettled_part);
    assert!(run.p99s_us.iter().all(|&it| it < 250 * MS), "quiet cancels were slow");
    assert!(2 * run.p99s_us[3] <= 3 * run.p99s_us[0], "it was not calm again");
}

/// The links narrow only half a second before the calm is measured, and the venue needs longer to find its pace
/// (`journal/overload.md`).
#[test]
#[should_panic(expected = "it collapsed")]
fn known_issue_links_of_10_mbit_are_no_collapse() {
    Conditions { link_bytes_per_s: Some(10 * MBIT), calm_per_s: 2_000, burst_per_s: 24_000, ..CLEAN }
        .assert_no_collapse();
}

#[test]
fn a_lasting_flood_with_reno_is_no_collapse() {
    Conditions { loss_percent: 1.0, congestion: Congestion::Reno, burst_ms: 3_000, ..CLEAN }
        .assert_no_collapse();
}

#[test]
fn a_lasting_flood_on_links_of_100_mbit_in_which_the_leader_dies_is_no_collapse() {
    Conditions { link_bytes_per_s: Some(100 * MBIT), burst_ms: 3_000, leader_dies: true, ..CLEAN }
        .assert_no_collapse();
}

/// Two workers keep long heavy queues, which must not send their gateways to far workers.
#[test]
fn a_lasting_flood_with_reno_in_which_the_leader_dies_is_no_collapse() {
    Conditions {
        loss_percent: 1.0,
        congestion: Congestion::Reno,
        burst_ms: 3_000,
        leader_dies: true,
        ..CLEAN
    }
    .assert_no_collapse();
}

#[test]
fn slow_disks_are_no_collapse() {
    Conditions { disk_bytes_per_s: Some(30_000_000), ..CLEAN }.assert_no_collapse();
}

/// The archive begins to write while the logs have the whole disk. What is on its way then takes twice as long.
#[test]
fn the_archives_first_write_in_a_flood_on_slow_disks_is_no_collapse() {
    Conditions { seed: 1, disk_bytes_per_s: Some(30_000_000), burst_ms: 3_000, ..CLEAN }.assert_no_collapse();
}

#[test]
fn a_lasting_flood_on_slow_disks_is_no_collapse() {
    Conditions { disk_bytes_per_s: Some(30_000_000), burst_ms: 3_000, ..CLEAN }.assert_no_collapse();
}

/// More seeds of the floods, whose figures vary the most from seed to seed.
macro_rules! more_seeds {
    ($($name:ident: $conditions:expr, $seed:literal;)*) => {$(
        #[test]
        fn $name() {
            Conditions { seed: $seed, ..$conditions }.assert_no_collapse();
        }
    )*};
}

const FLOOD: Conditions = Conditions { burst_ms: 3_000, ..CLEAN };
const ON_SLOW_DISKS: Conditions = Conditions { disk_bytes_per_s: Some(30_000_000), ..FLOOD };
const WITH_RENO: Conditions = Conditions { loss_percent: 1.0, congestion: Congestion::Reno, ..FLOOD };
const ON_100_MBIT: Conditions = Conditions { link_bytes_per_s: Some(100 * MBIT), ..FLOOD };
const WITH_A_DEATH: Conditions = Conditions { leader_dies: true, ..ON_100_MBIT };

more_seeds! {
    a_lasting_flood_on_slow_disks_with_seed_2: ON_SLOW_DISKS, 2;
    a_lasting_flood_on_slow_disks_with_seed_3: ON_SLOW_DISKS, 3;
    a_lasting_flood_on_slow_disks_with_seed_4: ON_SLOW_DISKS, 4;
    a_lasting_flood_with_reno_with_seed_1: WITH_RENO, 1;
    a_lasting_flood_with_reno_with_seed_2: WITH_RENO, 2;
    a_lasting_flood_with_reno_with_seed_3: WITH_RENO, 3;
    a_lasting_flood_with_reno_with_seed_4: WITH_RENO, 4;
    a_lasting_flood_with_reno_with_seed_5: WITH_RENO, 5;
    a_lasting_flood_on_links_of_100_mbit_with_seed_1: ON_100_MBIT, 1;
    a_lasting_flood_on_links_of_100_mbit_with_seed_2: ON_100_MBIT, 2;
    a_lasting_flood_on_links_of_100_mbit_in_which_the_leader_dies_with_seed_1: WITH_A_DEATH, 1;
    a_lasting_flood_on_links_of_100_mbit_in_which_the_leader_dies_with_seed_2: WITH_A_DEATH, 2;
}

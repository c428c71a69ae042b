//! The course of one run: found a venue, trade through the faults, heal, demand progress, and check.

#[cfg(test)]
mod clocks;
#[cfg(test)]
mod disasters;
#[cfg(test)]
mod disk_faults;
#[cfg(test)]
mod draining;
#[cfg(test)]
mod early_orders;
#[cfg(test)]
mod empty_replicas;
pub mod forced_starts;
#[cfg(test)]
mod gaps;
pub mod histories;
#[cfg(test)]
mod hung_disks;
#[cfg(test)]
mod last_four;
#[cfg(test)]
mod leader_region;
pub mod many_gateways;
#[cfg(test)]
mod moves;
#[cfg(test)]
mod narrow;
mod pages;
mod plans;
#[cfg(test)]
mod recovery;
#[cfg(test)]
mod retry_storms;
#[cfg(test)]
mod short_shard;
#[cfg(test)]
mod stages;
#[cfg(test)]
mod starved;
mod stored;
#[cfg(test)]
mod tenfold;
pub mod timings;
#[cfg(test)]
mod upgrade;

use std::ops::Range;

use rand::{Rng, SeedableRng};
use tidewater_check::history::{Facts, Fault, Gateway};
use tidewater_check::{History, Promise, Report};
use tidewater_config::Topology;
use tidewater_gateway::limits::CURSOR_EVERY_BLOCKS;
use tidewater_policy::planted::refuse_at_random;
use tidewater_types::action::Operation;
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::risk::Control;
use tidewater_types::venue::Policy;
use tidewater_types::{Action, Effect, Epoch, GatewayId, Height, Micros, REPLICAS, ReplicaId, SenderId};

use crate::clients::Traders;
use crate::nemesis::{Ambush, Nemesis};
use crate::outcome::Outcome;
use crate::probes::Probes;
use crate::scenario::{Profile, Scenario, Upgrade, pick};
use crate::world::{Failure, World};
use crate::{MS, Random};

/// A healed venue gets this many beats for each thing that is demanded of it.
const PATIENCE_BEATS: u64 = 40;
/// In a third of the storms, ambushes and sieges the engine refuses one attempt in so many, whoever sent it.
const REFUSE_ONE_IN: u64 = 4;

struct Story<'a> {
    world: World<'a>,
    nemesis: Nemesis,
    measured: Range<Micros>,
    faults: Vec<Fault>,
    /// The last epoch that the operator's folder has chosen.
    planned: Epoch,
}

/// Runs one seed on this thread.
pub fn run(seed: u64) -> Outcome {
    run_changed(seed, |_| ())
}

/// Runs a seed as it was before seeds drew a region for the leader.
pub fn run_with_no_preferred_region(seed: u64) -> Outcome {
    run_changed(seed, |scenario| scenario.leader_regions.fill(None))
}

fn run_changed(seed: u64, change: fn(&mut Scenario)) -> Outcome {
    let profile = Profile::of(seed);
    // No service is promised to a holder that is refused, and the checker would not know that these are.
    refuse_at_random(if seed % 3 == 1 && !profile.judges_service() { REFUSE_ONE_IN } else { 0 });
    let (mut scenario, random) = draw_all(seed, profile, None);
    change(&mut scenario);
    let outcome = tell_with((scenario, random), None, (3..6).contains(&(seed % 7)));
    refuse_at_random(0);
    outcome
}

/// Runs a seed that judges service, with the random refusals that [`run`] spares it.
pub fn run_with_refusals(seed: u64) -> Outcome {
    refuse_at_random(REFUSE_ONE_IN);
    let outcome = tell(seed, Profile::of(seed), None);
    refuse_at_random(0);
    outcome
}

/// Runs a seed that judges service, with the loss of packets that [`run`] spares it.
pub fn run_with_usual_loss(seed: u64) -> Outcome {
    let (mut scenario, random) = draw_all(seed, Profile::of(seed), None);
    scenario.has_usual_loss = true;
    let mut story = Story::new(&scenario, random);
    let failure = story.play(None).err();
    story.judge(failure)
}

/// What a seed draws, in one line, without running it.
pub fn describe(seed: u64) -> String {
    draw(seed, Profile::of(seed)).0.to_string()
}

/// Runs this ambush and no other. The seed decides the rest.
pub fn run_ambush(ambush: Ambush, seed: u64) -> Outcome {
    tell(seed, profile_of(ambush), Some(ambush))
}

/// The same while clients read their accounts, as they do in three seeds of seven.
pub fn run_ambush_with_readers(ambush: Ambush, seed: u64) -> Outcome {
    tell_with(draw_all(seed, profile_of(ambush), Some(ambush)), Some(ambush), true)
}

fn profile_of(ambush: Ambush) -> Profile {
    match ambush {
        Ambush::ChangeShards => Profile::Calm,
        Ambush::HearLate | Ambush::LagAHome | Ambush::RestartEverything => Profile::Mild,
        Ambush::SlowTheDisks | Ambush::SlowTheDisksAndKill | Ambush::SlowTheLinks => Profile::Sick,
        _ => Profile::Ambush,
    }
}

/// Restarts everything on `global`.
pub fn restart_between_continents(seed: u64) -> Outcome {
    let (mut scenario, random) = draw(seed, Profile::Mild);
    scenario.set_topology(Topology::Global);
    let mut story = Story::new(&scenario, random);
    let failure = story.play(Some(Ambush::RestartEverything)).err();
    story.judge(failure)
}

/// Changes the number of workers during an overload on `global`, which few seeds draw.
pub fn change_shards_in_an_overload_between_continents(seed: u64) -> Outcome {
    let (mut scenario, random) = draw(seed, Profile::Overload);
    scenario.set_topology(Topology::Global);
    scenario.let_shards_change();
    let mut story = Story::new(&scenario, random);
    let failure = story.play(None).err();
    story.judge(failure)
}

fn draw(seed: u64, profile: Profile) -> (Scenario, Random) {
    let mut random = Random::seed_from_u64(seed);
    (Scenario::draw(seed, profile, &mut random).with_feeds(), random)
}

fn tell(seed: u64, profile: Profile, ambush: Option<Ambush>) -> Outcome {
    tell_with(draw_all(seed, profile, ambush), ambush, false)
}

fn tell_with((scenario, random): (Scenario, Random), ambush: Option<Ambush>, has_readers: bool) -> Outcome {
    let mut story = Story::new(&scenario, random);
    story.world.clients.readers.is_on = has_readers;
    let failure = story.play(ambush).err();
    story.judge(failure)
}

fn draw_all(seed: u64, profile: Profile, ambush: Option<Ambush>) -> (Scenario, Random) {
    let (mut scenario, random) = draw(seed, profile);
    // A hole does most harm where no snapshot comes after it, and the workers that are down leave no replica whole.
    if matches!(ambush, Some(Ambush::HoleALogWithARegionDown | Ambush::HoleALogWithWorkersDown)) {
        (scenario.layout.shards, scenario.retention.snapshot_every_ms) = (2, 20_000);
    }
    // A snapshot would stand in for the batches that one replica must lack, and its promise would elect the candidate.
    if ambush == Some(Ambush::LeaveACandidateBehind) && !seed.is_multiple_of(4) {
        scenario.retention.snapshot_every_ms = 20_000;
    }
    // A commit rests on certificates alone only where batches wait for them.
    scenario.is_strict |= ambush == Some(Ambush::LoseAMinorityThatRanAhead) && seed.is_multiple_of(3);
    let draws_a_change =
        ambush.is_none() && matches!(profile, Profile::Storm | Profile::Calm) && seed % 4 == 3
            || profile == Profile::Overload && seed % 200 == 50;
    if draws_a_change || ambush == Some(Ambush::ChangeShards) {
        scenario.let_shards_change();
    }
    if ambush == Some(Ambush::KillThroughoutAnUpgrade) {
        scenario.upgrade = Some(Upgrade::Planned);
    } else if ambush.is_none() && (seed + seed / 50) % 5 == 2 {
        scenario.upgrade = Some(if profile == Profile::Storm { Upgrade::Planned } else { Upgrade::Rolled });
    }
    if ambush.is_none() && (seed + seed / 50) % 4 == 1 {
        scenario.add_a_store();
    }
    if ambush.is_none() {
        scenario.spare_cores_ms = [0, 0, 0, 0, 500, 1_000][(seed + seed / 50) as usize / 3 % 6];
    }
    if ambush.is_none() && (seed + seed / 50) % 9 == 4 {
        scenario.prefer_a_region();
    }
    scenario.has_narrows = ambush.is_none() && (seed + seed / 50) % 3 == 1;
    scenario.has_usual_loss = ambush.is_none() && (seed + seed / 50) % 7 < 2 && !profile.judges_service();
    (scenario, random)
}

impl<'a> Story<'a> {
    fn new(scenario: &'a Scenario, random: Random) -> Self {
        let world = World::new(scenario, random);
        Self { nemesis: Nemesis::new(&world), world, measured: 0..1, faults: Vec::new(), planned: Epoch(0) }
    }

    fn play(&mut self, ambush: Option<Ambush>) -> Result<(), Failure> {
        self.found()?;
        self.trade(ambush)?;
        self.demand_progress()?;
        if ambush.is_none() {
            self.ambush_again()?;
        }
        self.finish_upgrade()?;
        self.settle_old_keys()?;
        self.close_books()?;
        self.check_stored_past()
    }

    fn wait_for(
        &mut self,
        what: &str,
        mut done: impl FnMut(&mut World, &mut Nemesis) -> bool,
    ) -> Result<(), Failure> {
        let limit_us = self.deadline_us() - self.world.now_us();
        self.world.run_until(what, limit_us, |world| done(world, &mut self.nemesis))
    }

    /// When the patience for something that is demanded now runs out.
    fn deadline_us(&self) -> Micros {
        self.world.now_us() + PATIENCE_BEATS * self.world.scenario.beat_us()
    }

    /// Sends each action until it has succeeded.
    fn execute(
        &mut self,
        what: &str,
        deadline_us: Micros,
        actions: impl IntoIterator<Item = (SenderId, Action, Option<GatewayId>)>,
    ) -> Result<(), Failure> {
        let (now_us, clients) = (self.world.now_us(), &mut self.world.clients);
        let tickets: Vec<_> = actions
            .into_iter()
            .map(|(sender, action, through)| clients.insist(now_us, sender, action, through))
            .collect();
        self.world.run_until(what, deadline_us.saturating_sub(now_us), |world| {
            tickets.iter().all(|&ticket| world.clients.intents[ticket].effect.is_some())
        })?;
        let mut intents = tickets.iter().map(|&ticket| &self.world.clients.intents[ticket]);
        match intents.find(|intent| matches!(intent.effect, Some(Effect::Rejected(_)))) {
            Some(intent) => Err(format!("{:?} got {:?}", intent.entry.action, intent.effect)),
            None => Ok(()),
        }
    }

    fn operate(&mut self, what: &str, operations: Vec<Operation>) -> Result<(), Failure> {
        let action =
            |operation| (SenderId::OPERATOR, Action::Operate(Box::new(operation)), Some(GatewayId(0)));
        self.execute(what, self.deadline_us(), operations.into_iter().map(action))
    }

    fn wait_until_ready(&mut self) -> Result<(), Failure> {
        self.wait_for("every node to be ready", |world, nemesis| {
            nemesis.vouch_for_the_destroyed(world);
            let now_us = world.now_us();
            nemesis.tend_shards(world)
                && world.nodes.iter_mut().all(|node| nemesis.has_destroyed(node.id) || node.is_ready(now_us))
        })?;
        self.wait_for("every request to be answered", |world, _| world.clients.is_idle())
    }

    fn found(&mut self) -> Result<(), Failure> {
        let (scenario, world) = (self.world.scenario, &mut self.world);
        for index in 0..world.nodes.len() {
            let at_us = world.random.random_range(0..10 * MS);
            world.start_at(at_us, index);
        }
        world.run_for(10 * MS)?;
        if scenario.profile == Profile::Storm && world.random.random_ratio(1, 12) {
            self.nemesis.storm(world, 2)?;
        }
        self.wait_until_ready()?;
        self.nemesis.take_stock(&mut self.world);
        self.operate("the first senders and markets", Traders::founding(scenario))?;
        self.operate("the first accounts", Traders::funding())?;
        self.world.clients.register(Traders::SENDERS);
        for operation in Traders::more_oracles(scenario) {
            self.operate("another oracle", vec![operation])?;
            self.world.clients.register(1);
        }
        for key in crate::clients::operators::keys(scenario) {
            self.operate("a named operator key", vec![key.clone().into()])?;
            self.world.clients.log_in(vec![key.public_key]);
        }
        self.wait_for("the senders to log in", |world, _| world.clients.is_idle())?;
        let now_us = self.world.now_us();
        Traders::grants()
            .for_each(|(owner, grant)| _ = self.world.clients.insist(now_us, owner, grant, None));
        Ok(())
    }

    fn trade(&mut self, ambush: Option<Ambush>) -> Result<(), Failure> {
        let (start_us, world) = (self.world.now_us(), &mut self.world);
        world.note("trading");
        if world.scenario.has_usual_loss {
            Nemesis::lose_some_packets(world);
        }
        world.clients.traders = Some(Traders::new(start_us, world.scenario, &mut world.random));
        self.measured = start_us..start_us + 1;
        if let Some(ambush) = ambush {
            self.faults = self.nemesis.ambush(world, ambush)?;
        } else {
            self.strike()?;
        }
        self.stop_trading();
        Ok(())
    }

    fn strike(&mut self) -> Result<(), Failure> {
        let world = &mut self.world;
        self.nemesis.begin_to_upgrade(world)?;
        match world.scenario.profile {
            Profile::Calm if world.scenario.first_shards.is_some() => {
                self.nemesis.change_shards_and_serve(world)?
            }
            Profile::Calm => world.run_for(1500 * MS)?,
            Profile::Overload => {
                if world.scenario.first_shards.is_some() {
                    self.nemesis.change_shards_and_serve(world)?;
                }
                world.run_for(4400 * MS)?
            }
            Profile::Mild => {
                self.faults.push(self.nemesis.mild(world)?);
                self.faults.extend(self.nemesis.strike_workers(world)?);
                if world.random.random() {
                    self.faults.push(self.nemesis.lag_a_home(world)?);
                }
            }
            Profile::Storm => {
                if world.scenario.first_shards.is_some() {
                    self.nemesis.begin_to_change_shards(world)?;
                }
                let beats = world.random.random_range(3..12);
                self.nemesis.storm(world, beats)?;
            }
            Profile::Ambush => {
                let ambush = pick(&mut world.random, Ambush::FIRST);
                self.nemesis.ambush(world, ambush)?;
            }
            Profile::Sick => self.faults = self.nemesis.sicken(world)?,
            Profile::Siege => self.nemesis.besiege(world)?,
        }
        Ok(())
    }

    fn start_trading(&mut self) {
        let world = &mut self.world;
        world.clients.traders = Some(Traders::new(world.now_us(), world.scenario, &mut world.random));
    }

    fn stop_trading(&mut self) {
        self.measured.end = self.world.now_us();
        self.world.clients.traders = None;
        self.world.clients.stop_retrying();
        self.world.note("healed");
    }

    /// Some ambushes are followed by one on the cold start. It comes after the first has been judged, so
    /// that its restarts hide nothing.
    fn ambush_again(&mut self) -> Result<(), Failure> {
        let world = &mut self.world;
        let whole =
            world.scenario.profile == Profile::Ambush && self.nemesis.take_stock(world).len() == REPLICAS;
        if !whole || !world.random.random_ratio(1, 3) {
            return Ok(());
        }
        world.note("trading again");
        self.start_trading();
        let ambush = pick(&mut self.world.random, Ambush::SECOND);
        self.nemesis.ambush(&mut self.world, ambush)?;
        self.stop_trading();
        self.demand_progress()
    }

    /// It comes after the faults have been judged, so that its restarts hide nothing.
    fn finish_upgrade(&mut self) -> Result<(), Failure> {
        if self.world.scenario.upgrade.is_none() {
            return Ok(());
        }
        self.nemesis.finish_upgrade(&mut self.world)?;
        self.demand_progress()
    }

    /// Every node must catch up, and every gateway must trade on every shard.
    fn demand_progress(&mut self) -> Result<(), Failure> {
        self.wait_until_ready()?;
        self.world.note("ready");
        // The venue's clock may have leapt, and a key made from the time before would never run. The wait
        // for a block comes out of the probes' own time.
        let (deadline_us, new) = (self.deadline_us(), Height(self.world.witness.newest.height.0 + 1));
        self.wait_for("a new block at each gateway", |world, _| world.clients.have_seen(new))?;
        let (limit_us, probes) =
            (deadline_us.saturating_sub(self.world.now_us()), Probes::send(&mut self.world, &[]));
        self.world
            .run_until("a new message through each gateway", limit_us, |world| probes.are_answered(world))?;
        probes.verdict(&mut self.world)?;
        // A feed with no news moves its cursor only now and then, but one that starts speaks at once.
        let quiet = Height(new.0.saturating_sub(2 * CURSOR_EVERY_BLOCKS));
        self.wait_for("every feed to catch up", |world, _| world.clients.are_fed(quiet))?;
        self.world.clients.renew_subscribers();
        self.wait_for("every feed to start afresh", |world, _| world.clients.are_fed(new))
    }

    /// Moves every clock past every key's deadline. Then keys are looked up, and some sent again.
    fn settle_old_keys(&mut self) -> Result<(), Failure> {
        let world = &mut self.world;
        world.note("every clock leaps past the keys' deadlines, and the operator has the venue follow");
        let leap_ms = KEY_LIFETIME_MS + world.random.random_range(0..5000);
        world.witness.clock_may_lead = true;
        world.nodes.iter_mut().for_each(|node| node.clock_error_ms += leap_ms as i64);
        self.set_clock()?;
        let world = &mut self.world;
        let (now_us, intents) = (world.now_us(), world.clients.intents.len());
        for _ in 0..intents.min(150) {
            let ticket = world.random.random_range(0..intents);
            if world.random.random() {
                world.clients.look_up(ticket)
            } else {
                world.clients.send(now_us, ticket)
            }
        }
        self.wait_for("every request about an old key to be answered", |world, _| world.clients.is_idle())
    }

    /// Has the venue follow the wall clocks, and waits until the clients have its new time.
    fn set_clock(&mut self) -> Result<(), Failure> {
        // An operator acts on the complaint, which comes once the replicas have told each other their clocks.
        self.world.run_for(self.world.scenario.beat_us() / 2)?;
        // An earlier command may still have held, and moved the clock.
        let new = Height(self.world.witness.newest.height.0 + 1);
        self.wait_for("a new block at each gateway", |world, _| world.clients.have_seen(new))?;
        self.world.witness.time.is_confirmed = true;
        self.operate("the clock to be set", vec![Operation::Control(Control::SetClock)])?;
        self.world.run_for(self.world.scenario.beat_us() / 2)?;
        // An expiry counts against the venue unless the client had seen a block from after the leap.
        let leapt = Height(self.world.witness.newest.height.0 + 1);
        self.wait_for("a block after the leap", |world, _| world.clients.have_seen(leapt))
    }

    fn end_the_reopening(&mut self) -> Result<(), Failure> {
        self.operate("the end of the reopening", vec![Operation::Control(Control::Reopen { in_ms: 0 })])
    }

    /// Takes an audit, and waits until every executor has run all that the clients were told of.
    fn close_books(&mut self) -> Result<(), Failure> {
        // Nobody is liquidated during a reopening, and the audit must find no negative equity.
        self.end_the_reopening()?;
        let drained = Height(self.world.clients.highest.0 + 2);
        self.wait_for("the liquidations", |world, _| world.clients.have_seen(drained))?;
        self.world.clients.audited = None;
        self.wait_for("an audit", |world, _| {
            if world.clients.audited.is_none() && world.clients.is_idle() {
                world.clients.audit();
            }
            world.clients.audited.is_some()
        })?;
        self.wait_for("a certificate for every batch", |world, _| world.witness.proofs.is_drained())?;
        // A message that was only acknowledged runs in the block that was open, or soon after.
        let last = self.world.clients.highest.max(self.world.witness.newest.height).0 + 2;
        self.wait_for("every executor to reach the last block", |world, nemesis| {
            let mut heights = world.witness.heights.iter().filter(|&(&node, _)| !nemesis.has_destroyed(node));
            heights.all(|(_, height)| height.0 >= last) && world.witness.newest.height.0 >= last
        })
    }

    fn judge(self, failure: Option<Failure>) -> Outcome {
        let facts = self.facts();
        self.judge_by(facts, failure)
    }

    fn judge_by(self, facts: Facts, failure: Option<Failure>) -> Outcome {
        let now_us = self.world.now_us();
        let World { scenario, mut nodes, network, clients, witness, mut coverage, diary, .. } = self.world;
        coverage.add("isolated positions closed", witness.isolated_closed);
        let last_block = witness.newest;
        coverage.add("packets lost", network.lost_packets);
        coverage.add("bytes copied", network.copied_bytes);
        coverage.add("messages that a copy brought first", network.messages_by_copies);
        coverage.add("stops fired", witness.stops_fired);
        coverage.add("payments approved", witness.approvals.count);
        coverage.add("dead-man switches fired", witness.switch.times_fired);
        coverage.add("clients' switches fired", witness.switch.times_fired_apart);
        coverage.add("loss limits breached", witness.breaches.begun);
        coverage.add("positions closed after a breach", witness.breaches.closed);
        coverage.add("reads checked", clients.readers.checked);
        coverage.add("reads refused", clients.readers.refused);
        // A restore or a forced start undoes outcomes.
        let failure = clients.readers.breach.filter(|_| last_block.height.epoch().0 == 0).or(failure);
        let check = || {
            let (headers, blocks) = witness.finish()?;
            tidewater_check::check(&History {
                facts,
                events: vec![clients.history.finish()?, headers],
                blocks: vec![blocks],
            })
        };
        let report = check().map_err(|error| format!("the history is unreadable: {error}"));
        // The checker knows one epoch, so only the witness judges a story with more.
        let verdict = report
            .as_ref()
            .map_or_else(|error| Some(error.clone()), |report| broken(report, &self.nemesis.slow_starts_us))
            .filter(|_| last_block.height.epoch().0 == 0);
        let failure = failure.or(verdict);
        coverage.add("blocks", last_block.height.number());
        coverage.add("random refusals", clients.refused_at_random);
        coverage.add("keys", clients.intents.len() as u64);
        coverage.add("simulated milliseconds", now_us / MS);
        Outcome {
            seed: scenario.seed,
            statuses: nodes
                .iter_mut()
                .filter(|_| failure.is_some())
                .map(|node| node.describe(now_us))
                .collect(),
            failure,
            coverage,
            last_block: last_block.digest(),
            scenario: scenario.to_string(),
            diary,
            report: report.ok(),
        }
    }

    fn facts(&self) -> Facts {
        let scenario = self.world.scenario;
        let gateway = |(id, home): (GatewayId, &ReplicaId)| Gateway {
            id,
            region: scenario.layout.regions[home.index()],
        };
        // With no quorum to be counted on, no service is owed, and the checker holds the run to safety.
        let storm = Fault {
            label: "storm".into(),
            start_us: self.measured.start,
            primaries: ReplicaId::all().collect(),
            ..Fault::default()
        };
        Facts {
            name: format!("{:?}", scenario.profile).to_lowercase(),
            seed: scenario.seed,
            start_us: self.measured.start,
            end_us: self.measured.end,
            capacity: scenario.capacity,
            budgets: Policy::default().budgets.0,
            topology: scenario.topology.to_string(),
            longest_round_trip_us: scenario.layout.longest_round_trip_us(),
            groups: Traders::groups(scenario.profile),
            senders: Traders::senders(),
            weights: Traders::weights(),
            gateways: self.world.clients.gateways().zip(&scenario.homes).map(gateway).collect(),
            faults: self
                .faults
                .iter()
                .cloned()
                .chain((!scenario.profile.judges_service()).then_some(storm))
                .chain(self.nemesis.delays.iter().filter(|_| !scenario.profile.judges_service()).cloned())
                .collect(),
            refused_on_purpose: self.world.witness.refused_at_random.clone(),
            ..Facts::default()
        }
    }
}

fn broken(report: &Report, slow_starts_us: &[Range<Micros>]) -> Option<Failure> {
    let is_known =
        |gap: &Range<Micros>| slow_starts_us.iter().any(|it| it.start == gap.start && gap.end <= it.end);
    let names: Vec<_> = report
        .examples
        .keys()
        .filter(|&&promise| promise != Promise::Stalled || !report.stalled_us.iter().all(is_known))
        .map(|promise| promise.name())
        .chain(report.unmet.iter().map(String::as_str))
        .collect();
    (!names.is_empty()).then(|| format!("broken: {}", names.join(", ")))
}

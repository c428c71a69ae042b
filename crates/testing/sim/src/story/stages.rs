//! The stages that nodes time add up to what clients saw, and a planted delay shows in its own. No two nodes' clocks agree.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::SeedableRng;
use tidewater_policy::stages::{CLASSES, METRIC};
use tidewater_types::action::Operation;
use tidewater_types::{Action, Class, Entry, HolderId, Micros, NodeId, REPLICAS, SenderId};

use super::Story;
use super::recovery::{one_gateway_each, set_entry_us, trade};
use crate::clients::Traders;
use crate::scenario::{Scenario, Upgrade};
use crate::world::World;
use crate::{MS, Random};

const SPAN_MS: u64 = 600;
const HEAVY: SenderId = SenderId(2);
const HEAVY_MS: Range<u64> = 300..380;

#[derive(Clone, Copy)]
struct Load {
    per_ms: u32,
    /// The cancels that a sender with a small share adds in [`HEAVY_MS`].
    heavy_per_ms: u32,
    upgrade: Option<Upgrade>,
}

const CALM: Load = Load { per_ms: 2, heavy_per_ms: 0, upgrade: None };

/// Each stage's sum of milliseconds and its samples, by class.
type Totals = BTreeMap<(String, String), [f64; 2]>;

fn totals(world: &mut World) -> Totals {
    let (now_us, mut totals) = (world.now_us(), Totals::new());
    for metric in world.nodes.iter_mut().filter_map(|it| it.status(now_us)).flat_map(|it| it.metrics) {
        let values = Vec::from_iter(metric.labels.iter().map(|(_, value)| &**value));
        let (stage, class, amounts) = match (metric.name.strip_prefix(METRIC), &values[..]) {
            (Some("_sum"), [stage, class]) => (stage, class, [1e3 * metric.value, 0.0]),
            (Some("_bucket"), [stage, class, "inf"]) => (stage, class, [0.0, metric.value]),
            _ => continue,
        };
        let total = totals.entry((class.to_string(), stage.to_string())).or_default();
        *total = [total[0] + amounts[0], total[1] + amounts[1]];
    }
    totals
}

/// Each class's mean milliseconds in each stage. They must add up to within 5% of the clients' mean.
fn measure(load: Load, plant: impl FnOnce(&mut World, Micros)) -> BTreeMap<(Class, String), f64> {
    let mut random = Random::seed_from_u64(0);
    let scenario = Scenario { capacity: 2_000_000, upgrade: load.upgrade, ..one_gateway_each(&mut random) };
    let mut story = Story::new(&scenario, random);
    story.found().unwrap();
    let weights = [3, 4].map(|it| Operation::SetWeight { holder: HolderId(it), weight: 5_000 });
    story.operate("the weights", weights.into()).unwrap();
    story.wait_until_ready().unwrap();
    let world = &mut story.world;
    let traders = &mut Traders::new(0, &scenario, &mut world.random);
    trade(world, traders, load.per_ms, 300);
    world.run_for(300 * MS).unwrap();

    let (before, start_us) = (totals(world), world.now_us());
    plant(world, start_us + 2 * SPAN_MS * MS);
    let mut sent = Vec::new();
    for ms in 0..SPAN_MS {
        let (now_us, next) = (world.now_us(), world.clients.intents.len());
        let heavy = if HEAVY_MS.contains(&ms) { load.heavy_per_ms } else { 0 };
        for _ in 0..heavy {
            let key = world.clients.key(now_us, 0);
            world.clients.submit(
                now_us,
                Entry { sender: HEAVY, key, action: Action::Cancel { order: key } },
                None,
                0,
            );
        }
        trade(world, traders, load.per_ms, 1);
        sent.extend((next..next + (heavy + load.per_ms) as usize).map(|ticket| (ticket, now_us)));
    }
    world.run_for(SPAN_MS * MS).unwrap();

    let (after, mut means) = (totals(world), BTreeMap::new());
    for class in CLASSES {
        let waits_ms = Vec::from_iter(sent.iter().filter_map(|&(ticket, sent_us)| {
            let intent =
                Some(&world.clients.intents[ticket]).filter(|it| it.entry.action.class() == Some(class))?;
            Some((intent.answered_us? - sent_us) as f64 / 1e3)
        }));
        let (client_ms, mut sum_ms) = (waits_ms.iter().sum::<f64>() / waits_ms.len() as f64, 0.0);
        for (name @ (_, stage), [total_ms, count]) in after.iter().filter(|(it, _)| it.0 == class.name()) {
            let [earlier_ms, earlier] = before.get(name).copied().unwrap_or_default();
            let mean_ms = (total_ms - earlier_ms) / (count - earlier);
            means.insert((class, stage.clone()), mean_ms);
            sum_ms += mean_ms;
            print!("{stage} {mean_ms:.1}, ");
        }
        println!("{class:?}: {sum_ms:.1} of {client_ms:.1} ms");
        assert!((sum_ms / client_ms - 1.0).abs() < 0.05, "the stages do not add up");
    }
    means
}

/// Of all stages, these grew the most for the class, each by at least so much.
fn assert_named(
    load: Load,
    class: Class,
    stages: &[&str],
    least_ms: f64,
    plant: impl FnOnce(&mut World, Micros),
) {
    let (calm, planted) = (measure(load, |_, _| {}), measure(load, plant));
    let of_class = planted.iter().filter(|(name, _)| name.0 == class);
    let mut rises = Vec::from_iter(of_class.map(|(name, ms)| (&*name.1, ms - calm[name])));
    rises.sort_by(|a, b| b.1.total_cmp(&a.1));
    let is_expected = |(stage, ms): &(&str, f64)| stages.contains(stage) && *ms >= least_ms;
    assert!(rises[..stages.len()].iter().all(is_expected), "{rises:.1?}");
}

#[test]
fn only_a_take_waits_for_the_seal_and_nothing_for_its_certificate() {
    let means = measure(CALM, |_, _| {});
    let of_each = |stage: &str| CLASSES.map(|class| means[&(class, stage.to_owned())] > 2.0);
    assert_eq!([of_each("seal"), of_each("certificate")], [[false, false, true], [false; 3]]);
}

#[test]
fn under_rules_5_orders_wait_for_their_certificate() {
    let means = measure(Load { upgrade: Some(Upgrade::Rolled), ..CALM }, |_, _| {});
    assert_eq!(CLASSES.map(|class| means[&(class, "certificate".to_owned())] > 2.0), [false, true, true]);
}

#[test]
fn slow_disks_show_in_the_sync_and_the_vote() {
    assert_named(CALM, Class::Make, &["sync", "vote"], 5.0, |world, until_us| {
        world.nodes.iter_mut().for_each(|node| node.slow_disk = (8 * MS, until_us));
    });
}

#[test]
fn slow_links_to_executors_show_in_the_wait_for_batches() {
    assert_named(CALM, Class::Make, &["batches"], 10.0, |world, until_us| {
        let indexes = |is_it: fn(NodeId) -> bool| {
            Vec::from_iter((0..).zip(&world.nodes).filter(|it| is_it(it.1.id)).map(|it| it.0))
        };
        let (workers, executors) =
            (indexes(|it| matches!(it, NodeId::Worker(..))), indexes(|it| matches!(it, NodeId::Executor(_))));
        for (&worker, &executor) in
            workers.iter().flat_map(|it| executors.iter().map(move |other| (it, other)))
        {
            world.network.path(worker, executor).lag = (40 * MS, until_us);
        }
    });
}

#[test]
fn full_executors_show_in_their_queue_and_the_engine() {
    let load = Load { per_ms: 30, ..CALM };
    assert_named(load, Class::Make, &["queue", "engine"], 10.0, |world, _| {
        set_entry_us(world, REPLICAS, 36.0)
    });
}

#[test]
fn a_heavy_senders_burst_waits_for_slow_executors_in_the_pacer() {
    let load = Load { heavy_per_ms: 300, ..CALM };
    assert_named(load, Class::Cancel, &["pacer", "queue"], 5.0, |world, _| {
        set_entry_us(world, REPLICAS, 8.0)
    });
}

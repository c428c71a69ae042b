//! Links that lose packets, and links and disks that carry only so much.

use rand::Rng;
use tidewater_types::{Micros, ReplicaId};

use super::{Nemesis, Target, pairs};
use crate::network::Congestion;
use crate::scenario::pick;
use crate::world::World;

/// The most that is no fault.
const USUAL_LOSS: f64 = 0.01;
/// The most by which a host that others share delays a packet.
const UNSTEADY_US: Micros = 25_000;

impl Nemesis {
    /// From now on, all links between sites lose so little that it excuses nothing.
    pub fn lose_some_packets(world: &mut World) {
        let share = pick(&mut world.random, &[USUAL_LOSS / 10.0, USUAL_LOSS]);
        world.coverage.count("runs with usual loss");
        world.note(format_args!("all links lose {}% of their packets", 100.0 * share));
        world.network.usual_loss = share;
        world.network.draw_firewalls();
    }

    /// One fault of a storm.
    pub(super) fn narrow(&mut self, world: &mut World, target: &Target, other: &Target, span_us: Micros) {
        world.network.congestion = pick(&mut world.random, &[Congestion::Reno, Congestion::Tolerant]);
        // A primary of a quiet venue sends some hundreds of kilobytes a second.
        let bytes_per_s = pick(&mut world.random, &[20_000, 200_000, 2_000_000]);
        if world.network.draw_unsteady(&target.nodes, UNSTEADY_US, world.now_us() + span_us) > 0 {
            world.coverage.count("unsteady hosts");
            world.note(format_args!("some hosts of {} delay their packets at random", target.name));
        }
        match world.random.random_range(0..5) {
            0 | 1 => self.lose_packets(world, target, other, span_us),
            2 | 3 => {
                let what = format!("cap the links of {} at {bytes_per_s} bytes a second", target.name);
                let end_us = self.begin(world, "capped links", &what, span_us);
                target.nodes.iter().for_each(|&node| world.network.cap(node, bytes_per_s, end_us));
            }
            _ => {
                let what = format!("cap the disks of {} at {} bytes a second", target.name, 10 * bytes_per_s);
                let end_us = self.begin(world, "capped disks", &what, span_us);
                let replicas = target.nodes.iter().filter_map(|&node| world.nodes[node].id.replica());
                for replica in Vec::<ReplicaId>::from_iter(replicas) {
                    world.volumes[replica.index()].cap(10 * bytes_per_s, end_us);
                }
            }
        }
    }

    fn lose_packets(&mut self, world: &mut World, one: &Target, other: &Target, span_us: Micros) {
        let (percent, congestion) = (pick(&mut world.random, &[2, 5, 20, 50]), world.network.congestion);
        let what = format!("lose {percent}% of {} <-> {}, with {congestion:?}", one.name, other.name);
        let end_us = self.begin(world, "lossy links", &what, span_us);
        for (from, to) in pairs(one, other).chain(pairs(other, one)) {
            world.network.set_loss(from, to, f64::from(percent) / 100.0, end_us);
        }
    }
}

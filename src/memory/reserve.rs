//! The heap that a node touches while the venue is calm, so that a load up to the venue's ceiling needs no fresh memory.
//!
//! A steady load grows the heaps by gigabytes in its first seconds, which is faster than a virtual machine finds pages.
//! See `journal/memory-before-the-load.md`.

use std::collections::BTreeSet;
use std::time::Duration;
use std::{io, thread};

use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};
use tidewater_config::ClusterFile;
use tidewater_types::NodeId;
use tidewater_types::venue::Policy;

use super::{CHUNK_BYTES, STEP_BYTES, spawn};

/// With its header, a block of this size fills one chunk.
const BLOCK_BYTES: usize = CHUNK_BYTES - STEP_BYTES / 2;
const PAGE_BYTES: usize = 4 << 10;
/// The nodes of one machine together reserve no more than one part in this many of its free memory.
const ROOM_PARTS: u64 = 4;
const LOOK_EVERY: Duration = Duration::from_millis(100);

/// How much a process's heap grows for each message a second: keys, recent batches and blocks, and what a snapshot saves.
fn bytes_per_rate(node: NodeId) -> u64 {
    match node {
        NodeId::Primary(_) | NodeId::Follower(_) => 900,
        NodeId::Worker(..) => 300,
        _ => 0,
    }
}

/// Follows the ceiling, which the node learns as it catches up and the operator may raise.
pub fn keep(cluster: &ClusterFile, node: NodeId) -> io::Result<()> {
    let neighbours = Vec::from_iter(cluster.processes().filter(|&it| cluster.host(it) == cluster.host(node)));
    spawn(Duration::ZERO, move || {
        tidewater_node::give_way();
        let (room_bytes, mut reserve) = (room_bytes(), Reserve::default());
        loop {
            reserve.grow_to(wanted_bytes(node, &neighbours, tidewater_node::ceiling_per_s(), room_bytes));
            thread::sleep(LOOK_EVERY);
        }
    })
}

/// `neighbours` are all processes of the machine. No executor holds more than the default ceiling for seconds.
fn wanted_bytes(node: NodeId, neighbours: &[NodeId], ceiling_per_s: u32, room_bytes: u64) -> usize {
    let all_per_rate: u64 = neighbours.iter().copied().map(bytes_per_rate).sum();
    let rate = u64::from(ceiling_per_s.min(Policy::default().capacity));
    (rate.min(room_bytes / ROOM_PARTS / all_per_rate.max(1)) * bytes_per_rate(node)) as usize
}

/// What this process could still take, by the machine, its control group and its limit on addresses.
fn room_bytes() -> u64 {
    let (Ok(mut system), Ok(me)) = (System::new(), sysinfo::get_current_pid()) else { return 0 };
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[me]), false, ProcessRefreshKind::nothing());
    let group = system.process(me).and_then(|it| it.cgroup_limits());
    let limits = [
        group.map(|it| it.total_memory.saturating_sub(it.rss)),
        crate::address_space::limit_mib().map(|mib| mib << 20),
    ];
    limits.into_iter().flatten().fold(system.available_memory(), u64::min)
}

/// The chunks that have been touched and given back to the allocator.
#[derive(Default)]
struct Reserve(BTreeSet<usize>);

impl Reserve {
    /// Writing to a block of its own takes no lock that another thread needs, so this may run at a low priority. The allocator
    /// hands out the lowest free chunk, so each is given back as soon as it is touched.
    fn grow_to(&mut self, bytes: usize) {
        let mut blocks = Vec::new();
        while self.0.len() < bytes / CHUNK_BYTES {
            let mut block = Vec::<u8>::new();
            if block.try_reserve_exact(BLOCK_BYTES).is_err() {
                break;
            }
            blocks.push((self.0.insert(block.as_ptr().addr() / CHUNK_BYTES), block));
        }
        blocks.retain(|&(is_new, _)| is_new);
        for (left, (_, mut block)) in (1..=blocks.len()).rev().zip(blocks) {
            tidewater_node::note_untouched(left * CHUNK_BYTES);
            block.spare_capacity_mut().iter_mut().step_by(PAGE_BYTES).for_each(|byte| _ = byte.write(0));
            drop(std::hint::black_box(block));
        }
        tidewater_node::note_untouched(0);
    }
}

#[cfg(test)]
mod tests {
    use nix::sys::resource::{UsageWho, getrusage};
    use tidewater_types::{GatewayId, ReplicaId, Shard};

    use super::*;

    const GIB: u64 = 1 << 30;

    #[test]
    fn a_heap_that_grows_into_the_reserve_takes_next_to_no_faults() {
        super::super::keep_freed_memory();
        let faults = || getrusage(UsageWho::RUSAGE_THREAD).unwrap().minor_page_faults();
        let mut kept = Vec::new();
        let mut faults_for_128_mib = || {
            let before = faults();
            kept.extend((0..2_048).map(|_| std::hint::black_box(vec![1_u8; 64 << 10])));
            faults() - before
        };
        let cold = faults_for_128_mib();
        let mut reserve = Reserve::default();
        [64 << 20, 192 << 20].into_iter().for_each(|bytes| reserve.grow_to(bytes));
        let warm = faults_for_128_mib();
        assert!(4 * warm < cold, "{warm} faults in the reserve, and {cold} without one");
    }

    #[test]
    fn the_reserve_follows_the_ceiling_and_leaves_the_machine_most_of_its_memory() {
        let replica =
            |number| [NodeId::Primary(ReplicaId(number)), NodeId::Worker(ReplicaId(number), Shard(0))];
        let venue = Vec::from_iter((0..7).flat_map(replica).chain([NodeId::Gateway(GatewayId(0))]));
        let all = |nodes: &[NodeId], ceiling_per_s, room_bytes| -> u64 {
            nodes.iter().map(|&node| wanted_bytes(node, nodes, ceiling_per_s, room_bytes) as u64).sum()
        };
        let by_ceiling = [0, 100_000, 2_000_000, 10_000_000].map(|it| all(&replica(0), it, 64 * GIB));
        assert_eq!(by_ceiling, [0, 120_000_000, 2_400_000_000, 2_400_000_000]);
        assert!((3 * GIB..=4 * GIB).contains(&all(&venue, 2_000_000, 16 * GIB)));
    }
}

//! Two processes under one name. Peers keep one link for each name, so only one of the two is heard at a time.

use tidewater_store::FakeDisk;
use tidewater_types::machine::Outbox;

use super::World;
use crate::node::{Index, Program};

/// The one that is not heard. It keeps all that it remembers, and does not run.
#[derive(Default)]
pub struct Unheard {
    program: Option<Program>,
    disk: FakeDisk,
    mono_offset_us: i64,
    dialling: Vec<Index>,
}

impl World<'_> {
    /// Gives the name at `index` to `other`, which is started if it is not running, and returns its holder.
    pub fn displace(&mut self, index: Index, other: Unheard) -> Unheard {
        self.duplicated.push(index);
        let (now_us, peers) = (self.now_us(), 0..self.nodes.len());
        let dialling = peers.clone().filter(|&peer| self.network.path(index, peer).dialling).collect();
        for peer in peers {
            let (id, now) = (self.nodes[peer].id, self.nodes[index].now(now_us));
            if self.network.path(index, peer).session.is_some()
                && let Some(program) = &mut self.nodes[index].program
            {
                program.machine().handle_link(now, id, false, &mut Outbox::default());
            }
        }
        self.drop_links(index, false);
        let node = &mut self.nodes[index];
        let holder = Unheard {
            program: std::mem::replace(&mut node.program, other.program),
            disk: std::mem::replace(&mut node.disk, other.disk),
            mono_offset_us: std::mem::replace(&mut node.mono_offset_us, other.mono_offset_us),
            dialling,
        };
        (node.boot, node.disk_busy, node.poll_due_us) = (node.boot + 1, false, u64::MAX);
        if node.program.is_none() {
            self.start_at(now_us, index);
        }
        other.dialling.into_iter().for_each(|peer| self.dial(index, peer));
        self.poll_by(now_us, index);
        holder
    }
}

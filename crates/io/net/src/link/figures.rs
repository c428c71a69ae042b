//! What the kernel knows of each link, for the operator. It is read only when somebody asks.

use tidewater_types::machine::Status;

use super::Link;
use crate::Net;
use crate::socket::tcp_info;

/// Each link takes two system calls. So a node with more shows only those to replicas, and their other ends show the rest.
const MOST_LINKS: usize = 64;

impl Net {
    pub fn report_links(&self, status: &mut Status) {
        let is_shown = |link: &&Link| self.links.len() <= MOST_LINKS || link.peer.replica().is_some();
        self.links.iter().map(|(_, link)| link).filter(is_shown).for_each(|link| link.report(status));
    }
}

impl Link {
    fn report(&self, status: &mut Status) {
        let [Ok(urgent), Ok(bulk)] = self.channels.each_ref().map(|it| tcp_info(&it.stream)) else { return };
        let both = |of: fn(&nix::libc::tcp_info) -> u32| f64::from(of(&urgent)) + f64::from(of(&bulk));
        // An idle connection's figure is as old as its last packet.
        let busier = if urgent.tcpi_last_data_sent <= bulk.tcpi_last_data_sent { urgent } else { bulk };
        let round_trip_us = u64::from(busier.tcpi_rtt) + self.path.added_round_trip_us();
        let unwritten_bytes: usize = self.channels.iter().map(|it| it.stream.backlog_bytes()).sum();
        let labels = [("peer", &*self.peer.to_string())];
        for (name, value) in [
            ("link_round_trip_seconds", round_trip_us as f64 / 1e6),
            ("link_queue_bytes", unwritten_bytes as f64 + both(|it| it.tcpi_notsent_bytes)),
            ("link_packets_total", both(|it| it.tcpi_data_segs_out)),
            ("link_resent_packets_total", both(|it| it.tcpi_total_retrans)),
            ("link_duplicate_packets_total", both(|it| it.tcpi_dsack_dups)),
        ] {
            status.add(name, &labels, value);
        }
    }
}

//! What a primary tells its operator.

use tidewater_types::dag::Standing;
use tidewater_types::machine::Status;
use tidewater_types::{Micros, NodeId, QUORUM, REPLICAS, ReplicaId, Shard};

use crate::primary::{Primary, Role};
use crate::{forcing, outage, seal_waits, stranded};

/// Far longer than a busy worker keeps its primary waiting.
const WORKER_SILENCE_US: Micros = 1_000_000;

impl Primary {
    pub(crate) fn report(&self, now_us: Micros) -> Status {
        let (view, chain) = (&self.view, &self.view.chain);
        let mut status = Status {
            waiting_for: self.waiting_for(now_us).or_else(|| self.clock.complaint()),
            ..Status::default()
        };
        let sent: u64 = self.speaker.sizes.values().sum();
        let mut counted = 0;
        let median = self.speaker.sizes.iter().find(|&(_, count)| {
            counted += count;
            2 * counted >= sent
        });
        for (name, value) in [
            ("leading", u64::from(matches!(self.role, Role::Leading(_)))),
            ("caught_up", u64::from(view.standing == Standing::Active)),
            ("readmits_with_three", u64::from(chain.committed().is_few && chain.tip().is_few)),
            ("replayed", u64::from(self.has_replayed())),
            ("term", chain.term().number),
            ("committed_index", chain.committed().id.index),
            ("committed_height", chain.committed().height.0),
            ("oldest_anchor", chain.base().id.index),
            ("live_replicas", view.peers.live(now_us).count() as u64 + 1),
            ("late_lanes", chain.committed().absent.len() as u64),
            ("shards_wanted", view.layout.shards.into()),
            ("shards_dealt", view.holdings.dealt.into()),
            ("shards_needed", view.holdings.needed.into()),
            ("rules_required", chain.committed().required_rules().0.into()),
            ("vertices_total", sent),
            ("consensus_message_bytes_p50", median.map_or(0, |(&size, _)| size as u64)),
            (
                "consensus_message_bytes_max",
                self.speaker.sizes.keys().next_back().map_or(0, |&size| size as u64),
            ),
            ("log_whole", u64::from(view.standing != Standing::Blank)),
            ("log_bytes", chain.disk_bytes()),
        ] {
            status.add(name, &[], value as f64);
        }
        let heard: Vec<_> = view.holdings.heard_since(now_us.saturating_sub(WORKER_SILENCE_US)).collect();
        for shard in (0..view.holdings.dealt).map(Shard) {
            status.add("worker_up", &[("shard", &shard.to_string())], heard.contains(&shard).into());
        }
        for replica in chain.committed().struck.iter() {
            status.add("struck", &[("replica", &replica.to_string())], 1.0);
        }
        for &place in &chain.committed().absent {
            status.add("late_worker", &[("worker", &seal_waits::worker_at(place).to_string())], 1.0);
        }
        if let Role::Leading(leader) = &self.role {
            leader.seal_waits.report(view.holdings.dealt.max(view.layout.shards), &mut status);
        }
        for (replica, height) in self.divergence.outvoted() {
            status.add("outvoted", &[("replica", &replica.to_string())], height.0 as f64);
        }
        status.add("clock_error_seconds", &[], self.clock.error_seconds());
        status.add("venue_time_seconds", &[], chain.committed().time as f64 / 1e3);
        status.add("pace_seconds", &[], view.pace_us as f64 / 1e6);
        status.add("stall_seconds", &[], view.stalls.recent_us(now_us) as f64 / 1e6);
        status.add(
            "commit_idle_seconds",
            &[],
            (now_us - view.commits.committed_us().min(now_us)) as f64 / 1e6,
        );
        status.add("execution_backlog_seconds", &[], self.feed.backlog_us(now_us).unwrap_or(0) as f64 / 1e6);
        status
    }

    fn waiting_for(&self, now_us: Micros) -> Option<String> {
        let (view, chain) = (&self.view, &self.view.chain);
        let others = view.peers.heard(now_us);
        if chain.is_disk_hung(now_us) {
            return Some("its log's disk, whose writes hang".into());
        }
        if view.is_left_behind {
            return Some("its executor to store a snapshot, which it has not done for minutes".into());
        }
        if let Some(hindrance) = forcing::hindrance(view).filter(|_| view.forcing.is_held) {
            return Some(hindrance);
        }
        if let Some(index) = view.unheld {
            return Some(format!(
                "batches of anchor {index}, which no replica in reach is known to hold. The forced start gives them up \
                 once four replicas and all survivors are in reach, and every worker and executor of those in reach runs"
            ));
        }
        if let Some(workers) = stranded::awaited_workers(now_us, view) {
            return Some(format!(
                "{workers} to start. Only their replicas voted for the newest anchors, so they may hold the only copies \
                 of batches that were committed"
            ));
        }
        if self.election.suspects(now_us, view) {
            if let Some(complaint) = forcing::complaint(now_us, view) {
                return Some(complaint);
            }
            let replicas = others.map(|it| (it.author, it.standing)).chain([(view.me, view.standing)]);
            let standings = replicas.clone().map(|(_, standing)| standing);
            let count = |standing| standings.clone().filter(|&other| other == standing).count();
            let running =
                Vec::from_iter(replicas.clone().filter(|(_, it)| it.remembers()).map(|(replica, _)| replica));
            let could_be_six = standings.clone().count() == REPLICAS - 1 && count(Standing::Blank) <= 2;
            if could_be_six && running.len() == QUORUM - 1 {
                return Some(format!(
                    "the seventh replica, which may still be running, with commits that these six lack. If it \
                     is known to be down, restart {}, and six will do",
                    NodeId::Primary(running.into_iter().min()?)
                ));
            }
            let roll = view.roll();
            let left = Vec::from_iter((0..REPLICAS).filter(|&it| !roll.struck.contains(it)));
            let few = if roll.is_few {
                let all = if roll.has_witnesses && left.len() == QUORUM {
                    " or all of those with sound disks if two are,"
                } else {
                    ""
                };
                format!(" or three of replicas {left:?} and any fourth,{all}")
            } else {
                String::new()
            };
            let is_caught_up =
                |(replica, it): &(ReplicaId, _)| *it == Standing::Active && left.contains(&replica.index());
            return Some(format!(
                "a leader: {} of {REPLICAS} replicas are in reach, {} of them caught up and {} with an empty or \
                 damaged disk. It takes four that are caught up,{few} or six with at most two such disks, \
                 or seven with at most three, or seven for a new venue",
                standings.clone().count(),
                replicas.filter(is_caught_up).count(),
                count(Standing::Blank),
            ));
        }
        let lacks_snapshot = self.feed.snapshot() < self.snapshot_needed();
        if view.standing == Standing::Active && outage::is_starting(view) {
            return Some(
                "an executor that has caught up, and in a new venue four workers of each shard".into(),
            );
        }
        if view.standing == Standing::Active {
            return lacks_snapshot
                .then(|| "a snapshot that covers what its workers or its peers have dropped".into());
        }
        let newest = others.map(|it| it.gossip.committed).max().unwrap_or(0);
        Some(format!(
            "catching up: {} anchors to fetch, {} to execute and {} batches to store{}{}",
            newest.saturating_sub(chain.committed().id.index),
            newest.saturating_sub(self.feed.executed()),
            view.holdings.missing(chain.committed()),
            if lacks_snapshot { "; a snapshot to fetch" } else { "" },
            if self.joined.is_none() { "; not yet readmitted by the others" } else { "" },
        ))
    }
}

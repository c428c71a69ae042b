//! Runs one state machine against real links and a real clock.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, Sender, bounded};
use nix::time::ClockId;
use tidewater_config::ClusterFile;
use tidewater_config::tls::NodeTls;
use tidewater_net::{Event, Faults, Net, News, Versions, Wake, mono_us, now};
use tidewater_types::epoch::{Lineage, Plan};
use tidewater_types::machine::{Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::{Message, ToWorker};
use tidewater_types::{Micros, NodeId, ReplicaId, release};
use tokio::sync::{Mutex, oneshot, watch};

use crate::epochs::Epochs;
use crate::following::Following;
use crate::guard::Guard;
use crate::launcher::Receipt;
use crate::recent::Recent;
use crate::stop::Stop;
use crate::{Finalize, needs, roll_call};

const MAX_REQUESTS: usize = 64;
/// A turn may be long because its thread shares a core with so many others. Beyond that the host has stalled it, which no
/// lighter load would mend.
const MOST_SHARERS: u64 = 4;
const LOOK_EVERY_US: Micros = 1_000_000;

enum Request {
    Status(oneshot::Sender<Status>),
    Faults(Faults, Arc<Receipt>),
    Finalize(Finalizing),
}

type Finalizing = (Finalize, oneshot::Sender<Result<(), String>>);

/// How other threads reach a machine's thread.
#[derive(Clone)]
pub(crate) struct Remote {
    pub node: NodeId,
    /// The files that the node now goes by.
    pub cluster: watch::Receiver<ClusterFile>,
    pub tls: watch::Receiver<Arc<NodeTls>>,
    requests: Sender<Request>,
    wake: Wake,
    /// Held while a status is awaited, so that a crowd of callers costs the machine one a turn.
    asking: Arc<Mutex<()>>,
    pub recent: Arc<Mutex<Recent>>,
}

impl Remote {
    /// `None` if the thread has left too many unanswered.
    pub(crate) async fn status(&self) -> Option<Status> {
        let _turn = self.asking.lock().await;
        let (answer, answered) = oneshot::channel();
        self.requests.try_send(Request::Status(answer)).ok()?;
        (self.wake)();
        answered.await.ok()
    }

    /// Fails with the cause of a refusal.
    pub(crate) async fn finalize(&self, order: Finalize) -> Result<(), String> {
        if !matches!(self.node, NodeId::Primary(_)) {
            return Err("this is no primary".into());
        }
        let (answer, answered) = oneshot::channel();
        self.requests.try_send(Request::Finalize((order, answer))).map_err(|_| "its thread is stuck")?;
        (self.wake)();
        answered.await.map_err(|_| "it is stopping")?
    }

    pub(crate) fn set_faults(&self, faults: Faults, receipt: Arc<Receipt>) {
        if self.requests.send(Request::Faults(faults, receipt)).is_ok() {
            (self.wake)();
        }
    }
}

pub(crate) struct Driver {
    node: NodeId,
    pub net: Net,
    pub out: Outbox,
    pub epochs: Epochs,
    greeting: Lineage,
    /// What may explain why the machine is not ready, until it is.
    pub hint: Option<String>,
    /// So may how the replicas' nodes have last greeted it. Either side may have entered another epoch since.
    greeted: BTreeMap<NodeId, Lineage>,
    /// Adds to the machine's status what only its process knows.
    pub describe: Box<dyn Fn(&mut Status) + Send>,
    /// As the cluster file now says.
    pub wanted_shards: u8,
    pub leader_region: Option<u8>,
    /// For a primary's loop to answer.
    pub finalizing: Vec<Finalizing>,
    requests: Receiver<Request>,
    pub following: Following,
    /// When next to see whether a node that started empty has caught up.
    look_us: Micros,
    guard: Guard,
    pub turns: Arc<Turns>,
    /// The thread's CPU time as its last turn ended.
    cpu_us: Micros,
    quick_pace_us: Option<Micros>,
    /// The machine is on another thread, which records its own turns.
    pub is_lent: bool,
    /// The thread moves there at its first wait, once it has started all of its own.
    core: Option<usize>,
}

/// How hard the thread works. A turn runs from the end of one sleep to the start of the next.
#[derive(Default)]
pub(crate) struct Turns {
    count: AtomicU64,
    busy_us: AtomicU64,
    /// Turns longer than [`Turns::LONG_US`].
    long: AtomicU64,
    /// Time in which it should have run and did not, in stretches of over [`Turns::STALL_US`].
    stalled_us: AtomicU64,
}

impl Turns {
    const LONG_US: Micros = 2_000;
    const STALL_US: Micros = 30_000;

    fn note_delay(&self, delay_us: Micros) {
        if delay_us > Self::STALL_US {
            self.stalled_us.fetch_add(delay_us, Relaxed);
        }
    }

    pub(crate) fn record(&self, length_us: Micros) {
        self.count.fetch_add(1, Relaxed);
        self.busy_us.fetch_add(length_us, Relaxed);
        self.long.fetch_add(u64::from(length_us > Self::LONG_US), Relaxed);
    }
}

impl Driver {
    pub(crate) fn open(
        cluster: &ClusterFile,
        node: NodeId,
        core: Option<usize>,
        epochs: Epochs,
    ) -> Result<(Self, Remote)> {
        let mut net = Net::open(cluster, node).with_context(|| format!("cannot start {node}"))?;
        net.set_lineage(epochs.greeting());
        let (sender, requests) = bounded(MAX_REQUESTS);
        let following = Following::new(cluster, node, net.tls().clone());
        let (watched, tls) = (following.cluster.subscribe(), following.tls.subscribe());
        let remote = Remote {
            node,
            cluster: watched,
            tls,
            requests: sender,
            wake: net.waker(),
            asking: Arc::default(),
            recent: Arc::default(),
        };
        let guard = Guard::new(cluster);
        Ok((
            Self {
                node,
                net,
                out: Outbox::default(),
                greeting: epochs.greeting(),
                epochs,
                hint: None,
                greeted: BTreeMap::new(),
                describe: Box::new(|_| {}),
                wanted_shards: cluster.wanted_shards(),
                leader_region: cluster.leader_region,
                finalizing: Vec::new(),
                requests,
                following,
                look_us: 0,
                guard,
                turns: Arc::default(),
                cpu_us: 0,
                quick_pace_us: cluster.quick_pace_us(),
                is_lent: false,
                core,
            },
            remote,
        ))
    }

    /// The whole loop, for a machine with no sockets of its own.
    pub(crate) fn run(mut self, mut machine: impl Machine) -> Result<()> {
        loop {
            let deadline_us = self.settle(&mut machine)?;
            self.wait(&mut machine, deadline_us)?;
        }
    }

    /// Polls the machine and sends all that it has to say. Returns when it must be polled again.
    pub(crate) fn settle(&mut self, machine: &mut impl Machine) -> Result<Micros, Halt> {
        let now = now();
        let deadline_us = machine.poll(now, &mut self.out)?;
        self.net.execute(&mut self.out);
        if self.epochs.empty_start.is_some() && now.mono_us >= self.look_us {
            self.look_us = now.mono_us + LOOK_EVERY_US;
            machine.status(now).waiting_for.is_none().then(|| self.epochs.note_ready());
        }
        while let Ok(request) = self.requests.try_recv() {
            match request {
                Request::Status(answer) => drop(answer.send(self.status(machine, now))),
                Request::Faults(faults, _receipt) => self.net.set_faults(faults),
                Request::Finalize(asked) => self.finalizing.push(asked),
            }
        }
        Ok(deadline_us)
    }

    /// Sleeps until `deadline_us` at the latest, and hands the machine what its peers have sent.
    pub(crate) fn wait(&mut self, machine: &mut impl Machine, deadline_us: Micros) -> Result<Now> {
        if let Some(core) = self.core.take()
            && let Err(error) = crate::confine(&[core])
        {
            tracing::warn!(core, %error, "cannot move to its core");
        }
        self.renew_greeting();
        if !self.is_lent {
            let (turn_us, cpu_us) = (mono_us() - self.net.woke_us(), thread_cpu_us());
            let worked_us = cpu_us.saturating_sub(std::mem::replace(&mut self.cpu_us, cpu_us));
            self.out.set_turn_us(turn_us.min(MOST_SHARERS * worked_us));
            self.turns.record(turn_us);
            self.turns.note_delay(turn_us.saturating_sub(worked_us));
            // A thread that cannot finish its turns in that time would only get more work.
            self.net.quick_pace_us =
                self.quick_pace_us.filter(|&it| crate::spare_cores::are_spare() && worked_us < it);
            self.out.set_quick_pace_us(self.net.quick_pace_us);
        }
        let due_us = deadline_us.max(mono_us());
        let events = self.net.wait(deadline_us)?;
        let now = now();
        self.turns.note_delay(now.mono_us.saturating_sub(due_us));
        for event in events {
            match event {
                Event::Message(from, Message::AskReady) if from.replica().is_some() => {
                    roll_call::answer(from, &machine.status(now), &mut self.out);
                }
                Event::Message(from, mut message) => {
                    if self.guard.admit(from, &mut message, &mut self.out) {
                        if let Message::Worker(ToWorker::Policy(policy)) = &message {
                            needs::note_ceiling(policy.capacity);
                        }
                        machine.handle_message(now, from, message, &mut self.out);
                    }
                }
                Event::Link { peer, up } => {
                    if !up {
                        self.greeted.remove(&peer);
                    }
                    machine.handle_link(now, peer, up, &mut self.out)
                }
            }
        }
        self.net.take_news().into_iter().try_for_each(|news| self.heed(news))?;
        Ok(now)
    }

    fn heed(&mut self, news: News) -> Result<()> {
        match news {
            News::Lineage(peer, theirs) => {
                self.change_epochs(|epochs| epochs.hear(peer, theirs))?;
                self.greeted.extend(peer.replica().map(|_| (peer, theirs)));
            }
            News::Required(rules) => self.epochs.mark_rules(rules)?,
            News::Refused(reason) => self.hint = Some(reason),
            News::Expelled(reason) => return Err(Stop::ForGood(reason).into()),
            News::ClusterFile(cluster) => {
                self.epochs.follow_plan(cluster.plan())?;
                self.guard = Guard { violations: self.guard.violations, ..Guard::new(&cluster) };
                (self.wanted_shards, self.leader_region) = (cluster.wanted_shards(), cluster.leader_region);
                self.following.set_cluster_file(*cluster);
            }
            News::Tls(tls) => drop(self.following.tls.send_replace(tls)),
        }
        Ok(())
    }

    /// Has the links follow whatever `change` does.
    pub(crate) fn change_epochs(&mut self, change: impl FnOnce(&mut Epochs) -> Result<()>) -> Result<()> {
        change(&mut self.epochs).map(|()| self.renew_greeting())
    }

    fn renew_greeting(&mut self) {
        let greeting = self.epochs.greeting();
        if std::mem::replace(&mut self.greeting, greeting) != greeting {
            self.net.set_lineage(greeting);
        }
    }

    fn status(&mut self, machine: &impl Machine, now: Now) -> Status {
        let mut status = machine.status(now);
        // Two that enter an epoch together stay linked, and do not greet again.
        self.greeted.retain(|&peer, _| !self.net.is_linked(peer));
        if let Some(waiting_for) = &mut status.waiting_for {
            let stranger = other_history(self.epochs.lineage, self.epochs.plan, &self.greeted)
                .filter(|_| self.epochs.lost.is_none());
            for hint in self.hint.clone().into_iter().chain(stranger) {
                *waiting_for = format!("{waiting_for}. {hint}");
            }
        } else {
            (self.hint, self.greeted) = Default::default();
            self.epochs.note_ready();
        }
        (self.describe)(&mut status);
        if !self.is_lent {
            add_cpu_time(&mut status);
        }
        let (rules, protocol) = (release::newest_rules().to_string(), Versions::spoken().to_string());
        status.add(
            "build",
            &[("version", release::version()), ("rules", &rules), ("protocol", &protocol)],
            1.0,
        );
        status.add("epoch", &[], self.epochs.lineage.epoch.0.into());
        status.add("epoch_tag", &[], self.epochs.lineage.tag.into());
        status.add("epoch_id", &[], self.epochs.lineage.plan.into());
        status.add("epoch_planned", &[], self.epochs.plan.epoch.0.into());
        status.add("refused_links_total", &[], self.net.refused_links() as f64);
        status.add("peers_with_other_settings", &[], self.net.peers_with_other_settings() as f64);
        self.following.describe(&mut status);
        status.add("memory_untouched_bytes", &[], needs::untouched_bytes() as f64);
        status.add("links_to_review", &[], self.net.links_to_review() as f64);
        status.add("links", &[], self.net.link_count() as f64);
        for other in ReplicaId::all().filter(|&it| Some(it) != self.node.replica()) {
            let like = match self.node {
                NodeId::Primary(_) => NodeId::Primary(other),
                NodeId::Worker(_, shard) => NodeId::Worker(other, shard),
                _ => break,
            };
            status.add("linked", &[("replica", &other.to_string())], f64::from(self.net.is_linked(like)));
        }
        status.add("links_without_bbr", &[], self.net.links_without_bbr() as f64);
        status.add("link_sent_bytes_total", &[], self.net.sent_bytes() as f64);
        let (sent_bytes, early_bytes) = self.net.datagram_bytes();
        status.add("datagram_sent_bytes_total", &[], sent_bytes as f64);
        status.add("datagram_early_bytes_total", &[], early_bytes as f64);
        for peer in self.net.peers_without_datagrams() {
            status.add("datagrams_blocked", &[("peer", &peer.to_string())], 1.0);
        }
        status.add("authority_violations_total", &[], self.guard.violations as f64);
        self.net.report_links(&mut status);
        status.add("loop_stalled_seconds_total", &[], self.turns.stalled_us.load(Relaxed) as f64 / 1e6);
        status.add("loop_turns_total", &[], self.turns.count.load(Relaxed) as f64);
        status.add("loop_long_turns_total", &[], self.turns.long.load(Relaxed) as f64);
        status.add("loop_busy_seconds_total", &[], self.turns.busy_us.load(Relaxed) as f64 / 1e6);
        status
    }
}

/// Must be called on the machine's own thread.
pub(crate) fn add_cpu_time(status: &mut Status) {
    status.add("loop_cpu_seconds_total", &[], thread_cpu_us() as f64 / 1e6);
}

fn thread_cpu_us() -> Micros {
    let time = ClockId::CLOCK_THREAD_CPUTIME_ID.now().expect("every thread has this clock");
    Duration::from(time).as_micros() as Micros
}

fn other_history(mine: Lineage, plan: Plan, greeted: &BTreeMap<NodeId, Lineage>) -> Option<String> {
    let (peer, theirs) = greeted.iter().find(|(_, theirs)| !mine.is_with(**theirs))?;
    if theirs.is_comparing() {
        return Some(format!("{peer} has yet to enter epoch {}, and says what it waits for", theirs.epoch));
    }
    let differs = match theirs.epoch == mine.epoch {
        true => " of another restore or forced start".to_owned(),
        false => format!(", and this node in {}", mine.epoch),
    };
    Some(format!(
        "{peer} is in epoch {}{differs}. A node enters only the epoch that its cluster file names, which here is {}. Give \
         every host the present file, and carry its plan out there. Delete no data: docs/recovery.md says what else to try",
        theirs.epoch, plan.epoch
    ))
}

#[cfg(test)]
mod tests {
    use tidewater_types::{Epoch, Shard};

    use super::*;

    #[test]
    fn a_peer_is_called_a_stranger_only_by_its_last_greeting_and_the_present_epoch() {
        let [old, new] = [10, 11].map(|epoch| Lineage { epoch: Epoch(epoch), ..Lineage::default() });
        let greeted = |theirs| BTreeMap::from([(NodeId::Worker(ReplicaId(0), Shard(0)), theirs)]);
        let advice = other_history(new, Plan::default(), &greeted(old)).unwrap();
        assert!(advice.starts_with("worker-0-0 is in epoch 10, and this node in 11."), "{advice}");
        assert_eq!(other_history(new, Plan::default(), &greeted(new)), None);
    }
}

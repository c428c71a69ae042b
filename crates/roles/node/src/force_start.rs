//! `tidewater force-start`.
//!
//! In the operator's folder it chooses the new epoch, and writes that and the survivors into the cluster file. In a host's folder it
//! marks each primary there as being in that epoch, with its data or without. Workers follow their primaries. A replica that is
//! named as lost and has data stays where it is, until it has started and compared that with the survivors'.

mod lost;

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tidewater_config::{ClusterFile, NamedEpoch};
use tidewater_net::mono_us;
use tidewater_types::dag::Replicas;
use tidewater_types::epoch::{Lineage, Plan};
use tidewater_types::machine::{Halt, Machine, Now, Outbox, Status};
use tidewater_types::peer::Message;
use tidewater_types::{Epoch, Micros, NodeId, ReplicaId};

pub use self::lost::Lost;
pub(crate) use self::lost::compare;
use crate::data::{self, Data};
use crate::driver::Driver;
use crate::marks::Marks;
use crate::planning::{self, Taken, hand_over, nodes_here};
use crate::stop::Stop;

const ASK_AGAIN_US: Micros = 3_000_000;
const PLAN_FIRST: &str =
    "Run `tidewater force-start --lost` in the operator's folder, and copy its cluster.toml here";

/// A stopped primary of this folder.
struct Stopped {
    replica: ReplicaId,
    data: Data,
    marks: Marks,
    lineage: Lineage,
    /// Of its executor too.
    has_data: bool,
}

/// What becomes of a replica on whose host the plan is carried out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Part {
    Survivor,
    Empty,
    Lost(Lost),
}

/// The cluster file that has the plan, and the replicas of this folder for which it was carried out.
pub type Forced = (ClusterFile, Vec<(ReplicaId, Part)>);

/// Plans a start without the `lost` replicas' data. `word` is for the lost replicas that run from this folder.
pub fn plan(cluster: &ClusterFile, lost: &[ReplicaId], taken: Taken, word: Lost) -> Result<Forced> {
    let survivors = Vec::from_iter(ReplicaId::all().filter(|it| !lost.contains(it)));
    ensure!(
        !survivors.is_empty(),
        "a forced start needs one replica's data. With none, use `tidewater restore`"
    );
    check_disks(cluster, survivors.iter().map(|it| it.index()).collect())?;
    let here = stopped_primaries(cluster)?;
    here.iter().filter(|it| survivors.contains(&it.replica)).try_for_each(Stopped::check_data)?;
    ensure!(
        word == Lost::Compared || here.iter().any(|it| lost.contains(&it.replica)),
        "`--discard` is for the host of a lost replica"
    );
    let taken = here.iter().map(|it| it.lineage.epoch).fold(taken, Taken::and);
    let epoch = NamedEpoch {
        number: planning::choose_epoch(cluster, taken, Epoch::next)?,
        id: planning::draw_id(),
        tag: 0,
        planned_ms: planning::time_of_plan(cluster),
        survivors,
    };
    let cluster = ClusterFile { epoch: Some(epoch), ..cluster.clone() };
    cluster.save_for_all_hosts()?;
    mark(cluster, &here, word)
}

/// Carries out the cluster file's plan on a host.
pub fn carry_out(cluster: &ClusterFile, word: Lost) -> Result<Forced> {
    let (plan, path) = (cluster.plan(), cluster.folder.cluster_file());
    ensure!(plan.survivors.count() > 0, "{} names no forced start. {PLAN_FIRST}", path.display());
    check_disks(cluster, plan.survivors)?;
    let here = stopped_primaries(cluster)?;
    for primary @ Stopped { replica, lineage, .. } in &here {
        if lineage.epoch >= plan.epoch && !lineage.is_with(plan.lineage()) {
            bail!(
                "{} plans epoch {}, and primary-{replica} has already been in another history, of epoch {epoch}. If that \
                 file is old, copy the present one here. If not, plan again with `--after-epoch {epoch}`",
                path.display(),
                plan.epoch,
                epoch = lineage.epoch
            );
        }
        if plan.survivors.contains(replica.index()) {
            ensure!(
                !(lineage.is_with(plan.lineage()) && lineage.begun),
                "the forced start in {} has already begun epoch {}, and primary-{replica} needs only to be started. Another \
                 takes a new plan. {PLAN_FIRST}",
                path.display(),
                plan.epoch
            );
            primary.check_data()?;
            ensure!(
                lineage.since < plan.epoch,
                "replica {replica} is named as a survivor, and has started with no data. Mount its disk, or plan the start \
                 with replica {replica} lost"
            );
        }
    }
    mark(cluster.clone(), &here, word)
}

/// Fails if a primary or a worker of the `survivors` has started here without its data. It may have copied older data since.
fn check_disks(cluster: &ClusterFile, survivors: Replicas) -> Result<()> {
    let survives = |node: &NodeId| node.replica().is_some_and(|it| survivors.contains(it.index()));
    for node in nodes_here(cluster).filter(survives) {
        let mark = data::empty_start_mark(&cluster.folder.data(node));
        if !mark.exists() {
            continue;
        }
        let replica = node.replica().expect("it is a survivor's");
        let executor = cluster.folder.data(NodeId::Executor(replica));
        match data::last_discarded(&executor).filter(|_| node == NodeId::Primary(replica)) {
            None => bail!("{}", advice(node, &mark)),
            Some(aside) => bail!(
                "replica {replica} is named as a survivor, but has set its data aside for an earlier plan, and not caught up \
                 since. Plan the start with it lost. Its earlier blocks are in {0}: if no other replica has them, run \
                 `tidewater backup FOLDER --from {0}`, and restore that. To go on with what it has fetched since, delete {1}",
                aside.display(),
                mark.display()
            ),
        }
    }
    Ok(())
}

fn advice(node: NodeId, mark: &Path) -> String {
    format!(
        "{node} is of a survivor, but has started with an empty folder and not caught up since. Mount its disk. If that is \
         gone, delete {}, and the start does without it",
        mark.display()
    )
}

/// Stands in for a survivor's worker that lacks its data, whose silence keeps the start from giving up the batches on its disk.
struct AwaitsDisk(String);

impl Machine for AwaitsDisk {
    fn handle_message(&mut self, _: Now, _: NodeId, _: Message, _: &mut Outbox) {}

    fn handle_link(&mut self, _: Now, _: NodeId, _: bool, _: &mut Outbox) {}

    fn poll(&mut self, now: Now, _: &mut Outbox) -> Result<Micros, Halt> {
        Ok(now.mono_us + ASK_AGAIN_US)
    }

    fn status(&self, _: Now) -> Status {
        Status { waiting_for: Some(format!("its data: {}", self.0)), ..Status::default() }
    }
}

/// Returns at once unless `worker` is such a one. Then it starts afresh after a while, since only a greeting says that the epoch has
/// begun.
pub(crate) fn await_disk(worker: NodeId, replica: ReplicaId, driver: &mut Driver) -> Result<()> {
    let (mine, plan) = (driver.epochs.lineage, driver.epochs.plan);
    let is_awaited = plan.survivors.contains(replica.index()) && mine.is_with(plan.lineage()) && !mine.begun;
    let Some(mark) = driver.epochs.empty_start.as_ref().filter(|_| is_awaited) else { return Ok(()) };
    let (mut machine, end_us) = (AwaitsDisk(advice(worker, mark)), mono_us() + ASK_AGAIN_US);
    driver.out.dial(NodeId::Primary(replica));
    while mono_us() < end_us && !driver.epochs.lineage.begun {
        driver.settle(&mut machine)?;
        driver.wait(&mut machine, end_us)?;
    }
    Err(Stop::Restart(mine.epoch).into())
}

fn stopped_primaries(cluster: &ClusterFile) -> Result<Vec<Stopped>> {
    let replicas = ReplicaId::all().filter(|&it| nodes_here(cluster).any(|node| node == NodeId::Primary(it)));
    let open = |replica| {
        let node = NodeId::Primary(replica);
        let data = Data::lock(cluster, node).context("stop every primary here first")?;
        hand_over(cluster, node).context("cannot give the data folder to the owner of the host's folder")?;
        data.check_owner()?;
        let marks = Marks::of(&cluster.folder, node);
        let archive = data::contents(&cluster.folder.data(NodeId::Executor(replica)));
        let has_data = !data.is_empty()? || archive.is_ok_and(|files| !files.is_empty());
        Ok(Stopped { replica, lineage: marks.lineage_with([&data])?, has_data, data, marks })
    };
    replicas.map(open).collect()
}

fn mark(cluster: ClusterFile, here: &[Stopped], word: Lost) -> Result<Forced> {
    let mut parts = Vec::new();
    for primary in here {
        parts.push((primary.replica, primary.enter(cluster.plan(), word)?));
        hand_over(&cluster, NodeId::Primary(primary.replica))
            .context("cannot give the marks to the owner of the host's folder")?;
    }
    Ok((cluster, parts))
}

impl Stopped {
    fn check_data(&self) -> Result<()> {
        ensure!(
            !self.data.is_empty()?,
            "replica {0} is named as a survivor, and {1} is empty. Mount its disk, or plan the start with replica {0} lost",
            self.replica,
            self.data.path.display()
        );
        Ok(())
    }

    fn enter(&self, plan: Plan, word: Lost) -> Result<Part> {
        let survives = plan.survivors.contains(self.replica.index());
        if self.lineage.is_with(plan.lineage()) {
            Ok(if survives { Part::Survivor } else { Part::Empty })
        } else if survives {
            // An earlier plan may have called it lost while its disk was not mounted.
            let since = self.lineage.since.min(data::lineage(&self.data.path)?.epoch);
            self.marks.set_lineage(Lineage { since, ..self.lineage }.surviving_into(plan))?;
            Ok(Part::Survivor)
        } else if self.has_data {
            self.marks.set_lost_in(plan, word).map(|()| Part::Lost(word))
        } else {
            self.marks.set_empty_in(plan).map(|()| Part::Empty)
        }
    }
}

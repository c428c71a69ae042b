//! One process of a venue. Each state machine gets a thread of its own, with its links and its disk.
//! The main thread serves the admin endpoints, and waits for the first machine to stop.

mod admin;
mod archivist;
pub mod backup;
mod data;
mod delivery;
mod driver;
mod epochs;
mod finalize;
mod following;
pub mod force_start;
mod gateway;
mod guard;
mod io_thread;
mod launcher;
mod log_queue;
mod marks;
mod metrics;
mod needs;
pub mod planning;
mod recent;
mod roles;
mod roll_call;
mod shutdown;
mod small_server;
mod spare_cores;
mod stop;
mod throttles;
mod usage;

use std::num::NonZeroUsize;
use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::unistd::Pid;
use tidewater_config::{ClusterFile, tls};
use tidewater_policy::timers::Timers;
use tidewater_types::{Incarnation, NodeId};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

pub use admin::Report;
pub use delivery::Delivery;
use driver::Driver;
use epochs::Epochs;
pub use finalize::Finalize;
pub use launcher::Directives;
pub use log_queue::LogQueue;
pub use needs::{ceiling_per_s, note_untouched, resting_orders};
pub use recent::{RECENT, RECENT_SECONDS};
use shutdown::Shutdown;
pub use small_server::serve_http;
use stop::Stop;
pub use stop::needs_a_person;
pub use throttles::{ThrottleQuery, Throttles};
pub use tidewater_net::give_way;
pub use usage::Usage;

#[derive(Clone, Copy, Debug, Default)]
pub struct Options {
    /// A launcher on this machine started the process. It dies with it, and takes [`Directives`] from it
    /// on standard input.
    pub launched: bool,
    /// The core for the process's busiest thread, which in a primary is its executor's.
    pub core: Option<usize>,
    /// One more core for the disks' threads of low priority.
    pub background_core: Option<usize>,
    /// Its log writes little ahead, which makes a burst's syncs slower.
    pub frugal: bool,
    /// For a primary or a gateway: no shorter pause is an outage.
    pub least_outage_us: tidewater_types::Micros,
    /// For a gateway: how many connections its API holds, if not the usual number.
    pub api_connections: Option<NonZeroUsize>,
}

/// Runs `node` until SIGTERM, or until it cannot go on.
pub fn run(cluster: &ClusterFile, node: NodeId, options: Options) -> Result<()> {
    let shutdown = Shutdown::default();
    let result = serve(cluster, node, options, &shutdown);
    shutdown.finish();
    if let Some(restart @ Stop::Restart(_)) = result.as_ref().err().and_then(anyhow::Error::downcast_ref) {
        if shutdown.stop_catching()? {
            return Ok(());
        }
        tracing::warn!("starting afresh: {restart}");
        LogQueue::drain();
        return Err(stop::restart());
    }
    result
}

/// Whether the cluster file has `node`, its certificate is the newest, and the files that go with that can be used.
fn check_membership(cluster: &ClusterFile, node: NodeId) -> Result<()> {
    let (path, certificate) = (cluster.folder.cluster_file(), cluster.folder.certificate(node));
    ensure!(cluster.contains(node), "{} has no {node}", path.display());
    tls::peer_client_config(&cluster.folder, node)?;
    ensure!(
        tls::is_current(cluster, node)?,
        "{} is not the certificate that {} asks of {node}. If another machine has replaced this one, leave it \
         off. If not, copy the host's whole folder here again",
        certificate.display(),
        path.display()
    );
    Ok(())
}

fn serve(cluster: &ClusterFile, node: NodeId, options: Options, shutdown: &Shutdown) -> Result<()> {
    let nodes = match node {
        NodeId::Executor(replica) => anyhow::bail!("{node} runs inside primary-{replica}"),
        NodeId::Primary(replica) => vec![node, NodeId::Executor(replica)],
        _ => vec![node],
    };
    check_membership(cluster, node).map_err(Stop::for_good)?;
    data::check_no_old_venue_runs(cluster, node)?;
    raise_open_file_limit()?;
    tidewater_net::take_short_turns();
    let epochs = Epochs::claim(cluster, &nodes)?;

    let core = |node| options.core.filter(|_| !matches!(node, NodeId::Primary(_)));
    let opened = nodes
        .iter()
        .zip(epochs)
        .map(|(&node, epochs)| Driver::open(cluster, node, core(node), epochs))
        .collect::<Result<Vec<_>>>()?;
    let (mut drivers, remotes): (Vec<_>, Vec<_>) = opened.into_iter().unzip();
    drivers.iter_mut().for_each(|driver| driver.net.overlook_pauses(options.least_outage_us));
    if let [primary, executor] = &mut drivers[..] {
        primary.net.join(&mut executor.net);
    }
    if options.launched {
        launcher::obey(remotes.clone())?;
    }

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _inside = runtime.enter();
    let mut tasks = JoinSet::new();
    tasks.spawn(admin::open(
        cluster,
        node,
        remotes,
        std::time::Duration::from_micros(options.least_outage_us),
    )?);
    let wakes = drivers.iter().map(|driver| driver.net.waker()).collect();
    tasks.spawn(shutdown.on_sigterm(Timers::of(&cluster.layout()), wakes)?);
    for (node, driver) in nodes.into_iter().zip(drivers) {
        let (cluster, shutdown, (stop, stopped)) = (cluster.clone(), shutdown.clone(), oneshot::channel());
        let play = move || stop.send(roles::run(&cluster, node, driver, shutdown, options));
        thread::Builder::new().name(node.to_string()).spawn(play)?;
        tasks.spawn(async move {
            let end = stopped.await.unwrap_or_else(|_| Err(anyhow!("its thread panicked")));
            end.with_context(|| format!("{node} stopped"))
        });
    }
    tracing::info!(%node, version = tidewater_types::release::version(), admin = %cluster.admin_address(node), "started");
    runtime.block_on(tasks.join_next()).expect("there are tasks")?
}

/// A gateway, or a load generator, has a socket for each client.
pub fn raise_open_file_limit() -> Result<()> {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, hard, hard).context("cannot raise the limit on open files")
}

/// Keeps this thread, and all that it starts from now on, to `cores`.
pub fn confine(cores: &[usize]) -> nix::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().try_for_each(|&core| set.set(core))?;
    sched_setaffinity(Pid::from_raw(0), &set)
}

/// Lets this thread use `core` as well as those that it has.
fn add_core(core: usize) -> nix::Result<()> {
    let mut set = sched_getaffinity(Pid::from_raw(0))?;
    set.set(core)?;
    sched_setaffinity(Pid::from_raw(0), &set)
}

/// Never read from disk or clock, since either may have gone back.
fn incarnation() -> Incarnation {
    Incarnation(rand::random_range(1..=u64::MAX))
}

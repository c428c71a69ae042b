mod crash;
mod demo;
mod life;
pub mod plain;
mod screen;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tidewater_client::Client;
use tidewater_cluster::{LocalCluster, Options};
use tidewater_config::{ClusterFile, Folder, Topology};
use tidewater_monitor::Dashboard;
use tidewater_node::LogQueue;
use tidewater_screen::Files;
use tidewater_types::action::Operation;
use tidewater_types::risk::Control;
use tidewater_types::{AccountId, Action};
use tokio::signal::unix::{SignalKind, signal};

use self::crash::Crash;
use self::screen::DemoAccount;
use super::table::announce;
use super::{DEFAULT_DIR, clock};

const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Args {
    /// The delays between regions: local, metro, continental, global or lopsided
    #[arg(long, default_value_t)]
    topology: Topology,
    /// Where keys, data and logs go. The next run carries on from them
    #[arg(long, env = "TIDEWATER_DIR", default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// How many followers to run beside the replicas
    #[arg(long, default_value_t = 0)]
    followers: u16,
    /// How many relays feed the gateways: none, or at least two
    #[arg(long, default_value_t = 0)]
    relays: u16,
    /// Keep the demo markets still: no price moves, and nobody requotes or takes
    #[arg(long)]
    still: bool,
    /// Play a story in the demo's markets, once a minute
    #[arg(long, conflicts_with = "still")]
    scenario: Option<Scenario>,
    #[command(flatten)]
    machine: super::Machine,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Scenario {
    /// A signal that cancels win, and a fall that liquidates an account
    Crash,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let before = ClusterFile::load(&Folder::new(&args.dir).cluster_file()).ok();
    let options = Options {
        shards: before.map_or(Options::default().shards, |before| before.shards),
        topology: args.topology,
        followers: args.followers,
        relays: args.relays,
        steady_ports: true,
        frugal: args.machine.frugal,
        ..Options::default()
    };
    announce(format_args!("Starting seven replicas in {} (topology: {})", args.dir.display(), args.topology));
    let cluster = LocalCluster::start(&args.dir, &options)?;
    cluster.wait_ready(PATIENCE)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(
        &cluster,
        args.still,
        args.scenario,
    ))?;
    drop(cluster);
    announce(format_args!("\nStopped. The next `tidewater up` carries on from {}", args.dir.display()));
    Ok(ExitCode::SUCCESS)
}

async fn serve(cluster: &LocalCluster, is_still: bool, scenario: Option<Scenario>) -> Result<()> {
    let file = cluster.file();
    follow_this_machines_clock(file).await.context("cannot set the venue's clock")?;
    let client = connect(file).await?;
    let log_in = async |path: PathBuf| demo::log_in(&client, &path).await;
    let operator = log_in(file.folder.operator_key()).await?;
    let oracle = log_in(file.folder.oracle_key()).await?;
    demo::stock(&file.folder, &operator, &oracle).await.context("cannot set up the demo")?;
    let maker = log_in(file.folder.sender_key(demo::OWNERS[2])).await?;
    let (teller, story) = tokio::sync::watch::channel(String::new());
    let crash = match scenario {
        Some(Scenario::Crash) => Some(
            Crash::prepare(&file.folder, operator.clone(), teller)
                .await
                .context("cannot set up the crash")?,
        ),
        None => None,
    };
    let victim = crash.as_ref().map(Crash::account);
    let traders = [(demo::OWNERS[0], AccountId(0)), (demo::OWNERS[1], AccountId(1))];
    let mut accounts = Vec::new();
    for (name, account) in traders.into_iter().chain(victim.map(|it| (crash::VICTIM, it))) {
        accounts.push(DemoAccount { name, account, owner: operator.account(account).await?.owner });
    }

    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    let dashboard = Dashboard::bind(file.clone(), None).await?;
    let plain =
        plain::bind(&file.folder, plain::PORT_FILE).await.context("cannot open a port without TLS")?;
    let screen =
        plain::bind(&file.folder, screen::PORT_FILE).await.context("cannot open the screen's port")?;
    let opening = victim.map(|account| format!("/?account={account}")).unwrap_or_default();
    let token = screen::token(&file.folder).context("cannot make the screen's token")?;
    let screen_url = format!("http://{}/{token}{opening}", screen.local_addr()?);
    let demo =
        screen::Demo { file: file.clone(), token, client, accounts, story, authorising: Default::default() };
    let life = life::Life::new(oracle, maker, crash);
    // Prices must go on, whether or not anybody reads what this prints.
    let (shown, page) = (file.clone(), dashboard.address()?);
    std::thread::spawn(move || print_guide(&shown, &screen_url, page));
    let end = tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        () = life.run(is_still) => Ok(()),
        error = dashboard.serve() => error,
        error = plain::serve(plain, file) => error,
        error = screen::serve(screen, demo) => error,
        error = report_deaths(cluster) => error,
    };
    LogQueue::drain();
    end
}

/// For one login or query, of the demo or of its screen.
fn request_patience() -> Duration {
    super::patience(Duration::from_secs(10))
}

async fn connect(file: &ClusterFile) -> Result<Client> {
    let usual = tidewater_client::Options::from_cluster(file)?;
    Ok(Client::connect(tidewater_client::Options { patience: request_patience(), ..usual }).await?)
}

/// A venue that has been down for long waits for its operator to say that the clock is right. Here there is only one.
async fn follow_this_machines_clock(file: &ClusterFile) -> Result<()> {
    let client = connect(file).await?;
    let operator = demo::log_in(&client, &file.folder.operator_key()).await?;
    if clock::lead_ms(client.now()).is_some() {
        demo::execute(&operator, [Action::Operate(Operation::Control(Control::SetClock).into())]).await?;
        clock::await_effect(&operator).await?;
    }
    Ok(())
}

/// The venue outlives single nodes, and killing some is a way to see that. It ends with the last.
async fn report_deaths(cluster: &LocalCluster) -> Result<()> {
    let mut reported = Vec::new();
    while reported.len() < cluster.file().processes().count() {
        tokio::time::sleep(Duration::from_millis(500)).await;
        for (node, words) in cluster.exited() {
            if !reported.contains(&node) {
                LogQueue::push(format!("{node} ended with {words}\n"));
                reported.push(node);
            }
        }
    }
    bail!("every node has ended")
}

fn print_guide(file: &ClusterFile, screen: &str, page: SocketAddr) {
    let files = Files::of(file);
    let unbuilt = match files.find() {
        Some(_) => String::new(),
        None => format!("\n                    It is not built yet: {}", files.remedy()),
    };
    let (gateway, dir) = (&file.gateways[0], file.folder.path());
    let [alice, bob, _] = demo::OWNERS;
    let export = format!("  export TIDEWATER_DIR='{}'\n", dir.display().to_string().replace('\'', r"'\''"));
    announce(format_args!(
        "
The venue is up, with {markets} markets. {alice} owns account 0 and {bob} account 1. In another terminal:

{export}  tidewater book BTC-PERP
  tidewater place buy 0.1 BTC-PERP --max-slippage-bps 50
  tidewater trades BTC-PERP
  tidewater account
  tidewater status

  trading screen    {screen}{unbuilt}
  operator's page   http://{page}
  JSON API          https://{http}/v1/openapi.json (trust {ca})
  binary protocol   {clients}

Ctrl-C stops it.",
        markets = demo::MARKETS,
        export = if dir == Path::new(DEFAULT_DIR) { "" } else { &export },
        http = gateway.http,
        ca = file.folder.ca_certificate().display(),
        clients = gateway.clients,
    ));
}

mod demo;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tidewater_client::{Client, Endpoint};
use tidewater_cluster::{LocalCluster, Options};
use tidewater_config::{ClusterFile, Topology, keys, tls};
use tokio::signal::unix::{SignalKind, signal};

const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
pub struct Args {
    /// The delays between regions: local, metro, continental or global
    #[arg(long, default_value_t)]
    topology: Topology,
    /// Where keys, data and logs go. The next run carries on from them
    #[arg(long, env = "TIDEWATER_DIR", default_value = "tidewater-data")]
    dir: PathBuf,
    /// How many followers to run beside the replicas
    #[arg(long, default_value_t = 0)]
    followers: u16,
}

pub fn run(args: Args) -> Result<ExitCode> {
    let options = Options {
        topology: args.topology,
        followers: args.followers,
        steady_ports: true,
        ..Options::default()
    };
    println!("Starting seven replicas in {} (topology: {})", args.dir.display(), args.topology);
    let cluster = LocalCluster::start(&args.dir, &options)?;
    cluster.wait_ready(PATIENCE)?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(serve(&cluster))?;
    drop(cluster);
    println!("\nStopped. The next `tidewater up` carries on from {}", args.dir.display());
    Ok(ExitCode::SUCCESS)
}

async fn serve(cluster: &LocalCluster) -> Result<()> {
    let file = cluster.file();
    let client = connect(file).await?;
    let operator = client.login(keys::read(&file.folder.operator_key())?).await?;
    let oracle = client.login(keys::read(&file.folder.oracle_key())?).await?;
    demo::stock(&file.folder, &operator, &oracle).await.context("cannot set up the demo")?;

    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    print_guide(file);
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
        () = demo::keep_prices_fresh(&oracle) => Ok(()),
        error = report_deaths(cluster) => error,
    }
}

async fn connect(file: &ClusterFile) -> Result<Client> {
    let endpoint = |address: String| Endpoint { address, server_name: tls::GATEWAY_NAME.to_owned() };
    let gateways = file.gateways.iter().map(|gateway| endpoint(gateway.clients.to_string())).collect();
    let tls = tls::client_config(&file.folder.ca_certificate())?;
    Ok(Client::connect(tidewater_client::Options::new(gateways, tls)).await?)
}

/// The venue outlives single nodes, and killing some is a way to see that. It ends with the last.
async fn report_deaths(cluster: &LocalCluster) -> Result<()> {
    let mut reported = Vec::new();
    while reported.len() < cluster.file().processes().count() {
        tokio::time::sleep(Duration::from_millis(500)).await;
        for (node, words) in cluster.exited() {
            if !reported.contains(&node) {
                eprintln!("{node} ended with {words}");
                reported.push(node);
            }
        }
    }
    bail!("every node has ended")
}

fn print_guide(file: &ClusterFile) {
    let gateway = &file.gateways[0];
    println!("The venue is up: binary protocol at {}, JSON at https://{}", gateway.clients, gateway.http);
}

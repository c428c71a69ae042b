use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_config::{ClusterFile, Folder, keys};
use tidewater_monitor::Dashboard;

use super::table::print;

#[derive(clap::Args)]
pub struct Args {
    /// The folder with the venue's cluster.toml, ca.pem and secrets/operator.key
    #[arg(long, env = "TIDEWATER_DIR", default_value = crate::commands::DEFAULT_DIR)]
    dir: PathBuf,
    /// The loopback port to serve on. By default, any free one
    #[arg(long, default_value_t = 0, hide_default_value = true)]
    port: u16,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let folder = Folder::new(args.dir);
    let (cluster, key) = (ClusterFile::load(&folder.cluster_file())?, keys::read(&folder.operator_key())?);
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let dashboard = Dashboard::bind(cluster, key, args.port).await?;
        print(format_args!("The operator's page is at http://{}", dashboard.address()?))?;
        dashboard.serve().await?;
        Ok(ExitCode::SUCCESS)
    })
}

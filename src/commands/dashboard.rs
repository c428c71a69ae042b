use std::path::PathBuf;
use std::process::ExitCode;

use tidewater_config::{ClusterFile, Folder};
use tidewater_monitor::Dashboard;

use super::table::print;

#[derive(clap::Args)]
pub struct Args {
    /// The folder with the venue's cluster.toml, ca.pem and secrets/reader.key
    #[arg(long, env = "TIDEWATER_DIR", default_value = crate::commands::DEFAULT_DIR)]
    dir: PathBuf,
    /// The loopback port to serve on. By default the same as last time, or any free one
    #[arg(long)]
    port: Option<u16>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let cluster = ClusterFile::load(&Folder::new(args.dir).cluster_file())?;
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let dashboard = Dashboard::bind(cluster, args.port).await?;
        print(format_args!("The operator's page is at http://{}", dashboard.address()?))?;
        dashboard.serve().await?;
        Ok(ExitCode::SUCCESS)
    })
}

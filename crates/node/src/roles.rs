//! Opens each role's machine on its disk.

use anyhow::{Result, bail};
use tidewater_config::ClusterFile;
use tidewater_types::NodeId;

use crate::Options;
use crate::driver::Driver;

pub(crate) fn run(cluster: &ClusterFile, node: NodeId, driver: Driver, _options: Options) -> Result<()> {
    match node {
        NodeId::Gateway(id) => crate::gateway::run(cluster, id, driver),
        _ => bail!("this build has no machine for {node}"),
    }
}

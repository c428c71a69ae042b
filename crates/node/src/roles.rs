//! Opens each role's machine on its disk.

use anyhow::{Result, bail};
use tidewater_config::ClusterFile;
use tidewater_types::NodeId;

use crate::Options;
use crate::driver::Driver;

pub(crate) fn run(_cluster: &ClusterFile, node: NodeId, _driver: Driver, _options: Options) -> Result<()> {
    bail!("this build has no machine for {node}")
}

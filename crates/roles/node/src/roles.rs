//! Opens each role's machine on its disk, and runs it.

use anyhow::Result;
use tidewater_config::ClusterFile;
use tidewater_executor::{Executor, Role};
use tidewater_ordering::Primary;
use tidewater_store::RealDisk;
use tidewater_types::NodeId;
use tidewater_types::retention::Retention;
use tidewater_worker::Worker;

use crate::driver::Driver;
use crate::{Options, epochs, gateway, incarnation};

pub(crate) fn run(cluster: &ClusterFile, node: NodeId, driver: Driver, options: Options) -> Result<()> {
    let (layout, wake) = (cluster.layout(), driver.net.waker());
    let disk = || RealDisk::open(&cluster.folder.data(node), wake).map(Box::new);
    match node {
        NodeId::Primary(replica) => {
            let mut primary = Primary::open(replica, layout, incarnation(), disk()?)?;
            if cluster.certify_first {
                primary.certify_first();
            }
            epochs::run_primary(driver, primary, options.force_start)
        }
        NodeId::Executor(replica) => driver.run(Executor::open(
            Role::Replica(replica),
            layout,
            &cluster.genesis(),
            cluster.history,
            disk()?,
        )?),
        NodeId::Worker(replica, shard) => {
            driver.run(Worker::open(replica, shard, layout, incarnation(), disk()?)?)
        }
        NodeId::Gateway(id) => gateway::run(cluster, id, driver),
        NodeId::Follower(id) => {
            let follower = cluster.follower(id);
            let role = Role::Follower { upstreams: follower.upstreams.iter().map(|name| name.0).collect() };
            let history =
                Retention { everything: follower.archive || cluster.history.everything, ..cluster.history };
            driver.run(Executor::open(role, layout, &cluster.genesis(), history, disk()?)?)
        }
    }
}

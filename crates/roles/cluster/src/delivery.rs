//! Hands hosts their files, through the admin port of one node on each.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use hyper::Method;
use hyper::body::Bytes;
use tidewater_config::{ClusterFile, HostFiles, tls};
use tidewater_node::Delivery;
use tidewater_types::NodeId;
use tokio_rustls::TlsConnector;

use crate::status::{at_either_port, dial, each_in_time, request};

/// Gives each of `carriers` the files that `init` wrote for its host.
pub fn deliver(cluster: &ClusterFile, carriers: &[NodeId], patience: Duration) -> Result<Vec<Result<()>>> {
    let connector = TlsConnector::from(tls::monitor_config(cluster)?);
    let give = async |node: NodeId, listening: &ClusterFile| {
        let address =
            listening.remote_admin_address(node).unwrap_or_else(|| listening.admin_address(node).clone());
        // The files hold keys, which a machine that this one has replaced must never get.
        let name = tls::generation_name(node, cluster.generation(node));
        let call = async |method, json: String| -> Result<Bytes> {
            let stream = connector.connect(name.clone().try_into()?, dial(&address).await?).await?;
            request(stream, &address, (&method, Delivery::PATH), &json).await
        };
        let files = HostFiles::read(cluster, cluster.host(node))?;
        let ticket =
            serde_json::from_slice(&call(Method::GET, String::new()).await?).context("it gave no ticket")?;
        let mut delivery = Delivery { files, ticket, signature: String::new() };
        delivery.signature = tls::sign_decree(&cluster.folder, &delivery.text(cluster, node))?;
        let answer = call(Method::POST, serde_json::to_string(&delivery)?).await?;
        let verdict: Result<(), String> =
            serde_json::from_slice(&answer).with_context(|| String::from_utf8_lossy(&answer).into_owned())?;
        verdict.map_err(|cause| anyhow!("{node} refuses them: {cause}"))
    };
    Ok(at_either_port(cluster, carriers, |file, nodes| {
        each_in_time(nodes, patience, async |&node| give(node, file).await)
    }))
}

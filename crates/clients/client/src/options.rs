//! Where a client connects, and how long it keeps trying.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tidewater_config::{ClusterFile, Gateway, tls};
use tidewater_types::NodeId;
use tidewater_types::key::KEY_LIFETIME_MS;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    /// The `host:port` of a gateway's binary protocol.
    pub address: String,
    /// The name that its certificate must carry.
    pub server_name: String,
}

#[derive(Clone, Debug)]
pub struct Options {
    pub gateways: Vec<Endpoint>,
    /// This many are tried first, in the order given. The others follow in an order that each client draws
    /// for itself, so that a lost gateway's clients do not all land on the next.
    pub preferred: usize,
    /// The region of each gateway, by its address. A second gateway is sought in another region.
    pub regions: HashMap<String, u8>,
    pub tls: Arc<rustls::ClientConfig>,
    /// How long connecting, a login, a query, or a look-up after a key's deadline may take.
    pub patience: Duration,
    /// For how long after the call a message is sent, or sent again. Shorten it for orders that are worthless when late.
    pub retry_for: Duration,
    /// A gateway that answers nothing, or shows no new block, for this long is left for the next.
    pub silence: Duration,
    /// Messages of one class that may be without a fate. Submitting more waits.
    pub window: usize,
}

impl Options {
    pub fn new(gateways: Vec<Endpoint>, tls: Arc<rustls::ClientConfig>) -> Self {
        Self {
            gateways,
            preferred: 0,
            regions: HashMap::new(),
            tls,
            patience: Duration::from_secs(10),
            retry_for: Duration::from_millis(KEY_LIFETIME_MS),
            silence: Duration::from_secs(2),
            window: 4096,
        }
    }

    /// Every gateway of a cluster file, trusting the `ca.pem` beside it.
    pub fn from_cluster(cluster: &ClusterFile) -> Result<Self, tidewater_config::Error> {
        Self::from_gateways(cluster, false)
    }

    /// The gateways at which the operator, the oracle and the reader can log in.
    pub fn from_private_gateways(cluster: &ClusterFile) -> Result<Self, tidewater_config::Error> {
        Self::from_gateways(cluster, true)
    }

    fn from_gateways(cluster: &ClusterFile, only_private: bool) -> Result<Self, tidewater_config::Error> {
        // Any gateway's certificate, even a removed one's, has the common name. A trader may have been given a file
        // with a few of the gateways and no numbers, so it asks for more only once a node has been replaced or removed.
        let is_exact = only_private || cluster.revision() > 0;
        let listed = cluster.gateway_ids().map(NodeId::Gateway).zip(&cluster.gateways);
        let gateways = listed.filter(|(_, it)| !only_private || it.private).map(|(node, gateway)| Endpoint {
            address: gateway.clients.to_string(),
            server_name: if is_exact {
                tls::generation_name(node, cluster.generation(node))
            } else {
                tls::GATEWAY_NAME.into()
            },
        });
        let region = |it: &Gateway| (it.clients.to_string(), cluster.replicas[it.home.index()].region);
        let tls = tls::client_config(&cluster.folder.ca_certificate())?;
        Ok(Self {
            regions: cluster.gateways.iter().map(region).collect(),
            ..Self::new(gateways.collect(), tls)
        })
    }
}

//! A running venue, as its clients know it.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use rustls::ClientConfig;
use tidewater_client::{Client, Endpoint, Options, Sender, SigningKey};
use tidewater_config::{ClusterFile, Folder, keys, tls};
use tidewater_types::{GatewayId, NodeId};

pub struct Site {
    pub(crate) file: ClusterFile,
    pub(crate) tls: Arc<ClientConfig>,
    /// A gateway that no sender uses. Streaming whole blocks costs a gateway about as much as all of
    /// its clients do, and would show in their latency.
    pub(crate) observer: Option<GatewayId>,
}

impl Site {
    /// `folder` holds the cluster file and the authority's certificate.
    pub fn open(folder: &Path) -> Result<Self> {
        let file = ClusterFile::load(&Folder::new(folder).cluster_file())?;
        ensure!(!file.gateways.is_empty(), "the cluster in {} has no gateway", folder.display());
        let is_gapless = file.gateway_ids().zip(0..).all(|(id, number)| id.0 == number);
        ensure!(is_gapless, "a benchmark needs gateways that are numbered from 0 without a gap");
        Ok(Self { tls: tls::client_config(&file.folder.ca_certificate())?, file, observer: None })
    }

    /// Keeps the last gateway as the observer.
    pub fn with_observer(self) -> Result<Self> {
        ensure!(self.file.gateways.len() > 1, "the cluster has only one gateway, so none can be spare");
        Ok(Self { observer: self.gateways().next_back(), ..self })
    }

    /// Those that senders may use.
    pub(crate) fn gateways(&self) -> impl DoubleEndedIterator<Item = GatewayId> + Clone + use<> {
        (0..self.observer.map_or(self.file.gateways.len() as u16, |observer| observer.0)).map(GatewayId)
    }

    /// The same, going round from the one at `first`.
    pub(crate) fn gateways_from(&self, first: usize) -> impl Iterator<Item = GatewayId> + use<> {
        let count = self.gateways().count();
        self.gateways().cycle().skip(first % count).take(count)
    }

    pub(crate) fn region(&self, gateway: GatewayId) -> u8 {
        self.file.region(NodeId::Gateway(gateway))
    }

    pub(crate) fn options(&self, gateways: impl IntoIterator<Item = GatewayId>) -> Options {
        let endpoint = |gateway| Endpoint {
            address: self.file.gateway(gateway).clients.to_string(),
            server_name: tls::GATEWAY_NAME.into(),
        };
        Options {
            preferred: usize::MAX,
            ..Options::new(gateways.into_iter().map(endpoint).collect(), self.tls.clone())
        }
    }

    pub(crate) fn operator_key(&self) -> Result<SigningKey> {
        keys::read(&self.file.folder.operator_key()).context("this step needs the operator's key")
    }

    pub(crate) fn oracle_key(&self) -> Result<SigningKey> {
        keys::read(&self.file.folder.oracle_key()).context("this step needs the oracle's key")
    }
}

/// One sender on a connection of its own.
pub(crate) async fn log_in(options: Options, key: SigningKey) -> Result<Sender> {
    Ok(Client::connect(options).await?.login(key).await?)
}

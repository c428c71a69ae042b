//! TLS 1.3 settings for the venue's nodes and clients.
//!
//! A node's certificate carries its name, such as `worker-3-1.tidewater`, and after generation 0 also one
//! like `g2.worker-3-1.tidewater`. Certificates are valid from 2000 to 9999, and no clock is taken to read
//! earlier: a wrong one must never cut a replica off.

mod authority;
mod decree;
mod node;
mod trust;

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};
use tidewater_types::client::CertificateHash;
use tidewater_types::{GatewayId, NodeId};

pub use self::authority::{Authority, Rotation};
pub use self::decree::sign_decree;
pub use self::node::NodeTls;
pub use self::trust::Trust;
use crate::{ClusterFile, Error, Folder};

/// A name that every gateway's certificate carries, beside the gateway's own host.
pub const GATEWAY_NAME: &str = "gateway.tidewater";

pub fn node_name(node: NodeId) -> ServerName<'static> {
    format!("{node}.tidewater").try_into().expect("a node's name is a valid DNS name")
}

/// The name that only `node`'s certificates of that generation carry. A gateway's later ones do too.
pub fn generation_name(node: NodeId, generation: u32) -> String {
    if generation == 0 { format!("{node}.tidewater") } else { format!("g{generation}.{node}.tidewater") }
}

fn carries(certificate: &CertificateDer<'_>, name: &str) -> bool {
    let (Ok(parsed), Ok(name)) = (ParsedCertificate::try_from(certificate), ServerName::try_from(name))
    else {
        return false;
    };
    rustls::client::verify_server_name(&parsed, &name).is_ok()
}

/// Whether a certificate that TLS has already verified was issued to `node` in that generation.
pub fn names_node(certificate: &CertificateDer<'_>, node: NodeId, generation: u32) -> bool {
    carries(certificate, &generation_name(node, generation))
}

/// Whether the certificate in the cluster file's folder is the one that the file asks of `node`.
pub fn is_current(cluster: &ClusterFile, node: NodeId) -> Result<bool, Error> {
    Ok(names_node(&certificates(&cluster.folder.certificate(node))?[0], node, cluster.generation(node)))
}

/// Whether a certificate that TLS has already verified may ask a node how it is: the monitor's, which has no name, or
/// that of one of today's nodes.
pub fn may_monitor(certificate: &CertificateDer<'_>, cluster: &ClusterFile) -> bool {
    let Ok(parsed) = webpki::EndEntityCert::try_from(certificate) else { return false };
    let names: HashSet<&str> = parsed.valid_dns_names().collect();
    names.is_empty()
        || cluster.nodes().any(|node| names.contains(&*generation_name(node, cluster.generation(node))))
}

/// For asking nodes how they are. The certificate is `secrets/monitor.pem`, which names no node, and is made
/// here if the folder has the authority's key. On a host, one of its nodes' certificates does as well.
pub fn monitor_config(cluster: &ClusterFile) -> Result<Arc<ClientConfig>, Error> {
    let (folder, path) = (&cluster.folder, cluster.folder.secrets().join("monitor.pem"));
    if folder.ca_key().exists() {
        Authority::open(folder)?.issue_monitor(&path)?;
    }
    if !path.exists()
        && let Some(node) = cluster.nodes().find(|&node| folder.certificate_key(node).exists())
    {
        return peer_client_config(folder, node);
    }
    let key = PrivateKeyDer::from_pem_file(&path).map_err(Error::at(&path))?;
    let ca = folder.ca_certificate();
    let config = client_builder(&ca, certificates(&ca)?)?.with_client_auth_cert(certificates(&path)?, key);
    Ok(Arc::new(config.map_err(Error::at(&path))?))
}

/// For a trading client: trusts the authority in the PEM file `ca`, and nothing else.
pub fn client_config(ca: &Path) -> Result<Arc<ClientConfig>, Error> {
    Ok(Arc::new(client_builder(ca, certificates(ca)?)?.with_no_client_auth()))
}

/// For a gateway's client ports. Clients prove who they are by a signed challenge instead.
pub fn gateway_config(folder: &Folder, gateway: GatewayId) -> Result<Arc<ServerConfig>, Error> {
    let node = NodeId::Gateway(gateway);
    server_config(
        &folder.certificate_key(node),
        credentials(folder, node)?,
        WebPkiClientVerifier::no_client_auth(),
    )
}

/// What logins at `gateway` sign besides their challenge.
pub fn gateway_certificate_hash(folder: &Folder, gateway: GatewayId) -> Result<CertificateHash, Error> {
    Ok(CertificateHash::of(&certificates(&folder.certificate(NodeId::Gateway(gateway)))?[0]))
}

/// For the links that `node` dials.
pub fn peer_client_config(folder: &Folder, node: NodeId) -> Result<Arc<ClientConfig>, Error> {
    NodeTls::load(folder, node).map(|it| it.client)
}

/// For the links that `node` accepts. The other end must show a certificate of the venue.
pub fn peer_server_config(folder: &Folder, node: NodeId) -> Result<Arc<ServerConfig>, Error> {
    NodeTls::load(folder, node).map(|it| it.server)
}

/// `trusted` came from the file `ca`.
fn verifier(ca: &Path, trusted: Vec<CertificateDer<'_>>) -> Result<Arc<dyn ClientCertVerifier>, Error> {
    WebPkiClientVerifier::builder_with_provider(roots(ca, trusted)?, provider())
        .build()
        .map_err(Error::at(ca))
}

fn client_builder(
    ca: &Path,
    trusted: Vec<CertificateDer<'_>>,
) -> Result<ConfigBuilder<ClientConfig, rustls::client::WantsClientCert>, Error> {
    let builder = ClientConfig::builder_with_details(provider(), Arc::new(Clock))
        .with_protocol_versions(&[&rustls::version::TLS13]);
    Ok(builder.map_err(Error::at(ca))?.with_root_certificates(roots(ca, trusted)?))
}

fn server_config(
    key_path: &Path,
    (chain, key): Credentials,
    verifier: Arc<dyn ClientCertVerifier>,
) -> Result<Arc<ServerConfig>, Error> {
    let mut config = ServerConfig::builder_with_details(provider(), Arc::new(Clock))
        .with_protocol_versions(&[&rustls::version::TLS13])
        .and_then(|builder| builder.with_client_cert_verifier(verifier).with_single_cert(chain, key))
        .map_err(Error::at(key_path))?;
    // Connections are long-lived, so resumption would save little and cost memory for each.
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

/// The time at which certificates are checked. A host whose clock battery has died boots in 1970.
#[derive(Debug)]
struct Clock;

impl Clock {
    fn reading(wall: UnixTime) -> UnixTime {
        let first = rcgen::date_time_ymd(authority::FIRST_YEAR, 1, 1).unix_timestamp();
        wall.max(UnixTime::since_unix_epoch(Duration::from_secs(first.unsigned_abs())))
    }
}

impl TimeProvider for Clock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Self::reading(UnixTime::now()))
    }
}

/// Puts AES-128 first, which is the cheapest cipher for each byte.
fn provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites.sort_by_key(|&suite| suite != aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

fn roots(ca: &Path, trusted: Vec<CertificateDer<'_>>) -> Result<Arc<RootCertStore>, Error> {
    let mut roots = RootCertStore::empty();
    for certificate in trusted {
        roots.add(certificate).map_err(Error::at(ca))?;
    }
    Ok(Arc::new(roots))
}

/// A chain of certificates, and the key of the first.
type Credentials = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

fn credentials(folder: &Folder, node: NodeId) -> Result<Credentials, Error> {
    let (chain, key_path) = (certificates(&folder.certificate(node))?, folder.certificate_key(node));
    key_of(&chain, &key_path, &read(&key_path)?).map(|key| (chain, key))
}

/// A key's file holds both the old and the new key while [a delivery](crate::HostFiles) replaces the certificate.
fn key_of(
    chain: &[CertificateDer<'static>],
    path: &Path,
    pem: &[u8],
) -> Result<PrivateKeyDer<'static>, Error> {
    let fits = |key: &PrivateKeyDer<'_>| {
        CertifiedKey::from_der(chain.to_vec(), key.clone_key(), &provider()).is_ok()
    };
    let found = PrivateKeyDer::pem_slice_iter(pem).map_while(Result::ok).find(fits);
    found.ok_or_else(|| Error::at(path)("it holds no PEM key that fits the certificate"))
}

fn read(path: &Path) -> Result<Vec<u8>, Error> {
    std::fs::read(path).map_err(|failure| Error::Unread { path: path.to_owned(), failure })
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    parse_certificates(path, &read(path)?)
}

fn parse_certificates(path: &Path, pem: &[u8]) -> Result<Vec<CertificateDer<'static>>, Error> {
    let found: Vec<_> =
        CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>().map_err(Error::at(path))?;
    if found.is_empty() {
        return Err(Error::at(path)("it holds no PEM certificate"));
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_boots_in_1970_takes_the_venues_certificates() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, path) = (Folder::new(dir.path()), dir.path().join("monitor.pem"));
        Authority::open(&folder).unwrap().issue_monitor(&path).unwrap();
        let ca = folder.ca_certificate();
        let verifier = verifier(&ca, certificates(&ca).unwrap()).unwrap();
        let time = Clock::reading(UnixTime::since_unix_epoch(Duration::ZERO));
        verifier.verify_client_cert(&certificates(&path).unwrap()[0], &[], time).unwrap();
    }
}

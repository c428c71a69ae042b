//! The venue's certificate authority, and TLS 1.3 settings for its nodes and clients.
//!
//! A node's certificate carries its name, such as `worker-3-1.tidewater`, and after generation 0 also one
//! like `g2.worker-3-1.tidewater`. Certificates are valid from 2000 to 9999: a wrong clock must never cut a
//! replica off.

use std::fs;
use std::path::Path;
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose,
};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig};
use tidewater_types::client::CertificateHash;
use tidewater_types::{GatewayId, NodeId};

use crate::{ClusterFile, Error, Folder, durable};

/// A name that every gateway's certificate carries, beside the gateway's own host.
pub const GATEWAY_NAME: &str = "gateway.tidewater";

pub fn node_name(node: NodeId) -> ServerName<'static> {
    format!("{node}.tidewater").try_into().expect("a node's name is a valid DNS name")
}

fn generation_name(node: NodeId, generation: u32) -> String {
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

/// Issues nodes' certificates.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl Authority {
    /// Opens the authority in `folder`, after making one if there is none. Its key alone is enough.
    pub fn open(folder: &Folder) -> Result<Self, Error> {
        let (certificate_path, key_path) = (folder.ca_certificate(), folder.ca_key());
        let mut params = params("Tidewater venue authority", Vec::new()).map_err(Error::at(&key_path))?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];

        if !certificate_path.exists() && !key_path.exists() {
            durable::create_secret(
                &key_path,
                &generate_key().map_err(Error::at(&key_path))?.serialize_pem(),
            )?;
        }
        let pem = fs::read_to_string(&key_path).map_err(Error::at(&key_path))?;
        let key = KeyPair::from_pem(&pem).map_err(Error::at(&key_path))?;
        let own = params.self_signed(&key).map_err(Error::at(&certificate_path))?;
        if !certificate_path.exists() {
            durable::replace(&certificate_path, &own.pem())?;
        }
        let public_key = |der| ParsedCertificate::try_from(der).ok().map(|it| it.subject_public_key_info());
        if public_key(&certificates(&certificate_path)?[0]) != public_key(own.der()) {
            let problem = format!("it is not the key of {}", certificate_path.display());
            return Err(Error::at(&key_path)(problem));
        }
        Ok(Self { issuer: Issuer::new(params, key), verifier: verifier(&certificate_path)? })
    }

    /// Whether `folder` holds a certificate of this authority for `node`, with its key and all of `names`.
    fn has_issued(&self, folder: &Folder, node: NodeId, names: &[String]) -> bool {
        credentials(folder, node).is_ok_and(|(chain, key)| {
            self.verifier.verify_client_cert(&chain[0], &[], UnixTime::now()).is_ok()
                && names.iter().all(|name| carries(&chain[0], name))
                && CertifiedKey::from_der(chain, key, &provider()).is_ok()
        })
    }

    /// Writes a certificate and its key in one file, unless that holds a good one.
    fn issue_monitor(&self, path: &Path) -> Result<(), Error> {
        if certificates(path)
            .is_ok_and(|chain| self.verifier.verify_client_cert(&chain[0], &[], UnixTime::now()).is_ok())
        {
            return Ok(());
        }
        let mut params = params("monitor", Vec::new()).map_err(Error::at(path))?;
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        let key = generate_key().map_err(Error::at(path))?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(Error::at(path))?;
        durable::remove(path)?;
        durable::create_secret(path, &(certificate.pem() + &key.serialize_pem()))
    }

    /// Writes a key and a certificate for `node` into `folder`, unless it has good ones. Returns whether it did.
    pub fn issue(&self, cluster: &ClusterFile, node: NodeId, folder: &Folder) -> Result<bool, Error> {
        let (certificate_path, key_path) = (folder.certificate(node), folder.certificate_key(node));
        let mut names = vec![generation_name(node, 0), generation_name(node, cluster.generation(node))];
        if let NodeId::Gateway(id) = node {
            let gateway = cluster.gateway(id);
            names.extend([GATEWAY_NAME, gateway.clients.host(), gateway.http.host()].map(str::to_owned));
            if gateway.http.host() == "127.0.0.1" {
                names.push("localhost".to_owned());
            }
            names.extend_from_slice(&gateway.names);
        }
        names.dedup();
        if self.has_issued(folder, node, &names) {
            return Ok(false);
        }
        let mut params = params(&node.to_string(), names).map_err(Error::at(&certificate_path))?;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];

        let key = generate_key().map_err(Error::at(&key_path))?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(Error::at(&certificate_path))?;
        durable::remove(&key_path)?;
        durable::create_secret(&key_path, &key.serialize_pem())?;
        durable::replace(&certificate_path, &certificate.pem()).map(|()| true)
    }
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
    let config = client_builder(&folder.ca_certificate())?.with_client_auth_cert(certificates(&path)?, key);
    Ok(Arc::new(config.map_err(Error::at(&path))?))
}

fn params(common_name: &str, names: Vec<String>) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_before = rcgen::date_time_ymd(2000, 1, 1);
    params.not_after = rcgen::date_time_ymd(9999, 1, 1);
    Ok(params)
}

/// For a trading client: trusts the authority in the PEM file `ca`, and nothing else.
pub fn client_config(ca: &Path) -> Result<Arc<ClientConfig>, Error> {
    Ok(Arc::new(client_builder(ca)?.with_no_client_auth()))
}

/// For a gateway's client ports. Clients prove who they are by a signed challenge instead.
pub fn gateway_config(folder: &Folder, gateway: GatewayId) -> Result<Arc<ServerConfig>, Error> {
    server_config(folder, NodeId::Gateway(gateway), WebPkiClientVerifier::no_client_auth())
}

/// What logins at `gateway` sign besides their challenge.
pub fn gateway_certificate_hash(folder: &Folder, gateway: GatewayId) -> Result<CertificateHash, Error> {
    Ok(CertificateHash::of(&certificates(&folder.certificate(NodeId::Gateway(gateway)))?[0]))
}

/// For the links that `node` dials.
pub fn peer_client_config(folder: &Folder, node: NodeId) -> Result<Arc<ClientConfig>, Error> {
    let (chain, key) = credentials(folder, node)?;
    let config = client_builder(&folder.ca_certificate())?.with_client_auth_cert(chain, key);
    Ok(Arc::new(config.map_err(Error::at(&folder.certificate_key(node)))?))
}

/// For the links that `node` accepts. The other end must show a certificate of the venue.
pub fn peer_server_config(folder: &Folder, node: NodeId) -> Result<Arc<ServerConfig>, Error> {
    server_config(folder, node, verifier(&folder.ca_certificate())?)
}

fn verifier(ca: &Path) -> Result<Arc<dyn ClientCertVerifier>, Error> {
    WebPkiClientVerifier::builder_with_provider(roots(ca)?, provider()).build().map_err(Error::at(ca))
}

fn client_builder(ca: &Path) -> Result<ConfigBuilder<ClientConfig, rustls::client::WantsClientCert>, Error> {
    let builder =
        ClientConfig::builder_with_provider(provider()).with_protocol_versions(&[&rustls::version::TLS13]);
    Ok(builder.map_err(Error::at(ca))?.with_root_certificates(roots(ca)?))
}

fn server_config(
    folder: &Folder,
    node: NodeId,
    verifier: Arc<dyn ClientCertVerifier>,
) -> Result<Arc<ServerConfig>, Error> {
    let (chain, key) = credentials(folder, node)?;
    let mut config = ServerConfig::builder_with_provider(provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .and_then(|builder| builder.with_client_cert_verifier(verifier).with_single_cert(chain, key))
        .map_err(Error::at(&folder.certificate_key(node)))?;
    // Connections are long-lived, so resumption would save little and cost memory for each.
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config))
}

/// Puts AES-128 first, which is the cheapest cipher for each byte.
fn provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    provider.cipher_suites.sort_by_key(|&suite| suite != aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

fn roots(ca: &Path) -> Result<Arc<RootCertStore>, Error> {
    let mut roots = RootCertStore::empty();
    for certificate in certificates(ca)? {
        roots.add(certificate).map_err(Error::at(ca))?;
    }
    Ok(Arc::new(roots))
}

fn credentials(
    folder: &Folder,
    node: NodeId,
) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), Error> {
    let key_path = folder.certificate_key(node);
    Ok((
        certificates(&folder.certificate(node))?,
        PrivateKeyDer::from_pem_file(&key_path).map_err(Error::at(&key_path))?,
    ))
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let found: Vec<_> =
        CertificateDer::pem_file_iter(path).and_then(Iterator::collect).map_err(Error::at(path))?;
    if found.is_empty() {
        return Err(Error::at(path)("it holds no PEM certificate"));
    }
    Ok(found)
}

/// The library's default is P-384, whose handshakes cost several times as much.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

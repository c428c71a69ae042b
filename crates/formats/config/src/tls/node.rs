//! One node's certificate, its key and the authorities that it trusts. A running node swaps all three at once.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;

use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, ServerConfig};
use tidewater_types::NodeId;
use tidewater_types::client::CertificateHash;

use super::{
    Clock, Trust, client_builder, decree, key_of, names_node, parse_certificates, read, server_config,
    verifier,
};
use crate::{Error, Folder};

pub struct NodeTls {
    /// For the links that it dials.
    pub client: Arc<ClientConfig>,
    /// For the links that it accepts. The other end must show a certificate of the venue.
    pub server: Arc<ServerConfig>,
    pub trust: Trust,
    certificate: CertificateDer<'static>,
    authorities: Vec<CertificateDer<'static>>,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl NodeTls {
    /// Of the authorities, the certificate and the key.
    pub fn paths(folder: &Folder, node: NodeId) -> [PathBuf; 3] {
        [folder.ca_certificate(), folder.certificate(node), folder.certificate_key(node)]
    }

    pub fn load(folder: &Folder, node: NodeId) -> Result<Self, Error> {
        let [ca, certificate, key] = Self::paths(folder, node).map(|path| read(&path));
        Self::parse(folder, node, [&ca?, &certificate?, &key?])
    }

    /// For files that are to replace those in use. They must be ones that `node` could start with in that generation, and link with.
    pub fn successor(
        folder: &Folder,
        node: NodeId,
        generation: u32,
        files: [&str; 3],
    ) -> Result<Self, Error> {
        let this = Self::parse(folder, node, files.map(str::as_bytes))?;
        let problem = if this.trust.issuer.is_none() {
            "no authority in ca.pem has issued it".to_owned()
        } else if !names_node(&this.certificate, node, generation) {
            format!("it is not the certificate of {node} in generation {generation}")
        } else {
            return Ok(this);
        };
        Err(Error::at(&folder.certificate(node))(problem))
    }

    fn parse(folder: &Folder, node: NodeId, [ca, certificate, key]: [&[u8]; 3]) -> Result<Self, Error> {
        let [ca_path, certificate_path, key_path] = &Self::paths(folder, node);
        let (authorities, chain) =
            (parse_certificates(ca_path, ca)?, parse_certificates(certificate_path, certificate)?);
        let (key, verifier) = (key_of(&chain, key_path, key)?, verifier(ca_path, authorities.clone())?);
        let client = client_builder(ca_path, authorities.clone())?
            .with_client_auth_cert(chain.clone(), key.clone_key())
            .map_err(Error::at(key_path))?;
        Ok(Self {
            client: Arc::new(client),
            trust: Trust::of(ca_path, &authorities, &chain[0]),
            certificate: chain[0].clone(),
            server: server_config(key_path, (chain, key), verifier.clone())?,
            authorities,
            verifier,
        })
    }

    /// Whether one of its authorities has issued a peer's certificate.
    pub fn trusts(&self, certificate: &CertificateDer<'_>) -> bool {
        self.verifier.verify_client_cert(certificate, &[], Clock::reading(UnixTime::now())).is_ok()
    }

    /// Whether one of its authorities has [signed](super::sign_decree) `text`.
    pub fn accepts_decree(&self, text: &str, signature: &str) -> bool {
        decree::is_signed(&self.authorities, text, signature)
    }

    /// What logins at a gateway sign besides their challenge.
    pub fn certificate_hash(&self) -> CertificateHash {
        CertificateHash::of(&self.certificate)
    }
}

impl PartialEq for NodeTls {
    fn eq(&self, other: &Self) -> bool {
        (self.trust, &self.certificate) == (other.trust, &other.certificate)
    }
}

impl fmt::Debug for NodeTls {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.trust.fmt(f)
    }
}

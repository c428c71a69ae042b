//! The venue's certificate authority.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose,
    IsCa, Issuer, KeyPair, KeyUsagePurpose,
};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::server::danger::ClientCertVerifier;
use tidewater_types::NodeId;

use super::{GATEWAY_NAME, carries, certificates, credentials, generation_name, verifier};
use crate::{ClusterFile, Error, Folder, durable};

/// The steps that replace the authority of a running venue. Nodes that are one step apart still link, so every
/// node must have one step before any takes the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rotation {
    /// A new authority is trusted beside the old one.
    Add,
    /// The new one issues every certificate afresh.
    Switch,
    /// The old one is trusted no more.
    Drop,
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
        if !certificate_path.exists() && !key_path.exists() {
            create_key(&key_path)?;
        }
        let (issuer, own) = self_signed(&key_path)?;
        if !certificate_path.exists() {
            durable::replace(&certificate_path, &own.pem())?;
        }
        if !certificates(&certificate_path)?.iter().any(|listed| have_one_key(listed, own.der())) {
            let problem = format!("it is not the key of {}", certificate_path.display());
            return Err(Error::at(&key_path)(problem));
        }
        Ok(Self { issuer, verifier: verifier(&certificate_path, vec![own.der().clone()])? })
    }

    /// Whether `step` has yet to be taken in `folder`. It fails if another must come first.
    pub fn is_due(folder: &Folder, step: Rotation) -> Result<bool, Error> {
        let (ca, next_key) = (folder.ca_certificate(), next_key(folder));
        let trusted = certificates(&ca)?;
        let is_added = next_key.exists() && {
            let next = own_certificate(&next_key)?;
            trusted.iter().any(|listed| have_one_key(listed, &next))
        };
        let is_switched = !next_key.exists() && trusted.len() > 1;
        let out_of_turn = |first| Err(Error::at(&ca)(format!("run `--authority {first}` first")));
        match step {
            Rotation::Add if is_switched => out_of_turn("drop"),
            Rotation::Add => Ok(!is_added),
            Rotation::Switch if is_added || is_switched => Ok(is_added),
            Rotation::Switch => out_of_turn("add"),
            Rotation::Drop if is_added => out_of_turn("switch"),
            Rotation::Drop => Ok(is_switched),
        }
    }

    /// Takes one step in replacing the authority of `folder`. A step that is repeated changes nothing.
    pub fn rotate(folder: &Folder, step: Rotation) -> Result<(), Error> {
        let (ca, key, next_key) = (folder.ca_certificate(), folder.ca_key(), next_key(folder));
        let (_, own) = self_signed(&key)?;
        match step {
            _ if !Self::is_due(folder, step)? => Ok(()),
            Rotation::Add => {
                if !next_key.exists() {
                    create_key(&next_key)?;
                }
                durable::replace(&ca, &(own.pem() + &self_signed(&next_key)?.1.pem()))
            }
            Rotation::Switch => {
                let rename =
                    fs::rename(&next_key, &key).and_then(|()| File::open(folder.secrets())?.sync_all());
                rename.map_err(Error::at(&key))
            }
            Rotation::Drop => durable::replace(&ca, &own.pem()),
        }
    }

    /// Whether both folders have a `ca.pem`, and those name different authorities.
    pub(crate) fn is_trust_different(one: &Folder, other: &Folder) -> bool {
        let [Ok(one), Ok(other)] = [one, other].map(|it| certificates(&it.ca_certificate())) else {
            return false;
        };
        one.len() != other.len() || one.iter().zip(&other).any(|(one, other)| !have_one_key(one, other))
    }

    /// Whether `folder` holds a certificate of this authority for `node`, with its key and all of `names`.
    fn has_issued(&self, folder: &Folder, node: NodeId, names: &[String]) -> bool {
        credentials(folder, node).is_ok_and(|(chain, _)| {
            self.verifier.verify_client_cert(&chain[0], &[], UnixTime::now()).is_ok()
                && names.iter().all(|name| carries(&chain[0], name))
        })
    }

    /// Writes a certificate and its key in one file, unless that holds a good one.
    pub(super) fn issue_monitor(&self, path: &Path) -> Result<(), Error> {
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
        if let NodeId::Gateway(_) = node {
            // A client asks for the generation in its own cluster file, which may be an old one.
            names.extend((1..cluster.generation(node)).map(|earlier| generation_name(node, earlier)));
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

fn next_key(folder: &Folder) -> PathBuf {
    folder.secrets().join("ca.next.key")
}

fn create_key(path: &Path) -> Result<(), Error> {
    durable::create_secret(path, &generate_key().map_err(Error::at(path))?.serialize_pem())
}

/// The authority whose key is at `path`, and a certificate for it.
fn self_signed(path: &Path) -> Result<(Issuer<'static, KeyPair>, Certificate), Error> {
    let mut params = params("Tidewater venue authority", Vec::new()).map_err(Error::at(path))?;
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    let key =
        KeyPair::from_pem(&fs::read_to_string(path).map_err(Error::at(path))?).map_err(Error::at(path))?;
    let certificate = params.self_signed(&key).map_err(Error::at(path))?;
    Ok((Issuer::new(params, key), certificate))
}

pub(super) fn own_certificate(key: &Path) -> Result<CertificateDer<'static>, Error> {
    self_signed(key).map(|(_, own)| own.into())
}

pub(super) fn public_key(certificate: &CertificateDer<'_>) -> Option<Vec<u8>> {
    ParsedCertificate::try_from(certificate).ok().map(|it| it.subject_public_key_info().to_vec())
}

fn have_one_key(one: &CertificateDer<'_>, other: &CertificateDer<'_>) -> bool {
    public_key(one) == public_key(other)
}

pub(super) const FIRST_YEAR: i32 = 2000;

fn params(common_name: &str, names: Vec<String>) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, common_name);
    params.not_before = rcgen::date_time_ymd(FIRST_YEAR, 1, 1);
    params.not_after = rcgen::date_time_ymd(9999, 1, 1);
    Ok(params)
}

/// The library's default is P-384, whose handshakes cost several times as much.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

//! A certificate from a public authority, for clients that ask for a name that it carries.
//! All others get the venue's own. The files are read again when they change, so a renewal needs no restart.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result};
use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tidewater_config::Folder;
use tidewater_config::tls::{self, NodeTls};
use tidewater_net::{Reading, Watch};
use tidewater_types::client::CertificateHash;
use tidewater_types::machine::Status;
use tidewater_types::{GatewayId, NodeId};

#[derive(Debug)]
pub(super) struct PublicCertificate {
    /// Of the chain and of its key.
    paths: [PathBuf; 2],
    provider: Arc<CryptoProvider>,
    /// Of the host's names, which a browser signs in place of a certificate.
    name_hashes: Vec<CertificateHash>,
    state: Mutex<State>,
    /// Lets the gateway's thread look for a renewal without taking the lock.
    is_renewed: AtomicBool,
}

#[derive(Debug)]
struct State {
    /// With the venue's own certificate.
    own: Arc<NodeTls>,
    /// Of the one before that, for the same reason as `previous`.
    previous_own: Option<CertificateHash>,
    current: Option<Arc<CertifiedKey>>,
    /// A client may log in on a connection that it opened before the renewal.
    previous: Option<Arc<CertifiedKey>>,
    /// When `current` expires, in Unix seconds.
    expiry_s: Option<i64>,
    /// Why the files cannot be used.
    failure: Option<String>,
}

impl PublicCertificate {
    /// Also returns `tls`, changed to show it, and what follows the files for as long as it is kept.
    pub(super) fn beside(
        tls: &ServerConfig,
        folder: &Folder,
        id: GatewayId,
        own: Arc<NodeTls>,
        name_hashes: Vec<CertificateHash>,
    ) -> io::Result<(Arc<Self>, Arc<ServerConfig>, Watch)> {
        let paths =
            ["public.pem", "public.key"].map(|it| folder.certificate(NodeId::Gateway(id)).with_extension(it));
        let state =
            State { own, previous_own: None, current: None, previous: None, expiry_s: None, failure: None };
        let public = Arc::new(Self {
            paths,
            provider: tls.crypto_provider().clone(),
            name_hashes,
            state: Mutex::new(state),
            is_renewed: true.into(),
        });
        public.renew(&Watch::read(&public.paths));
        let renewed = public.clone();
        let watch = Watch::start(public.paths.clone(), move |files| renewed.renew(files))?;
        let mut tls = tls.clone();
        tls.cert_resolver = public.clone();
        Ok((public, Arc::new(tls), watch))
    }

    /// What a login may have signed.
    pub(super) fn hashes(&self) -> Vec<CertificateHash> {
        let state = self.state();
        let public = state.current.iter().chain(&state.previous);
        let own = [state.own.certificate_hash()].into_iter().chain(state.previous_own);
        public
            .map(|it| CertificateHash::of(&it.cert[0]))
            .chain(own)
            .chain(self.name_hashes.iter().copied())
            .collect()
    }

    pub(super) fn set_own(&self, own: Arc<NodeTls>) {
        let mut state = self.state();
        let before = std::mem::replace(&mut state.own, own).certificate_hash();
        if before != state.own.certificate_hash() {
            state.previous_own = Some(before);
            self.is_renewed.store(true, Ordering::Release);
        }
    }

    /// [`Self::hashes`], if they have changed since the last call.
    #[inline]
    pub(super) fn take_renewal(&self) -> Option<Vec<CertificateHash>> {
        (self.is_renewed.load(Ordering::Relaxed) && self.is_renewed.swap(false, Ordering::AcqRel))
            .then(|| self.hashes())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn renew(&self, files: &[Reading; 2]) {
        let is_removed = files.iter().all(|it| it.as_ref().is_err_and(|it| it.kind == ErrorKind::NotFound));
        match (!is_removed).then(|| self.parse(files)).transpose() {
            Ok(loaded) => {
                let ((loaded, expiry_s), mut state) = (loaded.unzip(), self.state());
                (state.expiry_s, state.failure) = (expiry_s, None);
                if loaded.as_ref().map(|it| &it.cert) != state.current.as_ref().map(|it| &it.cert) {
                    state.previous = state.current.take().or(state.previous.take());
                    state.current = loaded.map(Arc::new);
                    self.is_renewed.store(true, Ordering::Release);
                }
            }
            Err(error) => {
                tracing::warn!("cannot use the files of the public certificate: {error:#}");
                self.state().failure = Some(format!("{error:#}"));
            }
        }
    }

    /// A gateway that should show a public certificate and has none is not ready, so that a load balancer passes it by. One that
    /// has expired is only reported: it would take all gateways out at once, also for clients that trust the venue's own.
    pub(super) fn describe(&self, status: &mut Status) {
        let state = self.state();
        status.add("public_certificate_failing", &[], state.failure.is_some().into());
        match (state.expiry_s, &state.failure) {
            (Some(expiry_s), _) => status.add("public_certificate_expiry_seconds", &[], expiry_s as f64),
            (None, Some(failure)) => {
                status
                    .waiting_for
                    .get_or_insert_with(|| format!("a public certificate that it can use: {failure}"));
            }
            (None, None) => {}
        }
    }

    /// Also returns its expiry.
    fn parse(&self, files: &[Reading; 2]) -> Result<(CertifiedKey, i64)> {
        let ([chain, key], [chain_text, key_text]) = (&self.paths, files.clone());
        let certificates: Result<_, _> = CertificateDer::pem_slice_iter(chain_text?.as_bytes()).collect();
        let certificates = certificates.with_context(|| format!("cannot read {}", chain.display()))?;
        let secret = PrivateKeyDer::from_pem_slice(key_text?.as_bytes())
            .with_context(|| format!("cannot read {}", key.display()))?;
        let certified = CertifiedKey::from_der(certificates, secret, &self.provider)
            .with_context(|| format!("{} is not the key of {}", key.display(), chain.display()))?;
        let (_, parsed) = x509_parser::parse_x509_certificate(certified.end_entity_cert()?)
            .with_context(|| format!("cannot read {}", chain.display()))?;
        let expiry_s = parsed.validity().not_after.timestamp();
        Ok((certified, expiry_s))
    }
}

impl ResolvesServerCert for PublicCertificate {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let is_asked_for = |public: &Arc<CertifiedKey>| {
            let name = hello
                .server_name()
                .filter(|&name| name != tls::GATEWAY_NAME)
                .and_then(|name| ServerName::try_from(name).ok());
            let both = name.zip(ParsedCertificate::try_from(&public.cert[0]).ok());
            both.is_some_and(|(name, parsed)| rustls::client::verify_server_name(&parsed, &name).is_ok())
        };
        let (public, own) = {
            let state = self.state();
            (state.current.clone(), state.own.clone())
        };
        public.filter(is_asked_for).or_else(|| own.server.cert_resolver.resolve(hello))
    }
}

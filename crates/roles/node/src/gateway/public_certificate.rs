//! A certificate from a public authority, for clients that ask for a name that it carries.
//! All others get the venue's own. The files are read again when they change, so a renewal needs no restart.

use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustls::ServerConfig;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tidewater_config::{Folder, tls};
use tidewater_types::client::CertificateHash;
use tidewater_types::{GatewayId, NodeId};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// When a file's content, owner or mode last changed.
type Changed = Result<(i64, i64), ErrorKind>;

#[derive(Debug)]
pub(super) struct PublicCertificate {
    /// Of the chain and of its key.
    paths: [PathBuf; 2],
    provider: Arc<CryptoProvider>,
    own: Arc<dyn ResolvesServerCert>,
    /// Of the venue's own certificate, and then of the host's names, which a browser signs in its place.
    own_hashes: Vec<CertificateHash>,
    state: Mutex<State>,
    /// Lets the gateway's thread look for a renewal without taking the lock.
    is_renewed: AtomicBool,
}

#[derive(Debug, Default)]
struct State {
    looked: Option<Instant>,
    changed: Option<[Changed; 2]>,
    current: Option<Arc<CertifiedKey>>,
    /// A client may log in on a connection that it opened before the renewal.
    previous: Option<Arc<CertifiedKey>>,
}

impl PublicCertificate {
    /// Also returns `tls`, changed to show it.
    pub(super) fn beside(
        tls: &ServerConfig,
        folder: &Folder,
        id: GatewayId,
        own_hashes: Vec<CertificateHash>,
    ) -> (Arc<Self>, Arc<ServerConfig>) {
        let paths =
            ["public.pem", "public.key"].map(|it| folder.certificate(NodeId::Gateway(id)).with_extension(it));
        let (provider, own) = (tls.crypto_provider().clone(), tls.cert_resolver.clone());
        let public = Arc::new(Self {
            paths,
            provider,
            own,
            own_hashes,
            state: Mutex::default(),
            is_renewed: true.into(),
        });
        drop(public.refreshed());
        let mut tls = tls.clone();
        tls.cert_resolver = public.clone();
        (public, Arc::new(tls))
    }

    /// What a login may have signed.
    pub(super) fn hashes(&self) -> Vec<CertificateHash> {
        let state = self.refreshed();
        let public = state.current.iter().chain(&state.previous);
        public.map(|it| CertificateHash::of(&it.cert[0])).chain(self.own_hashes.iter().copied()).collect()
    }

    /// [`Self::hashes`], if they have changed since the last call.
    #[inline]
    pub(super) fn take_renewal(&self) -> Option<Vec<CertificateHash>> {
        (self.is_renewed.load(Ordering::Relaxed) && self.is_renewed.swap(false, Ordering::AcqRel))
            .then(|| self.hashes())
    }

    fn refreshed(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock().unwrap_or_else(PoisonError::into_inner);
        if state.looked.is_some_and(|looked| looked.elapsed() < LOOK_EVERY) {
            return state;
        }
        state.looked = Some(Instant::now());
        let changed = self.paths.each_ref().map(|path| {
            fs::metadata(path).map(|it| (it.ctime(), it.ctime_nsec())).map_err(|error| error.kind())
        });
        if state.changed.replace(changed) != Some(changed) {
            let is_removed = changed == [Err(ErrorKind::NotFound); 2];
            match (!is_removed).then(|| self.load()).transpose() {
                Ok(loaded) => {
                    state.previous = state.current.take().or(state.previous.take());
                    state.current = loaded.map(Arc::new);
                    self.is_renewed.store(true, Ordering::Release);
                }
                Err(error) => tracing::warn!("keeping the certificates that were read before: {error:#}"),
            }
        }
        state
    }

    fn load(&self) -> Result<CertifiedKey> {
        let [chain, key] = &self.paths;
        let certificates = CertificateDer::pem_file_iter(chain).and_then(Iterator::collect);
        let certificates = certificates.with_context(|| format!("cannot read {}", chain.display()))?;
        let secret =
            PrivateKeyDer::from_pem_file(key).with_context(|| format!("cannot read {}", key.display()))?;
        CertifiedKey::from_der(certificates, secret, &self.provider)
            .with_context(|| format!("{} is not the key of {}", key.display(), chain.display()))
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
        let public = self.refreshed().current.clone().filter(is_asked_for);
        public.or_else(|| self.own.resolve(hello))
    }
}

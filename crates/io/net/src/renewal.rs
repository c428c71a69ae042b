//! Follows a node's certificate and the authorities that it trusts, so that neither needs a restart.
//!
//! TLS checks a certificate only as a link opens. So when the authorities change, every link is checked again, and closed if
//! its peer's authority has gone. Unless the peer is a thief, it has a newer certificate by then, and the link opens again at once.

use std::io;
use std::sync::Arc;

use crossbeam_channel::{Receiver, bounded};
use rand::seq::SliceRandom;
use tidewater_config::ClusterFile;
use tidewater_config::tls::NodeTls;
use tidewater_types::{Micros, NodeId};

use crate::{Reading, TlsStream, Wake, Watch};

/// The checks are spread over this long, in a random order. A node then keeps most of its links at any moment, also if all
/// hosts get their files at once.
const REVIEW_US: Micros = 3_000_000;

pub(crate) const UNTRUSTED: &str = "the authority of its certificate has been dropped";

pub(crate) struct Renewal {
    pub tls: Arc<NodeTls>,
    renewed: Receiver<Arc<NodeTls>>,
    /// When to check each peer's link, the soonest last.
    reviews: Vec<(Micros, NodeId)>,
    _watch: Watch,
}

impl Renewal {
    pub(crate) fn new(cluster: &ClusterFile, me: NodeId, wake: Wake) -> io::Result<Self> {
        let (folder, generation) = (cluster.folder.clone(), cluster.generation(me));
        let tls = Arc::new(NodeTls::load(&folder, me).map_err(io::Error::other)?);
        let ((publish, renewed), mut current, paths) = (bounded(1), tls.clone(), NodeTls::paths(&folder, me));
        let parse = move |files: &[Reading; 3]| -> Result<NodeTls, Box<dyn std::error::Error>> {
            let [ca, certificate, key] = files.clone();
            Ok(NodeTls::successor(&folder, me, generation, [&ca?, &certificate?, &key?])?)
        };
        let _watch = Watch::start(paths, move |files| match parse(files) {
            Ok(tls) if tls == *current => {}
            Ok(tls) => {
                current = Arc::new(tls);
                publish.send(current.clone()).inspect(|()| wake()).ok();
            }
            Err(error) => {
                tracing::error!(%error, "keeping the certificate and the authorities that were read before")
            }
        })?;
        Ok(Self { tls, renewed, reviews: Vec::new(), _watch })
    }

    /// Takes any new files into use, and returns whether there were. `linked` gives the peers that have links.
    pub(crate) fn renew(&mut self, now_us: Micros, linked: impl Iterator<Item = NodeId>) -> bool {
        let Ok(tls) = self.renewed.try_recv() else { return false };
        if tls.trust.authorities != self.tls.trust.authorities {
            let mut peers = Vec::from_iter(linked);
            peers.shuffle(&mut rand::rng());
            let count = peers.len() as Micros;
            self.reviews =
                (0..count).rev().map(|place| now_us + REVIEW_US * place / count).zip(peers).collect();
        }
        tracing::info!("using a new certificate, or new authorities");
        self.tls = tls;
        true
    }

    /// A peer whose link is now to be checked.
    pub(crate) fn take_review(&mut self, now_us: Micros) -> Option<NodeId> {
        self.reviews.pop_if(|&mut (at_us, _)| now_us >= at_us).map(|(_, peer)| peer)
    }

    pub(crate) fn reviews_left(&self) -> usize {
        self.reviews.len()
    }

    pub(crate) fn deadline_us(&self) -> Micros {
        self.reviews.last().map_or(Micros::MAX, |&(at_us, _)| at_us)
    }

    pub(crate) fn trusts(&self, streams: [&TlsStream; 2]) -> bool {
        streams.iter().all(|stream| stream.peer_certificate().is_some_and(|it| self.tls.trusts(it)))
    }
}

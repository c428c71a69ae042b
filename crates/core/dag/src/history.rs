//! An anchor's history as it is sent and stored.
//!
//! It is an optional [`Sequencer`], in Borsh, and then vertices as [differences](tidewater_types::delta), the
//! anchor's own last. The differences start afresh with each block and each term, so a block can be read by itself.
//! The sequencer comes with a term's first anchor and every few blocks, so that checking can start there.

use std::io;
use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;
use tidewater_types::dag::{Anchor, Link, Proof};
use tidewater_types::delta::Differ;
use tidewater_types::vertex::Vertex;
use tidewater_types::{REPLICAS, codec};

use crate::cut::Linked;
use crate::sequencer::Sequencer;

/// A new one starts afresh.
#[derive(Default)]
pub struct HistoryWriter(Differ);

impl HistoryWriter {
    /// `sequencer` is as it was before this anchor.
    pub fn write(&mut self, sequencer: Option<&Sequencer>, history: &[Arc<Vertex>], own: &Vertex) -> Bytes {
        let mut bytes = codec::encode(&sequencer);
        for vertex in history.iter().map(|it| &**it).chain([own]) {
            self.0.write(vertex.author.index(), vertex, &mut bytes);
        }
        bytes.into()
    }
}

/// One anchor's history, read back.
pub struct History {
    pub sequencer: Option<Sequencer>,
    /// The vertices that no earlier anchor has brought.
    pub vertices: Vec<Arc<Vertex>>,
    /// The anchor's own vertex, and its link.
    pub own: (Arc<Vertex>, Link),
    /// That one and the vertices that it links to, by replica.
    pub linked: [Option<Arc<Vertex>>; REPLICAS],
    /// With its proof.
    pub anchor: Anchor,
}

impl History {
    pub fn linked(&self) -> Linked<'_> {
        self.linked.each_ref().map(Option::as_deref)
    }
}

/// Reads the histories of consecutive anchors, from the first of any block.
#[derive(Default)]
pub struct HistoryReader {
    differ: Differ,
    newest: [Option<(Arc<Vertex>, Link)>; REPLICAS],
}

impl HistoryReader {
    /// Fails if a link of the anchor, or of a chain, does not match the vertex that is stored for it.
    pub fn read(&mut self, history: &Bytes) -> io::Result<History> {
        let mut bytes = &history[..];
        let sequencer = Option::<Sequencer>::deserialize(&mut bytes)?;
        let mut vertices = Vec::new();
        while !bytes.is_empty() {
            let vertex: Arc<Vertex> = self.differ.read(&mut bytes)?;
            let shards = vertex.workers.len();
            let is_whole = vertex.watermarks.len() == shards && vertex.receipts.0.len() == shards * REPLICAS;
            let newest = self.newest.get_mut(vertex.author.index()).filter(|_| is_whole);
            let newest = newest.ok_or_else(|| io::Error::other("a vertex is malformed"))?;
            let claimed = vertex.links[vertex.author.index()];
            if newest
                .as_ref()
                .is_some_and(|(_, last)| Link { digest: last.digest, ..claimed } == *last && claimed != *last)
            {
                return Err(io::Error::other(format!("replica {}'s chain is broken", vertex.author)));
            }
            *newest = Some((vertex.clone(), vertex.link()));
            vertices.push(vertex);
        }
        let not_anchor = || io::Error::other("a history does not end with an anchor");
        let own =
            vertices.pop().and_then(|own| self.newest[own.author.index()].clone()).ok_or_else(not_anchor)?;
        let mut linked: [Option<Arc<Vertex>>; REPLICAS] = Default::default();
        for (replica, link) in own.0.links.iter().enumerate() {
            linked[replica] = match &self.newest[replica] {
                _ if replica == own.0.author.index() => Some(own.0.clone()),
                _ if *link == Link::default() => None,
                Some((vertex, stored)) if stored == link => Some(vertex.clone()),
                _ => {
                    return Err(io::Error::other(format!(
                        "the linked vertex of replica {replica} is missing"
                    )));
                }
            };
        }
        let proof = Proof { vertex: own.1, history: history.clone() };
        let anchor = Anchor { proof, ..*own.0.anchor.clone().ok_or_else(not_anchor)? };
        Ok(History { sequencer, vertices, own, linked, anchor })
    }
}

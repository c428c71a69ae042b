//! Fetches the pieces that this node lacks from other executors and followers, one peer at a time.

use bytes::Bytes;
use tidewater_archive::{Catalog, Piece};
use tidewater_types::machine::{Context, Links};
use tidewater_types::peer::{Repair, ToExecutor};
use tidewater_types::{Micros, NodeId, QUORUM};

pub const CHUNK_BYTES: usize = 256 << 10;
const WINDOW_BYTES: u64 = 4 << 20;
/// Of each kind in a request, and in all in its answer.
pub const MOST_NAMES: usize = 64;
/// A server reads at low priority, and takes its readers in turn.
const PATIENCE_US: Micros = 3_000_000;

enum Stage {
    Idle,
    Asked,
    Reading { piece: Piece, length: u64, requested: u64, received: u64, chunks: Vec<Bytes> },
}

pub struct Peers {
    /// Nearest first, and then the followers that this node feeds. An archive may be alone in having old blocks.
    peers: Vec<NodeId>,
    /// How many come before those followers.
    sources: usize,
    /// Whether one that was linked fell silent in this round.
    has_unanswered: bool,
    /// How many have had nothing more to give in this round. The next is the one to ask.
    exhausted: usize,
    /// How many of the sources among those said so themselves.
    denials: usize,
    stage: Stage,
    offered: Vec<(Piece, u64)>,
    /// How many gaps of each kind this peer has denied, and whether there are more to ask for.
    denied: usize,
    has_more_gaps: bool,
    heard_us: Micros,
}

/// What a node that holds `catalog` answers to [`Repair::Need`].
pub fn offer(catalog: &Catalog, needed: &[String]) -> Repair {
    let gaps = needed.iter().filter_map(|name| Piece::parse(name));
    let pieces = gaps.flat_map(|gap| catalog.reaching_into(gap).rev()).take(MOST_NAMES);
    Repair::Have(pieces.map(|(piece, bytes)| (piece.name(), bytes)).collect())
}

impl Peers {
    pub fn new(peers: Vec<NodeId>) -> Self {
        Self {
            exhausted: peers.len(),
            sources: peers.len(),
            has_unanswered: false,
            peers,
            denials: 0,
            stage: Stage::Idle,
            offered: Vec::new(),
            denied: 0,
            has_more_gaps: false,
            heard_us: 0,
        }
    }

    pub fn start_round(&mut self, links: &Links) {
        self.peers.truncate(self.sources);
        let is_fed = |peer: &&NodeId| matches!(peer, NodeId::Follower(_)) && !self.peers.contains(peer);
        let fed: Vec<NodeId> = links.iter().filter(is_fed).copied().collect();
        self.peers.extend(fed);
        (self.exhausted, self.denials, self.has_unanswered) = (0, 0, false);
        (self.stage, self.denied) = (Stage::Idle, 0);
        self.offered.clear();
    }

    /// Whether so many have said in this round that they lack the same that it is taken to be gone.
    pub fn have_denied(&self) -> bool {
        self.denials >= self.sources.min(QUORUM - 1)
    }

    pub fn has_unanswered(&self) -> bool {
        self.has_unanswered
    }

    /// Whether every peer has been tried.
    pub fn is_done(&self) -> bool {
        self.exhausted >= self.peers.len()
    }

    /// Goes on to the next peer.
    pub fn leave(&mut self) {
        self.exhausted += 1;
        (self.stage, self.denied) = (Stage::Idle, 0);
        self.offered.clear();
    }

    /// Returns a piece once all its chunks are here. They have yet to be checked.
    pub fn handle_message(
        &mut self,
        from: NodeId,
        message: Repair,
        now_us: Micros,
    ) -> Option<(Piece, Vec<Bytes>)> {
        if self.peers.get(self.exhausted) != Some(&from) {
            return None;
        }
        match (message, &mut self.stage) {
            (Repair::Have(pieces), Stage::Asked) => {
                let pieces = pieces.into_iter().rev();
                self.offered =
                    pieces.filter_map(|(name, bytes)| Some((Piece::parse(&name)?, bytes))).collect();
                self.stage = Stage::Idle;
                if !self.offered.is_empty() {
                    // Filling these moves the others in the list.
                    self.denied = 0;
                } else if self.has_more_gaps {
                    self.denied += MOST_NAMES;
                } else {
                    self.denials += usize::from(self.exhausted < self.sources);
                    self.leave();
                }
            }
            (
                Repair::Chunk { piece: name, offset, bytes },
                Stage::Reading { piece, length, received, chunks, .. },
            ) if name == piece.name() && offset == *received => {
                self.heard_us = now_us;
                *received += bytes.len() as u64;
                let is_last = *received >= *length || bytes.len() < CHUNK_BYTES;
                chunks.push(bytes);
                if is_last {
                    let whole = (*piece, std::mem::take(chunks));
                    self.stage = Stage::Idle;
                    return Some(whole);
                }
            }
            _ => {}
        }
        None
    }

    /// Asks for the next thing, and returns when to call again. `gaps` is called only between pieces.
    pub fn poll(&mut self, gaps: impl Fn() -> Vec<Piece>, context: &mut Context) -> Micros {
        while let Some(&peer) = self.peers.get(self.exhausted) {
            let is_silent =
                !matches!(self.stage, Stage::Idle) && context.now_us >= self.heard_us + PATIENCE_US;
            if is_silent || !context.links.contains(&peer) {
                self.has_unanswered |= is_silent;
                self.leave();
                continue;
            }
            match &mut self.stage {
                Stage::Idle => {
                    self.heard_us = context.now_us;
                    self.choose(peer, &gaps(), context);
                    continue;
                }
                Stage::Asked => {}
                Stage::Reading { piece, length, requested, received, .. } => {
                    while *requested < (*length).min(*received + WINDOW_BYTES) {
                        let read = Repair::Read { piece: piece.name(), offset: *requested };
                        context.out.send(peer, ToExecutor::Repair(read));
                        *requested += CHUNK_BYTES as u64;
                    }
                }
            }
            return self.heard_us + PATIENCE_US;
        }
        Micros::MAX
    }

    fn choose(&mut self, peer: NodeId, gaps: &[Piece], context: &mut Context) {
        self.offered.retain(|(piece, _)| gaps.iter().any(|gap| gap.overlaps(*piece)));
        if let Some((piece, length)) = self.offered.pop() {
            self.stage = Stage::Reading { piece, length, requested: 0, received: 0, chunks: Vec::new() };
        } else if gaps.is_empty() {
            self.exhausted = self.peers.len();
        } else {
            let kinds = gaps.chunk_by(|a, b| a.kind == b.kind);
            self.has_more_gaps = kinds.clone().any(|gaps| gaps.len() > self.denied + MOST_NAMES);
            let of_kinds = kinds.flat_map(|gaps| gaps.iter().skip(self.denied).take(MOST_NAMES));
            context
                .out
                .send(peer, ToExecutor::Repair(Repair::Need(of_kinds.map(|gap| gap.name()).collect())));
            self.stage = Stage::Asked;
        }
    }
}

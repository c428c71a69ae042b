//! Fetches the pieces that this node lacks from other executors and followers, one peer at a time.

use tidewater_archive::spans::Mark;
use tidewater_archive::{Catalog, Kind, Piece};
use tidewater_types::machine::{Context, Links};
use tidewater_types::peer::{Repair, ToExecutor};
use tidewater_types::{Micros, NodeId, QUORUM};

use crate::transfer::{Arrival, Downloaded, Transfer};

/// Of each kind in a request, and in all in its answer.
pub const MOST_NAMES: usize = 64;
/// Among the names of a request.
const OLDEST_FIRST: &str = "oldest-first";
/// A server reads at low priority, and takes its readers in turn.
const PATIENCE_US: Micros = 3_000_000;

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
    /// When this peer was asked what it has, until it says.
    asked_us: Option<Micros>,
    /// It goes on through the start of another round.
    reading: Option<(NodeId, Piece, Transfer)>,
    offered: Vec<(Piece, u64)>,
    /// How many gaps of each kind this peer has denied, and whether there are more to ask for.
    denied: usize,
    has_more_gaps: bool,
    pub wants_oldest_first: bool,
}

/// What a node that holds `catalog` answers to [`Repair::Need`]. It also names its mark.
pub fn offer(catalog: &Catalog, mark: Mark, needed: &[String]) -> Repair {
    let gaps = needed.iter().filter_map(|name| Piece::parse(name));
    let mut pieces = Vec::new();
    if needed.iter().any(|name| name == OLDEST_FIRST) {
        // A span needs all kinds, so the asker gets a little of each, and asks again.
        for kind in Kind::IN_ORDER_OF_WRITING {
            let of_kind = gaps.clone().rev().filter(|gap| gap.kind == kind);
            pieces.extend(of_kind.flat_map(|gap| catalog.reaching_into(gap)).take(1));
        }
    } else {
        pieces.extend(gaps.flat_map(|gap| catalog.reaching_into(gap).rev()).take(MOST_NAMES));
    }
    let mark = (mark != Mark::default()).then(|| (mark.name(), 0));
    Repair::Have(pieces.into_iter().map(|(piece, bytes)| (piece.name(), bytes)).chain(mark).collect())
}

impl Peers {
    pub fn new(peers: Vec<NodeId>) -> Self {
        Self {
            exhausted: peers.len(),
            sources: peers.len(),
            has_unanswered: false,
            peers,
            denials: 0,
            asked_us: None,
            reading: None,
            offered: Vec::new(),
            denied: 0,
            has_more_gaps: false,
            wants_oldest_first: false,
        }
    }

    pub fn start_round(&mut self, links: &Links) {
        self.peers.truncate(self.sources);
        let is_fed = |peer: &&NodeId| matches!(peer, NodeId::Follower(_)) && !self.peers.contains(peer);
        let fed: Vec<NodeId> = links.iter().filter(is_fed).copied().collect();
        self.peers.extend(fed);
        (self.exhausted, self.denials, self.has_unanswered) = (0, 0, false);
        (self.asked_us, self.denied) = (None, 0);
        self.offered.clear();
    }

    /// Whether so many have said in this round that they lack the same that it is taken to be gone.
    pub fn have_denied(&self) -> bool {
        self.denials >= self.sources.min(QUORUM - 1)
    }

    pub fn have_all_denied(&self) -> bool {
        self.denials >= self.sources && !self.has_unanswered
    }

    pub fn has_unanswered(&self) -> bool {
        self.has_unanswered
    }

    /// Whether every peer has been tried.
    pub fn is_done(&self) -> bool {
        self.exhausted >= self.peers.len() && self.reading.is_none()
    }

    /// Goes on to the next peer.
    pub fn leave(&mut self) {
        self.exhausted += 1;
        (self.asked_us, self.denied) = (None, 0);
        self.offered.clear();
    }

    pub fn link_up(&mut self, peer: NodeId) {
        if let Some((.., transfer)) = self.reading.as_mut().filter(|(from, ..)| *from == peer) {
            transfer.resume();
        }
    }

    /// Returns a piece once all of it is here. It has yet to be checked.
    pub fn handle_message(
        &mut self,
        from: NodeId,
        message: Repair,
        now_us: Micros,
    ) -> Option<(Piece, Downloaded)> {
        let was_asked = self.is_at(from) && self.asked_us.is_some();
        match (message, &mut self.reading) {
            (Repair::Have(pieces), _) if was_asked => self.note_offer(pieces),
            (Repair::Chunk { piece: name, offset, bytes }, Some((peer, piece, transfer)))
                if *peer == from && name == piece.name() =>
            {
                match transfer.receive(now_us, offset, bytes) {
                    Arrival::More => {}
                    Arrival::Failed => self.give_up(from),
                    Arrival::Whole(file) => return self.reading.take().map(|(_, piece, _)| (piece, file)),
                }
            }
            _ => {}
        }
        None
    }

    fn is_at(&self, peer: NodeId) -> bool {
        self.peers.get(self.exhausted) == Some(&peer)
    }

    fn give_up(&mut self, peer: NodeId) {
        self.reading = None;
        if self.is_at(peer) {
            self.leave();
        }
    }

    fn note_offer(&mut self, pieces: Vec<(String, u64)>) {
        self.offered = pieces
            .into_iter()
            .rev()
            .filter_map(|(name, bytes)| Some((Piece::parse(&name)?, bytes)))
            .collect();
        self.asked_us = None;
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

    /// Asks for the next thing, and returns when to call again. `gaps` is called only between pieces.
    pub fn poll(&mut self, gaps: impl Fn() -> Vec<Piece>, context: &mut Context) -> Micros {
        let now_us = context.now_us;
        loop {
            let (peer, deadline_us, has_begun) = match (&mut self.reading, self.peers.get(self.exhausted)) {
                (Some((peer, piece, transfer)), _) => {
                    if context.links.contains(peer) {
                        let read = |offset, length| Repair::Read { piece: piece.name(), offset, length };
                        transfer.request(now_us, |at, length| {
                            context.out.send(*peer, ToExecutor::Repair(read(at, length)))
                        });
                    }
                    (*peer, Some(transfer.deadline_us()), transfer.received > 0)
                }
                (None, Some(&peer)) => (peer, self.asked_us.map(|asked_us| asked_us + PATIENCE_US), false),
                (None, None) => return Micros::MAX,
            };
            let is_silent = deadline_us.is_some_and(|deadline_us| now_us >= deadline_us);
            if is_silent || !has_begun && !context.links.contains(&peer) {
                self.has_unanswered |= is_silent;
                self.give_up(peer);
            } else if let Some(deadline_us) = deadline_us {
                return deadline_us;
            } else {
                self.choose(peer, &gaps(), context);
            }
        }
    }

    fn choose(&mut self, peer: NodeId, gaps: &[Piece], context: &mut Context) {
        self.offered.retain(|(piece, _)| gaps.iter().any(|gap| gap.overlaps(*piece)));
        if let Some((piece, length)) = self.offered.pop() {
            self.reading = Some((peer, piece, Transfer::new(length, PATIENCE_US, context.now_us)));
        } else if gaps.is_empty() {
            self.exhausted = self.peers.len();
        } else {
            let kinds = gaps.chunk_by(|a, b| a.kind == b.kind);
            self.has_more_gaps = kinds.clone().any(|gaps| gaps.len() > self.denied + MOST_NAMES);
            let of_kinds = kinds.flat_map(|gaps| gaps.iter().skip(self.denied).take(MOST_NAMES));
            let names =
                of_kinds.map(|gap| gap.name()).chain(self.wants_oldest_first.then(|| OLDEST_FIRST.into()));
            context.out.send(peer, ToExecutor::Repair(Repair::Need(names.collect())));
            self.asked_us = Some(context.now_us);
        }
    }
}

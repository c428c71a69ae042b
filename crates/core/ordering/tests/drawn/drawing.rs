//! Reads a drawn DAG.
//!
//! Each row is the chain of one replica, and each cell a vertex. The rows arrive in any interleaving, so their
//! columns mean nothing. A term is its leader and its number, as in `b2`, and an anchor adds its index, as in `b2.3`.
//! At first all have committed `a1.1`. A vertex says all that the one before it did, but for these words:
//!
//! | word | meaning |
//! |---|---|
//! | `[a1.2]` | It is that anchor |
//! | `[b2.3<a1,c1,o2]` | Its parent is of term `a1`, and it takes the cancels and orders of `g`'s worker that far |
//! | `[a1.2,finalized]` | It and the anchors after it have rules 7 |
//! | `[a1.2,rules-6]` | The same with rules 6 |
//! | `a1.2` | A vote |
//! | `b2` | A promise |
//! | `?`, `!` | It suspects its leader, or no longer does |
//! | `holds-c1`, `holds-o2` | A receipt |
//! | `committed-2` | It says that it has committed that index |
//! | `restarted`, `recovering`, `worker-restarted` | A new incarnation, or standing, which no anchor has named |
//! | `handicapped`, `deaf`, `to-b` | Its cost is high; it hears nobody; it hands over to `b` |
//! | `slow` | Its disks take 100 ms to sync |
//! | `spoke`, `lost` | It hears only the real primary; this vertex never arrives |
//! | `then` | It arrives only after all that has fewer of these, in any row |
//! | `later` | The same, and only once a silent leader has been given up |
//! | `x` | It is never heard from again. Any other replica keeps repeating its last vertex |
//!
//! The row with a star is the real primary's. Its cells are what its worker tells it: receipts, or `starved`.

use std::collections::BTreeMap;
use std::sync::Arc;

use tidewater_types::batch::{LaneId, LaneKind, Tip};
use tidewater_types::dag::{Anchor, AnchorId, Cut, Standing, Start, Term};
use tidewater_types::vertex::{Gossip, Vertex};
use tidewater_types::{Incarnation, REPLICAS, ReplicaId, Shard};

pub const RUN: Incarnation = Incarnation(1);
const NEXT_RUN: Incarnation = Incarnation(2);
const FIRST: AnchorId =
    AnchorId { term: Term { number: 1, leader: ReplicaId(0), incarnation: RUN }, index: 1 };

#[derive(Clone)]
pub struct Cell {
    pub vertex: Vertex,
    pub gossip: Gossip,
    pub is_deaf: bool,
    pub is_spoke: bool,
    pub is_lost: bool,
    pub is_late: bool,
    pub is_last: bool,
    pub is_starved: bool,
    /// How often its row has said `then`.
    pub phase: usize,
}

pub struct Drawing {
    pub me: ReplicaId,
    /// Each begins with the vertex that commits the first anchor.
    pub rows: Vec<Vec<Cell>>,
    pub anchors: BTreeMap<AnchorId, Arc<Anchor>>,
}

impl Drawing {
    pub fn read(text: &str) -> Self {
        let mut cut = Cut::empty(1);
        cut.0.iter_mut().for_each(|worker| worker.incarnation = RUN);
        let first = Anchor {
            id: FIRST,
            members: [RUN; REPLICAS],
            start: Start::Warm,
            cut,
            rules: tidewater_types::seal::Rules::CURRENT,
            ..Anchor::genesis(1)
        };
        let lines: Vec<&str> = text.trim().lines().collect();
        assert_eq!(lines.len(), REPLICAS, "a drawing has a row for each replica");
        let me =
            ReplicaId(lines.iter().position(|line| line.contains('*')).expect("one row has a star") as u8);
        let mut this = Self { me, rows: Vec::new(), anchors: BTreeMap::from([(FIRST, Arc::new(first))]) };
        for (author, line) in ReplicaId::all().zip(lines) {
            let mut row = vec![this.first_cell(author)];
            for text in line.split('|').skip(1).filter(|text| !text.trim().is_empty()) {
                let mut cell = row[row.len() - 1].clone();
                cell.vertex.anchor = None;
                text.split_whitespace().for_each(|word| this.hear(&mut cell, word));
                row.push(cell);
            }
            this.rows.push(row);
        }
        this
    }

    /// The line that ends with `last`, without the genesis.
    pub fn line(&self, last: AnchorId) -> Vec<Arc<Anchor>> {
        let parent =
            |it: &&Arc<Anchor>| self.anchors.get(&AnchorId { term: it.parent, index: it.id.index - 1 });
        let mut line: Vec<_> = std::iter::successors(self.anchors.get(&last), parent).cloned().collect();
        line.reverse();
        line
    }

    fn first_cell(&self, author: ReplicaId) -> Cell {
        let first = &self.anchors[&FIRST];
        let vertex = Vertex {
            standing: Standing::Active,
            term: FIRST.term,
            vote: FIRST,
            workers: vec![RUN],
            receipts: first.cut.clone(),
            anchor: (author == FIRST.term.leader).then(|| Box::new(Anchor::clone(first))),
            ..Vertex::empty(author, RUN, 1)
        };
        let gossip = Gossip { committed: 1, ..Gossip::default() };
        Cell {
            vertex,
            gossip,
            is_deaf: false,
            is_late: false,
            is_spoke: false,
            is_lost: false,
            is_last: false,
            is_starved: false,
            phase: 0,
        }
    }

    fn hear(&mut self, cell: &mut Cell, word: &str) {
        let Cell { vertex, gossip, .. } = cell;
        match word.split_once('-').unwrap_or((word, "")) {
            ("?" | "!", _) => gossip.suspects = word == "?",
            ("x", _) => cell.is_last = true,
            ("then", _) => cell.phase += 1,
            ("later", _) => (cell.phase, cell.is_late) = (cell.phase + 1, true),
            ("deaf", _) => cell.is_deaf = true,
            ("spoke", _) => cell.is_spoke = true,
            ("lost", _) => cell.is_lost = true,
            ("starved", _) => cell.is_starved = true,
            ("handicapped", _) => gossip.cost = 10_000_000,
            ("slow", _) => gossip.sync_us = 100_000,
            ("restarted", _) => vertex.incarnation = NEXT_RUN,
            ("recovering", _) => vertex.standing = Standing::Recovering,
            ("worker", "restarted") => vertex.workers[0] = NEXT_RUN,
            ("holds", batch) => raise(&mut vertex.receipts, batch),
            ("committed", index) => gossip.committed = index.parse().expect("an index"),
            ("to", successor) => gossip.successor = Some(replica(successor)),
            _ if word.starts_with('[') => {
                vertex.anchor = Some(Box::new(self.write(word.trim_matches(['[', ']']))))
            }
            _ if word.contains('.') => vertex.vote = anchor_id(word),
            _ => (vertex.term, gossip.suspects) = (term(word), false),
        }
    }

    fn write(&mut self, text: &str) -> Anchor {
        let mut parts = text.split(',');
        let head = parts.next().expect("an anchor has a name");
        let (name, parent) = head.split_once('<').unwrap_or((head, &head[..2]));
        let (id, parent) = (anchor_id(name), term(parent));
        let mut anchor = Anchor {
            id,
            parent,
            ..Anchor::clone(&self.anchors[&AnchorId { term: parent, index: id.index - 1 }])
        };
        anchor.constants.overlap = true;
        for part in parts {
            match part {
                "rules-6" => anchor.rules = tidewater_types::seal::Rules::V6,
                "finalized" => anchor.rules = tidewater_types::seal::Rules::V7,
                batch => raise(&mut anchor.cut, batch),
            }
        }
        self.anchors.insert(id, Arc::new(anchor.clone()));
        anchor
    }
}

fn raise(cut: &mut Cut, batch: &str) {
    let kind = if batch.starts_with('c') { LaneKind::Cancels } else { LaneKind::Orders };
    let lane = LaneId { shard: Shard(0), replica: ReplicaId(6), kind, incarnation: RUN };
    cut.raise(lane, Tip { seq: batch[1..].parse().expect("a batch"), digest: 0 });
}

fn replica(text: &str) -> ReplicaId {
    ReplicaId(text.as_bytes()[0] - b'a')
}

fn term(text: &str) -> Term {
    Term { number: text[1..].parse().expect("a term"), leader: replica(text), incarnation: RUN }
}

fn anchor_id(text: &str) -> AnchorId {
    let (name, index) = text.split_once('.').expect("an anchor");
    AnchorId { term: term(name), index: index.parse().expect("an index") }
}

pub fn term_name(term: Term) -> String {
    format!("{}{}", char::from(b'a' + term.leader.0), term.number)
}

pub fn anchor_name(id: AnchorId) -> String {
    format!("{}.{}", term_name(id.term), id.index)
}

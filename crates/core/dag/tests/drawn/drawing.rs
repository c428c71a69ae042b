//! Reads a drawn DAG, and has a real [`Sequencer`] and a real [`Verifier`] work its anchors out.
//!
//! Each column is the history of one anchor, which replica `a` writes. The first row has its time in milliseconds,
//! and the last what it changes. A cell has a replica's new vertices, with commas between. A vertex says all that
//! the one before it did, but for these words:
//!
//! | word | meaning |
//! |---|---|
//! | `-` | The anchor does not link to this replica |
//! | `c3`, `h3`, `o3` | A receipt for batch 3 of the cancels, heavy cancels or orders of `b`'s worker |
//! | `wants-c3`, `wants-h3`, `wants-o3` | The leader would take that lane so far |
//! | `mark3`, `time3`, `stamp3` | Its worker's watermark: the mark, the time, and the latest stamp under the mark |
//! | `after-o3`, `after-h3` | That watermark holds only once this batch of its worker is ordered |
//! | `worker2`, `run2` | A new incarnation of its worker, or of its primary. A worker of 0 is down |
//! | `recovering`, `active`, `low` | Its standing, and a disk that is nearly full |
//! | `behind`, `current` | It stops voting, or votes for each parent again |
//! | `strict`, `cold`, `new-term` | In `a`'s row: no overlap; a term that was won by a cold start, or by a takeover |
//! | `overloaded` | In `a`'s row: this anchor's seal may pass the heavy lanes |
//! | `strikes3` | In `a`'s row: it would strike out the last three replicas |
//! | `old-rules` | In `a`'s row, as a term begins: its leader has rules 3 |
//! | `finalized` | Anywhere: the venue has rules 7 |
//! | `last-rules` | Anywhere: it has rules 6 |

use std::sync::Arc;

use bytes::Bytes;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_dag::{Choices, HistoryWriter, RulesStage, Sequencer, Shards, Verifier};
use tidewater_types::batch::{LaneKind, Tip};
use tidewater_types::dag::{Anchor, AnchorId, Constants, Cut, Link, Proof, Standing, Start, Term};
use tidewater_types::seal::Rules;
use tidewater_types::vertex::Vertex;
use tidewater_types::{Epoch, Height, Incarnation, REPLICAS, ReplicaId};

const ORDERS: u64 = 50;
const FIRST_RUN: Incarnation = Incarnation(1);
/// The place of `b`'s worker in a cut.
pub const B: usize = 1;
const KINDS: [(&str, LaneKind); 3] =
    [("c", LaneKind::Cancels), ("h", LaneKind::Heavy), ("o", LaneKind::Orders)];
const CONSTANTS: Constants = Constants {
    overlap: true,
    passes_heavy: false,
    lane_patience_us: 80_000,
    shortest_block_us: 10_000,
    idle_block_us: 100_000,
    longest_block_us: 200_000,
    outage_us: 1_000_000,
};

/// All that is stored of one anchor.
#[derive(Clone)]
pub struct Stored {
    /// As it was before this anchor, if that is the first of its term.
    pub sequencer: Option<Sequencer>,
    pub history: Vec<Arc<Vertex>>,
    pub own: Vertex,
}

/// The anchor before the first column. It seals block 10 at time 0, and names everybody's first incarnation.
pub fn root() -> Anchor {
    let term = Term { number: 1, leader: ReplicaId(6), incarnation: FIRST_RUN };
    let mut root = Anchor::genesis(1);
    root.cut.0.iter_mut().for_each(|worker| worker.incarnation = FIRST_RUN);
    root.seal.complete = 0;
    let (id, members) = (AnchorId { term, index: 1 }, [FIRST_RUN; REPLICAS]);
    Anchor { id, height: Height(10), members, start: Start::Warm, rules: Rules::CURRENT, ..root }
}

/// Asserts the last row, however each history is interleaved, and that a verifier agrees.
#[track_caller]
pub fn check(drawing: &str) {
    let expected = rows(drawing).pop().expect("a drawing has rows");
    for order in 0..ORDERS {
        let (stored, changes) = sequence(drawing, order);
        assert_eq!(changes, expected, "in order {order}");
        assert_eq!(verify(&stored), Ok(stored.len() as u64), "in order {order}");
    }
}

pub fn write(stored: &[Stored]) -> Vec<Bytes> {
    let mut writer = HistoryWriter::default();
    stored.iter().map(|it| writer.write(it.sequencer.as_ref(), &it.history, &it.own)).collect()
}

/// How many anchors a verifier works out again, or why it stops.
pub fn verify(stored: &[Stored]) -> Result<u64, String> {
    let rules = stored[0].own.anchor.as_ref().map_or(Rules::CURRENT, |it| it.rules);
    let mut verifier = Verifier::new(Anchor { rules, ..root() });
    write(stored).iter().try_for_each(|history| verifier.check(history))?;
    Ok(verifier.derived)
}

/// The cells of each row, without its label.
fn rows(drawing: &str) -> Vec<Vec<&str>> {
    drawing.trim().lines().map(|line| line.split('|').skip(1).map(str::trim).collect()).collect()
}

/// Each column's anchor, and what it changes.
pub fn sequence(drawing: &str, order: u64) -> (Vec<Stored>, Vec<String>) {
    let (rows, mut random) = (rows(drawing), Xoshiro256PlusPlus::seed_from_u64(order));
    assert!(
        rows.len() == REPLICAS + 2 && rows.iter().all(|row| row.len() == rows[0].len()),
        "a ragged drawing"
    );
    let (mut parent, mut term, mut sequencer) = (root(), root().id.term, None);
    if drawing.contains("old-rules") {
        parent.rules = Rules::V3;
    } else if drawing.contains("last-rules") {
        parent.rules = Rules::V6;
    } else if drawing.contains("finalized") {
        parent.rules = Rules::V7;
    }
    let mut pens: Vec<Pen> = ReplicaId::all().map(Pen::new).collect();
    let (mut stored, mut changes) = (Vec::new(), Vec::new());
    for (column, time) in rows[0].iter().enumerate() {
        let (time, own_cell): (u64, _) = (time.parse().expect("a time"), rows[1][column]);
        let is_first = column == 0 || own_cell.contains("new-term");
        if is_first {
            term = Term { number: term.number + 1, leader: ReplicaId(0), incarnation: FIRST_RUN };
            let start = if own_cell.contains("cold") { Start::Cold } else { Start::Warm };
            let sealed_us = sequencer.as_ref().map_or(0, Sequencer::sealed_us);
            let rules = if own_cell.contains("old-rules") { Rules::V3 } else { Rules::CURRENT };
            sequencer = Some(Sequencer::new(start, Epoch(0), sealed_us, &parent).of_rules(rules));
        }
        let sequencer = sequencer.as_mut().expect("the first column begins a term");
        let mut chains: Vec<_> = pens
            .iter_mut()
            .zip(&rows[1..])
            .map(|(pen, row)| pen.draw(row[column], time, term, &parent))
            .collect();
        let mut own = chains[0].pop().expect("the leader has a vertex");
        let newest: Vec<_> = chains.iter().map(|chain| chain.last().cloned()).collect();
        own.links =
            std::array::from_fn(|replica| newest[replica].as_ref().map_or_else(Link::default, Vertex::link));
        let mut turns: Vec<_> =
            (0..REPLICAS).flat_map(|replica| vec![replica; chains[replica].len()]).collect();
        turns.shuffle(&mut random);
        let history: Vec<_> = turns.into_iter().map(|replica| Arc::new(chains[replica].remove(0))).collect();

        let linked =
            std::array::from_fn(|replica| if replica == 0 { Some(&own) } else { newest[replica].as_ref() });
        let constants = Constants {
            overlap: !pens[0].is_strict,
            passes_heavy: own_cell.contains("overloaded"),
            ..CONSTANTS
        };
        let mut wanted = parent.cut.clone();
        wanted.0[B].tips = pens[0].wants;
        let choices = Choices {
            strikes: (REPLICAS - std::mem::take(&mut pens[0].strikes)..REPLICAS).collect(),
            time,
            constants,
            successors: parent.successors,
            capacity: None,
            blocked_ms: 0,
            clock: Default::default(),
            shards: Shards::of(&parent),
            stage: RulesStage::of(&parent),
            wanted: &wanted,
        };
        let before = is_first.then(|| sequencer.clone());
        let (anchor, _) = sequencer.next(&parent, &history, &own, &linked, choices);
        changes.push(describe(&parent, &anchor));
        own.anchor = Some(Box::new(anchor.clone()));
        if parent.cut.0[B].incarnation != anchor.cut.0[B].incarnation {
            pens.iter_mut().for_each(|pen| (pen.holds, pen.wants) = Default::default());
        }
        parent = Anchor { proof: Proof { vertex: own.link(), history: Bytes::new() }, ..anchor };
        stored.push(Stored { sequencer: before, history, own });
    }
    (stored, changes)
}

fn describe(parent: &Anchor, anchor: &Anchor) -> String {
    let (mut words, name) = (Vec::new(), |place: usize| char::from(b'a' + place as u8));
    for (lane, tip) in tidewater_dag::batches(parent, anchor) {
        assert_eq!((lane.worker_index(), tip), (B, self::tip(tip.seq)));
        words.push(format!("{}{}", KINDS.iter().find(|(_, kind)| *kind == lane.kind).unwrap().0, tip.seq));
    }
    words.sort();
    for place in 0..REPLICAS {
        let opens = parent.cut.0[place].incarnation != anchor.cut.0[place].incarnation;
        words.extend(opens.then(|| format!("opens-{}", name(place))));
        words.extend(
            (parent.members[place] != anchor.members[place]).then(|| format!("admits-{}", name(place))),
        );
    }
    words.extend((anchor.struck - parent.struck).iter().map(|place| format!("strikes-{}", name(place))));
    words.extend(anchor.is_few.then(|| "few".into()));
    words.extend((parent.start != anchor.start).then(|| format!("{:?}", anchor.start).to_lowercase()));
    if parent.height != anchor.height {
        words.push(format!("seals{} to{}", anchor.height.0, anchor.seal.complete));
        words.extend(anchor.seal.disks_full.then(|| "full".into()));
        words.extend(anchor.absent.iter().map(|&place| format!("without-{}", name(place.into()))));
    }
    words.join(" ")
}

pub fn tip(seq: u64) -> Tip {
    Tip { seq, digest: seq * 0x1234_5678_9abc }
}

/// What one replica has said so far.
struct Pen {
    last: Vertex,
    holds: [Tip; 3],
    wants: [Tip; 3],
    is_behind: bool,
    is_strict: bool,
    strikes: usize,
}

impl Pen {
    fn new(author: ReplicaId) -> Self {
        let last = Vertex {
            standing: Standing::Active,
            workers: vec![FIRST_RUN],
            ..Vertex::empty(author, FIRST_RUN, 1)
        };
        Self {
            last,
            holds: Default::default(),
            wants: Default::default(),
            is_behind: false,
            is_strict: false,
            strikes: 0,
        }
    }

    fn draw(&mut self, cell: &str, time: u64, term: Term, parent: &Anchor) -> Vec<Vertex> {
        let vertex = |text: &str| {
            let last = self.last.link();
            text.split_whitespace().for_each(|word| self.hear(word));
            let mut receipts = Cut::clone(&parent.cut);
            receipts.0[B].tips = self.holds;
            let vertex = &mut self.last;
            (vertex.round, vertex.term, vertex.receipts) =
                ((time * 1_000).max(last.round + 1), term, receipts);
            if !self.is_behind {
                (vertex.vote, vertex.links[0]) = (parent.id, parent.proof.vertex);
            }
            vertex.links[vertex.author.index()] = last;
            vertex.clone()
        };
        cell.split(',').filter(|_| cell != "-").map(vertex).collect()
    }

    fn hear(&mut self, word: &str) {
        let (name, number) = word.split_at(word.find(|c: char| c.is_ascii_digit()).unwrap_or(word.len()));
        let number: u64 = number.parse().unwrap_or(0);
        let (name, kind) = match KINDS.iter().find(|(letter, _)| name.rsplit('-').next() == Some(letter)) {
            Some(&(_, kind)) => (&name[..name.len() - 1], kind as usize),
            None => (name, 0),
        };
        let (mut watermark, vertex) = (self.last.watermarks[0], &mut self.last);
        match name {
            "" => self.holds[kind] = tip(number),
            "wants-" => self.wants[kind] = tip(number),
            "after-" => watermark.seqs[kind] = number,
            "mark" => watermark.height = Some(Height(number)),
            "time" => watermark.time = number,
            "stamp" => watermark.stamp = number,
            "worker" => vertex.workers[0] = Incarnation(number),
            "run" => vertex.incarnation = Incarnation(number),
            "recovering" => vertex.standing = Standing::Recovering,
            "active" => vertex.standing = Standing::Active,
            "low" => vertex.disk_low = true,
            "behind" | "current" => self.is_behind = name == "behind",
            "overloaded" | "old-rules" | "last-rules" | "finalized" => {}
            "strikes" => self.strikes = number as usize,
            "strict" => self.is_strict = true,
            "cold" | "new-term" => {}
            _ => panic!("no such word: {word}"),
        }
        vertex.watermarks[0] = watermark;
    }
}

//! Delivers a drawing to a real primary, and says what came of it.

use std::collections::BTreeSet;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_ordering::Primary;
use tidewater_store::FakeDisk;
use tidewater_types::dag::{Anchor, AnchorId, Standing};
use tidewater_types::delta::Differ;
use tidewater_types::machine::{Command, Machine, Now, Outbox};
use tidewater_types::peer::{Message, Receipt, ToExecutor, ToPrimary};
use tidewater_types::venue::Layout;
use tidewater_types::vertex::{Echo, Gossip, Vertex};
use tidewater_types::{Micros, NodeId, REPLICAS, ReplicaId, Shard};

use crate::drawing::{Cell, Drawing, RUN, anchor_name, term_name};

const ORDERS: u64 = 100;
/// Longer than any patience with a silent leader, and shorter than that with anchors that do not commit.
const WAIT_MS: u64 = 70;
/// By then a term has been promised, and not yet given up.
const LATER_MS: u64 = 50;

/// Asserts what the real primary has done once all has arrived, whatever the order.
#[track_caller]
pub fn check(drawing: &str, outcome: &str) {
    assert_eq!(outcomes(drawing, 0), BTreeSet::from([outcome.into()]));
}

/// The same, a while later.
#[track_caller]
pub fn check_later(drawing: &str, outcome: &str) {
    assert_eq!(outcomes(drawing, WAIT_MS), BTreeSet::from([outcome.into()]));
}

pub fn outcomes(drawing: &str, wait_ms: u64) -> BTreeSet<String> {
    in_each_order(drawing, wait_ms, |replica| replica.describe())
}

/// What `read` finds in the newest anchor that the real primary has written, in any order.
pub fn written<T: Ord>(drawing: &str, read: impl Fn(&Anchor) -> T) -> Vec<T> {
    Vec::from_iter(in_each_order(drawing, 5, |replica| read(replica.written.as_ref().expect("it leads"))))
}

fn in_each_order<T: Ord>(drawing: &str, wait_ms: u64, read: impl Fn(&Replica) -> T) -> BTreeSet<T> {
    let drawing = Drawing::read(drawing);
    let outcome = |order| {
        let (mut random, mut replica) =
            (Xoshiro256PlusPlus::seed_from_u64(order), Replica::caught_up(&drawing));
        let cells = drawing.rows.iter().flat_map(|row| &row[1..]);
        for phase in 0..=cells.clone().map(|cell| cell.phase).max().unwrap_or(0) {
            let cells = cells.clone().filter(|cell| cell.phase == phase);
            if cells.clone().any(|cell| cell.is_late) {
                (0..LATER_MS).for_each(|_| replica.tick());
            }
            let mut turns: Vec<_> = cells.map(|cell| cell.vertex.author.index()).collect();
            turns.shuffle(&mut random);
            for row in turns {
                replica.places[row] += 1;
                replica.deliver(row);
                if random.random() {
                    replica.poll(10, random.random());
                }
            }
            replica.settle();
        }
        (0..wait_ms).for_each(|_| replica.tick());
        read(&replica)
    };
    (0..ORDERS).map(outcome).collect()
}

struct Replica<'a> {
    drawing: &'a Drawing,
    primary: Primary,
    disk: FakeDisk,
    now_us: Micros,
    out: Outbox,
    /// The cell of each row that was delivered last.
    places: [usize; REPLICAS],
    differ: Differ,
    said: Option<(Gossip, Vertex)>,
    /// The parent of the first anchor that it wrote.
    led_from: Option<AnchorId>,
    /// The newest that it wrote.
    written: Option<Box<Anchor>>,
    committed: Vec<AnchorId>,
}

impl<'a> Replica<'a> {
    fn caught_up(drawing: &'a Drawing) -> Self {
        let layout = Layout {
            shards: 1,
            regions: [0, 0, 0, 1, 1, 2, 2],
            round_trips_us: vec![vec![0; 3]; 3],
            pace_us: 1_000,
        };
        let disk = FakeDisk::default();
        let mut this = Self {
            drawing,
            primary: Primary::open(drawing.me, layout, RUN, disk.handle()).unwrap(),
            disk,
            now_us: 1_000_000,
            out: Outbox::default(),
            places: [0; REPLICAS],
            differ: Differ::default(),
            said: None,
            led_from: None,
            written: None,
            committed: Vec::new(),
        };
        for other in ReplicaId::all().filter(|&other| other != drawing.me) {
            this.primary.handle_link(this.now(), NodeId::Primary(other), true, &mut this.out);
        }
        this.give(NodeId::Executor(drawing.me), ToPrimary::Follow { after: 0 });
        (0..REPLICAS).for_each(|row| this.deliver(row));
        // By then no link is new.
        (0..5).for_each(|_| this.tick());
        assert_eq!(this.said.as_ref().unwrap().1.standing, Standing::Active);
        assert_eq!(this.committed.drain(..).map(anchor_name).collect::<Vec<_>>(), ["a1.1"]);
        this
    }

    fn now(&self) -> Now {
        Now { mono_us: self.now_us, wall_ms: self.now_us / 1_000 }
    }

    fn give(&mut self, from: NodeId, message: ToPrimary) {
        self.primary.handle_message(self.now(), from, message.into(), &mut self.out);
    }

    fn cell(&self, row: usize) -> &'a Cell {
        &self.drawing.rows[row][self.places[row]]
    }

    fn deliver(&mut self, row: usize) {
        let Cell { vertex, gossip, is_deaf, is_spoke, is_lost, is_starved, .. } = self.cell(row);
        if *is_lost {
            return;
        }
        if vertex.author == self.drawing.me {
            let lanes =
                vertex.receipts.lanes().map(|(lane, tip)| Receipt { lane, tip, watermark: None, bytes: 0 });
            let receipts = ToPrimary::Receipts {
                incarnation: RUN,
                opened: false,
                pruned: 0,
                starved: *is_starved,
                sync_us: 0,
                watermark: Default::default(),
                lanes: lanes.collect(),
            };
            return self.give(NodeId::Worker(vertex.author, Shard(0)), receipts);
        }
        let echoes = std::array::from_fn(|replica| {
            let held_us =
                if *is_deaf || *is_spoke && replica != self.drawing.me.index() { 1_000_000 } else { 0 };
            Echo { incarnation: RUN, round: self.now_us - u64::from(held_us), held_us }
        });
        let gossip = Gossip { echoes, clock: self.now().wall_ms, ..gossip.clone() };
        let mut difference = Vec::new();
        Differ::default().write(
            0,
            &(gossip, Vertex { round: self.now_us, ..vertex.clone() }),
            &mut difference,
        );
        let message = ToPrimary::Vertex { difference: difference.into(), history: Default::default() };
        self.give(NodeId::Primary(vertex.author), message);
    }

    /// A leader answers with the line of its newest anchor, and any other replica with what it has committed,
    /// or to its candidate with all that it has voted for.
    fn answer(&mut self, replica: ReplicaId) {
        let Cell { vertex, gossip, is_last, .. } = self.cell(replica.index());
        let written = self.drawing.rows[replica.index()][..=self.places[replica.index()]].iter();
        let written =
            written.filter_map(|cell| cell.vertex.anchor.as_ref()).rfind(|it| it.id.term == vertex.term);
        let mut anchors = self.drawing.line(written.map_or(vertex.vote, |anchor| anchor.id));
        let is_whole = written.is_some() || vertex.term.leader == self.drawing.me;
        anchors.retain(|anchor| is_whole || anchor.id.index <= gossip.committed);
        if !is_last {
            let answer =
                ToPrimary::Anchors { term: vertex.term, base: 1, committed: gossip.committed, anchors };
            self.give(NodeId::Primary(replica), answer);
        }
    }

    fn poll(&mut self, after_us: Micros, syncs: bool) {
        self.now_us += after_us;
        self.primary.poll(self.now(), &mut self.out).unwrap();
        if syncs {
            self.disk.settle();
        }
        for command in std::mem::take(&mut self.out.0) {
            match command {
                Command::Multicast(_, Message::Primary(ToPrimary::Vertex { difference, .. })) => {
                    let (gossip, vertex): (Gossip, Vertex) = self.differ.read(&mut &difference[..]).unwrap();
                    let parent =
                        vertex.anchor.as_ref().map(|it| AnchorId { term: it.parent, index: it.id.index - 1 });
                    self.written = vertex.anchor.clone().or(self.written.take());
                    (self.led_from, self.said) = (self.led_from.or(parent), Some((gossip, vertex)));
                }
                Command::Send(NodeId::Primary(replica), Message::Primary(ToPrimary::NeedAnchors { .. })) => {
                    self.answer(replica)
                }
                Command::Send(_, Message::Executor(ToExecutor::Committed { anchors, .. })) => {
                    self.committed.extend(anchors.iter().map(|anchor| anchor.id))
                }
                _ => {}
            }
        }
    }

    fn settle(&mut self) {
        (0..10).for_each(|_| self.poll(100, true));
    }

    /// A millisecond in which each replica that lives repeats itself.
    fn tick(&mut self) {
        for row in 0..REPLICAS {
            if !self.cell(row).is_last {
                self.deliver(row);
            }
        }
        self.settle();
    }

    /// Its term, and then its vote or the parent that it leads from, what it has committed, and its complaints.
    fn describe(&self) -> String {
        let (gossip, vertex) = self.said.as_ref().unwrap();
        let mut parts = vec![term_name(vertex.term)];
        parts.push(match self.led_from {
            Some(parent) => format!("leads from {}", anchor_name(parent)),
            None => format!("votes {}", anchor_name(vertex.vote)),
        });
        let committed: Vec<_> = self.committed.iter().copied().map(anchor_name).collect();
        parts.extend((!committed.is_empty()).then(|| format!("commits {}", committed.join(" "))));
        parts.extend(gossip.suspects.then(|| "suspects".into()));
        parts.extend((gossip.cost >= 10_000_000).then(|| "handicapped".into()));
        parts.join(", ")
    }
}

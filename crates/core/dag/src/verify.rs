//! Works stored anchors out again from their histories.

use bytes::Bytes;
use tidewater_types::dag::{Anchor, AnchorId, Proof, Replicas, Start};
use tidewater_types::seal::Seal;
use tidewater_types::{QUORUM, REPLICAS};

use crate::history::{History, HistoryReader};
use crate::quorum::{Ballot, Roll, elects_warm};
use crate::sequencer::{Choices, Sequencer, Shards};
use crate::upgrade::RulesStage;

/// Takes the histories of consecutive anchors, from the first of any block.
pub struct Verifier {
    reader: HistoryReader,
    parent: Anchor,
    /// Those of `parent`. Any member of the first may be one.
    heirs: Replicas,
    /// Unknown until a history brings it, which is within a few blocks.
    sequencer: Option<Sequencer>,
    /// How many anchors have been worked out again.
    pub derived: u64,
}

impl Verifier {
    /// `parent` is the anchor before the first that will be checked.
    pub fn new(parent: Anchor) -> Self {
        let heirs = (0..REPLICAS).collect();
        Self { reader: HistoryReader::default(), parent, heirs, sequencer: None, derived: 0 }
    }

    /// The newest anchor that has been checked.
    pub fn newest(&self) -> &Anchor {
        &self.parent
    }

    /// Checks the next anchor, and says why it fails.
    pub fn check(&mut self, history: &Bytes) -> Result<(), String> {
        let index = self.parent.id.index + 1;
        let history = self.reader.read(history).map_err(|error| format!("anchor {index}: {error}"))?;
        // A restore begins with as many workers as its cluster file has.
        if self.parent.id.index == 0 || self.parent.height.epoch() != history.anchor.height.epoch() {
            self.parent = self.parent.with_shards(history.anchor.cut.shards());
        }
        self.derive(&history).map_err(|cause| format!("anchor {index}: {cause}"))?;
        self.heirs = self.roll().heirs_among(&history.anchor.members);
        self.parent = history.anchor;
        Ok(())
    }

    fn roll(&self) -> Roll<'_> {
        Roll { heirs: self.heirs, ..Roll::of(&self.parent) }
    }

    fn derive(&mut self, history: &History) -> Result<(), String> {
        let (anchor, parent, (own, _)) = (&history.anchor, &self.parent, &history.own);
        let term = anchor.id.term;
        if (AnchorId { term: anchor.parent, index: anchor.id.index.wrapping_sub(1) }) != parent.id {
            return Err("it does not follow the anchor before".into());
        }
        if (own.author, own.incarnation, own.term) != (term.leader, term.incarnation, term) {
            return Err("its author is not the leader of its term".into());
        }
        let leader = parent.id.term.leader;
        let mut votes =
            history.vertices.iter().filter(|it| it.vote == parent.id && it.term == parent.id.term);
        if votes.any(|vote| vote.author != leader && vote.links[leader.index()] != parent.proof.vertex) {
            return Err("a vote in its history does not link to its anchor".into());
        }
        if term != parent.id.term {
            let sequencer = history.sequencer.as_ref().filter(|it| it.is_new(parent));
            let sequencer = sequencer.ok_or("it begins a term without a new sequencer")?;
            check_promises(history, parent.id, self.roll(), sequencer.start())?;
        } else if history.sequencer.as_ref().zip(self.sequencer.as_ref()).is_some_and(|(a, b)| a != b) {
            return Err("its sequencer does not follow from the anchors before".into());
        }
        self.sequencer = history.sequencer.clone().or(self.sequencer.take());
        let Some(sequencer) = &mut self.sequencer else { return Ok(()) };
        let Anchor { time, constants, successors, struck: strikes, .. } = *anchor;
        let Seal { capacity, blocked_ms, clock, .. } = anchor.seal;
        let choices = Choices {
            time,
            constants,
            successors,
            strikes,
            capacity,
            blocked_ms,
            clock,
            shards: Shards::of(anchor),
            stage: RulesStage::of(anchor),
            wanted: &anchor.cut,
        };
        let (derived, _) = sequencer.next(parent, &history.vertices, own, &history.linked(), choices);
        self.derived += 1;
        if derived.cut != anchor.cut {
            Err("its cut does not follow from its history".into())
        } else if derived != (Anchor { proof: Proof::default(), ..anchor.clone() }) {
            Err("its seal or its members do not follow from its history".into())
        } else {
            Ok(())
        }
    }
}

/// A term's first anchor links to the promises that elected its leader. A cold or forced start rests on more than the
/// DAG shows, so those are only counted: six or four, none of which states a newer vote than the anchor's parent.
fn check_promises(history: &History, parent: AnchorId, roll: Roll, start: Start) -> Result<(), String> {
    let promises =
        history.linked().map(|it| it.map(Ballot::of).filter(|it| it.term == history.anchor.id.term));
    let needed = if start == Start::Cold { REPLICAS - 1 } else { QUORUM };
    let is_elected = match start {
        Start::Warm => elects_warm(&promises, roll, parent, true),
        Start::Cold | Start::Forced => {
            promises.iter().flatten().filter(|it| it.vote <= parent).count() >= needed
        }
    };
    if is_elected { Ok(()) } else { Err(format!("it begins a term without {needed} promises")) }
}

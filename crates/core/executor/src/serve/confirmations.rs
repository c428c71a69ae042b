//! Reads that wait until this replica has run all that had been committed, anywhere, when they came.
//!
//! All that wait share one round, in which the primary gets a read index from a quorum. A round begins at most once in a
//! pace, without waiting for the last to end, and confirms every read that came before it.
//!
//! A replica that the others cannot hear still learns of their blocks, so its gateways see nothing wrong with it. It finds
//! out here, and sends their reads elsewhere. Where no blocks are made at all, it is the gateway that gives up.

use std::collections::VecDeque;

use tidewater_archivist::Question;
use tidewater_policy::timers::Timers;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{ANSWER_TIMEOUT_US, Position, ToGateway, ToPrimary};
use tidewater_types::{Height, Micros, NodeId, ReplicaId};

const MOST_WAITING: usize = 512 << 10;
/// A round takes no longer than a commit, and so than a block or two.
const PATIENCE_BLOCKS: u64 = 4;

pub struct Read {
    pub gateway: NodeId,
    pub id: u64,
    /// To be answered once it is confirmed. With none, the gateway is told where this executor then is.
    pub question: Option<Question>,
}

impl Read {
    fn refuse(self, out: &mut Outbox) {
        out.send(self.gateway, ToGateway::Unconfirmed { id: self.id });
    }
}

pub struct Confirmations {
    timers: Timers,
    /// Each with the first round that began after it came, and with that time.
    waiting: VecDeque<(u64, Micros, Read)>,
    /// The newest round that has begun.
    pub rounds: u64,
    began_us: Option<Micros>,
    /// Since when, and since which block, rounds have been asked for and none confirmed.
    unanswered: Option<(Micros, Height)>,
    /// Rounds, with their read indexes, that this executor has yet to reach.
    indexes: VecDeque<(u64, u64)>,
    confirmed: u64,
}

impl Confirmations {
    pub fn new(timers: Timers) -> Self {
        let (waiting, indexes) = Default::default();
        Self { timers, waiting, rounds: 0, began_us: None, unanswered: None, indexes, confirmed: 0 }
    }

    pub fn push(&mut self, now_us: Micros, read: Read, out: &mut Outbox) {
        if self.waiting.len() >= MOST_WAITING {
            return read.refuse(out);
        }
        self.waiting.push_back((self.rounds + 1, now_us, read));
    }

    pub fn forget(&mut self, gateway: NodeId) {
        self.waiting.retain(|(.., read)| read.gateway != gateway);
    }

    pub fn note_read_index(&mut self, round: u64, index: u64) {
        (self.confirmed, self.unanswered) = (round, None);
        self.indexes.push_back((round, index));
    }

    /// For a node that is not serving, or has no primary.
    pub fn refuse_all(&mut self, out: &mut Outbox) {
        self.waiting.drain(..).for_each(|(.., read)| read.refuse(out));
    }

    /// Ends the wait of the reads that need no anchor after `index`, and hands their questions to `answer`.
    pub fn release(
        &mut self,
        index: u64,
        position: Position,
        mut answer: impl FnMut(Question, &mut Outbox),
        out: &mut Outbox,
    ) {
        while let Some((reached, _)) = self.indexes.pop_front_if(|(_, needed)| *needed <= index) {
            while let Some((.., read)) = self.waiting.pop_front_if(|(round, ..)| *round <= reached) {
                match read.question {
                    Some(question) => answer(question, out),
                    None => out.send(read.gateway, ToGateway::Confirmed { id: read.id, position }),
                }
            }
        }
    }

    /// The round that the newest read waits for.
    fn needed(&self) -> u64 {
        self.waiting.back().map_or(0, |&(round, ..)| round)
    }

    /// Begins a round if one is due, and returns when to call again.
    pub fn ask(&mut self, now_us: Micros, me: ReplicaId, sealed: Height, out: &mut Outbox) -> Micros {
        let Timers { pace_us, heartbeat_us, round_trip_us, silence_us, .. } = self.timers;
        while self.waiting.pop_front_if(|(_, came_us, _)| now_us >= *came_us + ANSWER_TIMEOUT_US).is_some() {}
        if self.needed() > self.confirmed {
            self.unanswered.get_or_insert((now_us, sealed));
        }
        let Some((since_us, since)) = self.unanswered else { return Micros::MAX };
        if now_us >= since_us + silence_us && sealed.number() >= since.number() + PATIENCE_BLOCKS {
            self.refuse_all(out);
        }
        // With no new read it asks again all the same, since a link that went down may have taken the question with it.
        let wait_us = if self.needed() > self.rounds { pace_us } else { 2 * (round_trip_us + heartbeat_us) };
        let due_us = self.began_us.map_or(0, |began_us| began_us + wait_us);
        if now_us < due_us {
            return due_us;
        }
        (self.rounds, self.began_us) = (self.rounds + 1, Some(now_us));
        out.send(NodeId::Primary(me), ToPrimary::NeedReadIndex { round: self.rounds });
        Micros::MAX
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::GatewayId;
    use tidewater_types::machine::Command;
    use tidewater_types::peer::Message;

    use super::*;

    const PACE_US: Micros = 2_000;
    const POSITION: Position = Position { sealed: Height(1), is_in_next_block: false };

    struct Rig(Confirmations);

    impl Rig {
        fn new() -> Self {
            Self(Confirmations::new(Timers::new(PACE_US, 0)))
        }

        /// These reads come, and it has run up to the anchor `index` and the block `sealed`. Returns what it sends.
        fn poll(&mut self, now_us: Micros, ids: &[u64], index: u64, sealed: u64) -> Vec<Message> {
            let out = &mut Outbox::default();
            for &id in ids {
                self.0.push(now_us, Read { gateway: NodeId::Gateway(GatewayId(0)), id, question: None }, out);
            }
            self.0.release(index, POSITION, |_, _| unreachable!(), out);
            self.0.ask(now_us, ReplicaId(0), Height(sealed), out);
            let message = |it| if let Command::Send(_, message) = it { Some(message) } else { None };
            out.0.drain(..).filter_map(message).collect()
        }
    }

    fn round(round: u64) -> Message {
        ToPrimary::NeedReadIndex { round }.into()
    }

    fn confirmed(id: u64) -> Message {
        ToGateway::Confirmed { id, position: POSITION }.into()
    }

    #[test]
    fn reads_share_the_first_round_that_begins_after_them_and_wait_for_its_anchor() {
        let mut rig = Rig::new();
        assert_eq!(rig.poll(0, &[1, 2], 5, 1), [round(1)]);
        assert_eq!(rig.poll(1, &[3], 5, 1), []);
        assert_eq!(rig.poll(PACE_US, &[4], 5, 1), [round(2)]);
        rig.0.note_read_index(1, 6);
        assert_eq!(rig.poll(PACE_US, &[], 5, 1), []);
        assert_eq!(rig.poll(PACE_US, &[], 6, 1), [confirmed(1), confirmed(2)]);
        rig.0.note_read_index(2, 6);
        assert_eq!(rig.poll(PACE_US, &[], 6, 1), [confirmed(3), confirmed(4)]);
        assert_eq!(rig.poll(1_000_000, &[], 6, 1), []);
    }

    #[test]
    fn reads_go_elsewhere_while_blocks_come_and_no_round_is_confirmed() {
        let (mut rig, refused) = (Rig::new(), |id| Message::from(ToGateway::Unconfirmed { id }));
        rig.poll(0, &[1], 5, 1);
        assert_eq!(rig.poll(500_000, &[], 5, 1), [round(2)]);
        assert_eq!(rig.poll(500_000, &[], 9, 5), [refused(1)]);
        assert_eq!(rig.poll(600_000, &[2], 9, 5), [refused(2), round(3)]);
        rig.0.note_read_index(3, 9);
        assert_eq!(rig.poll(700_000, &[3], 9, 5), [round(4)]);
    }
}

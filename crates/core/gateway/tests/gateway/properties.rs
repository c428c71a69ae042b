//! Random bytes from a client, and random faults behind the gateway.

use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use tidewater_types::client::{Reply, Verdict, append_frame};
use tidewater_types::peer::{Decline, Submission};
use tidewater_types::*;

use crate::protocol::requests;
use crate::rig::*;

/// What `docs/protocol.md` promises for the rig's round trips.
const PROMPT_US: Micros = 2_000_000;

/// Feeds `bytes` to a new gateway in pieces of these sizes, as a socket would.
fn replies_to(bytes: &[u8], sizes: &[usize]) -> Vec<Reply> {
    let mut rig = Rig::new();
    let (mut rest, mut buffer, mut sizes) = (bytes, Vec::new(), sizes.iter().cycle());
    while !rest.is_empty() {
        buffer.extend(rest.split_off(..rest.len().min(*sizes.next().unwrap())).unwrap());
        let used = rig.gateway.handle_bytes(rig.now, CLIENT, &buffer);
        buffer.drain(..used);
    }
    rig.run_ms(30);
    rig.take_replies()
}

#[derive(Clone, Debug)]
enum Step {
    Submit,
    /// A copy of a key that is past its deadline.
    SubmitOld,
    /// Another copy of an earlier key.
    Retry(Index),
    /// A worker deals with one of the copies that it was sent, however long ago. `None` batches it.
    Work(Index, Option<Decline>),
    Run(Index),
    /// The engine refuses an attempt that is in a batch.
    Refuse(Index),
    /// An executor tells of a refusal, maybe once more.
    Tell(Index),
    Fault(NodeId, Option<Fault>),
    Sealing(bool),
    ClockStands(bool),
    Wait(u64),
}

fn step() -> impl Strategy<Value = Step> {
    let decline =
        prop::option::of(prop::sample::select(&[THROTTLED, Decline::Duplicate, Decline::Unavailable]));
    let node = prop_oneof![(0..4u8).prop_map(worker), (0..4u8).prop_map(executor)];
    let fault =
        prop::option::of(prop::sample::select(&[Fault::Down, Fault::Silent, Fault::Unfit, Fault::Deaf]));
    prop_oneof![
        4 => Just(Step::Submit),
        1 => Just(Step::SubmitOld),
        2 => any::<Index>().prop_map(Step::Retry),
        6 => (any::<Index>(), decline).prop_map(|(index, decline)| Step::Work(index, decline)),
        2 => any::<Index>().prop_map(Step::Run),
        2 => any::<Index>().prop_map(Step::Refuse),
        3 => any::<Index>().prop_map(Step::Tell),
        4 => (node, fault).prop_map(|(node, fault)| Step::Fault(node, fault)),
        1 => prop::bool::weighted(0.8).prop_map(Step::Sealing),
        1 => prop::bool::weighted(0.3).prop_map(Step::ClockStands),
        4 => prop_oneof![4 => 1..120u64, 1 => 120..1_500u64].prop_map(Step::Wait),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn damaged_frames_get_the_same_replies_however_they_are_cut_up(
        picks in vec(any::<Index>(), 1..12),
        damage in vec(any::<(Index, u8)>(), 0..4),
        sizes in vec(1..80usize, 1..6),
    ) {
        let mut bytes = Vec::new();
        for pick in picks {
            append_frame(&mut bytes, pick.get(&requests()));
        }
        for (place, byte) in damage {
            *place.get_mut(&mut bytes) = byte;
        }
        let replies = replies_to(&bytes, &sizes);
        let goodbye = replies.iter().position(|reply| matches!(reply, Reply::Goodbye { .. }));
        prop_assert!(goodbye.is_none_or(|place| place + 1 == replies.len()));
        prop_assert_eq!(replies, replies_to(&bytes, &[usize::MAX]));
    }

    #[test]
    fn a_frame_of_noise_is_a_request_or_ends_the_connection(tag in 0..8u8, noise in vec(0..4u8, 0..120)) {
        let frame = [vec![tag], noise].concat();
        let replies = replies_to(&codec::encode(&frame), &[usize::MAX]);
        let ended = matches!(replies[..], [Reply::Goodbye { .. }]);
        prop_assert_eq!(ended, borsh::from_slice::<client::Request>(&frame).is_err());
    }

    #[test]
    fn every_copy_gets_one_true_verdict_and_a_first_one_promptly(steps in vec(step(), 1..120)) {
        let mut rig = Rig::new();
        let mut copies: Vec<Entry> = Vec::new();
        // The tickets that a batch may hold. A key must have as many copies that were not refused.
        let mut may_run: BTreeMap<Key, BTreeSet<u64>> = BTreeMap::new();
        let [mut batched, mut refused] = <[Vec<Submission>; 2]>::default();
        let mut sent_us = Vec::new();
        for step in steps.into_iter().chain([Step::Wait(PROMPT_US / 1000), Step::Wait(8_500)]) {
            match step {
                Step::Submit => copies.push(rig.submit_cancel(copies.len() as u32)),
                Step::SubmitOld => {
                    let entry = Entry { key: Key::new(1, copies.len() as u128), ..rig.cancel() };
                    rig.submit(copies.len() as u32, &entry);
                    copies.push(entry);
                }
                Step::Retry(index) if !copies.is_empty() => {
                    let entry = index.get(&copies).clone();
                    rig.submit(copies.len() as u32, &entry);
                    copies.push(entry);
                }
                Step::Work(index, decline) if !rig.submissions.is_empty() => {
                    let sent = rig.submissions.remove(index.index(rig.submissions.len()));
                    if let Some(decline) = decline {
                        rig.decline(&sent, decline);
                    } else {
                        batched.push(sent.1);
                    }
                }
                Step::Run(index) if !batched.is_empty() => {
                    let entry = &index.get(&batched).entry;
                    if entry.key.deadline() >= rig.venue_ms() {
                        rig.notify(entry, Fate::Committed { content: entry.action.fingerprint() });
                        rig.notify(entry, ran(entry));
                    }
                }
                Step::Refuse(index) if !batched.is_empty() => {
                    if !rig.fates.contains_key(&(ALICE, index.get(&batched).entry.key)) {
                        refused.push(batched.remove(index.index(batched.len())));
                    }
                }
                Step::Tell(index) if !refused.is_empty() => rig.refuse(executor(5), index.get(&refused)),
                Step::Fault(node, Some(fault)) => _ = rig.faults.insert(node, fault),
                Step::Fault(node, None) => _ = rig.faults.remove(&node),
                Step::Sealing(sealing) => rig.sealing = sealing,
                Step::ClockStands(stands) => rig.clock_stands = stands,
                Step::Wait(span_ms) => rig.run_ms(span_ms),
                Step::Retry(_) | Step::Work(..) | Step::Run(_) | Step::Refuse(_) | Step::Tell(_) => {}
            }
            // A trial is never declined, and never runs.
            rig.submissions.retain(|(_, attempt)| !attempt.is_trial);
            sent_us.resize(copies.len(), rig.now.mono_us);
            for id in 0..sent_us.partition_point(|sent_us| sent_us + PROMPT_US <= rig.now.mono_us) as u32 {
                let answers = |reply: &Reply| matches!(*reply, Reply::Copy { id: its, .. } if its == id);
                prop_assert!(rig.replies.iter().any(|(_, reply)| answers(reply)), "copy {id} met silence");
            }
        }
        for copy in rig.submissions.iter().map(|(_, copy)| copy).chain(&batched) {
            may_run.entry(copy.entry.key).or_default().insert(copy.ticket);
        }

        let mut verdicts = vec![Vec::new(); copies.len()];
        for (id, verdict) in rig.verdicts() {
            verdicts[id as usize].push(verdict);
        }
        let mut unrefused: BTreeMap<Key, usize> = BTreeMap::new();
        for (entry, verdicts) in copies.iter().zip(&verdicts) {
            let has_run = rig.fates.contains_key(&(ALICE, entry.key));
            match &verdicts[..] {
                [Verdict::Refused(_)] => continue,
                [Verdict::Outcome { .. }] | [Verdict::Ack, Verdict::Outcome { .. }] => prop_assert!(has_run),
                [Verdict::Expired] => prop_assert!(!has_run),
                [Verdict::InDoubt] | [Verdict::Ack, Verdict::InDoubt] => {}
                other => prop_assert!(false, "{entry:?} got {other:?}"),
            }
            *unrefused.entry(entry.key).or_default() += 1;
        }
        for (key, tickets) in may_run {
            prop_assert!(tickets.len() <= unrefused.get(&key).copied().unwrap_or(0), "{key} was refused and may run");
        }
        prop_assert_eq!(rig.metric("gateway_pending_copies"), 0.0);
    }
}

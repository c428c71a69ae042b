//! The written-out encodings against the derived ones.

use proptest::prelude::*;
use tidewater_types::action::Fingerprint;
use tidewater_types::batch::{Batch, LaneId, LaneKind, Tip};
use tidewater_types::client::{Reply, Request, Verdict, append_frame};
use tidewater_types::packed::PackedBatch;
use tidewater_types::peer::{Notice, ToGateway};
use tidewater_types::*;

/// Most of them are tags that some enum has.
fn bytes(length: usize) -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(prop_oneof![8 => 0..2u8, 2 => 0..6u8, 1 => any::<u8>()], length)
}

fn outcome() -> impl Strategy<Value = Outcome> {
    (0..2u64, 0..5usize, any::<(u16, u32, u32)>()).prop_map(|(height, kind, (market, a, b))| {
        let effects = [
            Effect::Placed { market: MarketId(market), filled: Size(a), resting: Size(b) },
            Effect::Cancelled { market: Some(MarketId(market)), size: Size(a) },
            Effect::Cancelled { market: None, size: Size(0) },
            Effect::Rejected(Rejection::Margin),
            Effect::Swept { orders: a },
        ];
        Outcome { height: Height(height << 40 | 7), effect: effects[kind] }
    })
}

fn notice() -> impl Strategy<Value = Notice> {
    (0..2u32, bytes(16), any::<u32>(), prop::option::weighted(0.9, outcome())).prop_map(
        |(sender, key, hash, outcome)| {
            let content = Fingerprint(hash);
            let fate = outcome.map_or(Fate::Committed { content }, |outcome| Fate::Ran { content, outcome });
            Notice { sender: SenderId(sender), key: Key(key.try_into().unwrap()), fate }
        },
    )
}

proptest! {
    #[test]
    fn a_submit_is_read_and_written_as_its_fields_are(head in bytes(25), tag in 0..5u8, tail in bytes(40)) {
        let whole = [&head[..], &[tag], &tail].concat();
        for frame in (0..whole.len()).map(|length| &whole[..length]) {
            let fields = borsh::from_slice(frame).ok().filter(|it: &(u8, _, _, _, _)| it.0 == 1);
            let submit = fields.map(|(_, id, sender, key, action)| (id, Entry { sender, key, action }));
            prop_assert_eq!(Request::common_submit(frame), submit.clone().filter(|_| tag < 3));
            let request = submit.map(|(id, entry)| Request::Submit { id, entry });
            prop_assert_eq!(&borsh::from_slice(frame).ok().filter(|it| matches!(it, Request::Submit { .. })), &request);
            if let Some(request @ Request::Submit { entry, .. }) = &request {
                prop_assert_eq!(codec::encode(request), frame);
                prop_assert_eq!(Request::submitted_key(frame), Some((entry.sender, entry.key)));
            }
        }
    }

    #[test]
    fn an_outcome_has_the_derived_frame(outcome in outcome(), id: u32, arrived: u64, duplicate: bool, flip in 0..4u8) {
        let reply = Reply::Copy { id, arrived: Height(arrived), verdict: Verdict::Outcome { outcome, duplicate } };
        let (mut quick, mut derived) = (Vec::new(), Vec::new());
        reply.append_frame(&mut quick);
        append_frame(&mut derived, &reply);
        prop_assert_eq!(&quick, &derived);
        for at in 4..quick.len() {
            quick[at] ^= flip;
            prop_assert_eq!(Reply::from_frame(&quick[4..]).ok(), borsh::from_slice(&quick[4..]).ok());
            quick[at] ^= flip;
        }
    }

    #[test]
    fn notices_come_back_as_they_were(notices in prop::collection::vec(notice(), 0..40)) {
        let message = ToGateway::Executed { time: 5, notices, sealed: None };
        prop_assert_eq!(&borsh::from_slice::<ToGateway>(&codec::encode(&message)).unwrap(), &message);
    }

    #[test]
    fn a_packed_batch_comes_back_intact(body in (0..3_000usize).prop_flat_map(bytes)) {
        let lane = LaneId { shard: Shard(0), replica: ReplicaId(1), kind: LaneKind::Heavy, incarnation: Incarnation(2) };
        let batch = Batch::new(lane, 3, Tip::default(), None, body.into());
        let packed = PackedBatch::of(&batch);
        prop_assert_eq!(packed.unpack().unwrap(), batch);
    }
}

#[test]
fn the_outcome_of_a_makers_cancel_takes_23_bytes_between_nodes() {
    let outcome =
        Outcome { height: Height(9), effect: Effect::Cancelled { market: Some(MarketId(1)), size: Size(2) } };
    let fate = Fate::Ran { content: Fingerprint(3), outcome };
    let length = |count| {
        let notices =
            (0..count).map(|n| Notice { sender: SenderId(4), key: Key::new(n, n.into()), fate }).collect();
        codec::encode(&ToGateway::Executed { time: 0, notices, sealed: None }).len()
    };
    assert_eq!(length(101) - length(1), 2_300);
}

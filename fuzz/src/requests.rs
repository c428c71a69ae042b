//! What clients send.

use tidewater_gateway::{ConnectionId, Gateway};
use tidewater_json as json;
use tidewater_types::client::{CertificateHash, MAX_REQUEST_BYTES, Reply, Request, Topic, append_frame};
use tidewater_types::login::Login;
use tidewater_types::machine::{Machine, Now, Outbox};
use tidewater_types::peer::ToGateway;
use tidewater_types::query::Query;
use tidewater_types::venue::{Identity, Layout};
use tidewater_types::*;

use crate::venue::{ALICE, CATALOG, TIME, messages};

const CLIENT: ConnectionId = ConnectionId(1);
const NOW: Now = Now { mono_us: 1_000_000, wall_ms: TIME };

fn requests() -> impl Iterator<Item = Request> {
    let (id, asker, market, account) = (1, ALICE, MarketId(0), AccountId(0));
    let queries = [
        Query::Fate { key: Key::new(TIME, 1) },
        Query::Book { market, depth: 5 },
        Query::OpenOrders { account, after: None },
        Query::Fills { account, from: Height(1) },
        Query::Share,
    ];
    let topics = [Topic::Headers, Topic::Book(market), Topic::Account(account)];
    let others = [
        Request::Login { version: 1, public_key: PublicKey([2; 32]), signature: [0; 64] },
        Request::Unsubscribe { id },
        Request::Ping { id },
        Request::Probe { id },
    ];
    (messages(0).into_iter().map(move |routed| Request::Submit { id, entry: routed.entry }))
        .chain(queries.map(|query| Request::Query { id, asker, query }))
        .chain(topics.map(|topic| Request::Subscribe { id, asker, topic, from: Some(Height(1)) }))
        .chain(others)
}

/// A gateway with an executor, and alice logged in.
fn gateway() -> Gateway {
    let layout = Layout { shards: 2, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 1_000 };
    let mut gateway =
        Gateway::new(GatewayId(0), ReplicaId(0), None, layout, CertificateHash::default(), [0; 32]);
    let (public_key, identity) = (PublicKey([2; 32]), Identity { sender: ALICE, holder: HolderId(2) });
    gateway.open(NOW, CLIENT);
    gateway.vouch(NOW, CLIENT, public_key);
    // It serves once it has seen one block follow another.
    let beat = |block| ToGateway::Heartbeat {
        serving: true,
        height: Height(block),
        time: TIME + block,
        clock: Default::default(),
        shards: 2,
    };
    for message in [
        beat(8),
        beat(9),
        ToGateway::Identified { time: TIME + 9, keys: vec![(public_key, Some(Login::first(identity)))] },
    ] {
        settle(&mut gateway);
        gateway.handle_message(NOW, NodeId::Executor(ReplicaId(0)), message.into(), &mut Outbox::default());
    }
    assert!(matches!(settle(&mut gateway)[..], [Reply::LoggedIn { .. }]));
    gateway
}

fn settle(gateway: &mut Gateway) -> Vec<Reply> {
    gateway.poll(NOW, &mut Outbox::default()).expect("a gateway never halts");
    for job in gateway.jobs().collect::<Vec<_>>() {
        gateway.handle_done(NOW, job.run());
    }
    gateway.replies().map(|(_, reply)| reply).collect()
}

/// A stream gets the same replies however it is cut into reads, and leaves less than a frame unread.
pub fn frames(bytes: &[u8]) -> bool {
    let [whole, cut] = [bytes.len().max(1), 7].map(|read_bytes| {
        let (mut gateway, mut unread) = (gateway(), Vec::new());
        for read in bytes.chunks(read_bytes) {
            unread.extend_from_slice(read);
            unread.drain(..gateway.handle_bytes(NOW, CLIENT, &unread));
            assert!(unread.len() < size_of::<u32>() + MAX_REQUEST_BYTES);
        }
        settle(&mut gateway)
    });
    assert_eq!(whole, cut);
    !matches!(whole.last(), Some(Reply::Goodbye { .. }))
}

pub fn frame_seeds() -> Vec<Vec<u8>> {
    let frame = |request| {
        let mut bytes = Vec::new();
        append_frame(&mut bytes, &request);
        bytes
    };
    requests().map(frame).chain([requests().flat_map(frame).collect()]).collect()
}

fn read_json(text: &[u8]) -> Option<Request> {
    serde_json::from_slice::<json::Request>(text).ok()?.resolve(&CATALOG).ok()
}

fn write_json(request: Request) -> Vec<u8> {
    let described = json::Request::describe(&request, &CATALOG).expect("its markets are listed");
    serde_json::to_vec(&described).expect("a request is plain data")
}

/// A request that is accepted fits a frame, and means the same when it is written out and read again.
pub fn json(text: &[u8]) -> bool {
    let Some(request) = read_json(text) else { return false };
    assert!(codec::encode(&request).len() <= MAX_REQUEST_BYTES);
    assert_eq!(read_json(&write_json(request.clone())), Some(request));
    true
}

pub fn json_seeds() -> Vec<Vec<u8>> {
    requests().map(write_json).collect()
}

//! What replicas accept from a public gateway's key, when none of the gateway's own checks are made.

use std::time::{Duration, Instant};

use tidewater_net::{Event, Net, mono_us};
use tidewater_types::action::Operation;
use tidewater_types::client::fresh_key;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Message, Submission, ToExecutor, ToGateway, ToWorker};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::venue::Identity;
use tidewater_types::{
    Action, Entry, Fate, GatewayId, HolderId, MarketId, Money, NodeId, Price, ReplicaId, SenderId, Shard,
};

use crate::eventually;
use crate::support::{ALICE, Venue};

const PUBLIC: u16 = 2;
const WORKER: NodeId = NodeId::Worker(ReplicaId(0), Shard(0));
const EXECUTOR: NodeId = NodeId::Executor(ReplicaId(0));

/// Sends what is in `out`, and waits until `wanted` picks something.
fn exchange<T>(net: &mut Net, mut out: Outbox, mut wanted: impl FnMut(Event) -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        assert!(start.elapsed() < Duration::from_secs(120), "no answer");
        net.execute(&mut out);
        if let Some(found) = net.wait(mono_us() + 1_000).unwrap().find_map(&mut wanted) {
            return found;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_public_gateways_key_speaks_for_traders_only() {
    let options = tidewater_cluster::Options { public_gateway: Some(PUBLIC.into()), ..Default::default() };
    let venue = Venue::start_with(options).await;
    let (alice, oracle) = (venue.login("alice", 0).await, venue.login("oracle", 0).await);
    let balance = alice.account(ALICE).await.unwrap().balance;

    // An operator's client that begins at the public gateway moves on, and one that cannot is told why.
    venue.login("operator", PUBLIC.into()).await.query(Query::Audit).await.unwrap();
    let mut options = tidewater_client::Options::from_cluster(venue.cluster.file()).unwrap();
    options.gateways = vec![options.gateways.swap_remove(PUBLIC.into())];
    options.patience = Duration::from_secs(5);
    // Its error is that of its last try, which a busy machine may not have answered at all.
    eventually("the cause", async || {
        let Ok(client) = tidewater_client::Client::connect(options.clone()).await else { return false };
        client.login(venue.key("operator")).await.err().unwrap().to_string().contains("private = true")
    })
    .await;

    let gateway = NodeId::Gateway(GatewayId(PUBLIC));
    venue.cluster.kill(tidewater_cluster::Target::Node(gateway)).unwrap();
    let mut net = Net::open(venue.cluster.file(), gateway).unwrap();
    for peer in [WORKER, EXECUTOR] {
        let mut out = Outbox::default();
        out.dial(peer);
        exchange(&mut net, out, |event| (event == Event::Link { peer, up: true }).then_some(()));
    }

    let deposit = Operation::Deposit { account: ALICE, amount: Money(10i128.pow(15)) };
    let entries = [
        (SenderId::OPERATOR, Action::Operate(Box::new(deposit))),
        (SenderId::ORACLE, Action::Prices(vec![(MarketId(0), Price(50_001))])),
        (alice.id(), Action::Withdraw { account: ALICE, amount: Money(1) }),
    ]
    .map(|(sender, action)| Entry { sender, key: fresh_key(), action });
    let copy = |(ticket, entry)| Submission {
        ticket,
        holder: HolderId(2),
        serial: 0,
        insist: true,
        is_repeat: false,
        is_trial: false,
        age_us: 0,
        unread_us: 0,
        entry,
        signatory: None,
    };
    let mut out = Outbox::default();
    out.send(
        WORKER,
        ToWorker::Submit {
            copies: (0..).zip(entries.clone()).map(copy).collect(),
            watermark: None,
            sent_us: 0,
        },
    );
    let asker = Identity { sender: SenderId::OPERATOR, holder: HolderId(0) };
    out.send(
        EXECUTOR,
        ToExecutor::Query {
            id: 1,
            asker,
            generation: Default::default(),
            connection: 0,
            query: Query::Audit,
        },
    );
    let answer = exchange(&mut net, out, |event| match event {
        Event::Message(_, Message::Gateway(ToGateway::Answer { answer, .. })) => Some(answer),
        _ => None,
    });
    assert_eq!(answer, Answer::Error(QueryError::Forbidden));

    // The trader's message came last in the same lane, so the others would have run by now.
    eventually("the trader's message runs", async || {
        matches!(alice.fate(entries[2].key).await.unwrap(), Fate::Ran { .. })
    })
    .await;
    for (sender, entry) in [&venue.operator, &oracle].into_iter().zip(&entries) {
        assert!(matches!(sender.fate(entry.key).await.unwrap(), Fate::Unseen | Fate::NeverRan));
    }
    eventually("only the withdrawal shows", async || {
        alice.account(ALICE).await.unwrap().balance == Money(balance.0 - 1)
    })
    .await;
}

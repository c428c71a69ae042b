//! The Rust client at a real gateway that is half broken, and whose region's replicas are cut from the quorum.

use std::time::{Duration, Instant};

use tidewater_client::{Client, Endpoint, Options, Sender};
use tidewater_cluster::{FaultId, Harm, Limp, Target};
use tidewater_types::client::Topic;
use tidewater_types::orders::Placement;
use tidewater_types::{Action, Effect, GatewayId, Key, NodeId, Rejection, Side, Size, TimeInForce};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::eventually;
use crate::support::{BOB, MARK, Venue, order};

/// Replicas 0, 3 and 4 are those that gateway 3 is nearest to.
pub fn cut_off_three(venue: &Venue) -> FaultId {
    let three = Target::Replicas([true, false, false, true, true, false, false]);
    venue.cluster.harm(three, Harm::Partition).unwrap()
}

/// Stands between one client and gateway 3.
struct Proxy {
    /// Whether it passes on what the client sends.
    reads: watch::Sender<bool>,
    /// Changes whenever the client sends something.
    used: watch::Receiver<()>,
    /// Ends when the client hangs up.
    task: JoinHandle<()>,
}

/// Another address of that gateway, which is 50 ms farther away.
async fn detour_to(gateway: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
            let (mut from_gateway, mut to_gateway) = TcpStream::connect(&gateway).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from_gateway, &mut to_client).await });
            tokio::spawn(async move {
                let mut buffer = [0; 4096];
                while let Ok(length @ 1..) = from_client.read(&mut buffer).await {
                    tokio::time::sleep(Duration::from_millis(50)).await;
                    to_gateway.write_all(&buffer[..length]).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    address
}

/// `second` is where its client finds gateway 5, if it knows of that.
async fn bob_behind_a_proxy(venue: &Venue, second: Option<String>) -> (Sender, Proxy) {
    let mut options = Options::from_cluster(venue.cluster.file()).unwrap();
    let (listener, mut first) =
        (TcpListener::bind("127.0.0.1:0").await.unwrap(), options.gateways[3].clone());
    let gateway = std::mem::replace(&mut first.address, listener.local_addr().unwrap().to_string());
    let (reads, mut is_reading) = watch::channel(true);
    let (uses, used) = watch::channel(());
    let task = tokio::spawn(async move {
        let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
        let (mut from_gateway, mut to_gateway) = TcpStream::connect(gateway).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_gateway, &mut to_client).await });
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = from_client.read(&mut buffer).await
            && is_reading.wait_for(|&reads| reads).await.is_ok()
            && to_gateway.write_all(&buffer[..length]).await.is_ok()
        {
            uses.send_replace(());
        }
    });
    let second = second.map(|address| Endpoint { address, ..options.gateways[5].clone() });
    options.gateways = [first].into_iter().chain(second).collect();
    // So long that only the second gateway's progress can move the client.
    let (silence, patience) = (Duration::from_secs(600), Duration::from_secs(60));
    let client = Client::connect(Options { preferred: 2, silence, patience, ..options }).await.unwrap();
    (client.login(venue.key("bob")).await.unwrap(), Proxy { reads, used, task })
}

async fn rest(bob: &Sender) -> Key {
    let pending = bob.submit(order(BOB, Side::Buy, MARK - 1_000, TimeInForce::PostOnly)).await;
    let key = pending.key();
    assert!(matches!(pending.await.unwrap().effect, Effect::Placed { .. }));
    key
}

async fn cancel(bob: &Sender, order: Key) {
    let effect = bob.execute(Action::Cancel { order }).await.unwrap().effect;
    assert!(matches!(effect, Effect::Cancelled { size: Size(1), .. }), "{effect:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_is_served_past_a_partition_and_a_gateway_that_is_deaf_or_limps() {
    let venue = Venue::start_for_faults().await;
    cut_off_three(&venue);
    let (alone, proxy) = bob_behind_a_proxy(&venue, None).await;
    cancel(&alone, rest(&alone).await).await;

    let start = Some(alone.client().height().await.unwrap());
    let mut within = Vec::new();
    for _ in 0..1024 {
        within.push(alone.subscribe(Topic::Headers, start).await.unwrap());
    }
    // One that met the limit on queries takes its place only when it is read.
    for subscription in &mut within {
        subscription.next().await.unwrap();
    }
    let error = alone.subscribe(Topic::Headers, start).await.unwrap().next().await.unwrap_err();
    assert!(error.to_string().contains("subscriptions"), "{error}");
    drop(within);

    proxy.reads.send_replace(false);
    let order = *order(BOB, Side::Buy, MARK, TimeInForce::ImmediateOrCancel).order().unwrap();
    let deadline = Some(alone.client().now() + 100);
    let late = alone.submit(Placement { order, after: None, deadline }.into()).await;
    tokio::time::sleep(Duration::from_millis(1_500)).await;
    proxy.reads.send_replace(true);
    assert_eq!(late.await.unwrap().effect, Effect::Rejected(Rejection::Late));

    let second = Options::from_cluster(venue.cluster.file()).unwrap().gateways.remove(5).address;
    let (bob, proxy) = bob_behind_a_proxy(&venue, Some(second.clone())).await;
    let (order, mut headers) = (rest(&bob).await, bob.subscribe(Topic::Headers, None).await.unwrap());
    headers.next().await.unwrap();
    proxy.reads.send_replace(false);
    cancel(&bob, order).await;

    let (bob, mut proxy) = bob_behind_a_proxy(&venue, Some(detour_to(second).await)).await;
    let limp = Harm::Limp(Limp { run_us: 100_000, stop_us: 800_000 });
    venue.cluster.harm(Target::Node(NodeId::Gateway(GatewayId(3))), limp).unwrap();
    // It hangs up. If the other seems nearer in spite of the detour, it keeps this as a spare, unused for three limps.
    let mut unused_since = Instant::now();
    eventually("the client to leave a gateway that limps", async || {
        cancel(&bob, rest(&bob).await).await;
        if proxy.used.borrow_and_update().has_changed() {
            unused_since = Instant::now();
        }
        proxy.task.is_finished() || unused_since.elapsed() > Duration::from_millis(2_700)
    })
    .await;
}

//! The API in front of a gateway that follows a script, for what a real one cannot be made to do on cue.

use std::sync::Arc;

use ed25519_dalek::{Signer, SigningKey};
use futures_util::{SinkExt, StreamExt};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use rustls::pki_types::PrivateKeyDer;
use serde_json::{Value, json};
use tidewater_api::{Caller, limits};
use tidewater_bridge::{Event, Port};
use tidewater_types::client::{Reply, Request, Update, Verdict, login_message};
use tidewater_types::query::{Answer, MarketView, QueryError};
use tidewater_types::venue::{Identity, MarketSpec};
use tidewater_types::{
    Effect, GatewayId, Height, HolderId, MarketId, Outcome, Price, PublicKey, SenderId, Side, Size,
};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{Notify, mpsc};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::WebSocketStream;

/// A logged-in WebSocket, and the gateway's end of it.
struct Rig {
    socket: WebSocketStream<TlsStream<TcpStream>>,
    replies: mpsc::Sender<Reply>,
    gateway: Gateway,
    door: Door,
    _server: tidewater_api::Server,
}

/// Hands the API connections whose handshakes are still to be made.
struct Door {
    listener: std::net::TcpListener,
    server: Arc<rustls::ServerConfig>,
    client: TlsConnector,
    callers: mpsc::Sender<Caller>,
}

impl Door {
    async fn pass(&self, socket: std::net::TcpStream) {
        socket.set_nonblocking(true).unwrap();
        let tls = rustls::ServerConnection::new(self.server.clone()).unwrap();
        self.callers.send(Caller { socket, tls, received: Vec::new() }).await.unwrap();
    }

    async fn dial(&self) -> (TcpStream, std::net::TcpStream) {
        let near = TcpStream::connect(self.listener.local_addr().unwrap()).await.unwrap();
        (near, self.listener.accept().unwrap().0)
    }

    async fn stream(&self) -> TlsStream<TcpStream> {
        let (near, far) = self.dial().await;
        self.pass(far).await;
        self.client.connect("gateway".try_into().unwrap(), near).await.unwrap()
    }

    async fn websocket(&self) -> WebSocketStream<TlsStream<TcpStream>> {
        let stream = self.stream().await;
        tokio_tungstenite::client_async("wss://gateway/v1/ws", stream).await.unwrap().0
    }
}

struct Gateway {
    port: Port,
    woken: Arc<Notify>,
}

impl Gateway {
    async fn event(&mut self) -> Event {
        loop {
            let mut taken = None;
            self.port.take(1, |_, event| taken = Some(event));
            match taken {
                Some(event) => return event,
                None => self.woken.notified().await,
            }
        }
    }

    async fn opened(&mut self) -> mpsc::Sender<Reply> {
        let Event::Opened(replies) = self.event().await else { panic!("nothing was opened") };
        replies.send(logged_in()).await.unwrap();
        replies
    }

    /// Serves the connection on which the API fetches the markets.
    async fn answer_markets(&mut self, answer: Answer) {
        let replies = self.opened().await;
        replies.send(Reply::Answer { id: 0, answer }).await.unwrap();
        while !matches!(self.event().await, Event::Closed) {}
    }

    async fn subscribed(&mut self) -> u32 {
        loop {
            if let Event::Request(Request::Subscribe { id, .. }) = self.event().await {
                return id;
            }
        }
    }
}

fn logged_in() -> Reply {
    Reply::LoggedIn {
        public_key: PublicKey([1; 32]),
        identity: Identity { sender: SenderId(2), holder: HolderId(2) },
    }
}

/// Market A has a tick of 1, and B one of 100.
fn markets() -> Answer {
    let market = |(id, symbol, tick_micros): (u16, &str, u64)| {
        let spec = MarketSpec {
            symbol: symbol.into(),
            tick_micros,
            lot_micros: 1_000_000,
            min_size: Size(1),
            band_bps: 1,
            max_leverage: 1,
            maker_fee_ppm: 0,
            taker_fee_ppm: 0,
            price: Price(1),
        };
        MarketView { id: MarketId(id), spec, mark: Price(1), halted: false, stale: false, open_interest: 0 }
    };
    Answer::Markets([(0, "A", 1_000_000), (1, "B", 100_000_000)].map(market).into())
}

fn trades(id: u32, height: u64, count: usize) -> Reply {
    Reply::Feed {
        id,
        height: Height(height),
        update: Update::Trades(vec![(Side::Buy, Price(7), Size(1)); count].into()),
    }
}

impl Rig {
    async fn new() -> Self {
        let issued = rcgen::generate_simple_self_signed(["gateway".to_owned()]).unwrap();
        let (certificate, provider) =
            (issued.cert.der().clone(), Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
        let key = PrivateKeyDer::try_from(issued.signing_key.serialize_der()).unwrap();
        let server = rustls::ServerConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions();
        let server =
            server.unwrap().with_no_client_auth().with_single_cert(vec![certificate.clone()], key).unwrap();
        let mut roots = rustls::RootCertStore::empty();
        roots.add(certificate).unwrap();
        let client =
            rustls::ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
        let client =
            TlsConnector::from(Arc::new(client.unwrap().with_root_certificates(roots).with_no_client_auth()));

        let (listener, woken) =
            (std::net::TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Notify::new()));
        let wake = woken.clone();
        let (bridge, port) = tidewater_bridge::new(move || wake.notify_one());
        let ((callers, arrivals), server) = (mpsc::channel(1), Arc::new(server));
        let _server = tidewater_api::serve(
            arrivals,
            None,
            server.clone(),
            Box::new(|| vec![Default::default()]),
            bridge,
            Default::default(),
        )
        .unwrap();
        let door = Door { listener, server, client, callers };
        let socket = door.websocket().await;
        let mut gateway = Gateway { port, woken };
        let mut rig = Self { socket, replies: gateway.opened().await, gateway, door, _server };
        assert_eq!(rig.receive().await["type"], "logged_in");
        rig
    }

    async fn watch_trades(&mut self, market: &str) {
        let request = json!({ "type": "subscribe", "id": 7, "sender": 2, "topic": { "type": "trades", "market": market } });
        self.socket.send(request.to_string().into()).await.unwrap();
    }

    async fn receive(&mut self) -> Value {
        serde_json::from_slice(&self.socket.next().await.unwrap().unwrap().into_data()).unwrap()
    }
}

#[tokio::test]
async fn an_update_for_a_replaced_subscription_is_never_shown_in_the_new_markets_units() {
    let mut rig = Rig::new().await;
    rig.watch_trades("A").await;
    rig.gateway.answer_markets(markets()).await;
    let old = rig.gateway.subscribed().await;
    rig.watch_trades("B").await;
    let new = rig.gateway.subscribed().await;
    rig.replies.send(trades(old, 1, 1)).await.unwrap();
    rig.replies.send(trades(new, 2, 1)).await.unwrap();
    let feed = rig.receive().await;
    assert_eq!(
        [&feed["id"], &feed["height"], &feed["update"]["trades"][0]["price"]],
        [&json!(7), &json!(2), &json!("700")]
    );
}

#[tokio::test]
async fn a_market_that_cannot_be_looked_up_is_unavailable_rather_than_unknown() {
    let mut rig = Rig::new().await;
    rig.watch_trades("A").await;
    rig.gateway.answer_markets(Answer::Error(QueryError::Busy)).await;
    assert_eq!(rig.receive().await["error"]["code"], "unavailable");
}

#[tokio::test]
async fn the_markets_are_fetched_as_of_the_newest_block_and_once_for_any_case() {
    let mut rig = Rig::new().await;
    rig.watch_trades("a").await;
    let replies = rig.gateway.opened().await;
    assert!(matches!(rig.gateway.event().await, Event::Request(Request::Explain)));
    assert!(matches!(rig.gateway.event().await, Event::Vouched(_)));
    assert!(matches!(rig.gateway.event().await, Event::CatchUp(_)));
    replies.send(Reply::Answer { id: 0, answer: markets() }).await.unwrap();
    rig.gateway.subscribed().await;
    tokio::time::sleep(std::time::Duration::from_millis(20)).await;
    rig.watch_trades("b").await;
    assert!(matches!(rig.gateway.event().await, Event::Request(Request::Unsubscribe { .. })));
}

#[tokio::test]
async fn a_slow_reader_is_dropped_with_a_reason_and_its_cursor() {
    let mut rig = Rig::new().await;
    rig.watch_trades("A").await;
    rig.gateway.answer_markets(markets()).await;
    let number = rig.gateway.subscribed().await;
    for height in 1..=2_000 {
        rig.replies.send(trades(number, height, 1_000)).await.unwrap();
    }
    assert!(matches!(rig.gateway.event().await, Event::Closed));

    let mut next = 1;
    let ended = loop {
        let reply = rig.receive().await;
        if reply["type"] != "feed" {
            break reply;
        }
        assert_eq!(reply["height"], next);
        next += 1;
    };
    assert_eq!(
        [&ended["type"], &ended["id"], &ended["next"]],
        [&json!("feed_ended"), &json!(7), &json!(next)]
    );
    assert!(rig.receive().await["reason"].as_str().unwrap().starts_with("slow:"));
}

#[tokio::test]
async fn replies_that_are_half_written_have_a_limit_in_all_and_the_oldest_gives_way() {
    /// They make a reply of 15 MB.
    const TRADES: usize = 400_000;
    let (mut rig, mut unread) = (Rig::new().await, Vec::new());
    for turn in 0..20 {
        rig.watch_trades("A").await;
        if turn == 0 {
            rig.gateway.answer_markets(markets()).await;
        }
        let number = rig.gateway.subscribed().await;
        rig.replies.send(trades(number, 1, TRADES)).await.unwrap();
        rig.socket.get_ref().get_ref().0.peek(&mut [0]).await.unwrap();
        let socket = std::mem::replace(&mut rig.socket, rig.door.websocket().await);
        // On a slow machine the earlier ones say goodbye meanwhile.
        let opened = loop {
            if let Event::Opened(replies) = rig.gateway.event().await {
                break replies;
            }
        };
        unread.push((socket, std::mem::replace(&mut rig.replies, opened)));
    }
    assert!(unread[19].0.next().await.unwrap().unwrap().len() > 32 * TRADES);
    assert!(!matches!(unread[0].0.next().await, Some(Ok(_))), "the oldest reply was still held");
}

#[tokio::test]
async fn a_client_that_is_still_sending_gets_its_goodbye() {
    let mut rig = Rig::new().await;
    rig.replies.send(Reply::Goodbye { reason: "busy: for now".into() }).await.unwrap();
    assert!(matches!(rig.gateway.event().await, Event::Closed));
    for _ in 0..1_000 {
        rig.socket.send(" ".repeat(30_000).into()).await.unwrap();
    }
    assert_eq!(rig.receive().await["reason"], "busy: for now");
}

#[tokio::test]
async fn strangers_that_hold_every_place_give_way_oldest_first() {
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files).unwrap();
    let mut rig = Rig::new().await;
    let mut oldest = rig.door.websocket().await;
    let (_near, stranger) = rig.door.dial().await;
    for _ in 0..limits::CONNECTIONS {
        rig.door.pass(stranger.try_clone().unwrap()).await;
    }
    rig.door.websocket().await;
    assert!(!matches!(oldest.next().await, Some(Ok(_))));
    rig.replies.send(logged_in()).await.unwrap();
    assert_eq!(rig.receive().await["type"], "logged_in");
}

/// One request on a connection that stays open, and the body of its response.
async fn http(stream: &mut BufReader<TlsStream<TcpStream>>, route: &str, token: &str, body: Value) -> Value {
    let body = body.to_string();
    let token = if token.is_empty() { String::new() } else { format!("authorization: Bearer {token}\r\n") };
    let request =
        format!("{route} HTTP/1.1\r\nhost: gateway\r\n{token}content-length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).await.unwrap();
    let mut head = String::new();
    while stream.read_line(&mut head).await.unwrap() > "\r\n".len() {}
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    let mut body = vec![0; length.parse().unwrap()];
    stream.read_exact(&mut body).await.unwrap();
    serde_json::from_slice(&body).unwrap()
}

#[tokio::test]
async fn a_new_session_reflects_the_outcomes_of_its_http_connection() {
    let mut rig = Rig::new().await;
    let (mut stream, height) = (BufReader::new(rig.door.stream().await), Height(77));
    let client = async {
        let challenge = http(&mut stream, "POST /v1/challenge", "", json!({})).await["challenge"].take();
        let bytes = hex::decode(challenge.as_str().unwrap()).unwrap().try_into().unwrap();
        let key = SigningKey::from_bytes(&[1; 32]);
        let signature = hex::encode(key.sign(&login_message(&bytes, Default::default())).to_bytes());
        let login = json!({ "public_key": hex::encode(key.verifying_key()), "challenge": challenge, "signature": signature });
        let token = http(&mut stream, "POST /v1/login", "", login).await["token"].take();
        let message =
            json!({ "key": "018f0000-0000-7000-8000-000000000000", "action": { "type": "cancel_all" } });
        let verdict = http(&mut stream, "POST /v1/actions", token.as_str().unwrap(), message).await;
        assert_eq!(verdict["outcome"]["height"], height.0);
        http(&mut stream, "GET /v1/status", "", Value::Null).await
    };
    let gateway = async {
        let (mut replies, mut caught_up) = (rig.replies.clone(), None);
        loop {
            let reply = match rig.gateway.event().await {
                Event::Opened(opened) => {
                    replies = opened;
                    Reply::Hello {
                        version: 1,
                        gateway: GatewayId(0),
                        challenge: [0; 32],
                        time: 0,
                        height: Height(1),
                    }
                }
                Event::Vouched(_) => logged_in(),
                Event::Request(Request::Submit { id, .. }) => {
                    let outcome = Outcome { height, effect: Effect::Done };
                    Reply::Copy {
                        id,
                        arrived: Height(1),
                        verdict: Verdict::Outcome { outcome, duplicate: false },
                    }
                }
                Event::CatchUp(height) => {
                    caught_up = Some(height);
                    continue;
                }
                Event::Request(Request::Query { .. }) => return caught_up,
                _ => continue,
            };
            replies.send(reply).await.unwrap();
        }
    };
    tokio::select! {
        biased;
        caught_up = gateway => assert_eq!(caught_up, Some(height)),
        answer = client => panic!("{answer} came from no query"),
    }
}

#[tokio::test]
async fn a_market_is_looked_for_in_the_block_that_its_listing_has_named() {
    let mut rig = Rig::new().await;
    let outcome = tidewater_types::Outcome {
        height: Height(9),
        effect: tidewater_types::Effect::Listed { market: MarketId(0) },
    };
    let verdict = tidewater_types::client::Verdict::Outcome { outcome, duplicate: false };
    rig.replies.send(Reply::Copy { id: 1, arrived: Height(8), verdict }).await.unwrap();
    assert_eq!(rig.receive().await["type"], "copy");
    rig.watch_trades("A").await;
    let _replies = rig.gateway.opened().await;
    loop {
        if let Event::CatchUp(height) = rig.gateway.event().await {
            return assert_eq!(height, Height(9));
        }
    }
}

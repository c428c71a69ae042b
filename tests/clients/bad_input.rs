//! Bad input gets an error that names its cause, and a bystander on the same gateway trades on.

use ed25519_dalek::Signer;
use futures_util::{SinkExt, StreamExt, stream};
use rand::{Rng, RngCore, SeedableRng};
use serde_json::{Value, json};
use tidewater_client::{Error, Failure};
use tidewater_config::keys;
use tidewater_types::action::Operation;
use tidewater_types::client::{PROTOCOL_VERSION, Reply, Request, Verdict, fresh_key, login_message};
use tidewater_types::{Action, Effect, Entry, Key, Refusal, Rejection, SenderId, Side, TimeInForce};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::binary::Binary;
use crate::support::{ALICE, BOB, Http, Venue, WebSocket, certificate_hash, dial, login_request, order};
use crate::{assert_says, bid};

const HOUR_MS: u64 = 3_600_000;

async fn assert_unharmed(venue: &Venue) {
    let quote = order(BOB, Side::Buy, 40_000, TimeInForce::PostOnly);
    let outcome = venue.login("bob", 0).await.execute(quote).await.unwrap();
    assert!(matches!(outcome.effect, Effect::Placed { .. }), "{outcome:?}");
    assert_eq!(venue.operator.open_orders(ALICE).await.unwrap(), []);
    assert_eq!(venue.cluster.exited(), []);
}

fn key_in(ms: u64) -> String {
    Key::new(fresh_key().created() + ms, 1).to_string()
}

#[tokio::test(flavor = "multi_thread")]
async fn over_http() {
    let venue = Venue::start().await;
    let mut alice = Http::login(&venue, "alice").await;
    let submission = |key: &str, action| json!({ "key": key, "action": action }).to_string();
    let bodies = [
        (String::new(), 400, "EOF"),
        ("{\"key\":".into(), 400, "EOF"),
        (format!("{{\"action\":{{\"order\":{}", "[".repeat(30_000)), 400, "recursion limit"),
        (json!({ "action": bid("49000") }).to_string(), 400, "missing field `key`"),
        (submission("7", bid("49000")), 400, "UUID"),
        (submission(&key_in(0), bid("49000.5")), 400, "BTC-PERP's tick, 1"),
        (submission(&key_in(0), bid("-1")), 400, "out of range"),
        (submission(&key_in(0), json!({ "type": "cancel_all", "market": "<b>" })), 400, "no market"),
        (
            submission(&key_in(0), json!({ "type": "set_capacity", "per_second": 1 })),
            400,
            "only the operator",
        ),
        (submission(&key_in(HOUR_MS), bid("49000")), 400, "key_in_future"),
        (submission(&Key::new(fresh_key().created() - HOUR_MS, 1).to_string(), bid("49000")), 410, "type"),
        (" ".repeat(65 << 10), 413, "65536 bytes"),
    ];
    for (body, status, cause) in bodies {
        let response = alice.post("/v1/actions", body).await;
        assert_eq!(response.0, status, "{}", response.1);
        assert_says(response.1, cause);
    }

    let mut alice = Http::login(&venue, "alice").await;
    let paths = [
        ("/v1/nothing", 404, "no such path"),
        ("/v1/actions", 405, "method"),
        ("/v1/ws", 400, "upgrade"),
        ("/v1/accounts/-1", 400, "-1"),
        ("/v1/accounts/0/fills", 400, "missing field `from`"),
        ("/v1/accounts/0/orders?after_sender=1", 400, "go together"),
        ("/v1/markets/BTC-PERP/book?depht=1", 400, "depht"),
        ("/v1/markets/..%2F..%2Fca.pem/book", 404, "no market"),
        ("/v1/keys/zzz", 400, "UUID"),
        ("/v1/blocks/18446744073709551615", 404, "not found"),
    ];
    for (path, status, cause) in paths {
        let response = alice.get(path).await;
        assert_eq!(response.0, status, "{path}: {}", response.1);
        assert_says(&response.1["error"]["message"], cause);
    }
    assert_eq!(alice.send("GET", &format!("/{}", "a".repeat(20 << 10)), String::new()).await.status(), 431);
    assert_unharmed(&venue).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn in_an_http_login() {
    let venue = Venue::start().await;
    let mut http = Http::login(&venue, "alice").await;
    let challenge = http.post("/v1/challenge", "").await.1["challenge"].take();
    let login = |key, challenge: &Value| {
        let mut login = login_request(&venue, &key, challenge);
        login["challenge"] = challenge.clone();
        login
    };
    let mut someone_elses = login(venue.key("alice"), &challenge);
    someone_elses["public_key"] = login(venue.key("bob"), &challenge)["public_key"].take();
    let logins = [
        (someone_elses, "signature"),
        (login(venue.key("alice"), &"00".repeat(32).into()), "challenge"),
        (login(keys::generate(), &challenge), "not registered"),
    ];
    for (login, cause) in logins {
        let (status, body) = http.post("/v1/login", login).await;
        assert_eq!(status, 401);
        assert_says(body, cause);
    }

    // The operator's key, under the seal of alice's token.
    let [alice, operator] = ["alice", "operator"].map(|name| hex::encode(venue.key(name).verifying_key()));
    let edited = http.token.replace(&alice, &operator);
    assert_ne!(edited, http.token);
    for token in [edited, challenge.as_str().unwrap().into(), "x".into(), String::new()] {
        http.token = token;
        assert_eq!(http.get("/v1/share").await.0, 401);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn over_websocket() {
    let venue = Venue::start().await;
    let submit = |sender: &Value, key: &str, action| {
        json!({ "type": "submit", "id": 9, "sender": sender, "key": key, "action": action }).to_string()
    };
    let (mut stranger, _) = WebSocket::connect(&venue).await;
    assert_says(stranger.call(submit(&json!(2), &key_in(0), bid("49000"))).await, "not_logged_in");
    let mut replayed = login_request(&venue, &venue.key("alice"), &"00".repeat(32).into());
    replayed["type"] = "login".into();
    assert_eq!(stranger.call(replayed).await["type"], "login_failed");

    let mut alice = WebSocket::login(&venue, "alice").await;
    let me = alice.sender.clone();
    let messages = [
        ("hello".into(), "error", "expected value"),
        (json!({ "type": "sumbit", "id": 9 }).to_string(), "error", "unknown variant `sumbit`"),
        (json!({ "type": "ping", "id": -1 }).to_string(), "error", "-1"),
        (submit(&me, "7", bid("49000")), "copy", "UUID"),
        (submit(&me, &key_in(0), bid("49000.5")), "copy", "BTC-PERP's tick, 1"),
        (submit(&me, &key_in(HOUR_MS), bid("49000")), "copy", "key_in_future"),
        (
            submit(&json!(0), &key_in(0), json!({ "type": "set_capacity", "per_second": 1 })),
            "copy",
            "not_logged_in",
        ),
        (
            json!({ "type": "query", "id": 9, "sender": 0, "query": { "type": "audit" } }).to_string(),
            "answer",
            "forbidden",
        ),
        (
            json!({ "type": "query", "id": 9, "sender": me, "query": { "type": "book", "market": "X" } })
                .to_string(),
            "answer",
            "no market",
        ),
        (
            json!({ "type": "subscribe", "id": 9, "sender": me, "topic": { "type": "gossip" } }).to_string(),
            "feed_ended",
            "gossip",
        ),
    ];
    for (message, kind, cause) in messages {
        let reply = alice.call(message).await;
        assert_eq!(reply["type"], kind, "{reply}");
        assert_eq!(reply["id"] == 9, kind != "error", "{reply}");
        assert_says(reply, cause);
    }

    // The requests in an array stand or fall one by one.
    let ping = json!({ "type": "ping", "id": 9 });
    assert_eq!(alice.call(json!([7, ping])).await["type"], "error");
    assert_eq!(alice.receive().await["type"], "pong");
    assert_says(alice.call(json!(vec![ping; 1_025])).await, "1024 requests");

    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    let valid = submit(&me, &key_in(HOUR_MS), bid("49000")).into_bytes();
    for _ in 0..2_000 {
        let mut damaged = valid.clone();
        damaged[random.random_range(0..valid.len())] = random.random_range(0x80..=0xff);
        damaged.truncate(random.random_range(1..2 * valid.len()));
        alice.stream.send(damaged.into()).await.unwrap();
        assert_says(alice.receive().await, "invalid");
    }

    // Far more than the sockets hold, so the gateway has said goodbye long before this is sent.
    alice.stream.send(" ".repeat(32 << 20).into()).await.unwrap();
    let goodbye = alice.receive().await;
    assert_eq!(goodbye["type"], "goodbye");
    assert_says(goodbye, "65536");
    assert_unharmed(&venue).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn over_the_binary_protocol() {
    let venue = Venue::start().await;
    let frames: [&[u8]; 4] = [&[255; 4], &[0; 4], &[1, 0, 0, 0, 99], &[6, 0, 0, 0, 5, 0, 0, 0, 0, 0]];
    for frame in frames {
        let (mut binary, _) = Binary::connect(&venue).await;
        let reply = binary.call_with_bytes(frame).await;
        assert!(matches!(reply, Reply::Goodbye { .. }), "{frame:?}: {reply:?}");
        // Without `close_notify` this is an error.
        assert_eq!(binary.0.read(&mut [0]).await.unwrap(), 0);
    }

    let ((mut binary, challenge), key) = (Binary::connect(&venue).await, venue.key("alice"));
    for (version, challenge) in [(PROTOCOL_VERSION, [0; 32]), (PROTOCOL_VERSION + 1, challenge)] {
        let signature = key.sign(&login_message(&challenge, certificate_hash(&venue))).to_bytes();
        let reply = binary.call(Request::Login { version, public_key: keys::public(&key), signature }).await;
        assert!(matches!(reply, Reply::LoginFailed { .. }), "{reply:?}");
    }
    let quote = order(ALICE, Side::Buy, 49_000, TimeInForce::PostOnly);
    let entry = Entry { sender: SenderId(2), key: fresh_key(), action: quote.clone() };
    let reply = binary.call(Request::Submit { id: 1, entry }).await;
    assert!(
        matches!(reply, Reply::Copy { verdict: Verdict::Refused(Refusal::NotLoggedIn), .. }),
        "{reply:?}"
    );

    let bob = venue.login("bob", 0).await;
    assert!(matches!(bob.client().login(keys::generate()).await, Err(Error::Login(_))));
    assert_eq!(bob.execute(quote).await.unwrap().effect, Effect::Rejected(Rejection::NotAuthorised));
    let fate = bob.execute(Action::Operate(Box::new(Operation::SetCapacity { per_second: 1 }))).await;
    assert!(matches!(fate, Err(Failure::Refused(Refusal::Invalid(_)))), "{fate:?}");
    assert_unharmed(&venue).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn from_connections_that_never_finish_a_handshake_or_a_request() {
    let venue = Venue::start().await;
    let gateway = &venue.cluster.file().gateways[0];
    let (mut plain, mut halves, mut junk) = (Vec::new(), Vec::new(), [0; 512]);
    rand::rngs::StdRng::seed_from_u64(2).fill_bytes(&mut junk);
    for address in [&gateway.clients, &gateway.http] {
        for opening in [&[][..], &[0x16, 3, 1], b"GET / HTTP/1.1\r\n\r\n", &junk] {
            let mut socket = TcpStream::connect(address.to_string()).await.unwrap();
            socket.write_all(opening).await.unwrap();
            plain.push(socket);
        }
    }
    let unfinished = b"POST /v1/login HTTP/1.1\r\nhost: x\r\ncontent-length: 100\r\n\r\n{";
    for (address, half) in [(&gateway.clients, &[100, 0, 0, 0, 1][..]), (&gateway.http, unfinished)] {
        let mut stream = dial(&venue, address).await;
        stream.write_all(half).await.unwrap();
        halves.push(stream);
    }
    assert_unharmed(&venue).await;

    // The API gives their places back without being asked.
    let mut last_words = Vec::new();
    halves[1].read_to_end(&mut last_words).await.ok();
    assert_says(String::from_utf8_lossy(&last_words), "did not arrive in time");
    for socket in &mut plain[4..] {
        socket.read_to_end(&mut last_words).await.ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn from_strangers_that_hold_every_place_of_the_api() {
    let variables = vec![("TIDEWATER_API_CONNECTIONS", "64")];
    let venue = Venue::start_with(tidewater_cluster::Options { variables, ..Default::default() }).await;
    let (mut early, mut http) = (WebSocket::login(&venue, "alice").await, Http::login(&venue, "bob").await);
    assert_eq!(http.get("/v1/markets").await.0, 200);
    let (mut oldest, _) = WebSocket::connect(&venue).await;
    let dials = stream::iter(0..64).map(|_| dial(&venue, &venue.cluster.file().gateways[0].http));
    let _strangers: Vec<_> = dials.buffer_unordered(16).collect().await;
    let ping = json!({ "type": "ping", "id": 9 });
    assert_eq!(WebSocket::login(&venue, "bob").await.call(&ping).await["type"], "pong");
    assert!(
        !matches!(oldest.stream.next().await, Some(Ok(_))),
        "it ended with a timeout, not for a newcomer"
    );
    assert_eq!(early.call(&ping).await["type"], "pong");
    assert_eq!(http.get("/v1/markets").await.0, 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn from_strangers_that_crowd_the_door_of_the_api() {
    tidewater_cluster::raise_open_file_limit().unwrap();
    let venue = Venue::start().await;
    let (mut early, mut http) = (WebSocket::login(&venue, "alice").await, Http::login(&venue, "bob").await);
    assert_eq!(http.get("/v1/markets").await.0, 200);
    let mut strangers = Vec::new();
    for _ in 0..8_192 {
        strangers.push(TcpStream::connect(venue.cluster.file().gateways[0].http.to_string()).await.unwrap());
    }
    let ping = json!({ "type": "ping", "id": 9 });
    assert_eq!(WebSocket::login(&venue, "bob").await.call(&ping).await["type"], "pong");
    // It has given way by now. A read that waited would also be ended by the handshake's timeout.
    let oldest = strangers.swap_remove(0).into_std().unwrap();
    assert_eq!(oldest.peek(&mut [0]).unwrap(), 0);
    assert_eq!(early.call(&ping).await["type"], "pong");
    assert_eq!(http.get("/v1/markets").await.0, 200);
}

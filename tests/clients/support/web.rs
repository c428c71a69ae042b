//! HTTP and WebSocket as `docs/json-api.md` describes them, at gateway 0, with none of the server's types.

use bytes::Bytes;
use ed25519_dalek::{Signer, SigningKey};
use futures_util::{SinkExt, StreamExt};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{SendRequest, handshake};
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use serde_json::{Value, json};
use tidewater_config::{Address, tls};
use tidewater_types::GatewayId;
use tidewater_types::client::CertificateHash;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_tungstenite::WebSocketStream;

use super::Venue;

pub async fn dial(venue: &Venue, address: &Address) -> TlsStream<TcpStream> {
    let config = tls::client_config(&venue.cluster.file().folder.ca_certificate()).unwrap();
    let socket = TcpStream::connect(address.to_string()).await.unwrap();
    socket.set_nodelay(true).unwrap();
    TlsConnector::from(config).connect(tls::GATEWAY_NAME.try_into().unwrap(), socket).await.unwrap()
}

async fn dial_api(venue: &Venue) -> TlsStream<TcpStream> {
    dial(venue, &venue.cluster.file().gateways[0].http).await
}

pub fn certificate_hash(venue: &Venue) -> CertificateHash {
    tls::gateway_certificate_hash(&venue.cluster.file().folder, GatewayId(0)).unwrap()
}

/// The fields that a login has on both HTTP and WebSocket.
pub fn login_request(venue: &Venue, key: &SigningKey, challenge: &Value) -> Value {
    let challenge = hex::decode(challenge.as_str().unwrap()).unwrap();
    let message = [b"tidewater login v1", &challenge[..], &certificate_hash(venue).0].concat();
    json!({ "public_key": hex::encode(key.verifying_key()), "signature": hex::encode(key.sign(&message).to_bytes()) })
}

pub struct Http {
    connection: SendRequest<Full<Bytes>>,
    pub token: String,
}

impl Http {
    pub async fn connect(venue: &Venue) -> Self {
        let (connection, driver) = handshake(TokioIo::new(dial_api(venue).await)).await.unwrap();
        tokio::spawn(driver);
        Self { connection, token: String::new() }
    }

    pub async fn login(venue: &Venue, name: &str) -> Self {
        let mut http = Self::connect(venue).await;
        let challenge = http.post("/v1/challenge", "").await.1["challenge"].take();
        let mut login = login_request(venue, &venue.key(name), &challenge);
        login["challenge"] = challenge;
        http.token = http.post("/v1/login", login).await.1["token"].as_str().unwrap().into();
        http
    }

    pub async fn send(&mut self, method: &str, path: &str, body: String) -> Response<Bytes> {
        let request = Request::builder().method(method).uri(path).header("host", tls::GATEWAY_NAME);
        let request = request.header("authorization", format!("Bearer {}", self.token)).body(body.into());
        self.connection.ready().await.unwrap();
        let (head, body) = self.connection.send_request(request.unwrap()).await.unwrap().into_parts();
        Response::from_parts(head, body.collect().await.unwrap().to_bytes())
    }

    pub async fn get(&mut self, path: &str) -> (u16, Value) {
        status_and_json(&self.send("GET", path, String::new()).await)
    }

    pub async fn post(&mut self, path: &str, body: impl ToString) -> (u16, Value) {
        status_and_json(&self.send("POST", path, body.to_string()).await)
    }
}

fn status_and_json(response: &Response<Bytes>) -> (u16, Value) {
    (response.status().as_u16(), serde_json::from_slice(response.body()).unwrap())
}

pub struct WebSocket {
    pub stream: WebSocketStream<TlsStream<TcpStream>>,
    /// The number of the sender that has logged in.
    pub sender: Value,
}

impl WebSocket {
    pub async fn open(venue: &Venue, path: &str) -> Self {
        let url = format!("wss://{}{path}", tls::GATEWAY_NAME);
        let (stream, _) = tokio_tungstenite::client_async(url, dial_api(venue).await).await.unwrap();
        Self { stream, sender: Value::Null }
    }

    /// Also returns the hello.
    pub async fn connect(venue: &Venue) -> (Self, Value) {
        let mut socket = Self::open(venue, "/v1/ws").await;
        let hello = socket.receive().await;
        (socket, hello)
    }

    pub async fn login(venue: &Venue, name: &str) -> Self {
        let (mut socket, hello) = Self::connect(venue).await;
        let mut login = login_request(venue, &venue.key(name), &hello["challenge"]);
        login["type"] = "login".into();
        socket.sender = socket.call(login).await["sender"].take();
        socket
    }

    pub async fn send(&mut self, message: impl ToString) {
        self.stream.send(message.to_string().into()).await.unwrap();
    }

    /// The next message other than an ack.
    pub async fn receive(&mut self) -> Value {
        loop {
            let message = self.stream.next().await.unwrap().unwrap();
            let reply: Value = serde_json::from_slice(&message.into_data()).unwrap();
            if reply["verdict"]["type"] != "ack" {
                return reply;
            }
        }
    }

    pub async fn call(&mut self, message: impl ToString) -> Value {
        self.send(message).await;
        self.receive().await
    }
}

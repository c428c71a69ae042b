//! The replies that one WebSocket has yet to write.

use axum::body::Bytes;
use futures_util::SinkExt;
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tidewater_json::Reply;
use tidewater_types::Height;
use tokio::io::AsyncWriteExt;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Error;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};

pub type WebSocket = WebSocketStream<TokioIo<Upgraded>>;

/// It is written out as soon as it holds this much, so it never holds more than that and one reply.
const FULL_BYTES: usize = 32 << 10;

pub struct Outbox {
    /// Whether the client asked for arrays of replies.
    batch: bool,
    texts: Vec<String>,
    bytes: usize,
    /// What is left of a write that has begun. It bypasses the library's buffer, which would keep the size of the longest reply.
    frames: Bytes,
}

impl Outbox {
    pub fn new(batch: bool) -> Self {
        Self { batch, texts: Vec::new(), bytes: 0, frames: Bytes::new() }
    }

    pub fn push(&mut self, reply: &Reply) {
        self.push_text(serde_json::to_string(reply).expect("a reply is plain data"));
    }

    /// Pushes a [`Reply::Feed`] whose `update` is in JSON already.
    pub fn push_feed(&mut self, id: u32, height: Height, update: &str) {
        self.push_text(format!(r#"{{"type":"feed","id":{id},"height":{},"update":{update}}}"#, height.0));
    }

    fn push_text(&mut self, text: String) {
        self.bytes += text.len();
        self.texts.push(text);
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES
    }

    /// Safe to cancel, if the next use of `socket` is another such write.
    pub async fn write(&mut self, socket: &mut WebSocket) -> Result<(), Error> {
        // The library may have begun a pong.
        socket.flush().await?;
        if self.batch && !self.texts.is_empty() {
            self.texts = vec![format!("[{}]", self.texts.join(","))];
        }
        let mut frames = Vec::from(std::mem::take(&mut self.frames));
        for text in self.texts.drain(..) {
            Frame::message(text, OpCode::Data(Data::Text), true).format(&mut frames)?;
        }
        (self.frames, self.bytes) = (frames.into(), 0);
        socket.get_mut().write_all_buf(&mut self.frames).await?;
        self.frames = Bytes::new();
        Ok(socket.get_mut().flush().await?)
    }
}

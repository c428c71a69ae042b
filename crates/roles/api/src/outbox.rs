//! The replies that one WebSocket has yet to write.

use std::collections::VecDeque;

use axum::extract::ws::{Message, WebSocket};
use futures_util::SinkExt;
use tidewater_json::Reply;
use tidewater_types::Height;

/// It is written out as soon as it holds this much, so it never holds more than that and one reply.
const FULL_BYTES: usize = 32 << 10;

pub struct Outbox {
    /// Whether the client asked for arrays of replies.
    batch: bool,
    texts: VecDeque<String>,
    bytes: usize,
}

impl Outbox {
    pub fn new(batch: bool) -> Self {
        Self { batch, texts: VecDeque::new(), bytes: 0 }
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
        self.texts.push_back(text);
    }

    pub fn is_full(&self) -> bool {
        self.bytes >= FULL_BYTES
    }

    /// Safe to cancel: a reply leaves the outbox only once the socket has room for it.
    pub async fn write(&mut self, socket: &mut WebSocket) -> Result<(), axum::Error> {
        while !self.texts.is_empty() {
            std::future::poll_fn(|context| socket.poll_ready_unpin(context)).await?;
            let text = if self.batch {
                format!("[{}]", Vec::from_iter(self.texts.drain(..)).join(","))
            } else {
                self.texts.pop_front().expect("it is not empty")
            };
            socket.start_send_unpin(Message::text(text))?;
        }
        self.bytes = 0;
        socket.flush().await
    }
}

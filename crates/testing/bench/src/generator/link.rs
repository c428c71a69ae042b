//! One connection to a gateway, as requests out and replies in, over either protocol.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use tidewater_net::TlsStream;
use tidewater_types::client::{Reply, Request, append_frame, split_frame};
use tidewater_types::units::Catalog;

use super::websocket::WebSocket;

const LONGEST_REPLY_BYTES: usize = 64 << 20;

pub(super) struct Link {
    pub stream: TlsStream,
    websocket: Option<Box<WebSocket>>,
}

impl Link {
    pub fn binary(stream: TlsStream) -> Self {
        Self { stream, websocket: None }
    }

    pub fn websocket(
        mut stream: TlsStream,
        address: SocketAddr,
        catalog: Arc<Catalog>,
    ) -> anyhow::Result<Self> {
        let websocket = WebSocket::open(&mut stream, address, catalog)?;
        Ok(Self { stream, websocket: Some(Box::new(websocket)) })
    }

    /// It leaves at the stream's next flush.
    #[inline]
    pub fn send(&mut self, request: &Request) {
        match &mut self.websocket {
            None => append_frame(self.stream.outbound(), request),
            Some(websocket) => websocket.send(&mut self.stream, request),
        }
    }

    /// Reads once from the socket. Replies that came before an error are still appended.
    pub fn receive(&mut self, replies: &mut Vec<Reply>) -> io::Result<()> {
        let read = self.stream.receive();
        match &mut self.websocket {
            None => decode_frames(&mut self.stream, replies)?,
            Some(websocket) => websocket.decode(&mut self.stream, replies).map_err(io::Error::other)?,
        }
        read
    }
}

fn decode_frames(stream: &mut TlsStream, replies: &mut Vec<Reply>) -> io::Result<()> {
    let mut unread = stream.received();
    while let Some(frame) = split_frame(&mut unread, LONGEST_REPLY_BYTES).map_err(io::Error::other)? {
        replies.push(Reply::from_frame(frame)?);
    }
    stream.consume(stream.received().len() - unread.len());
    Ok(())
}

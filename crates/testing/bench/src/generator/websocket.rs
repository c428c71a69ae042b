//! The JSON protocol over WebSocket, on the buffers of a TLS stream.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tidewater_json as json;
use tidewater_net::TlsStream;
use tidewater_types::client::{Reply, Request};
use tidewater_types::units::Catalog;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::handshake::client::{Response, generate_request};
use tokio_tungstenite::tungstenite::handshake::machine::TryParse;
use tokio_tungstenite::tungstenite::http::StatusCode;
use tokio_tungstenite::tungstenite::protocol::{Role, WebSocketConfig, WebSocketContext};
use tokio_tungstenite::tungstenite::{Error, Message};

pub(super) struct WebSocket {
    context: WebSocketContext,
    upgraded: bool,
    catalog: Arc<Catalog>,
}

impl WebSocket {
    /// Asks for the upgrade. Nothing may be sent before the gateway's hello.
    pub fn open(stream: &mut TlsStream, address: SocketAddr, catalog: Arc<Catalog>) -> Result<Self> {
        let (request, _) = generate_request(format!("wss://{address}/v1/ws").into_client_request()?)?;
        stream.outbound().extend(request);
        // The stream has the buffers, and there may be tens of thousands of these.
        let config = WebSocketConfig::default().read_buffer_size(4096).write_buffer_size(0);
        Ok(Self { context: WebSocketContext::new(Role::Client, Some(config)), upgraded: false, catalog })
    }

    pub fn send(&mut self, stream: &mut TlsStream, request: &Request) {
        let request = json::Request::describe(request, &self.catalog).expect("the catalog has our markets");
        let text = serde_json::to_string(&request).expect("a request is plain data");
        // It fails only once the gateway has closed the WebSocket, which the reading side then finds.
        let _ = self.context.write(&mut Buffers(stream), Message::text(text));
    }

    pub fn decode(&mut self, stream: &mut TlsStream, replies: &mut Vec<Reply>) -> Result<()> {
        if !self.upgraded {
            let Some((length, response)) = Response::try_parse(stream.received())? else { return Ok(()) };
            ensure!(response.status() == StatusCode::SWITCHING_PROTOCOLS, "HTTP {}", response.status());
            stream.consume(length);
            self.upgraded = true;
        }
        loop {
            match self.context.read(&mut Buffers(stream)) {
                Ok(Message::Text(text)) => {
                    replies.push(serde_json::from_str::<json::Reply>(&text)?.resolve(&self.catalog)?);
                }
                Ok(_) => {}
                Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(error.into()),
            }
        }
    }
}

struct Buffers<'a>(&'a mut TlsStream);

impl Read for Buffers<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.received().read(buffer)?;
        self.0.consume(length);
        if length == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(length) }
    }
}

impl Write for Buffers<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.outbound().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

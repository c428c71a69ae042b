//! TLS and frames: the bytes between a client and one gateway.

use std::io;
use std::sync::Arc;

use rustls::pki_types::ServerName;
use tidewater_types::client::{CertificateHash, Reply, split_frame};
use tokio::io::{AsyncReadExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::Endpoint;

/// Whole blocks and audits are the only replies that come near it.
const MAX_REPLY_BYTES: usize = 256 << 20;
const READ_BYTES: usize = 64 << 10;

pub type Writer = WriteHalf<TlsStream<TcpStream>>;

pub async fn dial(
    gateway: &Endpoint,
    tls: Arc<rustls::ClientConfig>,
) -> io::Result<(Reader, Writer, CertificateHash)> {
    let name = ServerName::try_from(gateway.server_name.clone()).map_err(io::Error::other)?;
    let socket = TcpStream::connect(&gateway.address).await?;
    socket.set_nodelay(true)?;
    let stream = TlsConnector::from(tls).connect(name, socket).await?;
    let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let certificate = CertificateHash::of(shown.ok_or_else(|| io::Error::other("it showed no certificate"))?);
    let (stream, writer) = tokio::io::split(stream);
    Ok((Reader { stream, buffer: Vec::new(), start: 0 }, writer, certificate))
}

pub struct Reader {
    stream: ReadHalf<TlsStream<TcpStream>>,
    buffer: Vec<u8>,
    /// Where the unread part of `buffer` begins.
    start: usize,
}

impl Reader {
    /// The next reply that has arrived whole.
    pub fn buffered(&mut self) -> io::Result<Option<Reply>> {
        let mut unread = &self.buffer[self.start..];
        let frame = split_frame(&mut unread, MAX_REPLY_BYTES).map_err(io::Error::other)?;
        self.start = self.buffer.len() - unread.len();
        frame.map(borsh::from_slice).transpose()
    }

    pub fn unread_bytes(&self) -> usize {
        self.buffer.len() - self.start
    }

    /// Waits for more bytes.
    pub async fn fill(&mut self) -> io::Result<()> {
        self.buffer.drain(..std::mem::take(&mut self.start));
        self.buffer.reserve(READ_BYTES);
        match self.stream.read_buf(&mut self.buffer).await? {
            0 => Err(io::Error::other("the gateway closed the connection")),
            _ => Ok(()),
        }
    }

    pub async fn next(&mut self) -> io::Result<Reply> {
        loop {
            if let Some(reply) = self.buffered()? {
                return Ok(reply);
            }
            self.fill().await?;
        }
    }
}

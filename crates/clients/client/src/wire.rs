//! TLS and frames: the bytes between a client and one gateway.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use rustls::pki_types::ServerName;
use tidewater_types::client::{CertificateHash, Reply, split_frame};
use tidewater_types::later;
use tokio::io::{AsyncReadExt, ReadHalf, WriteHalf};
use tokio::net::{TcpStream, lookup_host};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::Endpoint;

/// Whole blocks and audits are the only replies that come near it.
const MAX_REPLY_BYTES: usize = 256 << 20;
const READ_BYTES: usize = 64 << 10;
/// How long one of a name's addresses is tried alone before the next joins it.
const HEAD_START: Duration = Duration::from_millis(250);

pub type Writer = WriteHalf<TlsStream<TcpStream>>;

pub async fn dial(
    gateway: &Endpoint,
    tls: Arc<rustls::ClientConfig>,
) -> io::Result<(Reader, Writer, CertificateHash)> {
    let name = ServerName::try_from(gateway.server_name.clone()).map_err(io::Error::other)?;
    let socket = connect(lookup_host(&gateway.address).await?.collect()).await?;
    socket.set_nodelay(true)?;
    let stream = TlsConnector::from(tls).connect(name, socket).await?;
    let shown = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
    let certificate = CertificateHash::of(shown.ok_or_else(|| io::Error::other("it showed no certificate"))?);
    let (stream, writer) = tokio::io::split(stream);
    Ok((Reader { stream, buffer: Vec::new(), start: 0 }, writer, certificate))
}

/// The addresses are tried in a drawn order, since the nearest may be that of an ailing gateway. A silent one holds
/// the others up only briefly.
async fn connect(mut untried: Vec<SocketAddr>) -> io::Result<TcpStream> {
    untried.shuffle(&mut rand::rng());
    let (mut trying, mut failure) = (FuturesUnordered::new(), io::Error::other("the name has no address"));
    loop {
        trying.extend(untried.pop().map(TcpStream::connect));
        match timeout(HEAD_START, trying.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_still_silent) => {}
        }
    }
}

pub struct Reader {
    stream: ReadHalf<TlsStream<TcpStream>>,
    buffer: Vec<u8>,
    /// Where the unread part of `buffer` begins.
    start: usize,
}

impl Reader {
    /// The next reply that has arrived whole, less what a later release has added.
    pub fn buffered(&mut self) -> io::Result<Option<Reply>> {
        loop {
            let mut unread = &self.buffer[self.start..];
            let frame = split_frame(&mut unread, MAX_REPLY_BYTES).map_err(io::Error::other)?;
            self.start = self.buffer.len() - unread.len();
            let Some(frame) = frame else { return Ok(None) };
            if let Some(reply) = later::reply(frame)? {
                return Ok(Some(reply));
            }
        }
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn each_address_of_a_name_is_tried_though_one_is_silent_and_one_refuses() {
        let [silent, refusing] = [(); 2].map(|()| TcpSocket::new_v4().unwrap());
        for socket in [&silent, &refusing] {
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        }
        // Its queue is full, so it answers nobody else.
        let silent = silent.listen(0).unwrap();
        let _queued = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
        let live = [
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
        ];
        let wanted = live.each_ref().map(|it| it.local_addr().unwrap());
        let all = [silent.local_addr().unwrap(), refusing.local_addr().unwrap(), wanted[0], wanted[1]];
        let mut reached = BTreeSet::new();
        for _ in 0..30 {
            let socket = timeout(Duration::from_secs(50), connect(all.into())).await.unwrap().unwrap();
            reached.insert(socket.peer_addr().unwrap());
        }
        assert_eq!(reached, wanted.into());
        assert_eq!(connect(vec![all[1]]).await.unwrap_err().kind(), io::ErrorKind::ConnectionRefused);
    }
}

//! Closes a connection gracefully, wherever in the HTTP or WebSocket library it is dropped. Closing with
//! input unread would reset it, which can destroy the reply that says why it ends.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;

use crate::limits::LINGER_TIME;
use crate::places::Place;

type Stream = Box<TlsStream<TcpStream>>;

pub struct Lingering {
    /// It is read before the stream.
    received: Vec<u8>,
    open: Option<(Stream, Arc<Place>)>,
}

impl Lingering {
    pub fn new(received: Vec<u8>, stream: TlsStream<TcpStream>, place: Arc<Place>) -> Self {
        Self { received, open: Some((Box::new(stream), place)) }
    }

    fn stream(&mut self) -> Pin<&mut Stream> {
        Pin::new(&mut self.open.as_mut().expect("only dropping takes it").0)
    }
}

impl Drop for Lingering {
    fn drop(&mut self) {
        if let (Some((stream, place)), Ok(runtime)) = (self.open.take(), Handle::try_current()) {
            runtime.spawn(async move { place.while_held(timeout(LINGER_TIME, close(stream))).await });
        }
    }
}

async fn close(mut stream: Stream) -> io::Result<u64> {
    stream.shutdown().await?;
    tokio::io::copy(stream.get_mut().0, &mut tokio::io::sink()).await
}

impl AsyncRead for Lingering {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        if self.received.is_empty() {
            return self.stream().poll_read(cx, buffer);
        }
        let length = self.received.len().min(buffer.remaining());
        buffer.put_slice(&self.received[..length]);
        self.received = self.received.split_off(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Lingering {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.stream().poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.stream().poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.stream().poll_shutdown(cx)
    }
}

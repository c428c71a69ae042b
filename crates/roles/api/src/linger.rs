//! A connection as the HTTP and WebSocket libraries see it. What they cannot write at once counts against its place.
//!
//! It closes gracefully, wherever they drop it. Closing with input unread would reset it, which can destroy the reply that says
//! why it ends.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_rustls::server::TlsStream;

use crate::limits::LINGER_TIME;
use crate::places::{HalfWritten, Place};

type Stream = Box<TlsStream<TcpStream>>;

pub struct Lingering {
    /// It is read before the stream.
    received: Vec<u8>,
    open: Option<(Stream, Arc<Place>)>,
    half_written: Option<HalfWritten>,
}

impl Lingering {
    pub fn new(received: Vec<u8>, stream: TlsStream<TcpStream>, place: Arc<Place>) -> Self {
        Self { received, open: Some((Box::new(stream), place)), half_written: None }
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
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let bytes = parts.iter().map(|part| part.len()).sum();
        let result = self.stream().poll_write_vectored(cx, parts);
        if matches!(result, Poll::Ready(Ok(written)) if written == bytes) {
            self.half_written = None;
        } else if self.half_written.as_ref().is_none_or(|it| it.bytes < bytes) {
            // A reply keeps all its memory until its last byte has gone.
            self.half_written = None;
            self.half_written = self.open.as_ref().map(|(_, place)| place.hold(bytes));
        }
        result
    }

    /// Otherwise hyper copies each body into a buffer that never shrinks.
    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.stream().poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.stream().poll_shutdown(cx)
    }
}

//! A non-blocking TLS connection with a plaintext buffer each way.

use std::cell::RefCell;
use std::io::{self, BufRead, ErrorKind, IoSlice, Read, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};
use tidewater_types::cache;

use crate::Readiness;

/// The most that one system call moves, so that no connection holds up the loop for long.
pub(crate) const CHUNK_BYTES: usize = 256 * 1024;

thread_local! {
    /// rustls would read 4 KiB at a time. One large buffer serves all of a thread's streams.
    static CIPHERTEXT: RefCell<Vec<u8>> = RefCell::new(vec![0; CHUNK_BYTES]);
}

pub struct TlsStream {
    inbound: Queue,
    outbound: Queue,
    readable: bool,
    writable: bool,
    closing: bool,
    handshake_bytes: usize,
    /// Totals of ciphertext. More has been decrypted than read while [copies](crate::copies) are ahead of the socket.
    read_bytes: u64,
    decrypted_bytes: u64,
    written_bytes: u64,
    socket: TcpStream,
    tls: Box<Connection>,
}

impl TlsStream {
    pub fn accept(socket: TcpStream, config: Arc<ServerConfig>) -> io::Result<Self> {
        Self::new(socket, ServerConnection::new(config).map_err(io::Error::other)?.into())
    }

    /// `socket` may still be connecting.
    pub fn connect(
        socket: TcpStream,
        config: Arc<ClientConfig>,
        name: ServerName<'static>,
    ) -> io::Result<Self> {
        Self::new(socket, ClientConnection::new(config, name).map_err(io::Error::other)?.into())
    }

    fn new(socket: TcpStream, mut tls: Connection) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        // It is handed one chunk at a time, and only once the last has gone.
        tls.set_buffer_limit(None);
        let (inbound, outbound) = Default::default();
        Ok(Self {
            inbound,
            outbound,
            readable: false,
            writable: true,
            closing: false,
            handshake_bytes: 0,
            read_bytes: 0,
            decrypted_bytes: 0,
            written_bytes: 0,
            socket,
            tls: Box::new(tls),
        })
    }

    /// Gives up the socket, the session and the plaintext that has not been consumed. Any backlog is lost.
    pub fn into_parts(self) -> (TcpStream, Connection, Vec<u8>) {
        (self.socket, *self.tls, self.inbound.pending().to_vec())
    }

    /// Takes note of an event for this stream's token.
    pub fn notice(&mut self, readiness: Readiness) {
        self.closing |= readiness.closed;
        self.readable |= readiness.readable || readiness.closed;
        self.writable |= readiness.writable || readiness.closed;
    }

    /// Starts loading what the next read or write needs. A quiet connection has left the cache since its last.
    pub fn prefetch(&self) {
        cache::prefetch_all(&*self.tls);
        cache::prefetch(self.inbound.bytes.as_ptr());
        cache::prefetch(self.outbound.bytes.as_ptr());
    }

    /// Whether [`Self::receive`] has more to do. No further event comes for it.
    pub fn is_readable(&self) -> bool {
        self.readable
    }

    /// Whether [`Self::flush`] has something to write and room for it.
    pub fn can_flush(&self) -> bool {
        self.writable && (self.tls.wants_write() || (self.backlog_bytes() > 0 && !self.tls.is_handshaking()))
    }

    /// Whether the socket was full at the last write, and has not had room since.
    pub fn is_blocked(&self) -> bool {
        !self.writable
    }

    pub fn is_handshaking(&self) -> bool {
        self.tls.is_handshaking()
    }

    /// How much has come during the handshake, all of which rustls may be holding.
    pub fn handshake_bytes(&self) -> usize {
        self.handshake_bytes
    }

    pub fn peer_address(&self) -> Option<std::net::SocketAddr> {
        self.socket.peer_addr().ok()
    }

    /// Whether it leaves this machine, and would slow down for every lost packet.
    pub(crate) fn is_slowed_by_loss(&self) -> bool {
        let is_remote = self.peer_address().is_some_and(|it| !it.ip().to_canonical().is_loopback());
        is_remote && !crate::socket::tolerates_loss(&self.socket)
    }

    pub(crate) fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// A secret that only the two ends can derive, as in RFC 5705.
    pub(crate) fn export_secret<const N: usize>(&self, label: &[u8], context: &[u8]) -> io::Result<[u8; N]> {
        self.tls.export_keying_material([0; N], label, Some(context)).map_err(io::Error::other)
    }

    pub(crate) fn decrypted_bytes(&self) -> u64 {
        self.decrypted_bytes
    }

    pub(crate) fn written_bytes(&self) -> u64 {
        self.written_bytes
    }

    pub fn peer_certificate(&self) -> Option<&CertificateDer<'static>> {
        self.tls.peer_certificates()?.first()
    }

    /// Reads one chunk, if one waits. It fails at the end of the connection, and what came before
    /// is still in [`Self::received`].
    pub fn receive(&mut self) -> io::Result<()> {
        self.receive_at_most(CHUNK_BYTES)
    }

    /// As [`Self::receive`], with a smaller chunk.
    pub fn receive_at_most(&mut self, limit_bytes: usize) -> io::Result<()> {
        if !self.readable {
            return Ok(());
        }
        let limit_bytes = limit_bytes.min(CHUNK_BYTES);
        let result =
            CIPHERTEXT.with_borrow_mut(|buffer| match self.socket.read(&mut buffer[..limit_bytes]) {
                Ok(0) => Err(closed()),
                Ok(length) => {
                    // A short read has drained the socket. Only an end that came with the data is left.
                    self.readable = length == limit_bytes || self.closing;
                    let known = (self.decrypted_bytes - self.read_bytes).min(length as u64) as usize;
                    self.read_bytes += length as u64;
                    self.decrypt(&buffer[known..length])
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.readable = false;
                    Ok(())
                }
                Err(error) => Err(error),
            });
        result.inspect_err(|_| self.readable = false)
    }

    /// Takes the ciphertext that follows [`Self::decrypted_bytes`], wherever it came from. The socket's own is then passed over.
    pub(crate) fn decrypt(&mut self, mut ciphertext: &[u8]) -> io::Result<()> {
        self.decrypted_bytes += ciphertext.len() as u64;
        while !ciphertext.is_empty() {
            let length = self.tls.read_tls(&mut ciphertext)?;
            if self.tls.is_handshaking() {
                self.handshake_bytes += length;
            }
            let state = self.tls.process_new_packets().map_err(|error| {
                // The alert tells the other end why. The connection is over whether or not it goes.
                let _ = self.tls.write_tls(&mut self.socket);
                io::Error::new(ErrorKind::InvalidData, error)
            })?;
            let mut reader = self.tls.reader();
            let mut left = state.plaintext_bytes_to_read();
            while left > 0 {
                let plaintext = reader.fill_buf()?;
                let length = plaintext.len();
                self.inbound.back().extend_from_slice(plaintext);
                reader.consume(length);
                left -= length;
            }
            if state.peer_has_closed() {
                return Err(closed());
            }
        }
        Ok(())
    }

    /// The plaintext that has arrived and has not been consumed.
    pub fn received(&self) -> &[u8] {
        self.inbound.pending()
    }

    pub fn consume(&mut self, length: usize) {
        self.inbound.consume(length);
    }

    /// Append plaintext here, and then flush. The caller bounds [`Self::backlog_bytes`].
    pub fn outbound(&mut self) -> &mut Vec<u8> {
        self.outbound.back()
    }

    /// Plaintext that waits for room in the socket.
    pub fn backlog_bytes(&self) -> usize {
        self.outbound.pending().len()
    }

    /// Ends the output, as TLS requires, at the next flush. Any backlog must have gone by now. It may be
    /// called again.
    pub fn end_output(&mut self) {
        self.tls.send_close_notify();
    }

    /// Writes all that the socket will take.
    pub fn flush(&mut self) -> io::Result<()> {
        while self.can_flush() {
            self.flush_chunk()?;
        }
        Ok(())
    }

    /// Makes at most one write.
    pub fn flush_chunk(&mut self) -> io::Result<()> {
        self.flush_chunk_into(None)
    }

    /// Also appends to `copy` the ciphertext that the socket took.
    pub(crate) fn flush_chunk_into(&mut self, copy: Option<&mut Vec<u8>>) -> io::Result<()> {
        if !self.can_flush() {
            return Ok(());
        }
        if !self.tls.wants_write() {
            let pending = self.outbound.pending();
            let length = self.tls.writer().write(&pending[..pending.len().min(CHUNK_BYTES)])?;
            self.outbound.consume(length);
        }
        match self.tls.write_tls(&mut Sending { socket: &self.socket, copy }) {
            Ok(length) => {
                self.written_bytes += length as u64;
                Ok(())
            }
            Err(error) => {
                self.writable = false;
                if error.kind() == ErrorKind::WouldBlock { Ok(()) } else { Err(error) }
            }
        }
    }
}

/// Most writes are of one record. `send` takes that without the file system's checks, which `writev` goes through.
struct Sending<'a> {
    socket: &'a TcpStream,
    copy: Option<&'a mut Vec<u8>>,
}

impl Write for Sending<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, records: &[IoSlice]) -> io::Result<usize> {
        let length = if let [record] = records {
            self.socket.write(record)
        } else {
            self.socket.write_vectored(records)
        }?;
        if let Some(copy) = &mut self.copy {
            let end = copy.len() + length;
            records.iter().for_each(|record| copy.extend_from_slice(record));
            copy.truncate(end);
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn closed() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "the other end closed the connection")
}

impl AsRawFd for TlsStream {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

impl mio::event::Source for TlsStream {
    fn register(&mut self, registry: &Registry, token: Token, interests: Interest) -> io::Result<()> {
        self.socket.register(registry, token, interests)
    }

    fn reregister(&mut self, registry: &Registry, token: Token, interests: Interest) -> io::Result<()> {
        self.socket.reregister(registry, token, interests)
    }

    fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.socket.deregister(registry)
    }
}

/// Bytes that are added at the back and consumed from the front.
#[derive(Default)]
struct Queue {
    bytes: Vec<u8>,
    consumed: usize,
}

impl Queue {
    fn pending(&self) -> &[u8] {
        &self.bytes[self.consumed..]
    }

    /// For adding to. Bytes move to the front only here, since most are consumed before any more come.
    #[inline]
    fn back(&mut self) -> &mut Vec<u8> {
        // Moving no more than was consumed keeps the cost for each byte constant.
        if self.consumed > self.pending().len() {
            self.bytes.drain(..std::mem::take(&mut self.consumed));
        }
        &mut self.bytes
    }

    fn consume(&mut self, length: usize) {
        self.consumed += length;
        if self.pending().is_empty() {
            self.bytes.clear();
            self.consumed = 0;
            if self.bytes.capacity() > 4 * CHUNK_BYTES {
                self.bytes = Vec::new();
            }
        }
    }
}

//! The messages that wait to be written to sockets. A gateway holds only so many bytes of them in all.

use std::cmp::Reverse;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Weak};

use axum::extract::ws::Utf8Bytes;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use crate::lock;

/// Beyond this, the sockets that hold the most are closed.
const MOST_BYTES: usize = 256 << 20;
/// The messages of one socket's channels. Beyond these, each channel waits with its next.
const QUEUED: usize = 16;

#[derive(Default)]
pub struct Outboxes {
    bytes: AtomicUsize,
    sockets: Mutex<Vec<Weak<Socket>>>,
}

struct Socket {
    all: Arc<Outboxes>,
    bytes: AtomicUsize,
    evicted: CancellationToken,
}

#[derive(Clone)]
pub struct Outbox(Arc<Socket>, mpsc::Sender<Unsent>);

/// It counts until it is dropped.
pub struct Unsent(Arc<Socket>, Utf8Bytes);

impl Outboxes {
    pub fn open(self: &Arc<Self>) -> (Outbox, mpsc::Receiver<Unsent>) {
        let socket =
            Arc::new(Socket { all: self.clone(), bytes: 0.into(), evicted: CancellationToken::new() });
        let ((sender, receiver), mut sockets) = (mpsc::channel(QUEUED), lock(&self.sockets));
        if sockets.len() == sockets.capacity() {
            sockets.retain(|it| it.strong_count() > 0);
        }
        sockets.push(Arc::downgrade(&socket));
        (Outbox(socket, sender), receiver)
    }

    fn make_room(&self) {
        let sockets = lock(&self.sockets);
        let open = sockets.iter().filter_map(Weak::upgrade).filter(|it| !it.evicted.is_cancelled());
        let mut open = Vec::from_iter(open.map(|it| (it.bytes.load(Relaxed), it)));
        open.sort_by_key(|&(bytes, _)| Reverse(bytes));
        let mut left: usize = open.iter().map(|it| it.0).sum();
        for (bytes, socket) in open {
            if left > MOST_BYTES {
                socket.evicted.cancel();
                left -= bytes;
            }
        }
    }
}

impl Outbox {
    /// For a message that waits elsewhere.
    pub fn count(&self, text: Utf8Bytes) -> Unsent {
        self.0.bytes.fetch_add(text.len(), Relaxed);
        if self.0.all.bytes.fetch_add(text.len(), Relaxed) + text.len() > MOST_BYTES {
            self.0.all.make_room();
        }
        Unsent(self.0.clone(), text)
    }

    pub async fn send(&self, text: Utf8Bytes) {
        _ = self.1.send(self.count(text)).await;
    }

    /// Runs `work`, unless this socket has to give way first.
    pub async fn unless_evicted<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        self.0.evicted.run_until_cancelled(work).await
    }
}

impl Unsent {
    pub fn text(&self) -> Utf8Bytes {
        self.1.clone()
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.0.bytes.fetch_sub(self.1.len(), Relaxed);
        self.0.all.bytes.fetch_sub(self.1.len(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_socket_that_holds_the_most_gives_way_and_one_that_is_read_never_does() {
        let (all, text) = (Arc::<Outboxes>::default(), Utf8Bytes::from(" ".repeat(MOST_BYTES / 16)));
        let [mut read, little, much] = [(); 3].map(|()| all.open());
        for (socket, count) in [(&much, 12), (&little, 4)] {
            for _ in 0..count {
                socket.0.send(text.clone()).await;
            }
        }
        assert!(!much.0.0.evicted.is_cancelled());
        for _ in 0..32 {
            read.0.send(text.clone()).await;
            read.1.recv().await;
        }
        assert_eq!([read, little, much].map(|it| it.0.0.evicted.is_cancelled()), [false, false, true]);
    }
}

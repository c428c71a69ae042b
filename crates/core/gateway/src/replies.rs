//! The replies that wait for the driver, in order. A commit brings thousands of outcomes, and a whole [`Reply`] has
//! room for a block's header, so those are kept small.

use tidewater_types::Height;
use tidewater_types::client::{Reply, Verdict};

use crate::ConnectionId;

enum Queued {
    Copy {
        id: u32,
        arrived: Height,
        verdict: Verdict,
    },
    /// The next of [`Replies::others`].
    Other,
}

#[derive(Default)]
pub struct Replies {
    queue: Vec<(ConnectionId, Queued)>,
    others: Vec<Reply>,
}

impl Replies {
    #[inline(always)]
    pub fn push(&mut self, connection: ConnectionId, reply: Reply) {
        if let Reply::Copy { id, arrived, verdict } = reply {
            self.queue.push((connection, Queued::Copy { id, arrived, verdict }));
        } else {
            self.queue.push((connection, Queued::Other));
            self.others.push(reply);
        }
    }

    #[inline]
    pub fn drain(&mut self) -> impl Iterator<Item = (ConnectionId, Reply)> {
        let mut others = self.others.drain(..);
        self.queue.drain(..).map(move |(connection, queued)| match queued {
            Queued::Copy { id, arrived, verdict } => (connection, Reply::Copy { id, arrived, verdict }),
            Queued::Other => (connection, others.next().expect("each was queued with its place")),
        })
    }
}

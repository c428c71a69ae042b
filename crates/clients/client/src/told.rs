//! A client never goes back in time. A gateway's answers reflect what it has said on that connection, but another may be
//! behind. So a connection is asked only once it has shown the newest block of which any other has told.

use std::sync::{Arc, Weak};

use tidewater_types::admin::AdminAnswer;
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::{Fate, Height};

use crate::connection::Connection;

#[derive(Clone, Default)]
pub struct Told {
    newest: Height,
    /// The newest block that it knows to be sealed.
    pub sealed: Height,
    /// The connection that spoke last, and the newest block of what was said before it took over.
    source: Weak<Connection>,
    elsewhere: Height,
}

impl Told {
    /// `source` has told of something in block `height`, which may still be open.
    pub fn note(&mut self, source: &Arc<Connection>, height: Height) {
        if !self.is_source(source) {
            (self.source, self.elsewhere) = (Arc::downgrade(source), self.newest);
        }
        self.newest = self.newest.max(height);
        self.sealed = self.sealed.max(Height(height.0.saturating_sub(1)));
    }

    pub fn note_sealed(&mut self, source: &Arc<Connection>, height: Height) {
        self.note(source, height);
        self.sealed = self.sealed.max(height);
    }

    /// The block that `connection` must have sealed for its answers to reflect all of it.
    pub fn due_from(&self, connection: &Arc<Connection>) -> Height {
        if self.is_source(connection) { self.elsewhere } else { self.newest }
    }

    fn is_source(&self, connection: &Arc<Connection>) -> bool {
        std::ptr::eq(self.source.as_ptr(), Arc::as_ptr(connection))
    }
}

/// The newest block of which an answer may show something.
pub enum AsOf {
    /// It shows no state that a later answer could lack.
    Nothing,
    Sealed(Height),
    Open(Height),
    Unstated,
}

impl AsOf {
    pub fn of(answer: &Answer) -> Self {
        let sealed = match answer {
            Answer::Fate(Fate::Ran { outcome, .. }) => return Self::Open(outcome.height),
            Answer::Header(header) => return Self::Sealed(header.height),
            Answer::Block(block) => return Self::Sealed(block.header.height),
            Answer::Error(_) | Answer::Fate(_) | Answer::Share(_) | Answer::Usage(_) => return Self::Nothing,
            Answer::Book(view) => view.height,
            Answer::Account(view) => view.height,
            Answer::Margin(view) => view.height,
            Answer::Status(status) => status.height,
            Answer::FullOpenOrders { height, .. } | Answer::Stops { height, .. } => *height,
            _ => return Self::Unstated,
        };
        Self::Open(open_after(sealed))
    }
}

/// A view of one block may already hold the next one's cancels and post-only orders.
pub fn open_after(sealed: Height) -> Height {
    Height(sealed.0 + 1)
}

/// Whether an answer about a record holds however far behind its gateway is.
pub fn is_final(answer: &Answer) -> bool {
    match answer {
        Answer::Fate(fate) | Answer::Admin(AdminAnswer::Fate(fate)) => {
            !matches!(fate, Fate::Unseen | Fate::Committed { .. })
        }
        Answer::Error(error) => matches!(error, QueryError::TooOld | QueryError::EpochEnded),
        _ => true,
    }
}

//! The subscriptions of one WebSocket.
//!
//! The gateway knows each by a number that is not used again. Otherwise a client that reused an id
//! would see the last updates of the old market under the symbol and tick of the new one.

use std::collections::HashMap;

use tidewater_json::{Problem, ProblemCode};
use tidewater_types::Height;
use tidewater_types::client::Topic;

use crate::limits;

#[derive(Default)]
pub struct Feeds {
    last_number: u32,
    by_number: HashMap<u32, Feed>,
    numbers: HashMap<u32, u32>,
}

#[derive(Clone, Copy)]
pub struct Feed {
    /// The client's name for it.
    pub id: u32,
    pub topic: Topic,
    /// The first block that the client has not been sent.
    pub cursor: Option<Height>,
}

impl Feeds {
    /// Returns the feed's number.
    pub fn open(&mut self, feed: Feed) -> Result<u32, Problem> {
        if self.numbers.len() >= limits::SUBSCRIPTIONS {
            let message = format!("a connection may have {} subscriptions", limits::SUBSCRIPTIONS);
            return Err(Problem::new(ProblemCode::TooManySubscriptions, message));
        }
        self.last_number = self.last_number.wrapping_add(1);
        self.numbers.insert(feed.id, self.last_number);
        self.by_number.insert(self.last_number, feed);
        Ok(self.last_number)
    }

    /// Forgets the feed that the client calls `id`, and returns its number.
    pub fn close(&mut self, id: u32) -> Option<u32> {
        let number = self.numbers.remove(&id)?;
        self.by_number.remove(&number);
        Some(number)
    }

    pub fn get_mut(&mut self, number: u32) -> Option<&mut Feed> {
        self.by_number.get_mut(&number)
    }

    pub fn into_open(self) -> impl Iterator<Item = Feed> {
        self.by_number.into_values()
    }
}

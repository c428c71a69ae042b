//! Asks a query again until a gateway answers that is not behind what this client has been told.

use std::sync::Arc;

use tidewater_types::Height;
use tidewater_types::client::{Reply, Request};
use tidewater_types::query::{Answer, Query, QueryError};

use crate::backoff::Backoff;
use crate::connection::Connection;
use crate::link::lock;
use crate::told::{AsOf, Told, is_final, open_after};
use crate::{Error, Sender};

/// Why one attempt gave no answer.
pub(crate) enum Setback {
    Passing,
    Unavailable,
    Lasting(Error),
}

impl Sender {
    /// Asks any query. The result is never [`Answer::Error`]. It reflects every outcome, answer and update that this
    /// client was given before, by any gateway.
    pub async fn query(&self, query: Query) -> Result<Answer, Error> {
        let link = &self.client().link;
        // What it is told meanwhile does not count, or a busy client's gateway might never catch up.
        let told = lock(&link.told).clone();
        let mut was_refused = false;
        let asking = async {
            let shared = &self.client().shared;
            let room = if matches!(query, Query::Fate { .. }) { &shared.look_ups } else { &shared.queries };
            let _room = room.acquire().await;
            let (mut backoff, mut failed) = (Backoff::new(), None);
            loop {
                let connection = match link.instead_of(failed.as_ref(), self.id()) {
                    Some(other) => other,
                    None => link.reader(self.id()).await,
                };
                match self.ask_in_order(&connection, &query, &told).await {
                    Ok(Answer::Error(error)) => return Err(error.into()),
                    Ok(answer) => return Ok(answer),
                    Err(Setback::Lasting(error)) => return Err(error),
                    Err(Setback::Passing) => {}
                    Err(Setback::Unavailable) => {
                        was_refused = true;
                        link.could_not_read(failed.insert(connection));
                    }
                }
                backoff.wait().await;
            }
        };
        match link.patiently(asking).await {
            // A gateway serves, so it is the archive that could not.
            Err(Error::Unreachable(_))
                if was_refused && query.is_about_the_past() && link.current(None).is_some() =>
            {
                Err(QueryError::Unavailable.into())
            }
            answer => answer,
        }
    }

    async fn ask_in_order(
        &self,
        connection: &Arc<Connection>,
        query: &Query,
        told: &Told,
    ) -> Result<Answer, Setback> {
        let (link, is_record) = (&self.client().link, query.is_about_a_record());
        let due = told.due_from(connection);
        let early = if is_record && connection.sealed() < due {
            Some(self.ask_at(connection, query).await?)
        } else {
            None
        };
        let answer = match early.filter(is_final) {
            Some(answer) => answer,
            None => {
                self.catch_up(connection, due).await?;
                self.ask_at(connection, query).await?
            }
        };
        let as_of = match AsOf::of(&answer) {
            AsOf::Unstated if !is_record => AsOf::Open(open_after(self.sealed_by_now(connection).await?)),
            stated => stated,
        };
        match as_of {
            AsOf::Sealed(height) => lock(&link.told).note_sealed(connection, height),
            AsOf::Open(height) => lock(&link.told).note(connection, height),
            AsOf::Nothing | AsOf::Unstated => {}
        }
        Ok(answer)
    }

    /// Succeeds if the node that answers `connection` has sealed block `due`.
    pub(crate) async fn catch_up(&self, connection: &Connection, due: Height) -> Result<(), Setback> {
        let has_it = connection.sealed() >= due || self.sealed_at(connection).await? >= due;
        has_it.then_some(()).ok_or(Setback::Passing)
    }

    /// Dates an answer that has just come. It waits out `Busy`, since the answer would otherwise be asked for again.
    async fn sealed_by_now(&self, connection: &Connection) -> Result<Height, Setback> {
        let (mut backoff, before) = (Backoff::new(), connection.sealed());
        // A header that another query gets meanwhile is as good.
        while connection.sealed() == before {
            match self.sealed_at(connection).await {
                Err(Setback::Passing) if !connection.is_closed() => backoff.wait().await,
                result => return result,
            }
        }
        Ok(connection.sealed())
    }

    /// A pong would not do: queries may go to a follower, which has a height of its own.
    async fn sealed_at(&self, connection: &Connection) -> Result<Height, Setback> {
        match self.ask_at(connection, &Query::Header { height: None }).await? {
            Answer::Header(header) => {
                connection.note_sealed(header.height);
                Ok(header.height)
            }
            Answer::Error(error) => Err(Setback::Lasting(error.into())),
            _ => Err(Setback::Lasting(Error::WrongAnswer)),
        }
    }

    async fn ask_at(&self, connection: &Connection, query: &Query) -> Result<Answer, Setback> {
        let request = |id| Request::Query { id, asker: self.id(), query: query.clone() };
        match connection.call(request).ok_or(Setback::Passing)?.await.map(|(reply, _)| reply) {
            Ok(Reply::Answer { answer: Answer::Error(QueryError::Busy), .. }) | Err(_) => {
                Err(Setback::Passing)
            }
            Ok(Reply::Answer { answer: Answer::Error(QueryError::Unavailable), .. }) => {
                Err(Setback::Unavailable)
            }
            Ok(Reply::Answer { answer, .. }) => Ok(answer),
            Ok(_) => Err(Setback::Lasting(Error::WrongAnswer)),
        }
    }
}

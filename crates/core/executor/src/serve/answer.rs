//! Answers one query from memory, or finds that it is for the archivist.

use tidewater_archivist::header_at;
use tidewater_engine::Engine;
use tidewater_policy::allowance::Allowance;
use tidewater_types::admin::AdminQuery;
use tidewater_types::block::Block;
use tidewater_types::peer::Position;
use tidewater_types::query::past::{PastQuery, Which};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{AccountId, Fate, Height, Micros, SenderId, panics};

use super::Recent;

/// How many of the engine's rows can be read in a microsecond.
const ROWS_PER_US: usize = 50;

/// A view of all that can be asked about.
pub struct Reader<'a> {
    pub engine: &'a Engine,
    pub blocks: &'a Recent<Block>,
    pub now_us: Micros,
    /// Where the engine is, once every gateway can be told that.
    pub position: Option<Position>,
}

impl Reader<'_> {
    /// `None` if the asker may ask this, and only the archive can answer.
    pub(super) fn answer(&self, asker: SenderId, query: &Query, allowance: &mut Allowance) -> Option<Answer> {
        let found = panics::read(|| self.look(asker, query)).unwrap_or(Err(QueryError::FAILED_BETWEEN_NODES));
        let answer = found.unwrap_or_else(|error| Some(Answer::Error(error)));
        // Gathering an answer costs several times more than copying it.
        allowance.spend(self.now_us, 4 * borsh::object_length(&answer).unwrap_or(0));
        if let Some(rows @ ROWS_PER_US..) = panics::read(|| self.engine.rows_to_read(asker, query)) {
            allowance.charge(self.now_us, (rows / ROWS_PER_US) as Micros);
        }
        answer
    }

    /// What the engine knows of the key whose certificate, order or details are asked for.
    pub(super) fn known_fate(&self, asker: SenderId, query: &Query) -> Option<Fate> {
        let (sender, key) = match *query {
            Query::Past(
                PastQuery::Certificate { sender, key } | PastQuery::FullCertificate { sender, key },
            ) => (sender.unwrap_or(asker), key),
            Query::Past(
                PastQuery::OrderStates { which: Which::Named(name), .. }
                | PastQuery::FullOrders { which: Which::Named(name), .. },
            ) => (name.sender, name.key),
            Query::Details { key } => (asker, key),
            _ => return None,
        };
        Some(self.engine.fate(sender, key)).filter(|fate| *fate != Fate::TooOld)
    }

    fn look(&self, asker: SenderId, query: &Query) -> Result<Option<Answer>, QueryError> {
        let may_read = |account: Option<AccountId>| {
            account.map_or(asker.reads_all(), |account| self.engine.may_read(asker, account))
        };
        Ok(match *query {
            Query::Fate { key } => {
                Some(self.engine.fate(asker, key)).filter(|fate| *fate != Fate::TooOld).map(Answer::Fate)
            }
            Query::Admin(AdminQuery::Fate { sender, key })
                if may_read(None) && self.engine.fate(sender, key) == Fate::TooOld =>
            {
                None
            }
            Query::Header { height } => {
                match height.filter(|&height| height != self.engine.header().height) {
                    Some(height) => self.recent(height)?.map(|block| Answer::Header(block.header)),
                    None => Some(Answer::Header(self.engine.header())),
                }
            }
            Query::Block { height } if may_read(None) => self.recent(height)?.cloned().map(Answer::Block),
            Query::Fills { account, .. } if may_read(Some(account)) => None,
            Query::Past(
                PastQuery::Certificate { sender, .. } | PastQuery::FullCertificate { sender, .. },
            ) if sender.is_none_or(|sender| sender == asker) => None,
            Query::Past(asked @ (PastQuery::Certificates { height } | PastQuery::Marks { height, .. }))
                if may_read(asked.account()) =>
            {
                self.recent(height).map(|_| None)?
            }
            Query::Market(query) if query.market().is_some_and(|market| !self.engine.is_listed(market)) => {
                return Err(QueryError::NotFound);
            }
            Query::Details { key } => match self.engine.fate(asker, key) {
                // Its block is still open, so there is none to read.
                Fate::Ran { outcome, .. } if outcome.height > self.engine.header().height => {
                    return Err(QueryError::Busy);
                }
                _ => None,
            },
            Query::Market(_) => self.engine.query(asker, query),
            Query::Past(query) if query.fencer().is_some_and(|it| it != asker) => {
                return Err(QueryError::Forbidden);
            }
            Query::Past(query) if may_read(query.account()) => None,
            Query::Block { .. } | Query::Fills { .. } | Query::Past(_) => return Err(QueryError::Forbidden),
            _ => Some(self.engine.query(asker, query).ok_or(QueryError::NotFound)?),
        })
    }

    fn recent(&self, height: Height) -> Result<Option<&Block>, QueryError> {
        let newest = self.engine.header();
        if height.number() == 0 {
            return Err(QueryError::NotFound);
        }
        if height.number() > newest.height.number() {
            header_at(height, newest)?;
        }
        self.blocks.get(height).map(|block| header_at(height, block.header).map(|_| block)).transpose()
    }
}

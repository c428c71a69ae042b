//! Answers one query, from the engine or from history.

use tidewater_engine::Engine;
use tidewater_types::block::{Block, Record};
use tidewater_types::disk::Disk;
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{AccountId, Fate, Height, Key, Micros, SenderId};

use super::allowance::Allowance;
use crate::history::{History, Item};

/// One page of fills ends after the block that passes either of these.
const PAGE_BYTES: usize = 256 << 10;
const PAGE_BLOCKS: u64 = 64;

/// A view of all that can be asked about.
pub struct Reader<'a> {
    pub engine: &'a Engine,
    pub history: &'a History,
    pub disk: &'a dyn Disk,
    pub now_us: Micros,
}

impl Reader<'_> {
    pub(super) fn fate(&self, sender: SenderId, key: Key, allowance: &mut Allowance) -> Fate {
        match self.engine.fate(sender, key) {
            Fate::TooOld => {
                allowance.spend(self.now_us, 1, 0);
                self.history.keys.fate(self.disk, sender, key)
            }
            fate => fate,
        }
    }

    pub(super) fn answer(&self, asker: SenderId, query: &Query, allowance: &mut Allowance) -> Answer {
        let answer = match *query {
            Query::Fate { key } => Ok(Answer::Fate(self.fate(asker, key, allowance))),
            Query::Header { height } => {
                match height.filter(|&height| height != self.engine.header().height) {
                    Some(height) => self.block(height, allowance).map(|block| Answer::Header(block.header)),
                    None => Ok(Answer::Header(self.engine.header())),
                }
            }
            Query::Block { height } if asker.reads_all() => self.block(height, allowance).map(Answer::Block),
            Query::Fills { account, from } if self.engine.may_read(asker, account) => {
                self.fills(account, from, allowance)
            }
            Query::Block { .. } | Query::Fills { .. } => Err(QueryError::Forbidden),
            _ => self.engine.query(asker, query).ok_or(QueryError::NotFound),
        };
        let answer = answer.unwrap_or_else(Answer::Error);
        // Gathering an answer costs several times more than copying it.
        allowance.spend(self.now_us, 0, 4 * borsh::object_length(&answer).unwrap_or(0));
        answer
    }

    fn block(&self, height: Height, allowance: &mut Allowance) -> Result<Block, QueryError> {
        if height == Height(0) || height > self.engine.header().height {
            return Err(QueryError::NotFound);
        }
        let block = self.history.blocks.get(self.disk, height);
        if self.history.blocks.recent(height).is_none() {
            allowance.spend(self.now_us, 1, block.as_ref().map_or(0, Item::bytes));
        }
        block.ok_or(QueryError::TooOld)
    }

    fn fills(
        &self,
        account: AccountId,
        from: Height,
        allowance: &mut Allowance,
    ) -> Result<Answer, QueryError> {
        let from = from.max(Height(1));
        let (mut fills, mut next, mut bytes) = (Vec::new(), from, 0);
        while next <= self.engine.header().height && bytes < PAGE_BYTES && next.0 - from.0 < PAGE_BLOCKS {
            let block = match self.block(next, allowance) {
                Ok(block) => block,
                Err(error) if next == from => return Err(error),
                Err(_) => break,
            };
            for record in block.records().map_while(Result::ok) {
                if let Record::Fill(fill) = record
                    && (fill.maker.account == account || fill.taker.account == account)
                {
                    fills.push((next, fill.shown_to(account)));
                }
            }
            bytes += block.bytes();
            next.0 += 1;
        }
        allowance.spend(self.now_us, 0, bytes);
        Ok(Answer::Fills { fills, next })
    }
}

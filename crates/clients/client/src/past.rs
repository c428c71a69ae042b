//! Pages of the past. While a page has `more`, ask again with `after` set to its last row's cursor.

use tidewater_types::balance::BalanceChange;
use tidewater_types::query::certificate::{Certificate, KeyCertificate};
use tidewater_types::query::past::{
    Lines, Page, PastAnswer, PastFill, PastOrder, PastQuery, Span, TaggedCursor,
};
use tidewater_types::query::{Answer, Query};
use tidewater_types::{AccountId, Height, Key};

use crate::queries::ask;
use crate::{Error, Sender};

impl Sender {
    pub async fn fill_history(&self, account: AccountId, span: Span) -> Result<Page<PastFill>, Error> {
        ask!(self, Query::Past(PastQuery::Fills { account, span }), Answer::Past(PastAnswer::Fills(page)) => page)
    }

    /// In the order that they ran, each with its status now.
    pub async fn order_history(&self, account: AccountId, span: Span) -> Result<Page<PastOrder>, Error> {
        ask!(self, Query::Past(PastQuery::Orders { account, span }), Answer::Past(PastAnswer::Orders(page)) => page)
    }

    pub async fn ledger(
        &self,
        account: AccountId,
        lines: Lines,
        span: Span,
    ) -> Result<Page<BalanceChange>, Error> {
        let query = PastQuery::Ledger { account, lines, span };
        ask!(self, Query::Past(query), Answer::Past(PastAnswer::Ledger(page)) => page)
    }

    /// Every account's withdrawals that follow `after`, a row's [`tagged_cursor`](tidewater_types::query::past::Row::tagged_cursor),
    /// which takes the place of the span's. Fails with `EpochEnded` if a restore has undone that one. Operator only.
    pub async fn withdrawals(
        &self,
        after: Option<TaggedCursor>,
        span: Span,
    ) -> Result<Page<BalanceChange>, Error> {
        let span = Span { after: after.map(|it| it.cursor).or(span.after), ..span };
        let query = PastQuery::TaggedWithdrawals { tag: after.and_then(|it| it.tag), span };
        ask!(self, Query::Past(query), Answer::Past(PastAnswer::TaggedWithdrawals(page)) => page)
    }

    /// For one of this sender's keys that ran: its batch, and the four replicas that had it on disk.
    pub async fn certificate(&self, key: Key) -> Result<KeyCertificate, Error> {
        let query = PastQuery::Certificate { sender: None, key };
        ask!(self, Query::Past(query), Answer::Past(PastAnswer::Certificate(it)) => it)
    }

    /// For all of a block's batches, in the order that they ran. Operator only.
    pub async fn certificates(&self, height: Height) -> Result<Vec<Certificate>, Error> {
        ask!(self, Query::Past(PastQuery::Certificates { height }), Answer::Past(PastAnswer::Certificates(all)) => all)
    }
}

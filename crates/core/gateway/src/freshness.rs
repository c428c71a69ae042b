//! How new the answer to a query must be.
//!
//! | query | it shows |
//! |---|---|
//! | Any that needs a login, such as a read of an account | All that had been committed anywhere when it came. An executor *confirms* that with a quorum |
//! | The first on a connection | The same |
//! | Market data | Every published block, and all that its connection and its holder were told at this gateway |
//!
//! Release 0.5.0 cannot confirm. Until it is shut out every query is treated as market data, and the first on a connection waits
//! for an anchor that is dated after the connection opened.

use tidewater_types::machine::Now;
use tidewater_types::peer::Position;
use tidewater_types::query::Query;
use tidewater_types::query::market::MarketQuery;
use tidewater_types::query::past::{PastQuery, Span};
use tidewater_types::seal::Rules;
use tidewater_types::{Height, NodeId, UnixMillis};

use crate::seen::Seen;
use crate::sessions::Session;
use crate::venue::Venue;

#[derive(Clone, Copy, Default)]
pub struct Freshness {
    /// The answer must show all of these.
    pub seen: Seen,
    /// And all that was committed by this time.
    pub after: Option<UnixMillis>,
    /// An executor has yet to say how much more `seen` must be.
    pub is_unconfirmed: bool,
    /// A follower has only sealed blocks, so a read of an account would wait there for the next seal.
    pub prefers_an_executor: bool,
}

impl Freshness {
    pub fn unconfirmed(venue: &Venue) -> Self {
        let seen = Seen::NOTHING.and_block(venue.published());
        Self { seen, after: None, is_unconfirmed: true, prefers_an_executor: true }
    }

    pub fn of(query: &Query, session: &Session, venue: &Venue, now: Now) -> Self {
        let is_private = !query.is_public();
        let (seen, published) = (session.seen, venue.published());
        let sealed = if reads_sealed_blocks(query) { seen.newest } else { Height(0) };
        let known = Self { seen: seen.and_block(sealed.max(published)), ..Self::default() };
        if venue.rules < Rules::V6 {
            // What can no longer change is read in an outage too. A restore may have set the clock back.
            let clock = venue.clock(now).filter(|_| venue.is_live(now));
            return Self { after: clock.map(|clock| session.opened.min(clock)), ..known };
        }
        let prefers_an_executor = is_private && reads_the_present(query);
        match query {
            Query::Share | Query::Usage => known,
            _ if session.unconfirmed_from.is_some() || is_private && !session.confirms_itself => {
                Self { prefers_an_executor, ..Self::unconfirmed(venue) }
            }
            _ if is_private && changes_only_at_seals(query) => {
                Self { seen: seen.and_block(published), ..known }
            }
            _ => Self { prefers_an_executor, ..known },
        }
    }

    /// `node` had run all that was committed when the query came, and was then at `position`.
    pub fn confirm(&mut self, query: &Query, node: NodeId, position: Position) {
        let seen = Seen::at(node, position);
        self.is_unconfirmed = false;
        self.seen = match query {
            _ if !changes_only_at_seals(query) && reads_the_past(query) => seen.and_block(seen.newest),
            _ if changes_only_at_seals(query) && query.is_public() => {
                Seen::NOTHING.and_block(position.sealed)
            }
            _ => seen,
        };
    }
}

/// Whether it reads the past up to now, to which the open block does not belong yet. A page that goes back from a cursor is
/// part of a read that has waited already.
pub fn reads_sealed_blocks(query: &Query) -> bool {
    let goes_back = |span: Span| span.newest_first && span.after.is_some();
    reads_the_past(query) && !matches!(query, Query::Past(it) if it.span().is_some_and(goes_back))
}

/// Whether an executor can answer as soon as it has confirmed. It hands an audit to another thread as it comes.
pub fn can_follow_a_confirmation(query: &Query) -> bool {
    *query != Query::Audit && (!reads_the_past(query) || changes_only_at_seals(query))
}

/// Whether it reads sealed blocks alone.
pub fn reads_the_past(query: &Query) -> bool {
    match query {
        Query::Past(it) if it.is_for_certificates() => false,
        Query::Market(
            MarketQuery::Tickers { .. } | MarketQuery::FullTickers { .. } | MarketQuery::Depth { .. },
        ) => false,
        query => matches!(query, Query::Fills { .. } | Query::Market(_) | Query::Past(_)),
    }
}

fn reads_the_present(query: &Query) -> bool {
    !reads_the_past(query) && !query.is_about_a_record() && *query != Query::Audit
}

/// Trades are made and money moves only as a block is sealed, so these need not wait for the open block's seal. The
/// right to read an account may still change in that block. So a node that lacks it, as a follower does, cannot answer for one.
fn changes_only_at_seals(query: &Query) -> bool {
    use PastQuery as P;
    match query {
        Query::Fills { .. } => true,
        Query::Market(_) => reads_the_past(query),
        Query::Past(past) => matches!(
            past,
            P::Fills { .. }
                | P::LabelledFills { .. }
                | P::Ledger { .. }
                | P::Withdrawals { .. }
                | P::TaggedWithdrawals { .. }
                | P::Marks { .. }
        ),
        _ => false,
    }
}

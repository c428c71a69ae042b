//! What a query costs beyond the size of its answer. An empty page may have taken as much reading as a full one.

use tidewater_types::query::Query;
use tidewater_types::{AccountId, SenderId};

use crate::Engine;
use crate::limits::{GRANTS_PAGE, PAGE};

/// So many rows that lie side by side are read in the time of one that must be looked up.
const ADJACENT_ROWS: usize = 8;

impl Engine {
    /// About the most rows that [`Self::query`] reads, whether or not its answer shows them.
    pub fn rows_to_read(&self, asker: SenderId, query: &Query) -> usize {
        let is_allowed = |account| self.check_reader(asker, account).is_ok();
        let searched = |account: AccountId| self.books.rows_searched_for_overdue(&self.access, account);
        let held = |account| self.accounts.all_positions(account).count();
        match *query {
            Query::OpenOrders { account, .. }
            | Query::LabelledOrders { account, .. }
            | Query::FullOpenOrders { account, .. }
                if is_allowed(account) =>
            {
                self.books.rows_on(account)
            }
            Query::WorkingOrders { account, .. } | Query::FullWorkingOrders { account, .. }
                if is_allowed(account) =>
            {
                self.books.rows_on(account) + self.queues.len() / ADJACENT_ROWS
            }
            Query::Stops { account, .. } if is_allowed(account) => self.books.stops_on(account),
            Query::Account { account } | Query::FullAccount { account } | Query::Margin { account }
                if is_allowed(account) =>
            {
                searched(account)
            }
            Query::Accounts { after } => {
                let owned = || self.accounts.owned_by(asker);
                let passed = owned().take_while(|&account| Some(account) <= after).count();
                let rows = |account| self.accounts.open_positions(account).count() + searched(account);
                passed / ADJACENT_ROWS + owned().skip(passed).take(PAGE).map(rows).sum::<usize>()
            }
            Query::Grants { account, after } if is_allowed(account) => {
                let grants = self.grants_on(asker, account, after).take(GRANTS_PAGE).count();
                searched(account) + held(account) * (1 + grants / ADJACENT_ROWS)
            }
            Query::OwnGrants { after } => {
                let page = self.access.grants().held_by(asker, after).take(GRANTS_PAGE);
                page.map(|(account, _)| searched(account) + held(account)).sum()
            }
            Query::Policy => self.policy().weights.len() / ADJACENT_ROWS,
            _ => 0,
        }
    }
}

//! Questions to the venue, asked again until some gateway answers.

use tidewater_types::admin::{AdminAnswer, AdminQuery};
use tidewater_types::block::{Block, BlockHeader, Fill};
use tidewater_types::detail::Detail;
use tidewater_types::fees::FeeRates;
use tidewater_types::label::LabelledOrder;
use tidewater_types::margin::MarginView;
use tidewater_types::operators::{OperatorKeyView, Proposal};
use tidewater_types::query::{
    AccountSummary, AccountView, Answer, BookView, FullAccount, FullMarket, FullOpenOrder, MarketView,
    OpenOrder, Query,
};
use tidewater_types::risk::{MarketRisk, Status};
use tidewater_types::stops::WaitingStop;
use tidewater_types::venue::Policy;
use tidewater_types::{AccountId, Class, Fate, Height, Key, MarketId};

use crate::{Error, Sender};

/// Asks a query, and takes the value out of the one kind of answer that fits it.
macro_rules! ask {
    ($sender:expr, $query:expr, $answer:pat => $value:expr) => {
        match $sender.query($query).await? {
            $answer => Ok($value),
            _ => Err(Error::WrongAnswer),
        }
    };
}

pub(crate) use ask;

impl Sender {
    /// What the venue knows of one of this sender's keys.
    pub async fn fate(&self, key: Key) -> Result<Fate, Error> {
        ask!(self, Query::Fate { key }, Answer::Fate(fate) => fate)
    }

    pub async fn markets(&self) -> Result<Vec<MarketView>, Error> {
        ask!(self, Query::Markets, Answer::Markets(markets) => markets)
    }

    /// With their tiers, and which are delisted or reduce-only.
    pub async fn full_markets(&self) -> Result<Vec<FullMarket>, Error> {
        ask!(self, Query::FullMarkets, Answer::FullMarkets(markets) => markets)
    }

    pub async fn book(&self, market: MarketId, depth: u16) -> Result<BookView, Error> {
        ask!(self, Query::Book { market, depth }, Answer::Book(book) => book)
    }

    pub async fn account(&self, account: AccountId) -> Result<AccountView, Error> {
        ask!(self, Query::Account { account }, Answer::Account(view) => view)
    }

    /// With which of its agents are supervisors.
    pub async fn full_account(&self, account: AccountId) -> Result<FullAccount, Error> {
        ask!(self, Query::FullAccount { account }, Answer::FullAccount(it) => *it)
    }

    /// Those of the account's owner, if it has its own.
    pub async fn fees(&self, account: AccountId) -> Result<Option<FeeRates>, Error> {
        ask!(self, Query::Fees { account }, Answer::Fees(fees) => fees)
    }

    /// An account's margin, and each position's leverage and liquidation price.
    pub async fn margin(&self, account: AccountId) -> Result<MarginView, Error> {
        ask!(self, Query::Margin { account }, Answer::Margin(view) => view)
    }

    /// Every open order of an account. Pages are read one after another, not at one instant.
    pub async fn open_orders(&self, account: AccountId) -> Result<Vec<OpenOrder>, Error> {
        Ok(self.labelled_orders(account).await?.into_iter().map(|it| it.open).collect())
    }

    /// Likewise, with each order's label and what it has filled.
    pub async fn labelled_orders(&self, account: AccountId) -> Result<Vec<LabelledOrder>, Error> {
        Ok(self.full_open_orders(account).await?.into_iter().map(|it| it.order).collect())
    }

    /// Likewise, with each order's expiry too.
    pub async fn full_open_orders(&self, account: AccountId) -> Result<Vec<FullOpenOrder>, Error> {
        let mut all: Vec<FullOpenOrder> = Vec::new();
        loop {
            let query = Query::FullOpenOrders { account, after: all.last().map(|it| it.order.open.order) };
            let (page, more) =
                ask!(self, query, Answer::FullOpenOrders { orders, more, .. } => (orders, more))?;
            all.extend(page);
            if !more {
                return Ok(all);
            }
        }
    }

    /// Every stop of an account's that has yet to fire.
    pub async fn stops(&self, account: AccountId) -> Result<Vec<WaitingStop>, Error> {
        let mut all: Vec<WaitingStop> = Vec::new();
        loop {
            let query = Query::Stops { account, after: all.last().map(|it| it.name) };
            let (page, more) = ask!(self, query, Answer::Stops { stops, more, .. } => (stops, more))?;
            all.extend(page);
            if !more {
                return Ok(all);
            }
        }
    }

    /// The accounts that this sender owns.
    pub async fn accounts(&self) -> Result<Vec<AccountSummary>, Error> {
        let mut all: Vec<AccountSummary> = Vec::new();
        loop {
            let query = Query::Accounts { after: all.last().map(|it| it.id) };
            let (page, more) = ask!(self, query, Answer::Accounts { accounts, more } => (accounts, more))?;
            all.extend(page);
            if !more {
                return Ok(all);
            }
        }
    }

    /// The numbers behind the outcome of one of this sender's keys, read from its block.
    pub async fn details(&self, key: Key) -> Result<Vec<Detail>, Error> {
        ask!(self, Query::Details { key }, Answer::Details(details) => details)
    }

    /// One page of an account's fills from block `from` on, and the block to ask from next.
    pub async fn fills(
        &self,
        account: AccountId,
        from: Height,
    ) -> Result<(Vec<(Height, Fill)>, Height), Error> {
        ask!(self, Query::Fills { account, from }, Answer::Fills { fills, next } => (fills, next))
    }

    /// This sender's share in messages a second, in the order of [`Class::ALL`].
    pub async fn share(&self) -> Result<[u32; Class::ALL.len()], Error> {
        ask!(self, Query::Share, Answer::Share(rates) => rates)
    }

    /// Why this sender is throttled: its holder's cost and share in each class, and the capacity in force.
    pub async fn usage(&self) -> Result<tidewater_types::query::usage::Usage, Error> {
        ask!(self, Query::Usage, Answer::Usage(usage) => usage)
    }

    /// A kept block's header, or the newest.
    pub async fn header(&self, height: Option<Height>) -> Result<BlockHeader, Error> {
        ask!(self, Query::Header { height }, Answer::Header(header) => header)
    }

    /// A whole kept block. Operator only.
    pub async fn block(&self, height: Height) -> Result<Block, Error> {
        ask!(self, Query::Block { height }, Answer::Block(block) => block)
    }

    /// Whether an order can run now, and if not, why.
    pub async fn status(&self) -> Result<Status, Error> {
        ask!(self, Query::Status, Answer::Status(status) => status)
    }

    /// Each market's funding rate and limits.
    pub async fn risk(&self) -> Result<Vec<MarketRisk>, Error> {
        ask!(self, Query::Risk, Answer::Risk(risk) => risk)
    }

    /// A question about customers, payments or the operator's own actions. Operator only.
    pub async fn admin(&self, query: AdminQuery) -> Result<AdminAnswer, Error> {
        ask!(self, Query::Admin(query), Answer::Admin(answer) => answer)
    }

    /// The named operator keys, with those that were removed. Operator only.
    pub async fn operator_keys(&self) -> Result<Vec<OperatorKeyView>, Error> {
        ask!(self, Query::Admin(AdminQuery::OperatorKeys), Answer::Admin(AdminAnswer::OperatorKeys(all)) => all)
    }

    /// The payments that await a second key. To approve one, execute its operation. Operator only.
    pub async fn proposals(&self) -> Result<Vec<Proposal>, Error> {
        ask!(self, Query::Admin(AdminQuery::Proposals), Answer::Admin(AdminAnswer::Proposals(all)) => all)
    }

    pub async fn policy(&self) -> Result<Policy, Error> {
        ask!(self, Query::Policy, Answer::Policy(policy) => policy)
    }
}

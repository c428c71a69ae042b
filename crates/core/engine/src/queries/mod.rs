//! Answers to questions about the state.

mod admin;
mod audit;
mod effort;
mod grants;
mod logins;
mod margin;
mod status;

use tidewater_types::block::OrderRef;
use tidewater_types::label::LabelledOrder;
use tidewater_types::query::market::{COUNTED_LEVELS, CountedLevel, Depth, MarketAnswer, MarketQuery};
use tidewater_types::query::{
    AccountSummary, AccountView, Answer, Audit, BookView, FullAccount, FullMarket, FullOpenOrder,
    MOST_WORKING_ORDERS, MarketView, OpenOrder, PositionView, Query, QueryError,
};
use tidewater_types::venue::Policy;
use tidewater_types::{AccountId, Fate, MarketId, Money, Order, SenderId, Side, Size};

pub use self::audit::FrozenAudit;
use crate::Engine;
use crate::incoming::Incoming;
use crate::limits::{MAX_LEVELS_SHOWN, PAGE};

const MAX_QUEUED_SHOWN: usize = 4 * PAGE;

impl Engine {
    /// `None` for a query that needs history, or admission, rather than the state.
    pub fn query(&self, asker: SenderId, query: &Query) -> Option<Answer> {
        let (height, time) = (self.block.parent().height, self.block.parent().time);
        let answer = match *query {
            Query::Markets => Ok(Answer::Markets(self.market_views())),
            Query::FullMarkets => Ok(Answer::FullMarkets(self.full_markets())),
            Query::Book { market, depth } => self.book_view(market, depth).map(Answer::Book),
            Query::Account { account } => {
                self.check_reader(asker, account).map(|()| Answer::Account(self.account_view(asker, account)))
            }
            Query::FullAccount { account } => self.check_reader(asker, account).map(|()| {
                let supervisors = self.access.grants().supervisors(account).collect();
                Answer::FullAccount(
                    FullAccount { view: self.account_view(asker, account), supervisors }.into(),
                )
            }),
            Query::Margin { account } => {
                self.check_reader(asker, account).map(|()| Answer::Margin(self.margin_view(account)))
            }
            Query::OpenOrders { account, after } => self.check_reader(asker, account).map(|()| {
                let (orders, more) = self.books.open_orders(&self.access, account, after, PAGE);
                Answer::OpenOrders { orders, more }
            }),
            Query::LabelledOrders { account, after } => self.check_reader(asker, account).map(|()| {
                let (orders, more) = self.labelled_orders(account, after, PAGE);
                Answer::LabelledOrders { height: self.block.parent().height, orders, more }
            }),
            Query::FullOpenOrders { account, after } => self.check_reader(asker, account).map(|()| {
                let (orders, more) = self.labelled_orders(account, after, PAGE);
                let full = |order: LabelledOrder| FullOpenOrder {
                    order,
                    expires: self.books.expiry(order.open.order),
                };
                Answer::FullOpenOrders { height, orders: orders.into_iter().map(full).collect(), more }
            }),
            Query::WorkingOrders { account, after } | Query::FullWorkingOrders { account, after } => {
                self.check_reader(asker, account).and_then(|()| {
                    let queued = self.queued_replaces(asker, account)?;
                    let (orders, more) = self.labelled_orders(account, after, MOST_WORKING_ORDERS);
                    if let Query::WorkingOrders { .. } = query {
                        return Ok(Answer::WorkingOrders { height, orders, more, queued });
                    }
                    let names = orders.iter().map(|it| it.open.order);
                    let fired = names.filter_map(|name| Some((name, self.books.fired_by(name)?))).collect();
                    Ok(Answer::FullWorkingOrders { height, orders, more, queued, fired })
                })
            }
            Query::Stops { account, after } => self.check_reader(asker, account).map(|()| {
                let may_still_run = |it: OrderRef| {
                    matches!(self.fate(it.sender, it.key), Fate::Unseen | Fate::Committed { .. })
                };
                let (stops, more) =
                    self.books.waiting_stops((&self.access, &self.accounts), account, after, may_still_run);
                Answer::Stops { height, stops, more }
            }),
            Query::Fees { account } => self
                .check_reader(asker, account)
                .map(|()| Answer::Fees(self.access.fees_of(&self.accounts, account))),
            Query::Accounts { after } => Ok(self.accounts_of(asker, after)),
            Query::Grants { account, after } => self
                .check_reader(asker, account)
                .map(|()| self.full_grants(self.grants_on(asker, account, after))),
            Query::OwnGrants { after } => Ok(self.full_grants(self.access.grants().held_by(asker, after))),
            Query::Audit if asker.reads_all() => Ok(Answer::Audit(self.audit())),
            Query::Admin(ref query) if asker.reads_all() => {
                self.admin_answer(query).map(Answer::Admin).ok_or(QueryError::NotFound)
            }
            Query::Audit | Query::Admin(_) => Err(QueryError::Forbidden),
            Query::Signers => {
                Ok(Answer::Signers(self.access.links().signers(asker).iter().map(|it| it.0).collect()))
            }
            Query::Policy => Ok(Answer::Policy(self.policy_view(asker))),
            Query::Status => Ok(Answer::Status(self.status())),
            Query::Risk => Ok(Answer::Risk(self.market_risks())),
            Query::Market(MarketQuery::Tickers { market }) => self.tickers(market).map(|tickers| {
                let tickers = tickers.into_iter().map(|full| full.ticker).collect();
                Answer::Market(MarketAnswer::Tickers { height, time, tickers })
            }),
            Query::Market(MarketQuery::FullTickers { market }) => self
                .tickers(market)
                .map(|tickers| Answer::Market(MarketAnswer::FullTickers { height, time, tickers })),
            Query::Market(MarketQuery::Depth { market }) => self.depth(market).map(Answer::Market),
            Query::Fate { .. }
            | Query::Market(_)
            | Query::Details { .. }
            | Query::Usage
            | Query::Fills { .. }
            | Query::Past(_)
            | Query::Share
            | Query::Header { .. }
            | Query::Block { .. } => {
                return None;
            }
        };
        Some(answer.unwrap_or_else(Answer::Error))
    }

    fn check_reader(&self, asker: SenderId, account: AccountId) -> Result<(), QueryError> {
        self.accounts.owner(account).map_err(|_| QueryError::NotFound)?;
        if self.may_read(asker, account) { Ok(()) } else { Err(QueryError::Forbidden) }
    }

    /// A holder's weight is its own business and the operator's.
    fn policy_view(&self, asker: SenderId) -> Policy {
        let (Policy { capacity, budgets, weights }, own) =
            (self.policy(), self.access.senders().holder(asker));
        let shown = weights.iter().filter(|(holder, _)| asker.reads_all() || own == Some(*holder));
        Policy { capacity: *capacity, budgets: *budgets, weights: shown.copied().collect() }
    }

    fn full_markets(&self) -> Vec<FullMarket> {
        let markets = self.market_views().into_iter().zip(self.markets.iter());
        markets
            .map(|(view, market)| FullMarket {
                view,
                delisted: market.delisted,
                reduce_only: market.reduce_only,
                tiers: market.tiers.clone(),
            })
            .collect()
    }

    pub(super) fn market_views(&self) -> Vec<MarketView> {
        let views = self.markets.iter().map(|market| MarketView {
            id: market.id,
            spec: market.spec.clone(),
            mark: market.mark,
            halted: market.halted || market.delisted,
            stale: market.is_stale(self.clock.now()),
            open_interest: self.accounts.open_interest(market.id),
        });
        views.collect()
    }

    fn book_view(&self, market: MarketId, depth: u16) -> Result<BookView, QueryError> {
        self.markets.get(market).map_err(|_| QueryError::NotFound)?;
        // A feed builds on the deepest view, so that one is whole or else refused.
        let most = if depth == u16::MAX { MAX_LEVELS_SHOWN + 1 } else { depth.into() };
        let [bids, asks]: [Vec<_>; 2] = [Side::Buy, Side::Sell].map(|side| {
            self.books.levels(market, side).take(most).map(|(price, level)| (price, level.lots)).collect()
        });
        if bids.len().max(asks.len()) > MAX_LEVELS_SHOWN {
            return Err(QueryError::Busy);
        }
        Ok(BookView { market, height: self.block.parent().height, bids, asks })
    }

    fn depth(&self, market: MarketId) -> Result<MarketAnswer, QueryError> {
        self.markets.get(market).map_err(|_| QueryError::NotFound)?;
        let [bids, asks] = [Side::Buy, Side::Sell].map(|side| {
            let levels = self.books.levels(market, side).take(COUNTED_LEVELS);
            levels
                .map(|(price, level)| CountedLevel { price, lots: level.lots, orders: level.count })
                .collect()
        });
        Ok(MarketAnswer::Depth(Depth { height: self.block.parent().height, bids, asks }))
    }

    fn position_views(&self, account: AccountId) -> Vec<PositionView> {
        let views = self.accounts.open_positions(account).map(|(_, position)| PositionView {
            market: position.market,
            size: position.lots,
            cost: Money(position.cost),
        });
        views.collect()
    }

    fn account_view(&self, asker: SenderId, account: AccountId) -> AccountView {
        let mut grants: Vec<_> = self.access.grants().views(account).take(PAGE).collect();
        // A gateway lets an agent follow the account by the terms that it finds here.
        if grants.last().is_some_and(|last| last.agent < asker) {
            grants.extend(self.access.grants().view(account, asker));
        }
        let standing = self.whole_standing(account);
        AccountView {
            id: account,
            owner: self.accounts[account].owner,
            height: self.block.parent().height,
            balance: Money(self.accounts.balance(account)),
            equity: Money(standing.equity),
            initial_margin: Money(standing.initial),
            maintenance_margin: Money(standing.maintenance),
            open_orders: self.books.count_open(&self.access, account),
            positions: self.position_views(account),
            grants,
        }
    }

    fn labelled(&self, open: OpenOrder) -> LabelledOrder {
        let filled = self.books.filled(open.order);
        LabelledOrder { open, label: self.books.labels().of(open.order), filled }
    }

    fn labelled_orders(
        &self,
        account: AccountId,
        after: Option<OrderRef>,
        page: usize,
    ) -> (Vec<LabelledOrder>, bool) {
        let (orders, more) = self.books.open_orders(&self.access, account, after, page);
        (orders.into_iter().map(|open| self.labelled(open)).collect(), more)
    }

    /// Those that have ended their old orders, and that nothing has stopped. Anybody's may name the account, so only its
    /// owner's and agents' count. Whoever sees a take can pull its quotes first, so only the owner sees another holder's.
    fn queued_replaces(&self, asker: SenderId, account: AccountId) -> Result<Vec<LabelledOrder>, QueryError> {
        let is_owner = self.accounts.owner(account).is_ok_and(|owner| owner == asker);
        let is_shown = |sender: SenderId| {
            let is_trusted =
                is_owner || self.access.senders().holder(sender) == self.access.senders().holder(asker);
            sender == asker
                || is_trusted && !asker.reads_all() && !sender.reads_all() && self.may_read(sender, account)
        };
        let live = self.queues.iter().filter_map(|(entry, claim)| {
            let order = Incoming::of(entry)
                .filter(|it| it.after.is_some() && it.terms.account == account && is_shown(entry.sender))?;
            let Order { market, side, price, size, reduce_only, .. } = *order.terms;
            self.check_uncancelled(claim.candidate(order.name, account, market)).ok()?;
            let open = OpenOrder { order: order.name, market, side, price, remaining: size, reduce_only };
            let mut shown = self.labelled(open);
            shown.open.remaining = Size(size.0.saturating_sub(shown.filled.0));
            claim.veto.is_none().then_some(shown)
        });
        let queued: Vec<_> = live.take(MAX_QUEUED_SHOWN + 1).collect();
        if queued.len() > MAX_QUEUED_SHOWN { Err(QueryError::Busy) } else { Ok(queued) }
    }

    fn accounts_of(&self, owner: SenderId, after: Option<AccountId>) -> Answer {
        let summary = |id| AccountSummary {
            id,
            balance: Money(self.accounts.balance(id)),
            equity: Money(self.whole_standing(id).equity),
        };
        let mut rest = self.accounts.owned_by(owner).skip_while(|&account| Some(account) <= after);
        let accounts = rest.by_ref().take(PAGE).map(summary).collect();
        Answer::Accounts { accounts, more: rest.next().is_some() }
    }

    fn audit(&self) -> Audit {
        let accounts =
            self.accounts.iter().map(|account| (Money(account.balance), self.position_views(account.id)));
        Audit { accounts: accounts.collect(), ..self.audit_totals() }
    }
}

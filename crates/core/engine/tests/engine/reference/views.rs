//! What queries should answer.

use std::collections::BTreeMap;

use tidewater_types::admin::{AdminAnswer, AdminQuery};
use tidewater_types::query::market::{COUNTED_LEVELS, CountedLevel, Depth, MarketAnswer, MarketQuery};
use tidewater_types::query::*;
use tidewater_types::risk::MarketRisk;
use tidewater_types::*;

use super::{Open, Reference};

impl Reference {
    pub fn deposits(&self) -> i128 {
        self.exchange.deposits
    }

    /// Queries that cover the whole visible state as `asker` may see it, each with its answer.
    pub fn answers(&self, asker: SenderId) -> Vec<(Query, Answer)> {
        let exchange = &self.exchange;
        let forbidden = Answer::Error(QueryError::Forbidden);
        let mut policy = exchange.policy.clone();
        let own = exchange.senders.get(asker.0 as usize).map(|&(_, holder)| holder);
        policy.weights.retain(|&(holder, _)| asker.0 == 0 || Some(holder) == own);
        let mut answers = vec![
            (Query::Policy, Answer::Policy(policy)),
            (Query::Risk, Answer::Risk(exchange.market_ids().into_iter().map(|id| self.risk(id)).collect())),
            (Query::Markets, Answer::Markets(self.audit().markets)),
            (Query::Audit, if asker.0 == 0 { Answer::Audit(self.audit()) } else { forbidden.clone() }),
        ];
        for (query, answer) in [
            (AdminQuery::OperatorKeys, AdminAnswer::OperatorKeys(exchange.operator_keys())),
            (AdminQuery::Proposals, AdminAnswer::Proposals(exchange.proposals())),
        ] {
            answers.push((
                Query::Admin(query),
                if asker.0 == 0 { Answer::Admin(answer) } else { forbidden.clone() },
            ));
        }
        for market in exchange.market_ids() {
            answers.push((Query::Book { market, depth: u16::MAX }, Answer::Book(self.book(market))));
            answers.push((Query::Market(MarketQuery::Depth { market }), Answer::Market(self.depth(market))));
        }
        for account in (0..exchange.accounts.len() as u32).map(AccountId) {
            let if_allowed =
                |answer| if exchange.may_read(asker, account) { answer } else { forbidden.clone() };
            answers.push((Query::Account { account }, if_allowed(Answer::Account(self.account(account)))));
            let view = self.account(account);
            let supervisors = view
                .grants
                .iter()
                .map(|it| it.agent)
                .filter(|&it| exchange.supervises(account, it))
                .collect();
            answers.push((
                Query::FullAccount { account },
                if_allowed(Answer::FullAccount(FullAccount { view, supervisors }.into())),
            ));
            let margin = Answer::Margin(exchange.margin_view(account, Height(self.height)));
            answers.push((Query::Margin { account }, if_allowed(margin)));
            let (height, stops) = (Height(self.height), self.stops_of(account));
            answers.push((
                Query::Stops { account, after: None },
                if_allowed(Answer::Stops { height, stops, more: false }),
            ));
            let after = exchange.open.first().map(|open| open.name);
            for after in [None, after] {
                let mut orders = self.orders(account);
                orders.retain(|open| Some(open.order) > after);
                answers.push((
                    Query::OpenOrders { account, after },
                    if_allowed(Answer::OpenOrders { orders, more: false }),
                ));
            }
        }
        answers.extend(exchange.answers_on_grants(asker, Height(self.height)));
        answers
    }

    pub fn expiry_of(&self, name: block::OrderRef) -> Option<u64> {
        self.exchange.expiries.iter().find(|it| it.1 == name).map(|it| it.0)
    }

    fn risk(&self, id: MarketId) -> MarketRisk {
        let market = self.exchange.market(id);
        MarketRisk {
            market: id,
            funding_rate_ppb: market.last_funding.0 as i64,
            funded_at: market.last_funding.1,
            next_funding_rate_ppb: market.hourly_rate() as i64,
            pending_price: market.pending.map(|price| Price(price as u32)),
            initial_margin: Money(market.initial_at(i128::MAX)),
            maintenance_margin: Money(market.maintenance_at(i128::MAX)),
            max_open_interest: Money(market.max_open_interest),
            cover: Money(self.exchange.cover(id)),
            delisted: market.delisted,
        }
    }

    pub fn book(&self, market: MarketId) -> BookView {
        let levels = |side| {
            let mut levels = BTreeMap::<Price, u64>::new();
            for Open { order, .. } in &self.exchange.open {
                if (order.market, order.side) == (market, side) {
                    *levels.entry(order.price).or_default() += u64::from(order.size.0);
                }
            }
            levels.into_iter()
        };
        let (bids, asks) = (levels(Side::Buy).rev().collect(), levels(Side::Sell).collect());
        BookView { market, height: Height(self.height), bids, asks }
    }

    fn depth(&self, market: MarketId) -> MarketAnswer {
        let BookView { height, bids, asks, .. } = self.book(market);
        let [bids, asks] = [(Side::Buy, bids), (Side::Sell, asks)].map(|(side, levels)| {
            let counted = levels.into_iter().take(COUNTED_LEVELS).map(|(price, lots)| {
                let is_there =
                    |it: &&Open| (it.order.market, it.order.side, it.order.price) == (market, side, price);
                CountedLevel {
                    price,
                    lots,
                    orders: self.exchange.open.iter().filter(is_there).count() as u32,
                }
            });
            counted.collect()
        });
        MarketAnswer::Depth(Depth { height, bids, asks })
    }

    fn orders(&self, account: AccountId) -> Vec<OpenOrder> {
        let mut orders = Vec::new();
        for Open { name, order } in self.exchange.open.iter().filter(|open| open.order.account == account) {
            let Order { market, side, price, size, reduce_only, .. } = *order;
            orders.push(OpenOrder { order: *name, market, side, price, remaining: size, reduce_only });
        }
        orders.sort_by_key(|open| open.order);
        orders
    }

    fn positions(&self, account: AccountId) -> Vec<PositionView> {
        let positions =
            self.exchange.margin_view(account, Height(0)).positions.into_iter().filter(|it| it.size != 0);
        positions.map(|it| PositionView { market: it.market, size: it.size, cost: it.cost }).collect()
    }

    fn account(&self, id: AccountId) -> AccountView {
        let exchange = &self.exchange;
        let grants = exchange
            .grants
            .clone()
            .into_iter()
            .filter(|&((account, agent), _)| account == id && exchange.is_agent(account, agent));
        let isolated: i128 = exchange.pockets_of(id).map(|it| exchange.equity(it).max(0)).sum();
        AccountView {
            id,
            owner: exchange.account(id).owner,
            height: Height(self.height),
            balance: Money(exchange.whole_balance(id)),
            equity: Money(exchange.equity(id) + isolated),
            initial_margin: Money(exchange.initial(id) + isolated),
            maintenance_margin: Money(
                exchange.worst_maintenance(id) + exchange.equity(id) - exchange.worst_equity(id) + isolated,
            ),
            open_orders: self.orders(id).len() as u32,
            positions: self.positions(id),
            grants: grants
                .map(|((_, agent), (markets, expires))| GrantView { agent, markets, expires })
                .collect(),
        }
    }

    pub fn audit(&self) -> Audit {
        let exchange = &self.exchange;
        let markets = exchange.market_ids().into_iter().map(|id| MarketView {
            id,
            spec: exchange.market(id).spec.clone(),
            mark: Price(exchange.market(id).mark as u32),
            halted: exchange.market(id).halted || exchange.market(id).delisted,
            stale: exchange.is_stale(id),
            open_interest: exchange.open_interest(id) as u64,
        });
        let accounts = (0..exchange.accounts.len() as u32).map(AccountId);
        Audit {
            height: Height(self.height),
            fees: Money(exchange.fees),
            insurance: Money(exchange.insurance),
            markets: markets.collect(),
            accounts: accounts.map(|id| (Money(exchange.whole_balance(id)), self.positions(id))).collect(),
        }
    }
}

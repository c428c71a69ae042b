//! Answers to questions about the state.

use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, BinaryHeap};

use tidewater_types::block::OrderRef;
use tidewater_types::label::LabelledOrder;
use tidewater_types::orders::QuoteSlot;
use tidewater_types::query::market::{COUNTED_LEVELS, CountedLevel, Depth, MarketAnswer, MarketQuery};
use tidewater_types::query::{
    AccountView, Answer, Audit, BookView, MarketView, OpenOrder, PositionView, Query, QueryError,
};
use tidewater_types::venue::Policy;
use tidewater_types::{AccountId, MarketId, Money, Order, SenderId, Side, Size};

use crate::Engine;
use crate::account::Position;
use crate::limits::{MAX_LEVELS_SHOWN, PAGE};
use crate::order::{ListEnds, Resting};
use crate::placement::name_of;
use crate::store::{Slot, some};

const MAX_QUEUED_SHOWN: usize = 4 * PAGE;

impl Engine {
    /// `None` for a query that needs history, or admission, rather than the state.
    pub fn query(&self, asker: SenderId, query: &Query) -> Option<Answer> {
        let answer = match *query {
            Query::Markets => Ok(Answer::Markets(self.market_views())),
            Query::Book { market, depth } => self.book_view(market, depth).map(Answer::Book),
            Query::Account { account } => {
                self.check_reader(asker, account).map(|()| Answer::Account(self.account_view(asker, account)))
            }
            Query::OpenOrders { account, after } => self.check_reader(asker, account).map(|()| {
                let (orders, more) = self.open_orders(account, after);
                Answer::OpenOrders { orders, more }
            }),
            Query::LabelledOrders { account, after } => self.check_reader(asker, account).map(|()| {
                let (orders, more) = self.labelled_orders(account, after);
                Answer::LabelledOrders { height: self.header.height, orders, more }
            }),
            Query::WorkingOrders { account, after } => self.check_reader(asker, account).and_then(|()| {
                let queued = self.queued_replaces(asker, account)?;
                let (orders, more) = self.labelled_orders(account, after);
                Ok(Answer::WorkingOrders { height: self.header.height, orders, more, queued })
            }),
            Query::Accounts { after } => Ok(self.accounts_of(asker, after)),
            Query::Audit if asker.reads_all() => Ok(Answer::Audit(self.audit())),
            Query::Admin(ref query) if asker.reads_all() => {
                self.admin_answer(query).map(Answer::Admin).ok_or(QueryError::NotFound)
            }
            Query::Audit | Query::Admin(_) => Err(QueryError::Forbidden),
            Query::Signers => Ok(Answer::Signers(self.links.signers(asker).iter().map(|it| it.0).collect())),
            Query::Policy => Ok(Answer::Policy(self.policy_view(asker))),
            Query::Status => Ok(Answer::Status(self.status())),
            Query::Risk => Ok(Answer::Risk(self.market_risks())),
            Query::Market(MarketQuery::Tickers { market }) => self.tickers(market).map(Answer::Market),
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
        self.ledger.owner(account).map_err(|_| QueryError::NotFound)?;
        if self.may_read(asker, account) { Ok(()) } else { Err(QueryError::Forbidden) }
    }

    /// A holder's weight is its own business and the operator's.
    fn policy_view(&self, asker: SenderId) -> Policy {
        let (Policy { capacity, budgets, weights }, own) = (&self.policy, self.senders.holder(asker));
        let shown = weights.iter().filter(|(holder, _)| asker.reads_all() || own == Some(*holder));
        Policy { capacity: *capacity, budgets: *budgets, weights: shown.copied().collect() }
    }

    pub(crate) fn market_views(&self) -> Vec<MarketView> {
        let views = self.markets.table.iter().map(|market| MarketView {
            id: market.id,
            spec: market.spec.clone(),
            mark: market.mark,
            halted: market.halted || market.delisted,
            stale: market.is_stale(self.now),
            open_interest: self.ledger.risk_index.open_interest(market.id),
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
        Ok(BookView { market, height: self.header.height, bids, asks })
    }

    fn depth(&self, market: MarketId) -> Result<MarketAnswer, QueryError> {
        self.markets.get(market).map_err(|_| QueryError::NotFound)?;
        let [bids, asks] = [Side::Buy, Side::Sell].map(|side| {
            let levels = self.books.levels(market, side).take(COUNTED_LEVELS);
            levels
                .map(|(price, level)| CountedLevel { price, lots: level.lots, orders: level.count })
                .collect()
        });
        Ok(MarketAnswer::Depth(Depth { height: self.header.height, bids, asks }))
    }

    fn position_views(&self, account: AccountId) -> Vec<PositionView> {
        let views = self.ledger.open_positions(account).map(|(_, position)| PositionView {
            market: position.market,
            size: position.lots,
            cost: Money(position.cost),
        });
        views.collect()
    }

    fn account_view(&self, asker: SenderId, account: AccountId) -> AccountView {
        let mut grants: Vec<_> = self.grants.views(account).take(PAGE).collect();
        // A gateway lets an agent follow the account by the terms that it finds here.
        if grants.last().is_some_and(|last| last.agent < asker) {
            grants.extend(self.grants.view(account, asker));
        }
        let standing = self.ledger.appraise(&self.markets, account);
        let worst = self.ledger.swing(&self.markets, account).at_worst(standing);
        AccountView {
            id: account,
            owner: self.ledger.accounts[account.0].owner,
            height: self.header.height,
            balance: Money(self.ledger.balance(account)),
            equity: Money(standing.equity),
            initial_margin: Money(standing.initial - self.overstated_margin(account)),
            maintenance_margin: Money(standing.maintenance + standing.equity - worst.equity),
            open_orders: self.tombstones.open_orders(account) - self.ended_on(account).count() as u32,
            positions: self.position_views(account),
            grants,
        }
    }

    /// The initial margin that the account's tombstones and dead orders still hold.
    fn overstated_margin(&self, account: AccountId) -> i128 {
        let mut exact = BTreeMap::new();
        for order in self.overstating(account).chain(self.ended_on(account)) {
            let slot = self.order_index.slab[order.list()].position;
            let (_, position) = exact.entry(order.market).or_insert((slot, self.ledger.positions[slot]));
            position.open_lots[order.side as usize] -= i64::from(order.remaining.0);
        }
        let initial = |position: &Position| position.standing(&self.markets[position.market]).initial;
        exact.values().map(|(slot, exact)| initial(&self.ledger.positions[*slot]) - initial(exact)).sum()
    }

    fn labelled(&self, open: OpenOrder) -> LabelledOrder {
        let filled = self.notes.by_id(open.order).map(|note| note.filled).unwrap_or_default();
        LabelledOrder { open, label: self.labels.of(open.order), filled }
    }

    fn labelled_orders(&self, account: AccountId, after: Option<OrderRef>) -> (Vec<LabelledOrder>, bool) {
        let (orders, more) = self.open_orders(account, after);
        (orders.into_iter().map(|open| self.labelled(open)).collect(), more)
    }

    /// Those that have ended their old orders, and that nothing has stopped. Anybody's may name the account, so only its
    /// owner's and agents' count. Whoever sees a take can pull its quotes first, so only the owner sees another holder's.
    fn queued_replaces(&self, asker: SenderId, account: AccountId) -> Result<Vec<LabelledOrder>, QueryError> {
        self.senders.check(asker).map_err(|_| QueryError::Forbidden)?;
        let is_owner = self.ledger.owner(account).is_ok_and(|owner| owner == asker);
        let is_shown = |sender: SenderId| {
            let is_trusted = is_owner || self.senders.holder(sender) == self.senders.holder(asker);
            sender == asker
                || is_trusted && !asker.reads_all() && !sender.reads_all() && self.may_read(sender, account)
        };
        let live = self.block.queues.iter().flatten().filter_map(|(entry, claim)| {
            let order =
                entry.action.predecessor().and(entry.action.order()).filter(|it| it.account == account);
            let Order { market, side, price, size, reduce_only, .. } =
                *order.filter(|_| is_shown(entry.sender))?;
            let is_cancelled = self.keys.is_queued_and_cancelled(entry.sender, entry.key);
            self.check_uncancelled(entry, claim.committed, (account, market), is_cancelled).ok()?;
            let open = OpenOrder { order: name_of(entry), market, side, price, remaining: size, reduce_only };
            let mut shown = self.labelled(open);
            shown.open.remaining = Size(size.0.saturating_sub(shown.filled.0));
            claim.veto.is_none().then_some(shown)
        });
        let queued: Vec<_> = live.take(MAX_QUEUED_SHOWN + 1).collect();
        if queued.len() > MAX_QUEUED_SHOWN { Err(QueryError::Busy) } else { Ok(queued) }
    }

    /// Merges the account's order lists, each of which is in order of key.
    ///
    /// A page never ends at a quote. Each mass quote gives its ladder new names, which fall on either side of any cursor
    /// among its sender's quotes.
    fn open_orders(&self, account: AccountId, after: Option<OrderRef>) -> (Vec<OpenOrder>, bool) {
        let head = |from: Option<Slot>| {
            ListEnds::forwards(&self.orders, from)
                .find(|&slot| !self.orders[slot].is_tombstone() && !self.is_ended(&self.orders[slot]))
        };
        let first = |list: Slot| {
            let key =
                match after.map(|after| (self.order_index.slab[list].sender.cmp(&after.sender), after.key)) {
                    Some((Ordering::Less, _)) => return None,
                    Some((Ordering::Equal, key)) => Some(key),
                    Some((Ordering::Greater, _)) | None => None,
                };
            head(self.order_index.after(&self.orders, list, key))
        };
        let mut slots: Vec<Slot> =
            self.order_index.of_account(account).into_iter().filter_map(first).collect();
        let ranked = |(list, &slot): (usize, &Slot)| Reverse((self.orders[slot].name(), list));
        let mut heads: BinaryHeap<_> = slots.iter().enumerate().map(ranked).collect();
        let mut orders: Vec<OpenOrder> = Vec::new();
        while (orders.len() < PAGE || orders.last().is_some_and(|it| QuoteSlot::of(it.order.key).is_some()))
            && let Some(Reverse((order, list))) = heads.pop()
        {
            let Resting { market, side, price, remaining, reduce_only, location, .. } =
                self.orders[slots[list]];
            orders.push(OpenOrder { order, market, side, price, remaining, reduce_only });
            if let Some(next) = head(some(location.link.next)) {
                slots[list] = next;
                heads.push(ranked((list, &next)));
            }
        }
        (orders, !heads.is_empty())
    }

    fn audit(&self) -> Audit {
        let accounts = self
            .ledger
            .accounts
            .iter()
            .map(|account| (Money(account.balance), self.position_views(account.id)));
        Audit { accounts: accounts.collect(), ..self.audit_totals() }
    }
}

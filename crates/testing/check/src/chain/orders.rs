//! Follows every resting order through the blocks, for `cancel_missed` and `revocation`.

use std::io;

use foldhash::HashMap;
use tidewater_types::block::{OrderRef, Record};
use tidewater_types::{AccountId, Action, Effect, Entry, Height, Key, MarketId, Rejection, SenderId, Size};

use super::authority::Authority;
use super::{name, order_of, replay};
use crate::findings::{Findings, Promise};
use crate::history::Stream;
use crate::records::{Evidence, KeyRecord, Position};
use crate::spill::{Spill, SpillWriter};

#[derive(Clone, Copy)]
struct Resting {
    account: AccountId,
    market: MarketId,
    size: u32,
}

/// The account and the market that a cancel-all is narrowed to.
type Scope = (Option<AccountId>, Option<MarketId>);

struct Orders<'a> {
    height: Height,
    resting: HashMap<OrderRef, Resting>,
    /// Each sender's cancel-all with the largest key in each scope, and its block.
    sweeps: HashMap<SenderId, HashMap<Scope, (Key, Height)>>,
    authority: Authority,
    by_key: SpillWriter<'a, KeyRecord>,
    findings: Findings,
}

pub(crate) fn replay_orders(stream: &Stream, by_key: &Spill<KeyRecord>) -> io::Result<Findings> {
    let mut orders = Orders {
        height: Height(0),
        resting: HashMap::default(),
        sweeps: HashMap::default(),
        authority: Authority::default(),
        by_key: by_key.writer(),
        findings: Findings::default(),
    };
    replay(stream, |block, records, first| orders.apply(block.header.height, records, first))?;
    let mut left: Vec<_> = std::mem::take(&mut orders.resting).into_iter().collect();
    left.sort_unstable_by_key(|&(order, _)| order);
    for (order, resting) in left {
        orders.check_not_swept(order, resting);
    }
    orders.by_key.finish()?;
    Ok(orders.findings)
}

impl Orders<'_> {
    fn apply(&mut self, height: Height, records: &[Record], first: Position) -> io::Result<()> {
        self.height = height;
        let revoked = self.authority.apply(height, records, first);
        for (record, position) in records.iter().zip(first..) {
            match *record {
                Record::Ran { ref entry, effect, .. } => self.ran(entry, effect, position)?,
                Record::Fill(fill) => {
                    if let Some(order) = fill.maker.order {
                        self.filled(order, fill.maker.account, fill.size);
                    }
                }
                Record::Removed { order, .. } => drop(self.remove(order)),
                _ => {}
            }
        }
        if revoked {
            for (order, resting) in &self.resting {
                if self.authority.revoked_in(order.sender, resting.account) == Some(height) {
                    self.findings.add(Promise::Revocation, || {
                        format!("{} still rests after its agent was revoked in block {height}", show(*order))
                    });
                }
            }
        }
        Ok(())
    }

    fn ran(&mut self, entry: &Entry, effect: Effect, position: Position) -> io::Result<()> {
        let (sender, height) = (entry.sender, self.height);
        match (&entry.action, effect) {
            (&Action::Cancel { order }, Effect::Cancelled { size, .. }) => {
                let order = OrderRef { sender, key: order };
                match self.remove(order) {
                    None => self.by_key.file(order, Evidence::CancelledUnseen { position })?,
                    Some(resting) if resting.size != size.0 => {
                        self.findings.add(Promise::CancelMissed, || {
                            format!(
                                "block {height} cancels {size} of the {} lots of {}",
                                resting.size,
                                show(order)
                            )
                        })
                    }
                    Some(_) => {}
                }
            }
            (&Action::Cancel { order }, Effect::Rejected(Rejection::OrderGone)) => {
                let order = OrderRef { sender, key: order };
                if self.resting.contains_key(&order) {
                    self.findings.add(Promise::CancelMissed, || {
                        format!("block {height} tells a cancel that {} is gone, but it rests", show(order))
                    });
                }
            }
            (&Action::CancelAll { account, market, agent }, Effect::Swept { .. })
                if agent.is_none_or(|agent| agent == sender) =>
            {
                let newest = self.sweeps.entry(sender).or_default().entry((account, market)).or_default();
                *newest = (entry.key, height).max(*newest);
            }
            (action, Effect::Placed { filled, resting: Size(size), .. }) => {
                let Some(order) = order_of(action) else { return Ok(()) };
                let resting = Resting { account: order.account, market: order.market, size };
                if filled.0 > 0 || !self.authority.ends_after(sender, order.account, height, position) {
                    self.check_authority(name(entry), order.account);
                }
                if size > 0 {
                    self.resting.insert(name(entry), resting);
                } else if filled.0 > 0 {
                    self.check_not_swept(name(entry), resting);
                }
            }
            (Action::Place(order), Effect::Rejected(Rejection::NotAuthorised))
                if self.authority.is_owed_access(sender, order.account, height) =>
            {
                self.findings.add(Promise::Revocation, || {
                    format!("block {height} rejects {}, though its agent holds a grant", show(name(entry)))
                });
            }
            _ => {}
        }
        Ok(())
    }

    fn filled(&mut self, order: OrderRef, account: AccountId, size: Size) {
        self.check_authority(order, account);
        match self.resting.get_mut(&order) {
            Some(resting) if resting.size > size.0 => resting.size -= size.0,
            Some(resting) if resting.size == size.0 => drop(self.remove(order)),
            _ => self.findings.add(Promise::CancelMissed, || {
                format!("block {} fills {size} lots of {} that are not on the book", self.height, show(order))
            }),
        }
    }

    /// Every order that rests comes here in the end, so a cancel-all need not search for what it left.
    fn remove(&mut self, order: OrderRef) -> Option<Resting> {
        let resting = self.resting.remove(&order)?;
        self.check_not_swept(order, resting);
        Some(resting)
    }

    fn check_not_swept(&mut self, order: OrderRef, Resting { account, market, .. }: Resting) {
        let Some(sweeps) = self.sweeps.get(&order.sender) else { return };
        let scopes =
            [(None, None), (Some(account), None), (None, Some(market)), (Some(account), Some(market))];
        if let Some((key, swept)) =
            scopes.iter().filter_map(|scope| sweeps.get(scope)).find(|(key, _)| *key > order.key)
        {
            self.findings.add(Promise::CancelMissed, || {
                format!(
                    "{} is live in block {}, after cancel-all {key} in block {swept}",
                    show(order),
                    self.height
                )
            });
        }
    }

    fn check_authority(&mut self, order: OrderRef, account: AccountId) {
        if !self.authority.may_trade(order.sender, account, self.height) {
            self.findings.add(Promise::Revocation, || {
                let cause = match self.authority.revoked_in(order.sender, account) {
                    Some(height) => format!("after a revocation in block {height}"),
                    None => "before a grant took effect".into(),
                };
                format!("{} trades account {account} in block {}, {cause}", show(order), self.height)
            });
        }
    }
}

fn show(order: OrderRef) -> String {
    format!("order {} of sender {}", order.key, order.sender)
}

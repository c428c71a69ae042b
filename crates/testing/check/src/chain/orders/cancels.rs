//! Holds each answer to a cancel against the orders that it names.

use std::io;

use tidewater_types::block::OrderRef;
use tidewater_types::{AccountId, Action, Effect, Entry, Key, Rejection, SenderId};

use super::{Orders, show};
use crate::chain::name;
use crate::findings::Promise;
use crate::records::Evidence;

impl Orders<'_> {
    /// A cancel that removes other orders than its sender's one has a `Removed` for each before this.
    pub(super) fn check_cancel(&mut self, entry: &Entry, effect: Effect) -> io::Result<()> {
        let (sender, position) = (entry.sender, self.position);
        match (&entry.action, effect) {
            (&Action::Cancel { order: key }, Effect::Cancelled { market, size }) => {
                let order = OrderRef { sender, key };
                match self.remove(order)? {
                    Some(resting) if resting.size != size.0 => {
                        self.findings.add(Promise::CancelMissed, || {
                            format!(
                                "block {} cancels {size} of the {} lots of {}",
                                self.height,
                                resting.size,
                                show(order)
                            )
                        })
                    }
                    Some(_) => {}
                    None if market.is_some() && self.last_removed.is_some_and(|it| it.key == key) => {}
                    None => {
                        self.check_agents_order_is_gone(sender, key);
                        self.overtook(sender, order)?;
                    }
                }
            }
            (&Action::Cancel { order: key }, Effect::Rejected(Rejection::OrderGone)) => {
                self.check_gone(sender, OrderRef { sender, key });
                self.check_agents_order_is_gone(sender, key);
            }
            (Action::CancelMany { orders }, Effect::Swept { .. }) => {
                for &order in orders {
                    self.check_gone(sender, order);
                    if order.sender == sender {
                        self.by_key.file(order, Evidence::CancelledUnseen { position })?;
                    }
                }
            }
            (
                Action::CancelChains(it),
                Effect::Swept { .. } | Effect::Cancelled { .. } | Effect::Rejected(Rejection::OrderGone),
            ) => {
                let action = Action::CancelMany { orders: it.0.orders().collect() };
                self.check_cancel(&Entry { action, ..*entry }, Effect::Swept { orders: 0 })?;
            }
            (Action::GrantSupervisor(it), Effect::Done) => {
                _ = self.supervisors.insert((it.0.agent, it.0.account))
            }
            (Action::GrantWithin(it), Effect::Done) => _ = self.supervisors.remove(&(it.agent, it.account)),
            (Action::Delegate(it), Effect::Done) => _ = self.supervisors.remove(&(it.0.agent, it.0.account)),
            (
                &(Action::Grant { account, agent, .. } | Action::Revoke { account, agent }),
                Effect::Done | Effect::Swept { .. },
            ) => {
                self.supervisors.remove(&(agent, account));
            }
            (&Action::CancelAll { account, market, agent }, Effect::Swept { .. }) => {
                if agent.is_none_or(|agent| agent == sender) {
                    self.sweeps.cancel_all(
                        (Some(sender), account, market),
                        name(entry),
                        position,
                        self.height,
                    );
                }
                if agent != Some(sender) && account.is_some_and(|it| self.controls(sender, it)) {
                    self.sweeps.cancel_all((agent, account, market), name(entry), position, self.height);
                }
            }
            (action, Effect::Placed { .. } | Effect::Done) if let Some(old) = action.predecessor() => {
                self.check_gone(sender, OrderRef { sender, key: old.key() });
            }
            _ => {}
        }
        Ok(())
    }

    fn controls(&self, sender: SenderId, account: AccountId) -> bool {
        self.authority.controls(sender, account) || self.supervisors.contains(&(sender, account))
    }

    /// The senders that may have orders on the accounts that it owns or supervises.
    fn reached_by(&self, sender: SenderId) -> impl Iterator<Item = SenderId> {
        let owners = self
            .supervisors
            .iter()
            .filter(move |it| it.0 == sender)
            .filter_map(|it| self.authority.owner(it.1));
        self.authority.agents_of(sender).chain(owners.flat_map(|it| self.authority.agents_of(it).chain([it])))
    }

    /// The cancel succeeded before its order came, which may be the sender's own or an agent's.
    fn overtook(&mut self, sender: SenderId, order: OrderRef) -> io::Result<()> {
        if self.reached_by(sender).next().is_some() {
            self.cancelled_by_owner.insert((sender, order.key));
        }
        self.by_key.file(order, Evidence::CancelledUnseen { position: self.position })
    }

    fn check_agents_order_is_gone(&mut self, owner: SenderId, key: Key) {
        let named: Vec<OrderRef> = match owner {
            SenderId::OPERATOR => self.resting.keys().copied().filter(|order| order.key == key).collect(),
            _ => self.reached_by(owner).map(|sender| OrderRef { sender, key }).collect(),
        };
        named.into_iter().for_each(|order| self.check_gone(owner, order));
    }

    fn check_gone(&mut self, canceller: SenderId, order: OrderRef) {
        let Some(&resting) = self.resting.get(&order) else { return };
        let may_cancel = order.sender == canceller || self.controls(canceller, resting.account);
        if may_cancel && self.killer(order, resting).is_none() {
            self.findings.add(Promise::CancelMissed, || {
                format!(
                    "block {} tells sender {canceller} that {} is gone, but it rests",
                    self.height,
                    show(order)
                )
            });
        }
    }
}

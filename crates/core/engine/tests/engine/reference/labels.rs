//! Labels, and the records that come just before a message's `Ran`.

use tidewater_types::block::{OrderRef, Record, Removal};
use tidewater_types::detail::Detail;
use tidewater_types::label::{Fence, Label};
use tidewater_types::*;

use super::{Reference, name};

impl Reference {
    fn is_open(&self, name: OrderRef) -> bool {
        self.exchange.find(name).is_some()
    }

    /// Call it before the order that this one replaces is cancelled.
    pub fn label_for(&self, entry: &Entry) -> Option<Label> {
        let inherited = entry.action.predecessor().and_then(|old| {
            let own = OrderRef { sender: entry.sender, key: old.key() };
            let owned = self.exchange.orders_and_stops().into_iter().filter(|open| {
                open.name.key == own.key && self.exchange.owner(open.order.account) == Ok(own.sender)
            });
            let owned = owned.filter(|_| !self.was_sent(own));
            let is_own = self.is_open(own) || self.is_queued(own);
            self.labels.get(&if is_own { own } else { owned.map(|open| open.name).min()? }).copied()
        });
        match &entry.action {
            Action::PlaceLabelled(it) => Some(it.label),
            Action::PlaceUntil(it) => it.0.label.or(inherited),
            action => action.stop().and_then(|stop| stop.label).or(inherited),
        }
    }

    pub fn attach(&mut self, name: OrderRef, label: Label) {
        if self
            .label_cancels
            .iter()
            .any(|&(by, of)| (by.sender, of) == (name.sender, label) && name.key < by.key)
        {
            self.vetoes.entry(name).or_insert(Rejection::CancelledFirst);
            self.cancelled_early.insert(name);
        } else {
            self.labels.insert(name, label);
        }
    }

    pub fn cancel_labelled(&mut self, by @ OrderRef { sender, .. }: OrderRef, label: Label) -> Effect {
        self.label_cancels.push((by, label));
        let mut orders = 0;
        for (name, _) in self.labels.clone().into_iter().filter(|it| (it.0.sender, it.1) == (sender, label)) {
            if self.is_open(name) {
                self.exchange.remove(name, Removal::Cancelled);
                orders += 1;
            } else if self.is_queued(name) {
                self.cancelled_early.insert(name);
            }
        }
        Effect::Swept { orders }
    }

    pub fn fence_label(
        &mut self,
        by: OrderRef,
        Fence { account, label }: Fence,
    ) -> Result<Effect, Rejection> {
        if !self.exchange.may_read(by.sender, account) {
            return Err(Rejection::NotAuthorised);
        }
        self.label_cancels.push((by, label));
        for (name, its) in self.labels.clone() {
            if (name.sender, its) == (by.sender, label) && name.key < by.key && self.is_queued(name) {
                self.cancelled_early.insert(name);
            }
        }
        Ok(Effect::Done)
    }

    pub fn annotate(&mut self, entry: &Entry, account: Option<AccountId>, effect: Effect) {
        let detail = match (effect, entry.action.order()) {
            (Effect::Rejected(Rejection::Margin), _) => {
                Some(Detail::Margin { lacking: Money(self.exchange.lacking) })
            }
            (Effect::Rejected(Rejection::PriceBand), Some(&order)) => {
                let widest = |side| Order {
                    side,
                    time_in_force: TimeInForce::Market,
                    price: Price(u32::MAX),
                    ..order
                };
                let [lowest, highest] = [Side::Sell, Side::Buy]
                    .map(|side| Price(self.exchange.limit_price(&widest(side)).unwrap() as u32));
                Some(Detail::Band { market: order.market, lowest, highest })
            }
            _ => None,
        };
        let order = name(entry);
        self.exchange.records.extend(detail.map(|detail| Record::Detail { message: order, detail }));
        if let Some((account, &label)) = account.zip(self.labels.get(&order)) {
            self.exchange.records.push(Record::Labelled { order, account, label });
        }
    }
}

//! A modify with `"a": true` that has missed its old order, and places the new one all the same.
//!
//! The key of the replace stays taken, so every copy goes on to the same next one.

use tidewater_types::seal::Rules;
use tidewater_types::{Action, Rejection};

use super::cancels::own_key;
use super::triggers::Ties;
use super::{Status, Trader, has_companion};
use crate::actions;
use crate::failure::{Failure, Result};
use crate::names::{Cloid, OrderName};

impl Trader<'_> {
    pub(super) async fn place_instead(
        &self,
        item: usize,
        old: OrderName,
        asked: &actions::Order,
        missed: Rejection,
    ) -> Result<Status> {
        // A cloid is all by which its client could cancel the new order, so that inherits it, as a replacement does.
        let cloid = match asked.cloid {
            // An earlier copy may have placed it.
            None => self
                .cloid_of(old, missed)
                .await
                .map_err(|why| if why.is_in_doubt() { why } else { Failure::in_doubt() })?,
            given => given,
        };
        let named = actions::Order { cloid, ..asked.clone() };
        // A gateway of release 0.6.0 knows only the form without it, and would take the other for another request's.
        let (sent, other) =
            if self.account.service.bridge.rules() >= Rules::V7 { (&named, asked) } else { (asked, &named) };
        // Another modify may have passed the cloid on since it was read. An order that repeats it is rejected for that.
        if let OrderName::Cloid(Cloid(label)) = old
            && sent.cloid.is_none_or(|it| it.0 != label)
            && !self.new_cloids.contains(&label)
            && !has_companion(&self.open, label)
            && let Err(failure) = self.signed.other(item, Action::CancelLabelled(Box::new(label))).await
            // Or else the request can no longer run, and its order is only looked up.
            && !failure.is_final()
        {
            return Err(failure);
        }
        let mut forms = self.forms(sent, Ties::default())?;
        if asked.cloid.is_none() && cloid.is_some() {
            forms.extend(self.forms(other, Ties::default())?);
        }
        self.send_as(item, asked, &forms).await
    }

    /// Every copy finds the same, since an order that is gone has its cloid for good.
    async fn cloid_of(&self, old: OrderName, missed: Rejection) -> Result<Option<Cloid>> {
        Ok(match old {
            OrderName::Cloid(cloid) => Some(cloid),
            OrderName::Oid(_) if missed == Rejection::UnknownOrder => None,
            OrderName::Oid(oid) => {
                let key = own_key(oid)?;
                let label = match self.account.link.placed.label_of(key) {
                    Some(label) => label,
                    None => self.account.own_order(key).await?.and_then(|it| it.label),
                };
                label.and_then(|it| Cloid::parse(it.as_str()))
            }
        })
    }
}

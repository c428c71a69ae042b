//! The one form in which the engine sees a new order, whichever action brought it.

use tidewater_types::block::OrderRef;
use tidewater_types::label::Label;
use tidewater_types::orders::{Placement, Predecessor};
use tidewater_types::{Action, Entry, Key, Order, TimeInForce, UnixMillis};

use crate::block::name_of;

/// It borrows from its message, which the block's record and the queues keep as it was sent.
#[derive(Clone, Copy)]
pub struct Incoming<'a> {
    pub name: OrderRef,
    pub terms: &'a Order,
    /// The order that it takes over from.
    pub after: Option<&'a Key>,
    /// Its size includes all that that order has filled.
    pub amends: bool,
    /// It will wait off the book for its trigger.
    pub is_stop: bool,
    /// It has done so, and its trigger has been reached.
    pub has_fired: bool,
    /// It is rejected if it has not run by this time.
    pub deadline: Option<&'a UnixMillis>,
    /// Likewise, and it is removed after this time.
    pub expires: Option<&'a UnixMillis>,
    /// Without one, it has that of the order that it takes over from.
    pub label: Option<&'a Label>,
}

impl<'a> Incoming<'a> {
    /// With nothing but its terms, as a slot of a mass quote is.
    #[inline(always)]
    pub fn plain(name: OrderRef, terms: &'a Order) -> Self {
        Self {
            name,
            terms,
            after: None,
            amends: false,
            is_stop: false,
            has_fired: false,
            deadline: None,
            expires: None,
            label: None,
        }
    }

    /// `None` if the message is not one order.
    #[inline(always)]
    pub fn of(entry: &'a Entry) -> Option<Self> {
        let name = name_of(entry);
        let (Placement { order: terms, after, deadline }, label, expires) = match &entry.action {
            Action::Place(terms) => return Some(Self::plain(name, terms)),
            Action::Replace { old, order } => {
                return Some(Self { after: Some(old), ..Self::plain(name, order) });
            }
            Action::PlaceWith(placement) => (&**placement, None, None),
            Action::PlaceLabelled(it) => (&it.placement, Some(&it.label), None),
            Action::PlaceUntil(it) => (&it.0.placement, it.0.label.as_ref(), Some(&it.0.expires)),
            _ => return None,
        };
        let amends = matches!(after, Some(Predecessor::Amend(_)));
        let after = after.as_ref().map(|(Predecessor::Replace(old) | Predecessor::Amend(old))| old);
        Some(Self { after, amends, deadline: deadline.as_ref(), expires, label, ..Self::plain(name, terms) })
    }

    #[inline(always)]
    pub fn is_post_only(&self) -> bool {
        self.terms.time_in_force == TimeInForce::PostOnly
    }
}

#[inline(always)]
pub fn may_rest(order: &Order) -> bool {
    matches!(order.time_in_force, TimeInForce::GoodTillCancelled | TimeInForce::PostOnly)
}

//! Collects each attached or shadowed gateway's notices during one poll.

use std::collections::BTreeMap;
use std::mem;

use tidewater_types::block::{BlockHeader, OrderRef};
use tidewater_types::detail::Detail;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Notice, ToGateway};
use tidewater_types::{Effect, Fate, GatewayId, Height, Key, NodeId, Rejection, SenderId, UnixMillis};

use super::kept::Kept;

#[derive(Default)]
struct Listener {
    attached: bool,
    shadowed: bool,
    notices: Vec<Notice>,
    duplicates: Vec<(OrderRef, u32)>,
    /// The newest block whose header it was sent.
    announced: Height,
    /// Of its recent messages, whether it was attached or not.
    details: Kept<(OrderRef, Detail)>,
}

#[derive(Default)]
pub struct Notices {
    /// By gateway number.
    gateways: Vec<Listener>,
    waiting: bool,
}

impl Notices {
    pub fn attach(&mut self, gateway: GatewayId, attached: bool) {
        self.listener(gateway).attached = attached;
    }

    pub fn shadow(&mut self, gateway: GatewayId, shadowed: bool) {
        self.listener(gateway).shadowed = shadowed;
    }

    pub fn link_down(&mut self, gateway: GatewayId) {
        let listener = self.listener(gateway);
        (listener.attached, listener.shadowed) = (false, false);
        listener.details.link_down();
    }

    fn listener(&mut self, gateway: GatewayId) -> &mut Listener {
        let place = usize::from(gateway.0);
        self.gateways.resize_with(self.gateways.len().max(place + 1), Listener::default);
        &mut self.gateways[place]
    }

    /// `quiet` says that the entry came by the lane of quiet holders' cancels and exits.
    #[inline]
    pub fn push(&mut self, gateway: GatewayId, notice: Notice, quiet: bool) {
        if let Some(listener) = self.gateways.get_mut(usize::from(gateway.0))
            && (listener.attached || listener.shadowed && (quiet || is_of_a_cancel(&notice)))
        {
            listener.notices.push(notice);
            self.waiting = true;
        }
    }

    pub fn note_duplicates(&mut self, attempts: impl Iterator<Item = (GatewayId, OrderRef, u32)>) {
        for (gateway, message, serial) in attempts {
            let listener = self.listener(gateway);
            if listener.attached || listener.shadowed {
                listener.duplicates.push((message, serial));
                self.waiting = true;
            }
        }
    }

    /// Call it before [`Self::flush`], so that each detail comes ahead of its outcome.
    pub fn explain(
        &mut self,
        time: UnixMillis,
        details: impl Iterator<Item = (GatewayId, OrderRef, Detail)>,
        out: &mut Outbox,
    ) {
        let mut by_gateway = BTreeMap::<_, Vec<_>>::new();
        for (gateway, message, detail) in details {
            let listener = self.listener(gateway);
            // The others are of orders, whose outcomes a shadow is not sent.
            let may_be_shadowed = matches!(detail, Detail::Cost(_) | Detail::PriceRefused { .. });
            if listener.attached || listener.shadowed && may_be_shadowed {
                by_gateway.entry(gateway).or_default().push((message, detail));
            }
            listener.details.push(time, (message.sender, message.key), (message, detail));
        }
        for (gateway, details) in by_gateway {
            out.send(NodeId::Gateway(gateway), ToGateway::Details(details));
        }
    }

    /// Sends the recent details of these keys, to a gateway that asks for outcomes which it has missed.
    pub fn explain_again(&mut self, gateway: GatewayId, keys: &[(SenderId, Key)], out: &mut Outbox) {
        let details = self.listener(gateway).details.answer(keys);
        if !details.is_empty() {
            out.send(NodeId::Gateway(gateway), ToGateway::Details(details));
        }
    }

    pub fn has_announced(&self, gateway: GatewayId, height: Height) -> bool {
        self.gateways.get(usize::from(gateway.0)).is_some_and(|listener| listener.announced == height)
    }

    pub fn is_waiting(&self) -> bool {
        self.waiting
    }

    /// Sends what has gathered. Every attached gateway hears of a sealed block.
    pub fn flush(&mut self, time: UnixMillis, sealed: Option<BlockHeader>, out: &mut Outbox) {
        if !mem::take(&mut self.waiting) && sealed.is_none() {
            return;
        }
        for (number, Listener { attached, notices, duplicates, announced, .. }) in
            self.gateways.iter_mut().enumerate()
        {
            if !duplicates.is_empty() {
                out.send(
                    NodeId::Gateway(GatewayId(number as u16)),
                    ToGateway::Duplicates(mem::take(duplicates)),
                );
            }
            let sealed = sealed.filter(|_| *attached);
            *announced = sealed.map_or(*announced, |header| header.height);
            if sealed.is_some() || !notices.is_empty() {
                // A copy of just the right size, and a buffer that stays in cache.
                let message = ToGateway::Executed { time, notices: notices.clone(), sealed };
                notices.clear();
                out.send(NodeId::Gateway(GatewayId(number as u16)), message);
            }
        }
    }
}

#[inline]
fn is_of_a_cancel(notice: &Notice) -> bool {
    let Fate::Ran { outcome, .. } = notice.fate else { return false };
    matches!(
        outcome.effect,
        Effect::Cancelled { .. } | Effect::Swept { .. } | Effect::Rejected(Rejection::OrderGone)
    )
}

//! Collects each attached or shadowed gateway's notices during one poll.

use std::collections::{BTreeMap, VecDeque};
use std::mem;

use tidewater_types::block::{BlockHeader, OrderRef};
use tidewater_types::detail::Detail;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{ANSWER_TIMEOUT_US, Notice, ToGateway};
use tidewater_types::{Effect, Fate, GatewayId, Height, NodeId, Rejection, UnixMillis};

/// For each gateway: about 6 MB, and several times the takes that can run while it changes executor.
const KEPT_DETAILS: usize = 1 << 16;

#[derive(Clone, Default)]
struct Listener {
    attached: bool,
    shadowed: bool,
    notices: Vec<Notice>,
    /// The newest block whose header it was sent.
    announced: Height,
    /// Of its recent messages, whether it was attached or not.
    details: VecDeque<(OrderRef, Detail)>,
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

    /// Call it before [`Self::flush`], so that each detail comes ahead of its outcome.
    pub fn explain(
        &mut self,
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
            let is_full = listener.details.len() >= KEPT_DETAILS;
            listener.details.pop_front_if(|_| is_full);
            listener.details.push_back((message, detail));
        }
        for (gateway, details) in by_gateway {
            out.send(NodeId::Gateway(gateway), ToGateway::Details(details));
        }
    }

    /// Sends the recent details that are `wanted`, to a gateway that is about to ask for outcomes which it has missed.
    pub fn explain_again(&mut self, gateway: GatewayId, wanted: impl Fn(OrderRef) -> bool, out: &mut Outbox) {
        let details: Vec<_> =
            self.listener(gateway).details.iter().copied().filter(|it| wanted(it.0)).collect();
        if !details.is_empty() {
            out.send(NodeId::Gateway(gateway), ToGateway::Details(details));
        }
    }

    /// Forgets the details of messages whose gateways no longer wait for them.
    fn forget_details(&mut self, time: UnixMillis) {
        let is_over =
            |(message, _): &mut (OrderRef, _)| message.key.deadline() + ANSWER_TIMEOUT_US / 1_000 < time;
        for listener in &mut self.gateways {
            while listener.details.pop_front_if(is_over).is_some() {}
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
        if sealed.is_some() {
            self.forget_details(time);
        }
        for (number, Listener { attached, notices, announced, .. }) in self.gateways.iter_mut().enumerate() {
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

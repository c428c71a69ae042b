//! Tells gateways which of their attempts the engine has refused, and workers which keys are free again.
//!
//! A refusal leaves nothing in the state, so no look-up finds it. Every executor therefore keeps the recent ones, for
//! a gateway that turns to it.

use std::collections::VecDeque;
use std::mem;

use tidewater_types::machine::Outbox;
use tidewater_types::peer::{ANSWER_TIMEOUT_US, Refused, ToGateway, ToWorker};
use tidewater_types::{Class, GatewayId, Key, NodeId, ReplicaId, SenderId, Shard, UnixMillis};

/// For each gateway: about 4 MB, and a second of the refusals of a full one.
const MOST_KEPT: usize = 1 << 16;

#[derive(Default)]
struct Listener {
    is_attached: bool,
    is_shadowed: bool,
    /// With the time of each. The last `untold` of them have not been sent.
    kept: VecDeque<(UnixMillis, Refused)>,
    untold: usize,
}

impl Listener {
    fn tell(&mut self, gateway: GatewayId, out: &mut Outbox) {
        let first = self.kept.len().saturating_sub(mem::take(&mut self.untold));
        if self.is_attached || self.is_shadowed {
            // A trial must be timed like the cancels that it is compared with.
            let is_wanted = |it: &Refused| self.is_attached || it.is_trial() && it.class == Class::Cancel;
            send(gateway, self.kept.range(first..).map(|it| it.1).filter(is_wanted).collect(), out);
        }
    }
}

fn send(gateway: GatewayId, refusals: Vec<Refused>, out: &mut Outbox) {
    if !refusals.is_empty() {
        out.send(NodeId::Gateway(gateway), ToGateway::Refused(refusals));
    }
}

#[derive(Default)]
pub struct Refusals {
    /// By gateway number.
    gateways: Vec<Listener>,
    /// Since the last flush.
    new: Vec<Refused>,
}

impl Refusals {
    fn listener(&mut self, gateway: GatewayId) -> &mut Listener {
        let place = usize::from(gateway.0);
        self.gateways.resize_with(self.gateways.len().max(place + 1), Listener::default);
        &mut self.gateways[place]
    }

    /// A gateway that attaches may have missed any of those that are kept.
    pub fn attach(&mut self, gateway: GatewayId, is_attached: bool, out: &mut Outbox) {
        let listener = self.listener(gateway);
        (listener.is_attached, listener.untold) = (is_attached, listener.kept.len());
        listener.tell(gateway, out);
    }

    pub fn shadow(&mut self, gateway: GatewayId, is_shadowed: bool) {
        self.listener(gateway).is_shadowed = is_shadowed;
    }

    /// Comes before the answer to a probe, or the gateway would think that its worker had lost the copy.
    pub fn tell_again(&mut self, gateway: GatewayId, sender: SenderId, key: Key, out: &mut Outbox) {
        let kept = self.listener(gateway).kept.iter().map(|it| it.1);
        send(gateway, kept.filter(|it| it.sender == sender && it.key == key).collect(), out);
    }

    pub fn extend(&mut self, time: UnixMillis, refusals: impl Iterator<Item = Refused>) {
        for refused in refusals {
            self.new.push(refused);
            let listener = self.listener(refused.gateway);
            listener.kept.push_back((time, refused));
            listener.untold += 1;
        }
    }

    /// Sends what has gathered, also to the workers of `replica`.
    pub fn flush(&mut self, time: UnixMillis, replica: Option<ReplicaId>, shards: u8, out: &mut Outbox) {
        if self.new.is_empty() {
            return;
        }
        let mut by_shard = vec![Vec::new(); shards.into()];
        for refused in self.new.drain(..).filter(|it| !it.is_trial()) {
            by_shard[usize::from(refused.holder.shard(shards).0)].push(refused);
        }
        for (shard, refusals) in (0..shards).zip(by_shard) {
            if let Some(replica) = replica.filter(|_| !refusals.is_empty()) {
                out.send(NodeId::Worker(replica, Shard(shard)), ToWorker::Refused(refusals));
            }
        }
        for (number, listener) in self.gateways.iter_mut().enumerate() {
            listener.tell(GatewayId(number as u16), out);
            let stale = listener.kept.partition_point(|it| it.0 + ANSWER_TIMEOUT_US / 1_000 < time);
            listener.kept.drain(..stale.max(listener.kept.len().saturating_sub(MOST_KEPT)));
        }
    }
}

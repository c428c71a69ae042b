//! Tells gateways which of their attempts the engine has refused, and workers which keys are free again.
//!
//! A refusal leaves nothing in the state, so no look-up finds it. Every executor therefore keeps the recent ones, for
//! a gateway that turns to it.

use std::mem;

use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Refused, ToGateway, ToWorker};
use tidewater_types::{Class, GatewayId, Key, NodeId, ReplicaId, SenderId, Shard, UnixMillis};

use super::kept::Kept;

#[derive(Default)]
struct Listener {
    is_attached: bool,
    is_shadowed: bool,
    kept: Kept<Refused>,
    untold: Vec<Refused>,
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

    pub fn attach(&mut self, gateway: GatewayId, is_attached: bool) {
        self.listener(gateway).is_attached = is_attached;
    }

    pub fn shadow(&mut self, gateway: GatewayId, is_shadowed: bool) {
        self.listener(gateway).is_shadowed = is_shadowed;
    }

    pub fn link_down(&mut self, gateway: GatewayId) {
        let listener = self.listener(gateway);
        (listener.is_attached, listener.is_shadowed) = (false, false);
        listener.kept.link_down();
    }

    /// Comes before the answer to a probe or a look-up, or the gateway would think that its worker had lost the copy.
    pub fn tell_again(&mut self, gateway: GatewayId, keys: &[(SenderId, Key)], out: &mut Outbox) {
        send(gateway, self.listener(gateway).kept.answer(keys), out);
    }

    pub fn extend(&mut self, time: UnixMillis, refusals: impl Iterator<Item = Refused>) {
        for refused in refusals {
            self.new.push(refused);
            let listener = self.listener(refused.gateway);
            listener.kept.push(time, (refused.sender, refused.key), refused);
            // A cancel's refusal is as urgent as its outcome, so the quicker of two executors tells it.
            if listener.is_attached || listener.is_shadowed && refused.class == Class::Cancel {
                listener.untold.push(refused);
            }
        }
    }

    /// Sends what has gathered, also to the workers of `replica`.
    pub fn flush(&mut self, replica: Option<ReplicaId>, shards: u8, out: &mut Outbox) {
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
            send(GatewayId(number as u16), mem::take(&mut listener.untold), out);
        }
    }
}

//! What a message may spend beyond its list price, and the charge for what it has spent.

use std::mem;

use tidewater_shares::Offer;
use tidewater_types::batch::Routed;
use tidewater_types::detail::Detail;
use tidewater_types::peer::Bill;
use tidewater_types::stamp::{Stamp, TICK_MS};
use tidewater_types::venue::Policy;
use tidewater_types::{Class, Entry, GatewayId, SenderId};

use super::claim::Claim;
use crate::Engine;
use crate::access::Access;
use crate::block::name_of;
use crate::clock::Clock;
use crate::shares::FairShares;

/// See [`Claim::arrived`].
#[inline(always)]
pub(super) fn arrival(routed: &Routed) -> Stamp {
    Stamp(routed.stamp.0.wrapping_sub(routed.attempt.map_or(0, |it| it.waited_ms / TICK_MS as u16)))
}

/// `None` for a message that draws on no share.
#[inline]
pub(super) fn offer(
    (access, policy, clock): (&Access, &Policy, &Clock),
    entry: &Entry,
    stamp: Stamp,
) -> Option<Offer> {
    let (class, holder) = (entry.action.class()?, access.senders().holder(entry.sender)?);
    Some(Offer {
        holder,
        sender: entry.sender,
        weight: policy.weight(holder),
        class,
        cost: entry.action.cost(),
        stamp_ms: stamp.time(clock.now()),
        waited_ms: 0,
        is_repeat: false,
        is_heavy: false,
        is_pull: entry.action.is_pull(),
    })
}

/// Loads what the ledger's verdict will read, in stages 0 to 2.
#[inline(always)]
pub(super) fn prefetch_share(
    (shares, access): (&FairShares, &Access),
    sender: SenderId,
    class: Class,
    stage: usize,
) {
    let (ledger, senders) = (&shares.ledger, access.senders());
    match stage {
        _ if !ledger.is_awake() => {}
        0 => senders.table.prefetch_row(sender.0),
        1 if let Some(holder) = senders.holder(sender) => ledger.prefetch_place(holder, class),
        2 if let Some(holder) = senders.holder(sender) => ledger.prefetch_row(holder, class),
        _ => {}
    }
}

impl Engine {
    #[inline]
    pub(crate) fn offer(&self, entry: &Entry, stamp: Stamp) -> Option<Offer> {
        offer((&self.access, self.policy(), &self.clock), entry, stamp)
    }

    #[inline]
    pub(crate) fn room_for(&mut self, take: &Entry, claim: Claim) -> u32 {
        let offer = self.shares.ledger.may_cut().then(|| self.offer(take, claim.arrived)).flatten();
        offer.map_or(u32::MAX, |offer| self.shares.ledger.room(offer))
    }

    /// Call it as a message ends, before its record.
    #[inline(always)]
    pub(super) fn charge(&mut self, entry: &Entry, gateway: GatewayId, arrived: Stamp) {
        if let Some(extra) = self.block.meter.take_extra() {
            self.charge_extra(entry, gateway, arrived, extra);
        }
    }

    #[cold]
    fn charge_extra(&mut self, entry: &Entry, gateway: GatewayId, arrived: Stamp, extra: u32) {
        if mem::take(&mut self.block.meter.is_cut) {
            self.block.explain(name_of(entry), gateway, Detail::CUT);
        }
        let Some(offer @ Offer { holder, sender, class, cost, .. }) = self.offer(entry, arrived) else {
            return;
        };
        self.block.explain(name_of(entry), gateway, Detail::Cost(cost + extra));
        self.shares.ledger.charge(offer, extra);
        if extra > 0 {
            self.block.meter.bill(Bill { holder, sender, class, listed: cost, extra });
        }
    }
}

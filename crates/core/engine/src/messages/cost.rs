//! What a message may spend beyond its list price, and the charge for what it has spent.

use std::mem;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_shares::Offer;
use tidewater_types::batch::Routed;
use tidewater_types::detail::Detail;
use tidewater_types::peer::Bill;
use tidewater_types::stamp::Stamp;
use tidewater_types::venue::Policy;
use tidewater_types::{Class, Entry, GatewayId, SenderId, UnixMillis};

use super::claim::Claim;
use crate::Engine;
use crate::access::Access;
use crate::block::name_of;
use crate::shares::FairShares;

/// A message reached the venue at its stamp, or up to so much earlier.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Arrival {
    stamp: Stamp,
    waited_ms: u16,
}

#[inline(always)]
pub(super) fn arrival(routed: &Routed) -> Arrival {
    Arrival { stamp: routed.stamp, waited_ms: routed.attempt.map_or(0, |it| it.waited_ms) }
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
        0 => senders.prefetch_holder(sender),
        1 if let Some(holder) = senders.holder(sender) => ledger.prefetch_place(holder, class),
        2 if let Some(holder) = senders.holder(sender) => ledger.prefetch_row(holder, class),
        _ => {}
    }
}

#[inline(always)]
pub(super) fn offer_of(
    (access, policy, now): (&Access, &Policy, UnixMillis),
    (sender, stamp): (SenderId, Stamp),
    class: Class,
    cost: u32,
) -> Option<Offer> {
    let holder = access.senders().holder(sender)?;
    Some(Offer {
        holder,
        sender,
        weight: policy.weight(holder),
        class,
        cost,
        stamp_ms: stamp.time(now),
        waited_ms: 0,
        is_repeat: false,
        is_heavy: false,
        is_pull: false,
    })
}

impl Engine {
    /// `None` for a message that draws on no share.
    #[inline]
    pub(crate) fn offer(&self, Entry { sender, action, .. }: &Entry, stamp: Stamp) -> Option<Offer> {
        let venue = (&self.access, self.policy(), self.clock.now());
        let offer = offer_of(venue, (*sender, stamp), action.class()?, action.cost())?;
        Some(Offer { is_pull: action.is_pull(), ..offer })
    }

    #[inline]
    fn offer_since(&self, entry: &Entry, Arrival { stamp, waited_ms }: Arrival) -> Option<Offer> {
        Some(Offer { waited_ms: waited_ms.into(), ..self.offer(entry, stamp)? })
    }

    #[inline]
    pub(crate) fn room_for(&mut self, take: &Entry, claim: Claim) -> u32 {
        let offer = self.shares.ledger.may_cut().then(|| self.offer_since(take, claim.arrived)).flatten();
        offer.map_or(u32::MAX, |offer| self.shares.ledger.room(offer))
    }

    /// Call it as a message ends, before its record.
    #[inline(always)]
    pub(super) fn charge(&mut self, entry: &Entry, gateway: GatewayId, arrived: Arrival) {
        if let Some(extra) = self.block.meter.take_extra() {
            self.charge_extra(entry, gateway, arrived, extra);
        }
    }

    #[cold]
    fn charge_extra(&mut self, entry: &Entry, gateway: GatewayId, arrived: Arrival, extra: u32) {
        let is_cut = mem::take(&mut self.block.meter.is_cut);
        if is_cut {
            self.block.explain(name_of(entry), gateway, Detail::CUT);
            let takes = self.shares.ledger.figures()[Class::Take as usize];
            let per_s =
                takes.level_per_ms.max(takes.floor_per_ms).saturating_mul(1_000) / tidewater_shares::UNIT;
            self.block.meter.cut_level_per_s = Some(per_s.clamp(1, u32::MAX.into()) as u32);
        }
        let Some(offer @ Offer { holder, sender, class, cost, .. }) = self.offer_since(entry, arrived) else {
            return;
        };
        self.block.explain(name_of(entry), gateway, Detail::Cost(cost + extra));
        self.shares.ledger.charge(offer, extra);
        if is_cut {
            self.shares.ledger.note_cut(offer);
        }
        if extra > 0 {
            self.block.meter.bill(Bill { holder, sender, class, listed: cost, extra });
        }
    }
}

//! A stop that waits counts as an order that rests, and its firing as a fill.

use std::io;

use tidewater_types::block::OrderRef;
use tidewater_types::stops::Fired;
use tidewater_types::{Effect, Order, Size};

use super::{Orders, Resting, show};
use crate::findings::Promise;
use crate::records::Evidence;

impl Orders<'_> {
    pub(super) fn stop_placed(
        &mut self,
        name: OrderRef,
        &Order { account, market, size, reduce_only, .. }: &Order,
    ) -> io::Result<()> {
        if !self.authority.ends_after(name.sender, account, self.height, self.position) {
            self.check_authority(name, account);
        }
        self.check_not_cancelled_by_owner(name, account);
        self.resting.insert(
            name,
            Resting {
                account,
                market,
                size: size.0,
                placed: self.position,
                message: name.key,
                is_stop: true,
                is_exit: reduce_only,
            },
        );
        self.by_key.file(name, Evidence::Waited)
    }

    pub(super) fn stop_fired(
        &mut self,
        &Fired { name, order, trigger, effect, waits_again, withheld, .. }: &Fired,
    ) -> io::Result<()> {
        self.check_authority(name, order.account);
        let Some(stop) = self.remove(name)?.filter(|it| it.is_stop) else {
            self.findings.add(Promise::CancelMissed, || {
                format!("block {} fires {}, which no longer waits", self.height, show(name))
            });
            return Ok(());
        };
        let (filled, resting) = if let Effect::Placed { filled, resting, .. } = effect {
            (filled, resting)
        } else {
            (Size(0), Size(0))
        };
        if waits_again {
            let left = order.size.0.saturating_add(withheld.0).saturating_sub(filled.0);
            let size = if trigger.whole_position && filled.0 > 0 { left } else { stop.size.min(left) };
            self.resting.insert(name, Resting { size, ..stop });
        } else if resting.0 > 0 {
            self.resting
                .insert(name, Resting { size: resting.0, placed: self.position, is_stop: false, ..stop });
        }
        Ok(())
    }
}

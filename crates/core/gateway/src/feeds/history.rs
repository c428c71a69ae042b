//! Subscriptions that wait for an old block. Only a few blocks can be fetched at once, so holders take turns.

use std::collections::VecDeque;

use tidewater_policy::turns::Turns;
use tidewater_types::{HolderId, Micros};

use super::{Context, Feeds, SubscriptionId};

/// Subscriptions whose blocks are being fetched.
const AT_ONCE: usize = 4;
/// One whose block does not come gives its turn up after this long.
const TURN_US: Micros = 250_000;
const WOKEN_PER_POLL: usize = 1_024;

#[derive(Default)]
pub struct History {
    pub queued: Turns<(HolderId, bool), SubscriptionId>,
    /// In the order that their turns began, and when.
    served: VecDeque<(SubscriptionId, Micros)>,
}

impl History {
    pub fn take_all(&mut self) -> Vec<SubscriptionId> {
        let served = self.served.drain(..).map(|(id, _)| id);
        served.chain(std::iter::from_fn(|| self.queued.pop())).collect()
    }
}

impl Feeds {
    /// Says whether work is left for another turn.
    pub(super) fn serve_history(&mut self, cx: &mut Context) -> bool {
        let (now_us, mut earlier) = (cx.now.mono_us, std::mem::take(&mut self.history.served));
        for _ in 0..WOKEN_PER_POLL {
            let has_room = self.history.served.len() < AT_ONCE;
            let newcomer = || Some((has_room.then(|| self.history.queued.pop())??, now_us));
            let Some((id, since_us)) = earlier.pop_front().or_else(newcomer) else { return false };
            let Some(subscription) = self.subscriptions.get(&id) else { continue };
            let (height, topic, blocks) =
                (subscription.next, subscription.interest.topic, &mut self.supply.blocks);
            if blocks.get(height, topic).is_some() || blocks.is_too_old(height) {
                self.ready.push_back((id, height));
            } else if now_us >= since_us + TURN_US {
                self.history.queued.extend(subscription.interest.identity().party(), [id]);
            } else {
                blocks.want(now_us, height, topic);
                self.history.served.push_back((id, since_us));
            }
        }
        true
    }
}

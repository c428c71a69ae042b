//! Subscriptions that wait for an old block. Only a few blocks can be fetched at once, so holders take turns to ask.

use tidewater_policy::turns::Turns;
use tidewater_types::query::QueryError;
use tidewater_types::{HolderId, Micros};

use super::{Context, Feeds, SubscriptionId};

/// Subscriptions of one holder whose blocks are on their way, and those of all. Half of those are for holders with none.
const AT_ONCE_EACH: usize = 4;
const AT_ONCE: usize = 128;
const TURNS_PER_POLL: usize = 1_024;
/// So many turns that bring nothing end a poll.
const MOST_IDLE_TURNS: usize = 16;
/// One that has waited this long for a block ends when a fetch of that fails.
const PATIENCE_US: Micros = 2_000_000;
/// After this long it ends in any case, as behind others of its holder whose blocks do not come.
const LONGEST_WAIT_US: Micros = 10_000_000;

#[derive(Clone, Copy)]
struct Waiter {
    id: SubscriptionId,
    party: (HolderId, bool),
    since_us: Micros,
}

#[derive(Default)]
pub struct History {
    queued: Turns<(HolderId, bool), Waiter>,
    /// Those whose blocks are on their way.
    served: Vec<Waiter>,
}

impl History {
    pub fn push(&mut self, now_us: Micros, party: (HolderId, bool), id: SubscriptionId) {
        self.queued.extend(party, [Waiter { id, party, since_us: now_us }]);
    }

    pub fn take_all(&mut self) -> Vec<SubscriptionId> {
        self.served.drain(..).chain(std::iter::from_fn(|| self.queued.pop())).map(|it| it.id).collect()
    }

    fn has_room_for(&self, waiter: Waiter) -> bool {
        let most = if self.served.len() < AT_ONCE / 2 { AT_ONCE_EACH } else { 1 };
        self.served.len() < AT_ONCE && self.served.iter().filter(|it| it.party == waiter.party).count() < most
    }
}

impl Feeds {
    /// Says whether work is left for another turn.
    pub(super) fn serve_history(&mut self, cx: &mut Context) -> bool {
        for waiter in std::mem::take(&mut self.history.served) {
            match self.subscriptions.get(&waiter.id) {
                Some(it) if self.supply.blocks.is_fetching(it.next, it.interest.topic) => {
                    self.history.served.push(waiter)
                }
                _ => _ = self.take_turn(waiter, true, cx),
            }
        }
        let mut idle_turns = 0;
        for _ in 0..TURNS_PER_POLL {
            let Some(waiter) = self.history.queued.pop() else { return false };
            idle_turns += usize::from(!self.take_turn(waiter, self.history.has_room_for(waiter), cx));
            if idle_turns == MOST_IDLE_TURNS {
                return false;
            }
        }
        true
    }

    /// Says whether it has left the queue.
    fn take_turn(
        &mut self,
        waiter @ Waiter { id, party, since_us }: Waiter,
        may_ask: bool,
        cx: &mut Context,
    ) -> bool {
        let Some(subscription) = self.subscriptions.get(&id) else { return true };
        let (height, topic) = (subscription.next, subscription.interest.topic);
        let (now_us, blocks) = (cx.now.mono_us, &mut self.supply.blocks);
        if blocks.get(height, topic).is_some() || blocks.is_too_old(height) {
            self.ready.push_back((id, height));
            return true;
        }
        if now_us >= since_us + if blocks.has_failed(height, topic) { PATIENCE_US } else { LONGEST_WAIT_US } {
            self.end(id, QueryError::Unavailable, cx);
            return true;
        }
        if may_ask {
            blocks.want_for(now_us, height, topic, Some(party));
        }
        let is_served = may_ask && blocks.is_coming(height, topic);
        if is_served {
            self.history.served.push(waiter)
        } else {
            self.history.queued.extend(party, [waiter])
        }
        is_served
    }
}

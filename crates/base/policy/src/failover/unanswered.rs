//! What a client has sent to one of its gateways, until it is answered or has gone to the other too. A client keeps one for
//! each [`Line`], and swaps them when its gateways change places.

use std::collections::VecDeque;

use tidewater_types::{Action, Class, Micros};

use super::pair::{Advice, Line, Pair};

#[derive(Debug)]
struct Sent<T> {
    serial: u64,
    at_us: Micros,
    message: T,
}

#[derive(Debug)]
pub struct Unanswered<T> {
    /// Orders, and then cancels, each oldest first. None is due a copy before an older one of its kind is.
    kinds: [VecDeque<Sent<T>>; 2],
    serial: u64,
}

impl<T> Default for Unanswered<T> {
    fn default() -> Self {
        Self { kinds: Default::default(), serial: 0 }
    }
}

impl<T> Unanswered<T> {
    /// Says whether [`Self::next_copy`] may now be due sooner than it last said: at [`Pair::review_at_us`].
    #[inline]
    pub fn push(&mut self, at_us: Micros, is_cancel: bool, message: T) -> bool {
        self.serial += 1;
        let kind = &mut self.kinds[usize::from(is_cancel)];
        kind.push_back(Sent { serial: self.serial, at_us, message });
        kind.len() == 1
    }

    /// The next message to send to the other gateway than `line`'s too, or else when to ask again. Ask also after each pong, and
    /// call [`Pair::poll`] afterwards.
    pub fn next_copy(
        &mut self,
        pair: &mut Pair,
        line: Line,
        now_us: Micros,
        mut is_awaited: impl FnMut(&T) -> bool,
    ) -> Result<T, Micros> {
        for kind in &mut self.kinds {
            while kind.pop_front_if(|sent| !is_awaited(&sent.message)).is_some() {}
        }
        let (older, mut due_us) = (self.older_kind(), Micros::MAX);
        for kind in [older, 1 - older] {
            match self.kinds[kind].front().map(|sent| pair.review(now_us, line, sent.at_us, kind == 1)) {
                Some(Advice::Copy) => return Ok(self.kinds[kind].pop_front().expect("just seen").message),
                Some(Advice::Wait(until_us)) => due_us = due_us.min(until_us),
                None => {}
            }
        }
        Err(due_us)
    }

    /// Everything, in the order in which it was sent, for when its gateway is gone.
    pub fn drain(&mut self) -> impl Iterator<Item = T> {
        std::iter::from_fn(|| Some(self.kinds[self.older_kind()].pop_front()?.message))
    }

    fn older_kind(&self) -> usize {
        let [order, cancel] = self.kinds.each_ref().map(|kind| kind.front().map_or(u64::MAX, |it| it.serial));
        usize::from(cancel < order)
    }
}

/// Whether a wait alone is reason to send this a second way. Exits count as cancels.
#[inline]
pub fn is_cancel(action: &Action) -> bool {
    matches!(action.class(), Some(Class::Cancel | Class::Exit))
}

//! One copy, as admission sees it.

use tidewater_types::{Action, Class, Entry, HolderId, SenderId};

#[derive(Clone, Copy)]
pub struct Offer {
    pub holder: HolderId,
    pub sender: SenderId,
    pub class: Class,
    /// Its list price.
    pub cost: u32,
    /// It is what the venue has left of a throttled mass quote. It keeps that one's class here, and is no further demand.
    pub is_pull: bool,
    /// How long the venue may have kept it waiting. Copies that come together after that were not sent so.
    pub waited_us: u32,
    /// The gateway has given it to a worker before, which may have counted it. Its holder sent it only once.
    pub is_repeat: bool,
    /// It sets a dead man's switch, which a client does every few seconds.
    pub is_switch: bool,
}

impl Offer {
    #[inline]
    pub fn new(holder: HolderId, sender: SenderId, class: Class, cost: u32) -> Self {
        Self { holder, sender, class, cost, is_pull: false, waited_us: 0, is_repeat: false, is_switch: false }
    }

    /// Whether it comes from the holder's own key.
    #[inline]
    pub(crate) fn is_owners(&self) -> bool {
        self.sender.0 == self.holder.0
    }

    #[inline]
    pub fn of(holder: HolderId, entry: &Entry, class: Class) -> Self {
        let is_pull = entry.action.is_pull();
        let class = if is_pull { Class::Make } else { class };
        let is_switch = matches!(entry.action, Action::DeadMan { .. } | Action::ClientDeadMan(_));
        Self { is_pull, is_switch, ..Self::new(holder, entry.sender, class, entry.action.cost()) }
    }
}

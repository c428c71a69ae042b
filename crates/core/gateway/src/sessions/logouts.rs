//! How far a gateway's logins have been held to the venue's logouts.
//!
//! Executors announce each logout, but may fail first. The gateway then asks the next for those that it has missed, at
//! a cost that does not depend on how many senders are logged in.

use std::mem;

use tidewater_types::admin::Logout;

#[derive(Default)]
pub struct Logouts {
    /// No logout with a lower number has a connection left to close. `None` until the first login.
    next: Option<u32>,
    /// Where the answer to the last question ends, if it fills its page.
    page_end: u32,
    may_lack_some: bool,
}

impl Logouts {
    /// An executor that is behind may vouch for a key whose logout another has announced already.
    pub fn note_login(&mut self, next_logout: u32) {
        self.next = Some(self.next.map_or(next_logout, |next| next.min(next_logout)));
    }

    /// Says whether the logout may have a connection to close.
    pub fn hear(&mut self, number: u32) -> bool {
        let Some(next) = self.next.as_mut().filter(|next| number >= **next) else { return false };
        self.may_lack_some |= number > *next || number + 1 == self.page_end;
        *next += u32::from(number == *next);
        true
    }

    pub fn executor_changed(&mut self) {
        self.may_lack_some = true;
    }

    /// The number from which to ask the executor in use, if it is time to.
    pub fn take_question(&mut self) -> Option<u32> {
        let first = mem::take(&mut self.may_lack_some).then_some(self.next)??;
        self.page_end = first + Logout::PAGE as u32;
        Some(first)
    }
}

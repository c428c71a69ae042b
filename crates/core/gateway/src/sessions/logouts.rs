//! How far a gateway's logins have been held to the venue's logouts.
//!
//! Executors announce each logout, but may fail first. The gateway then asks the next for those that it has missed, at
//! a cost that does not depend on how many senders are logged in. An executor that has none to tell says nothing, so the
//! question is followed by one about a key that is nobody's, whose answer marks the end of the first.

use std::mem;

use tidewater_types::PublicKey;
use tidewater_types::admin::Logout;

#[derive(Default)]
pub struct Logouts {
    /// No logout with a lower number has a connection left to close. `None` until the first login.
    next: Option<u32>,
    /// Where the answer to the last question ends, if it fills its page.
    page_end: u32,
    may_lack_some: bool,
    questions: u64,
    /// Until it is answered: the number from which the executor in use is asked, and the key that marks the end.
    pub question: Option<(u32, PublicKey)>,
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

    /// Says whether it is time for a new question.
    pub fn begin_question(&mut self) -> bool {
        let Some(first) = mem::take(&mut self.may_lack_some).then_some(self.next).flatten() else {
            return false;
        };
        (self.page_end, self.questions) = (first + Logout::PAGE as u32, self.questions + 1);
        let mut mark = [0; 32];
        mark[..8].copy_from_slice(&self.questions.to_le_bytes());
        self.question = Some((first, PublicKey(mark)));
        true
    }

    pub fn identified(&mut self, key: PublicKey) {
        self.question.take_if(|(_, mark)| *mark == key);
    }

    /// Whether every logout in the blocks that the executor in use has reported has been heard.
    pub fn are_all_heard(&self) -> bool {
        !self.may_lack_some && self.question.is_none()
    }
}

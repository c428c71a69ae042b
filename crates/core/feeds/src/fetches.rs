//! Blocks that are asked for one by one. Those who follow the present have room of their own. Each party that reads the
//! past may take half of what the others leave, so blocks that do not come hold up only those who wait for them.

use std::collections::BTreeMap;

use tidewater_types::{Height, HolderId, Micros};

pub const RETRY_US: Micros = 20_000;
const FOR_THE_PRESENT: usize = 16;
const FOR_THE_PAST: usize = 32;
/// Beyond that a party gets one, up to this many in all.
const MOST_FOR_THE_PAST: usize = 96;

/// See [`Identity::party`](tidewater_types::venue::Identity::party).
pub type Party = (HolderId, bool);

struct Fetch {
    party: Option<Party>,
    /// One that has failed keeps its place until then.
    retry_us: Option<Micros>,
}

#[derive(Default)]
pub(crate) struct Fetches {
    heights: BTreeMap<Height, Fetch>,
    /// Nothing is asked for before this time.
    pub rest_until_us: Micros,
}

impl Fetches {
    /// `party` is `None` for the present. Says whether to ask for the block now.
    pub fn begin(&mut self, now_us: Micros, height: Height, party: Option<Party>) -> bool {
        let may_begin =
            now_us >= self.rest_until_us && !self.heights.contains_key(&height) && self.has_room_for(party);
        self.heights.extend(may_begin.then_some((height, Fetch { party, retry_us: None })));
        may_begin
    }

    fn has_room_for(&self, party: Option<Party>) -> bool {
        let own = self.heights.values().filter(|it| it.party == party).count();
        let past = || self.heights.values().filter(|it| it.party.is_some()).count();
        match party {
            None => own < FOR_THE_PRESENT,
            Some(_) if own == 0 => past() < MOST_FOR_THE_PAST,
            Some(_) => own + past() < FOR_THE_PAST,
        }
    }

    pub fn is_under_way(&self, height: Height) -> bool {
        self.heights.get(&height).is_some_and(|it| it.retry_us.is_none())
    }

    pub fn has_failed(&self, height: Height) -> bool {
        self.heights.get(&height).is_some_and(|it| it.retry_us.is_some())
    }

    pub fn end(&mut self, now_us: Micros, height: Height, has_failed: bool) {
        let failed = self.heights.remove(&height).filter(|_| has_failed);
        self.heights.extend(failed.map(|it| (height, Fetch { retry_us: Some(now_us + RETRY_US), ..it })));
    }

    pub fn poll(&mut self, now_us: Micros) {
        self.heights.retain(|_, it| it.retry_us.is_none_or(|retry_us| now_us < retry_us));
    }
}

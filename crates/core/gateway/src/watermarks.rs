//! Watermarks: "all that reached me before I published this block has been sent". The seal of the block two
//! higher waits for them, which is what keeps the three-block promise.

use std::collections::VecDeque;

use tidewater_types::{Height, Micros};

use crate::ConnectionId;

/// A client that has not heard of a block yet counts from the one before. This is the time allowed for
/// the news to reach it, and for what it sent just before to reach the gateway. Where the pace is long,
/// machines are slow and look at their sockets seldom, so it is at least a pace and a half.
const IN_TRANSIT_US: Micros = 3_000;
/// How long a watermark waits for a gateway that cannot keep up even with its quiet clients: once to write to them, and once to read.
const QUIET_US: Micros = 20_000;
/// How much longer a watermark waits for the unread input of a burst that is being admitted. It is less than
/// any worker's patience.
const UNREAD_US: Micros = 50_000;
/// A gateway that is this far behind with its input is as slow to write, and its clients are busy too. The time in
/// transit is then this, until it has kept up for a while.
const BEHIND_US: Micros = 10_000;
const BEHIND_TRANSIT_US: Micros = 25_000;
const KEPT_UP_US: Micros = 500_000;
/// The time in transit while clients come back to a gateway that has just started. Each sends all that
/// it has saved up, and is slow to read meanwhile. It is less than a worker's patience.
const RETURNING_US: Micros = 40_000;
/// Clients are coming back for this long after a login, if that is this soon after the first, and
/// there has been a crowd of them.
const AFTER_LOGIN_US: Micros = 300_000;
const RETURN_US: Micros = 5_000_000;
const CROWD: usize = 32;

/// Up to when all that clients had sent has been handed over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadThrough {
    pub quiet_us: Micros,
    /// For connections with many copies that are all being admitted.
    pub busy_us: Micros,
}

impl ReadThrough {
    pub fn all(at_us: Micros) -> Self {
        Self { quiet_us: at_us, busy_us: at_us }
    }
}

#[derive(Default)]
pub struct Watermarks {
    transit_us: Micros,
    released: Height,
    /// The newest block, until its header is at hand for the clients that follow headers.
    headless: Option<Height>,
    /// The blocks that clients have not been sent word of yet, and since when that has waited to be written.
    unannounced: VecDeque<(Height, Micros)>,
    /// Announced blocks, and when each may be marked.
    waiting: VecDeque<(Height, Micros)>,
    read: Option<ReadThrough>,
    /// Mints whose proofs are being checked: each one's name, the block that it came at, and until when it is waited for.
    mints: VecDeque<((ConnectionId, u32), Height, Micros)>,
    logins: usize,
    first_login_us: Option<Micros>,
    returning_until_us: Micros,
    behind_until_us: Micros,
}

impl Watermarks {
    pub fn new(pace_us: Micros) -> Self {
        Self { transit_us: IN_TRANSIT_US.max(pace_us * 3 / 2), ..Self::default() }
    }

    /// The driver looked at every connection at `looked_us`.
    pub fn input_read(&mut self, looked_us: Micros, read: ReadThrough) {
        let quiet_us = read.quiet_us.clamp(looked_us.saturating_sub(QUIET_US), looked_us);
        self.read = Some(ReadThrough { quiet_us, ..read });
    }

    pub fn logged_in(&mut self, now_us: Micros, senders: usize) {
        self.logins = self.logins.saturating_add(senders);
        if now_us < *self.first_login_us.get_or_insert(now_us) + RETURN_US && self.logins >= CROWD {
            self.returning_until_us = now_us + AFTER_LOGIN_US;
        }
    }

    /// No watermark passes `arrived` until this mint has been checked, for as long as one waits for unread input.
    pub fn await_mint(&mut self, now_us: Micros, arrived: Height, name: (ConnectionId, u32)) {
        self.mints.push_back((name, arrived, now_us + UNREAD_US));
    }

    pub fn mint_checked(&mut self, name: (ConnectionId, u32)) {
        if let Some(at) = self.mints.iter().position(|&(awaited, ..)| awaited == name) {
            self.mints.remove(at);
        }
    }

    /// A mint whose connection has closed may never be checked, and will not be sent.
    pub fn forget_mints(&mut self, mut is_closed: impl FnMut(ConnectionId) -> bool) {
        self.mints.retain(|&((connection, _), ..)| !is_closed(connection));
    }

    pub fn published(&mut self, now_us: Micros, height: Height) {
        self.unannounced.extend(self.headless.replace(height).map(|before| (before, now_us)));
    }

    /// Clients count from the newest header that they have, and after a change of executor that may have to be
    /// fetched. Its watermark waits for that, until the next block at most.
    pub fn await_header(&mut self, now_us: Micros, is_owed: impl FnOnce(Height) -> bool) {
        self.unannounced.extend(self.headless.take_if(|height| !is_owed(*height)).map(|it| (it, now_us)));
    }

    /// Short replies from before `unwritten_us` have gone out, so what was published before then is on its way to the clients.
    pub fn announced(&mut self, now_us: Micros, unwritten_us: Micros) {
        let transit_us = self.transit_us.max(if now_us < self.returning_until_us { RETURNING_US } else { 0 });
        let transit_us = transit_us.max(if now_us < self.behind_until_us { BEHIND_TRANSIT_US } else { 0 });
        let has_left = |&mut (_, since_us): &mut (Height, Micros)| {
            since_us < unwritten_us || now_us >= since_us + QUIET_US
        };
        while let Some((height, _)) = self.unannounced.pop_front_if(has_left) {
            self.waiting.push_back((height, now_us + transit_us));
        }
    }

    /// The watermark to send after the copies of this turn.
    pub fn release(&mut self, now_us: Micros) -> Height {
        if self.read.is_none() {
            self.announced(now_us, Micros::MAX);
        }
        let ReadThrough { quiet_us, busy_us } = self.read.unwrap_or(ReadThrough::all(now_us));
        if now_us > quiet_us + BEHIND_US {
            self.behind_until_us = now_us + KEPT_UP_US;
        }
        let through_us = quiet_us.min(busy_us.max(quiet_us.saturating_sub(UNREAD_US)));
        while let Some((height, _)) = self.waiting.pop_front_if(|&mut (_, due_us)| due_us <= through_us) {
            self.released = height;
        }
        while self.mints.pop_front_if(|&mut (.., until_us)| until_us <= now_us).is_some() {}
        self.mints.front().map_or(self.released, |&(_, arrived, _)| arrived.min(self.released))
    }

    pub fn due_us(&self) -> Option<Micros> {
        let is_unread = |at_us| self.read.is_some_and(|it| it.busy_us < at_us && at_us <= it.quiet_us);
        self.waiting.front().map(|&(_, at_us)| at_us + if is_unread(at_us) { UNREAD_US } else { 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_that_has_been_behind_allows_its_clients_longer_to_hear_of_a_block() {
        let mut watermarks = Watermarks::new(1_000);
        let mut wait_us = |now_us, behind_us| {
            watermarks.input_read(now_us, ReadThrough::all(now_us - behind_us));
            watermarks.release(now_us);
            watermarks.published(now_us, Height(now_us));
            watermarks.await_header(now_us, |_| false);
            watermarks.announced(now_us, Micros::MAX);
            watermarks.due_us().unwrap() - now_us
        };
        assert_eq!(wait_us(100_000, 5_000), IN_TRANSIT_US);
        assert_eq!(wait_us(200_000, 15_000), BEHIND_TRANSIT_US);
        assert_eq!(wait_us(300_000, 0), BEHIND_TRANSIT_US);
        assert_eq!(wait_us(800_000, 0), IN_TRANSIT_US);
    }

    /// When the watermark of a block that is published at 100 ms is released, if replies, quiet input and busy input always wait so long.
    fn released_after_ms([write_us, quiet_us, busy_us]: [Micros; 3]) -> Micros {
        let mut watermarks = Watermarks::new(1_000);
        watermarks.published(100_000, Height(1));
        watermarks.await_header(100_000, |_| false);
        let is_released = |ms: &Micros| {
            let now_us = 100_000 + 1_000 * ms;
            watermarks
                .input_read(now_us, ReadThrough { quiet_us: now_us - quiet_us, busy_us: now_us - busy_us });
            let released = watermarks.release(now_us);
            watermarks.announced(now_us, now_us - write_us + 1);
            released == Height(1)
        };
        (0..).find(is_released).unwrap()
    }

    #[test]
    fn queues_that_are_never_empty_hold_a_watermark_only_for_as_long_as_they_take_to_pass() {
        assert_eq!(released_after_ms([0, 0, 0]), 3);
        assert_eq!(released_after_ms([2_000, 1_000, 0]), 2 + 3 + 1);
        assert_eq!(released_after_ms([2_000, 1_000, 4_000]), 2 + 3 + 4);
    }

    #[test]
    fn no_queue_holds_a_watermark_beyond_its_limit() {
        assert_eq!(released_after_ms([90_000, 0, 0]), 20 + 3);
        assert_eq!(released_after_ms([0, 90_000, 0]), 25 + 20);
        assert_eq!(released_after_ms([0, 0, 90_000]), 3 + 50);
    }

    #[test]
    fn a_watermark_waits_for_a_header_that_clients_are_owed_but_not_beyond_the_next_block() {
        let mut watermarks = Watermarks::new(1_000);
        let mut turn = |now_us, published: Option<u64>, is_owed| {
            published.inspect(|&height| watermarks.published(now_us, Height(height)));
            watermarks.await_header(now_us, |_| is_owed);
            watermarks.release(now_us);
            watermarks.release(now_us + IN_TRANSIT_US).0
        };
        assert_eq!(turn(0, Some(1), false), 1);
        assert_eq!(turn(10_000, Some(2), true), 1);
        assert_eq!(turn(20_000, None, false), 2);
        assert_eq!(turn(30_000, Some(3), true), 2);
        assert_eq!(turn(40_000, Some(4), true), 3);
    }
}

//! Logs logins with their addresses. The rate is bounded, and another thread writes, so that neither a flood nor
//! a blocked log can hold a gateway up.

use std::net::SocketAddr;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use tidewater_types::client::Reply;
use tidewater_types::{PublicKey, SenderId};

const LINES_PER_S: usize = 50;

struct Line {
    address: Option<SocketAddr>,
    public_key: PublicKey,
    result: Result<SenderId, String>,
    /// How many of its kind were left out just before it.
    skipped: u64,
}

#[derive(Default)]
struct Budget {
    since: Option<Instant>,
    used: usize,
    skipped: u64,
}

impl Budget {
    /// If there is room for a line, how many were skipped since the last.
    fn take(&mut self, now: Instant) -> Option<u64> {
        if self.since.is_none_or(|since| now >= since + Duration::from_secs(1)) {
            (self.since, self.used) = (Some(now), 0);
        }
        if self.used == LINES_PER_S {
            self.skipped += 1;
            return None;
        }
        self.used += 1;
        Some(std::mem::take(&mut self.skipped))
    }
}

/// For failures, traders and the venue's own roles, so that none can crowd out another.
static BUDGETS: LazyLock<[Mutex<Budget>; 3]> = LazyLock::new(Default::default);

static LINES: LazyLock<SyncSender<Line>> = LazyLock::new(|| {
    let (lines, waiting) = sync_channel(BUDGETS.len() * LINES_PER_S);
    std::thread::Builder::new().name("logins".into()).spawn(|| waiting.into_iter().for_each(write)).ok();
    lines
});

fn write(Line { address, public_key, result, skipped }: Line) {
    let (address, public_key) = (address.map(|it| it.to_string()), hex::encode(public_key.0));
    match result {
        Ok(sender) => tracing::info!(address, public_key, sender = sender.0, skipped, "login"),
        Err(reason) => tracing::warn!(address, public_key, reason, skipped, "failed login"),
    }
}

/// `address` is called only if a line is written.
pub fn note(
    public_key: PublicKey,
    result: Result<SenderId, &str>,
    address: impl FnOnce() -> Option<SocketAddr>,
) {
    let kind = result.map_or(0, |sender| 1 + usize::from(sender.is_privileged()));
    let room = BUDGETS[kind].lock().expect("no holder of this lock panics").take(Instant::now());
    if let Some(skipped) = room {
        LINES
            .try_send(Line { address: address(), public_key, result: result.map_err(str::to_owned), skipped })
            .ok();
    }
}

/// Does nothing unless `reply` ends a login.
#[inline]
pub fn note_reply(reply: &Reply, address: impl FnOnce() -> Option<SocketAddr>) {
    match reply {
        Reply::LoggedIn { public_key, identity } => note(*public_key, Ok(identity.sender), address),
        Reply::LoginFailed { public_key, reason } => note(*public_key, Err(reason), address),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_cut_down_and_counted() {
        let (mut budget, start) = (Budget::default(), Instant::now());
        assert_eq!((0..1_000).filter_map(|_| budget.take(start)).count(), LINES_PER_S);
        assert_eq!(budget.take(start + Duration::from_secs(1)), Some(950));
    }
}

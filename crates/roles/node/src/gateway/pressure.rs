//! Notices that a gateway has more clients than its machine can serve, by how long a quiet one waits for
//! its socket to be read and written. Newcomers are slowed first. If that is not enough, some must go:
//! otherwise every client's wait grows without limit.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tidewater_types::Micros;

const BEHIND_US: Micros = 50_000;
const SWAMPED_US: Micros = 500_000;
/// It must be swamped for this long and this many turns, which neither a burst nor a pause lasts.
const LASTING_US: Micros = 1_000_000;
const LASTING_TURNS: u32 = 3;

/// Tells other threads how long a quiet client waits, while the gateway is behind. Otherwise it says 0.
#[derive(Clone, Default)]
pub struct Behind(Arc<AtomicU64>);

impl Behind {
    pub fn wait_us(&self) -> Micros {
        self.0.load(Relaxed)
    }
}

#[derive(Default)]
pub struct Pressure {
    pub behind: Behind,
    noted_us: Option<Micros>,
    swamped: Option<Spell>,
}

struct Spell {
    since_us: Micros,
    first_wait_us: Micros,
    turns: u32,
}

impl Pressure {
    /// Takes the wait in the queues that a turn left, and says whether clients must be sent away now.
    pub fn note(&mut self, now_us: Micros, queued_us: Micros) -> bool {
        // Input also waits for the next turn, however short the queues are.
        let wait_us = queued_us + (now_us - self.noted_us.replace(now_us).unwrap_or(now_us));
        self.behind.0.store(if wait_us > BEHIND_US { wait_us } else { 0 }, Relaxed);
        // With nothing queued, it is not the clients that make the turns long.
        if queued_us == 0 || wait_us <= SWAMPED_US {
            self.swamped = None;
            return false;
        }
        let spell = self.swamped.get_or_insert(Spell { since_us: now_us, first_wait_us: wait_us, turns: 0 });
        spell.turns += 1;
        let ended =
            self.swamped.take_if(|it| it.turns >= LASTING_TURNS && now_us >= it.since_us + LASTING_US);
        // A wait that is falling needs no more help.
        ended.is_some_and(|spell| wait_us > spell.first_wait_us / 8 * 7)
    }
}

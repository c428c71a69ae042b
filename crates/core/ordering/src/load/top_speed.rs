//! The fastest that an executor has lately been seen to run.
//!
//! Seen from its primary, an executor is busy from a commit until its report. Wake-ups, seals and batches that have yet
//! to arrive only ever add to that time, so the best of many spells says the most about what it could do.

use tidewater_types::Micros;

use super::faded;

/// A long spell is timed in parts of at least this length, since a report that is read late shortens the next part.
const PART_US: Micros = 6_000;

struct Spell {
    began_us: Micros,
    bytes_before: u64,
    /// It is a later part of a long one.
    is_sequel: bool,
}

#[derive(Default)]
pub struct TopSpeed {
    spell: Option<Spell>,
    total_bytes: u64,
    bytes_per_us: f64,
    seen_us: Micros,
}

impl TopSpeed {
    /// The executor has run `total_bytes` of batches so far.
    pub fn note(&mut self, now_us: Micros, total_bytes: u64, is_busy: bool) {
        let has_moved = std::mem::replace(&mut self.total_bytes, total_bytes) != total_bytes;
        let is_long = |spell: &Spell| now_us >= spell.began_us + PART_US;
        let ended = self.spell.take_if(|spell| !is_busy || has_moved && is_long(spell));
        if let Some(spell) = ended.as_ref().filter(|spell| !spell.is_sequel || is_long(spell)) {
            let bytes = total_bytes.saturating_sub(spell.bytes_before);
            let seen = bytes as f64 / (now_us - spell.began_us).max(1) as f64;
            (self.bytes_per_us, self.seen_us) = (self.bytes_per_us(now_us).max(seen), now_us);
        }
        if is_busy && self.spell.is_none() {
            self.spell =
                Some(Spell { began_us: now_us, bytes_before: total_bytes, is_sequel: ended.is_some() });
        }
    }

    pub fn bytes_per_us(&self, now_us: Micros) -> f64 {
        faded(self.bytes_per_us, now_us - self.seen_us)
    }
}

//! Finds out whose delay the links show, by sending no heavy batch for a moment. Only this worker's own queue then shortens.

use tidewater_types::Micros;

use crate::heavy_queue::Links;

/// The delay is this worker's own once it has fallen to this part.
const FALLEN_PART: f64 = 0.75;
/// TCP smooths its round trips, so it takes about so many packets to show that.
const TELLING_PACKETS: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    NotYet,
    /// The urgent connections were too quiet to tell. So batches go again, and the first of them will.
    NotWithoutBatches,
    Own,
    /// So much has outlasted it.
    Lasting(Micros),
}

#[derive(Clone, Copy)]
pub struct Pause {
    /// When the last batch left.
    pub began_us: Micros,
    /// The longest delay that all urgent connections have shown since, and all bulk ones.
    longest_us: [Micros; 2],
    urgent_packets: u32,
}

fn urgent_packets(links: &Links) -> u32 {
    links.iter().flatten().fold(0, |sum, [urgent, _]| sum.wrapping_add(urgent.sent_packets))
}

impl Pause {
    pub fn new(began_us: Micros, links: &Links) -> Self {
        Self { began_us, longest_us: [0; 2], urgent_packets: urgent_packets(links) }
    }

    /// A queue is gone once the last batch has had its delay, and acknowledgements have shown that `round_us` later.
    pub fn watch(&mut self, now_us: Micros, links: &Links, round_us: Micros) -> Finding {
        for (channel, longest_us) in self.longest_us.iter_mut().enumerate() {
            let delay_us = links.iter().flatten().map(|link| link[channel].delay_us).min().unwrap_or(0);
            *longest_us = delay_us.max(*longest_us);
            if (delay_us as f64) < FALLEN_PART * *longest_us as f64 {
                return Finding::Own;
            }
        }
        let sent_packets = urgent_packets(links).wrapping_sub(self.urgent_packets);
        let has_told = sent_packets >= TELLING_PACKETS * links.iter().flatten().count() as u32;
        match (now_us - self.began_us) / (self.longest_us[0].max(self.longest_us[1]) + round_us) {
            0 => Finding::NotYet,
            1 if !has_told => Finding::NotWithoutBatches,
            _ => Finding::Lasting(self.longest_us[usize::from(!has_told)]),
        }
    }
}

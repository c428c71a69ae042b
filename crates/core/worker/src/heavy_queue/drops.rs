//! Tells the packets that a full link drops from those that are lost at random, by how many more they are than usual.

use std::collections::VecDeque;

use tidewater_types::{Micros, REPLICAS};

use super::Links;

/// Links are dropping once they lose this many times their usual share of packets, and the next share besides.
const USUAL_TIMES: f64 = 2.0;
const DROPPED_SHARE: f64 = 0.03;
/// Fewer say nothing. A host that stands still makes each of its connections repeat a packet or two.
const LEAST_DROPS: f64 = 12.0;
/// The usual share is that of about this time.
const USUAL_US: f64 = 2_000_000.0;

/// Sent and lost, in total, on both connections of each link.
type Packets = [Option<[u32; 2]>; REPLICAS];

pub struct Drops {
    span_us: Micros,
    readings: VecDeque<(Micros, Packets)>,
    /// Sent and lost. Both fade.
    usual: [f64; 2],
}

/// Sent and lost between two readings. The link that lost most is left out, since one peer's trouble need not slow the rest.
fn between(then: &Packets, now: &Packets) -> [f64; 2] {
    let links = then.iter().zip(now).filter_map(|(then, now)| {
        let (then, now) = (then.as_ref()?, now.as_ref()?);
        Some([0, 1].map(|it| f64::from(now[it].wrapping_sub(then[it]).cast_signed().max(0))))
    });
    let worst = links.clone().max_by(|a, b| a[1].total_cmp(&b[1])).unwrap_or_default();
    [0, 1].map(|it| links.clone().map(|link| link[it]).sum::<f64>() - worst[it])
}

impl Drops {
    pub fn new(round_us: Micros) -> Self {
        Self { span_us: round_us, readings: VecDeque::new(), usual: [0.0; 2] }
    }

    /// Whether the links have dropped packets in the last round trip.
    pub fn watch(&mut self, now_us: Micros, links: &Links) -> bool {
        let packets = links.map(|link| {
            link.map(|[a, b]| {
                [a.sent_packets.wrapping_add(b.sent_packets), a.lost_packets.wrapping_add(b.lost_packets)]
            })
        });
        let (last_us, _) = self.readings.back().copied().unwrap_or((now_us, packets));
        self.readings.push_back((now_us, packets));
        while self.readings.get(1).is_some_and(|(at_us, _)| at_us + self.span_us <= now_us) {
            self.readings.pop_front();
        }
        let (first_us, first) = &self.readings[0];
        let [sent, lost] = between(first, &packets);
        let usual_share = self.usual[1] / self.usual[0].max(1.0);
        let is_dropping = lost >= LEAST_DROPS && lost > (USUAL_TIMES * usual_share + DROPPED_SHARE) * sent;
        let step_us = (now_us - last_us) as f64;
        let (kept, part) = ((-step_us / USUAL_US).exp(), step_us / (now_us - first_us).max(1) as f64);
        // A loss that stays becomes the usual one, and a burst's drops count for little.
        let counted = lost.min((USUAL_TIMES * usual_share + DROPPED_SHARE) * sent);
        self.usual = [kept * self.usual[0] + part * sent, kept * self.usual[1] + part * counted];
        is_dropping
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::send_queue::SendQueue;

    use super::*;

    /// Whether the links are ever found dropping in each of these seconds. Each sends 100 packets in 4 ms, and loses so many.
    fn dropping<const SECONDS: usize>(lost: [[u32; 6]; SECONDS]) -> [bool; SECONDS] {
        let (mut drops, mut queues, mut now_us) = (Drops::new(26_000), [SendQueue::default(); 6], 0);
        lost.map(|lost| {
            let readings = (0..250).map(|_| {
                for (queue, lost) in queues.iter_mut().zip(lost) {
                    (queue.sent_packets, queue.lost_packets) =
                        (queue.sent_packets + 100, queue.lost_packets + lost);
                }
                now_us += 4_000;
                let links = std::array::from_fn(|link| Some([SendQueue::default(), *queues.get(link)?]));
                drops.watch(now_us, &links)
            });
            readings.max() == Some(true)
        })
    }

    #[test]
    fn only_a_loss_that_is_well_over_the_usual_one_counts() {
        assert_eq!(dropping([[0; 6], [1; 6], [10; 6]]), [false, false, true]);
        assert_eq!(dropping([[5; 6], [5; 6], [5; 6], [5; 6], [30; 6]])[3..], [false, true]);
    }

    #[test]
    fn one_links_loss_does_not_count() {
        assert_eq!(dropping([[0; 6], [50, 0, 0, 0, 0, 0], [50, 50, 0, 0, 0, 0]]), [false, false, true]);
    }
}

//! Times one worker's admission: `cargo run --release -p tidewater-admission --example cost`.

use std::hint::black_box;
use std::time::{Duration, Instant};

use tidewater_admission::{Admission, Offer};
use tidewater_types::venue::{Layout, Policy};
use tidewater_types::{Class, HolderId, SenderId, Shard};

const COPIES_PER_MS: u32 = 1_000;
const RUN_MS: u32 = 5_000;

fn main() {
    println!("holders  capacity  throttled  ns a copy  slowest step");
    for (holders, capacity) in [(40, 2_000_000), (40, 100_000), (600_000, 2_000_000), (600_000, 100_000)] {
        let layout = Layout { shards: 1, regions: [0; 7], round_trips_us: vec![vec![0]], pace_us: 1_000 };
        let mut admission = Admission::new(&layout, Shard(0));
        admission.set_policy(&Policy { capacity, ..Policy::default() });
        let (started, mut slowest, mut throttled) = (Instant::now(), Duration::ZERO, 0);
        for now_ms in 0..RUN_MS {
            let now_us = u64::from(now_ms) * 1_000;
            for copy in now_ms * COPIES_PER_MS..(now_ms + 1) * COPIES_PER_MS {
                let id = copy.wrapping_mul(0x9e37_79b9) % holders;
                let verdict =
                    admission.admit(now_us, Offer::new(HolderId(id), SenderId(id), Class::Cancel, 1));
                throttled += u32::from(verdict.is_err());
            }
            let stepping = Instant::now();
            black_box((admission.tick(now_us), admission.take_usage(now_us)));
            slowest = slowest.max(stepping.elapsed());
        }
        let copies = RUN_MS * COPIES_PER_MS;
        let (percent, each_ns) = (throttled * 100 / copies, (started.elapsed() / copies).as_nanos());
        println!("{holders:7}  {capacity:8}  {percent:8}%  {each_ns:9}  {slowest:12.0?}");
    }
}

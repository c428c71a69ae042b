//! What people write.

use std::fs;
use std::sync::Arc;

use rust_decimal::Decimal;
use tidewater_types::units::{format_micros, parse_micros};
use tidewater_workload::{Population, Schedule, Workload};

use crate::venue::market;

/// A workload larger than this is parsed and not played, which would take too long.
const MOST_SENDERS: u32 = 100;
const MOST_MESSAGES: f64 = 100_000.0;

/// A decimal that is accepted has the value that another library reads, and is never rounded.
pub fn decimal(bytes: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(bytes) else { return false };
    let market = market("BTC");
    let (price, lots) = (market.parse_price(text), market.parse_lots::<i64>(text));
    let Ok(micros) = parse_micros::<i128>(text) else {
        assert!(price.is_err() && lots.is_err());
        return false;
    };
    let shortest = format_micros(micros);
    assert_eq!(parse_micros(&shortest), Ok(micros));
    assert!(price.map_or(true, |price| market.format_price(price) == shortest));
    assert!(lots.map_or(true, |lots| market.format_lots(lots) == shortest));
    if let (Ok(theirs), Ok(ours)) =
        (Decimal::from_str_exact(text), Decimal::try_from_i128_with_scale(micros, 6))
    {
        assert_eq!(theirs, ours);
    }
    true
}

pub fn decimal_seeds() -> Vec<Vec<u8>> {
    ["0", "101.5", "-0.000001", "007.250000000", "170141183460469231731687303715884.105727"]
        .map(Vec::from)
        .into()
}

/// A file that is accepted can be played.
pub fn workload(bytes: &[u8]) -> bool {
    let Ok(text) = str::from_utf8(bytes) else { return false };
    let Ok(workload) = Workload::parse("fuzz.toml", text) else { return false };
    if workload.groups.iter().all(|group| group.senders <= MOST_SENDERS)
        && workload.expected_messages() < MOST_MESSAGES
    {
        let population = Arc::new(Population::new(workload));
        let members: Vec<_> = population.members().collect();
        let schedule = Schedule::new(population, &members);
        schedule.resting(0).take(10).for_each(drop);
        schedule.take(1_000).for_each(drop);
    }
    true
}

const SMALL_WORKLOAD: &str = r#"
name = "small"
seed = 1
seconds = 5
venue = { markets = 3, accounts = 20, market_skew = 1.1, topology = "metro" }
group = [
    { name = "a", senders = 2, role = "agent", rate = 50, mix = { quote = 2, cancel = 1, replace = 1 }, skew = 0.5, accounts_each = 2, markets_each = 2, resting_each = 4 },
    { name = "b", senders = 3, role = "owner", rate = 10, mix = { take = 1, limit = 1 } },
]
event = [
    { at = 1.0, do = "burst", group = "a", messages = 40, over_ms = 200, every = 1.0, times = 2 },
    { at = 2.0, do = "price_jump", percent = 0.3, markets = 2 },
]
"#;

pub fn workload_seeds() -> Vec<Vec<u8>> {
    let files =
        fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../workloads")).expect("it is in the checkout");
    let paths = files
        .flatten()
        .map(|file| file.path())
        .filter(|path| path.extension().is_some_and(|it| it == "toml"));
    paths.map(|path| fs::read(path).expect("it is listed")).chain([SMALL_WORKLOAD.into()]).collect()
}

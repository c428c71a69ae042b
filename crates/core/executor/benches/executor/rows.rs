//! What is timed: workloads, some of them with changes.

use std::path::Path;

use tidewater_types::Micros;
use tidewater_workload::{Burst, Workload};

/// What a row changes in its workload.
#[derive(Clone, Copy, PartialEq)]
pub enum Change {
    /// The first place where the file has the one text gets the other.
    Text(&'static str, &'static str),
    /// Every order has a label of its own.
    Labels,
    /// Every order has a deadline, which it meets.
    Deadlines,
    /// Every grant has limits, which no order reaches.
    LimitedGrants,
    /// Every grant has a total value and a loss limit, which no account reaches. It needs rules 7.
    Budgets,
    /// Every account has chosen its leverage in each of its markets.
    ChosenLeverage,
    /// Every market has tiers of leverage. Its open interest soon passes the first, and no position does.
    Tiers,
    /// A cancel-all names the busiest market.
    SweepsOneMarket,
    /// A mass quote has five slots on each side, and each maker keeps to one market for each account.
    ShortLadders,
    /// The ledger of shares is awake throughout, though there is capacity for all.
    AwakeLedger,
    /// The leader admits only so much a second.
    Capacity(u32),
}

use Change::*;

/// A tenth of the makers' orders then come in mass quotes.
const MASS_QUOTES: Change = Text("replace = 10, take = 1 }", "replace = 10, take = 1, mass_quote = 0.6 }");

/// A row's name, its workload, its seconds, and its changes.
pub const ROWS: [(&str, &str, u64, &[Change]); 24] = [
    ("sustained", "sustained", 14, &[]),
    ("good-till-cancelled", "sustained", 14, &[Text("quote = 45,", "quote = 35, limit = 10,")]),
    // 98% of the traffic.
    ("one-market", "sustained", 14, &[Text("market_skew = 1.1", "market_skew = 6.0")]),
    // 58% of it.
    ("one-holder", "sustained", 14, &[Text("skew = 0.5\naccounts_each", "skew = 2.0\naccounts_each")]),
    // Real traffic, and then each of its parts alone.
    ("real", "sustained", 14, &[Labels, Deadlines, LimitedGrants, ChosenLeverage, MASS_QUOTES, ShortLadders]),
    ("labels", "sustained", 14, &[Labels]),
    ("deadlines", "sustained", 14, &[Deadlines]),
    ("limited-grants", "sustained", 14, &[LimitedGrants]),
    ("budgets", "sustained", 14, &[Budgets]),
    ("chosen-leverage", "sustained", 14, &[ChosenLeverage]),
    ("mass-quotes", "sustained", 14, &[MASS_QUOTES, ShortLadders]),
    ("tiers", "sustained", 14, &[Tiers]),
    ("peak-hour", "peak-hour", 20, &[]),
    // 550,000 holders send a third more than is admitted, so that most of those who send are in debt.
    ("debtors", "peak-hour", 20, &[Text("rate = 640000", "rate = 40000"), Capacity(150_000)]),
    ("calm", "calm", 20, &[]),
    ("signal-burst", "signal-burst", 10, &[]),
    ("big-burst", "big-burst", 10, &[]),
    ("big-burst-awake", "big-burst", 10, &[AwakeLedger]),
    // These are for their longest commits.
    ("crash", "crash", 20, &[]),
    ("costly", "costly", 20, &[]),
    ("crash-stops", "crash-stops", 8, &[]),
    // Every maker sends a cancel-all at once, for a million orders in all, and then for those in one market.
    ("swept-quotes", "big-burst", 6, &[SWEPT_QUOTES]),
    ("swept-market", "big-burst", 6, &[SWEPT_QUOTES, SweepsOneMarket]),
    // One holder places 100,000 stops, and removes them with one message.
    ("swept-stops", "crash-stops", 6, SWEPT_STOPS),
];

const SWEPT_QUOTES: Change = Text(
    "messages = 1000000\nover_ms = 200\nmix = { cancel = 1 }",
    "messages = 400\nover_ms = 1\nmix = { cancel_all = 1 }",
);

const SWEPT_STOPS: &[Change] = &[
    Text(
        "senders = 20000\nrole = \"owner\"",
        "senders = 1\nweight = 100\naccounts_each = 1000\nrole = \"owner\"",
    ),
    Text("markets_each = 1\nleverage = 10.0\nsenders_per_connection = 10", "markets_each = 20"),
    Text(
        "do = \"price_jump\"\npercent = -0.5\nmarkets = 20",
        "do = \"burst\"\ngroup = \"stopped\"\nmessages = 1\nover_ms = 1\nmix = { cancel_all = 1 }",
    ),
];

pub struct Setting {
    pub workload: Workload,
    pub changes: &'static [Change],
}

impl Setting {
    pub fn bursts(&self) -> impl Iterator<Item = (Micros, &Burst)> {
        self.workload.bursts()
    }
}

/// `word` names a row or any workload, and may end in a colon and the seconds to play. `SEED` replaces the workload's seed.
pub fn load(word: &str) -> Setting {
    let (name, seconds) = word.split_once(':').map_or((word, None), |(name, it)| (name, Some(it)));
    let row = ROWS.into_iter().find(|row| row.0 == name);
    let (file, changes) = row.map_or((name, &[][..]), |(_, file, _, changes)| (file, changes));
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../../workloads/{file}.toml"));
    let mut text = std::fs::read_to_string(path).expect("the workload exists");
    for change in changes {
        let Text(old, new) = change else { continue };
        assert!(text.contains(old), "{file} has no `{old}` to change");
        text = text.replacen(old, new, 1);
    }
    let mut workload = Workload::parse(file, &text).expect("the workload is valid");
    let seconds = seconds.map(|it| it.parse().expect("seconds are a number")).or(row.map(|row| row.2));
    workload.duration_us = seconds.map_or(workload.duration_us, |seconds| seconds * 1_000_000);
    workload.seed = std::env::var("SEED").map_or(workload.seed, |it| it.parse().expect("SEED is a number"));
    Setting { workload, changes }
}

use std::sync::Arc;

use tidewater_types::{MarketId, Price, Side};
use tidewater_workload::{Intent, Kind, Member, Population, Schedule, Workload};

const FILE: &str = r#"
name = "schedule"
seed = 3
seconds = 10
venue = { markets = 50, accounts = 3000, market_skew = 1.0, topology = "local" }
group = [
  { name = "steady", senders = 2000, role = "owner", rate = 20000, mix = { quote = 3, flash = 1 }, markets_each = 5 },
  { name = "skewed", senders = 4, role = "agent", rate = 2500, mix = { take = 1 }, skew = 1.0, accounts_each = 3 },
  { name = "idle", senders = 10, role = "owner", rate = 0, mix = { cancel = 1 }, resting_each = 7 },
]
event = [
  { at = 2, do = "burst", group = "idle", messages = 1000, over_ms = 100 },
  { at = 4, do = "burst", group = "idle", messages = 101, over_ms = 0, mix = { flash = 1 } },
  { at = 5, do = "price_jump", percent = -10, markets = 2 },
]
"#;

fn population(seed: u64) -> Arc<Population> {
    Arc::new(Population::new(Workload { seed, ..Workload::parse("w.toml", FILE).unwrap() }))
}

fn draws(seed: u64, keep: impl Fn(&Member) -> bool) -> Vec<(Member, Intent)> {
    let population = population(seed);
    let members: Vec<Member> = population.members().filter(keep).collect();
    let schedule = Schedule::new(population, &members);
    schedule.map(|intent| (members[intent.sender], Intent { sender: 0, ..intent })).collect()
}

fn messages<'a>(draws: impl IntoIterator<Item = &'a (Member, Intent)>) -> f64 {
    draws.into_iter().map(|(_, intent)| f64::from(intent.kind.messages())).sum()
}

#[track_caller]
fn assert_near(found: f64, wanted: f64, tolerance: f64) {
    assert!((found / wanted - 1.0).abs() < tolerance, "{found} is not near {wanted}");
}

#[test]
fn a_sender_does_the_same_in_any_slice_and_differently_under_another_seed() {
    let mut whole = draws(3, |_| true);
    assert!(whole.is_sorted_by_key(|(_, intent)| intent.due_us));
    let in_slice = |member: &Member| member.rank % 3 == 1;
    whole.retain(|(member, _)| in_slice(member));
    assert!(whole == draws(3, in_slice));
    assert!(whole != draws(4, in_slice));
}

#[test]
fn rates_count_messages_and_follow_the_skew() {
    assert_near(messages(&draws(3, |member| member.group == 0)), 200_000.0, 0.01);
    let skewed = draws(3, |member| member.group == 1);
    for (rank, wanted) in [(0, 12_000.0), (1, 6_000.0), (2, 4_000.0), (3, 3_000.0)] {
        assert_near(messages(skewed.iter().filter(|(member, _)| member.rank == rank)), wanted, 0.06);
    }
    assert!(skewed.iter().all(|(member, intent)| (intent.account - 2000) / 3 == member.rank));
}

#[test]
fn traffic_follows_the_market_skew_though_each_sender_has_few_markets() {
    let (population, steady) = (population(3), draws(3, |member| member.group == 0));
    assert!(
        steady[..2000].iter().all(|(member, intent)| population.markets(*member).contains(&intent.market))
    );
    let harmonic: f64 = (1..=50).map(|rank| 1.0 / f64::from(rank)).sum();
    for market in [0, 1, 9] {
        let there = messages(steady.iter().filter(|(_, intent)| intent.market == MarketId(market)));
        assert_near(there / messages(&steady), 1.0 / f64::from(market + 1) / harmonic, 0.15);
    }
}

#[test]
fn a_burst_is_exact_and_even_over_time_and_senders() {
    let idle = draws(3, |member| member.group == 2);
    let (cancels, flashes) = idle.split_at(1000);
    for ((_, intent), number) in cancels.iter().zip(0..) {
        assert_eq!((intent.kind, intent.due_us), (Kind::Cancel, 2_000_000 + number * 100));
    }
    for rank in 0..10 {
        assert_eq!(cancels.iter().filter(|(member, _)| member.rank == rank).count(), 100);
    }
    assert_eq!(messages(flashes), 101.0);
}

#[test]
fn prices_jump_in_the_busiest_markets_only() {
    let mut schedule =
        Schedule::new(population(3), &[Member { group: 1, rank: 0 }, Member { group: 2, rank: 0 }]);
    assert_eq!((schedule.resting(0).count(), schedule.resting(1).count()), (0, 7));
    let intent = Intent { ticks_behind: 2, ..schedule.find(|intent| intent.due_us > 4_900_000).unwrap() };
    let price =
        |schedule: &Schedule, market, side| intent.price(side, schedule.prices().of(MarketId(market)));
    assert_eq!(price(&schedule, 1, Side::Buy), Price(99_998));
    schedule.find(|intent| intent.due_us >= 5_000_000);
    assert_eq!(price(&schedule, 1, Side::Sell), Price(90_002));
    assert_eq!(price(&schedule, 2, Side::Sell), Price(100_002));
    assert_eq!([1, 2].map(|market| schedule.prices().has_jumped(MarketId(market))), [true, false]);
}

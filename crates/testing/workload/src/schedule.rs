//! What a set of senders does, and when.
//!
//! Every sender draws from its own random stream, so its messages are the same whichever other senders
//! share its schedule. That lets any number of threads and machines divide one workload.

use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use rand::Rng;
use rand_distr::Exp1;
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use tidewater_types::{MarketId, Micros, Price, Side, Size, cache};

use crate::calendar::Calendar;
use crate::population::Stream;
use crate::{Burst, Kind, Member, Population, Prices};

pub const LARGEST_ORDER: Size = Size(10);
/// More than rests within a take's reach, unless a book holds millions of orders there.
const PROBE_SIZE: Size = Size(100_000_000);
/// About ten quotes' worth, or more orders where there is dust.
const CLOSE_SIZE: Size = Size(50);
/// A quote is 1 to this many ticks behind the reference price.
const QUOTE_DEPTH: i32 = 8;
/// A limit order is up to this many ticks either side of it.
const LIMIT_REACH: i32 = 3;

/// One draw. The order's fields are drawn for every kind, and a kind uses those that it needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Intent {
    pub due_us: Micros,
    /// The sender's place in the list that the schedule was made from.
    pub sender: usize,
    pub kind: Kind,
    /// The account's place among the workload's accounts.
    pub account: u32,
    pub market: MarketId,
    pub side: Side,
    pub size: Size,
    /// How far the price is on the passive side of the reference price.
    pub ticks_behind: i32,
    /// Chooses what only the sender knows when the time comes, such as which live order to cancel.
    pub pick: u32,
}

pub struct Schedule {
    population: Arc<Population>,
    senders: Vec<Sender>,
    bursts: Vec<BurstWalk>,
    /// By each sender's number in the workload: its place here, if it has one.
    places: Vec<Option<u32>>,
    upcoming: Calendar<Origin>,
    prices: Prices,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Origin {
    Steady(u32),
    Burst(u32),
}

struct Sender {
    member: Member,
    random: Random,
    /// Each market with the chance of it or an earlier one.
    markets: Arc<[(MarketId, f32)]>,
    mean_gap_us: f64,
    next_us: f64,
}

/// Every schedule walks the whole of a burst in the same way, and keeps the draws of its own senders.
struct BurstWalk {
    at_us: Micros,
    burst: Burst,
    random: Random,
    sent: u32,
    rank: u32,
    /// Shares no factor with the number of senders, so each gets a turn before any gets two.
    stride: u32,
    /// The sender and the kind of the next draw.
    next: (usize, Kind),
}

impl Schedule {
    pub fn new(population: Arc<Population>, members: &[Member]) -> Self {
        let mut whole_venue = HashMap::new();
        let mut senders = Vec::with_capacity(members.len());
        for &member in members {
            let group = population.group(member);
            let markets = if group.markets_each == population.workload.venue.markets {
                whole_venue.entry(member.group).or_insert_with(|| market_chances(&population, member)).clone()
            } else {
                market_chances(&population, member)
            };
            let random = population.random(Stream::Messages(population.number(member)));
            let mean_gap_us = 1e6 * group.mix.messages_per_draw() / population.rate_per_s(member);
            senders.push(Sender { member, random, markets, mean_gap_us, next_us: 0.0 });
        }
        let mut places = vec![None; population.members().count()];
        for (&member, place) in members.iter().zip(0..) {
            places[population.number(member) as usize] = Some(place);
        }
        let bursts = population.workload.bursts().zip(0..);
        let mut bursts: Vec<BurstWalk> = bursts
            .filter(|((_, burst), _)| members.iter().any(|member| member.group == burst.group))
            .map(|((at_us, burst), number)| BurstWalk::new(&population, at_us, burst, number))
            .collect();

        let steady =
            senders.iter_mut().zip(0..).map(|(sender, place)| (sender.step(), Origin::Steady(place)));
        let walks = bursts.iter_mut().zip(0..);
        let walks = walks.map(|(walk, place)| (walk.step(&population, &places), Origin::Burst(place)));
        let upcoming = Calendar::new(steady.chain(walks), population.workload.duration_us);
        Self { prices: Prices::new(&population.workload), population, senders, bursts, places, upcoming }
    }

    /// When the next draw is due, or `None` once the measured time holds no more.
    #[inline]
    pub fn next_due_us(&self) -> Option<Micros> {
        self.upcoming.first().map(|(due_us, _)| due_us)
    }

    /// The quotes that a sender has resting when the clock starts.
    pub fn resting(&self, sender: usize) -> impl Iterator<Item = Intent> + use<> {
        let Sender { member, ref markets, .. } = self.senders[sender];
        let (population, markets) = (self.population.clone(), markets.clone());
        let mut random = population.random(Stream::Resting(population.number(member)));
        (0..population.group(member).resting_each)
            .map(move |_| draw(&mut random, &population, member, &markets, (0, sender, Kind::Quote)))
    }

    /// The reference prices, as of the last draw.
    #[inline]
    pub fn prices(&self) -> &Prices {
        &self.prices
    }
}

impl Intent {
    /// The price of an order on `side` whose sender works from `base`.
    #[inline]
    pub fn price(&self, side: Side, base: Price) -> Price {
        let shift = if side == Side::Buy { -self.ticks_behind } else { self.ticks_behind };
        Price(base.0.saturating_add_signed(shift).max(1))
    }
}

impl Iterator for Schedule {
    type Item = Intent;

    #[inline]
    fn next(&mut self) -> Option<Intent> {
        let (due_us, origin) = self.upcoming.first()?;
        let next_us;
        let (place, kind) = match origin {
            Origin::Steady(place) => {
                let sender = &mut self.senders[place as usize];
                next_us = sender.step();
                (place as usize, self.population.group(sender.member).mix.kind_at(sender.random.random()))
            }
            Origin::Burst(place) => {
                let walk = &mut self.bursts[place as usize];
                let next = walk.next;
                next_us = walk.step(&self.population, &self.places);
                next
            }
        };
        self.upcoming.postpone(next_us, |soon| prefetch(&self.senders, soon));
        self.prices.advance(due_us);
        let Sender { member, random, markets, .. } = &mut self.senders[place];
        Some(draw(random, &self.population, *member, markets, (due_us, place, kind)))
    }
}

/// Quiet senders have left the cache since their last draws. Here they all wait for memory together.
fn prefetch(senders: &[Sender], soon: &[(Micros, Origin)]) {
    let steady = soon.iter().filter_map(|&(_, origin)| match origin {
        Origin::Steady(place) => Some(&senders[place as usize]),
        Origin::Burst(_) => None,
    });
    steady.clone().for_each(cache::prefetch_all);
    steady.for_each(|sender| cache::prefetch(sender.markets.as_ptr()));
}

impl Sender {
    /// Moves on to the next Poisson arrival. With a rate of 0 that is never.
    fn step(&mut self) -> Micros {
        let gap: f64 = self.random.sample(Exp1);
        self.next_us += gap.max(f64::MIN_POSITIVE) * self.mean_gap_us;
        self.next_us as Micros
    }
}

impl BurstWalk {
    fn new(population: &Population, at_us: Micros, burst: &Burst, number: u32) -> Self {
        let senders = population.workload.groups[burst.group].senders;
        let mut random = population.random(Stream::Burst(number));
        // Steps of the golden ratio scatter a small burst evenly over a large group.
        let golden = (f64::from(senders) * 0.618) as u32;
        let stride = (golden.max(1)..).find(|&stride| coprime(stride, senders)).unwrap_or(1);
        let rank = random.random_range(0..senders);
        Self { at_us, burst: burst.clone(), random, sent: 0, rank, stride, next: (0, Kind::Quote) }
    }

    /// Moves on to the next draw of one of `places`, and returns when it is due.
    fn step(&mut self, population: &Population, places: &[Option<u32>]) -> Micros {
        let Burst { group, messages, over_us, ref mix } = self.burst;
        let senders = population.workload.groups[group].senders;
        let places = &places[population.number(Member { group, rank: 0 }) as usize..];
        while self.sent < messages {
            let earlier = self.sent;
            let drawn = mix.kind_at(self.random.random());
            let kind = if self.sent + drawn.messages() > messages { Kind::Quote } else { drawn };
            self.sent += kind.messages();
            self.rank += self.stride;
            self.rank -= if self.rank >= senders { senders } else { 0 };
            if let Some(place) = places[self.rank as usize] {
                self.next = (place as usize, kind);
                return self.at_us
                    + (u128::from(over_us) * u128::from(earlier) / u128::from(messages)) as Micros;
            }
        }
        Micros::MAX
    }
}

fn coprime(a: u32, b: u32) -> bool {
    if b == 0 { a == 1 } else { coprime(b, a % b) }
}

fn market_chances(population: &Population, member: Member) -> Arc<[(MarketId, f32)]> {
    let markets = population.markets(member);
    let total: f64 = markets.iter().map(|&market| population.preference(member, market)).sum();
    let chances = markets.iter().scan(0.0, |sum, &market| {
        *sum += population.preference(member, market);
        Some((market, (*sum / total) as f32))
    });
    chances.collect()
}

#[inline]
fn draw(
    random: &mut Random,
    population: &Population,
    member: Member,
    markets: &[(MarketId, f32)],
    (due_us, sender, kind): (Micros, usize, Kind),
) -> Intent {
    let point: f32 = random.random();
    let market = markets.partition_point(|&(_, chance)| chance <= point).min(markets.len() - 1);
    let mut intent = Intent {
        due_us,
        sender,
        kind,
        account: random.random_range(population.accounts(member)),
        market: markets[market].0,
        side: if random.random() { Side::Buy } else { Side::Sell },
        size: match Size(random.random_range(1..=LARGEST_ORDER.0)) {
            _ if kind == Kind::Probe => PROBE_SIZE,
            _ if kind == Kind::Close => CLOSE_SIZE,
            _ if kind == Kind::Dust => Size(1),
            size => size,
        },
        ticks_behind: match kind {
            Kind::Take | Kind::Probe | Kind::Close => -2 * QUOTE_DEPTH,
            Kind::Dust => 1,
            Kind::Limit => random.random_range(-LIMIT_REACH..=LIMIT_REACH),
            _ => random.random_range(1..=QUOTE_DEPTH),
        },
        pick: random.random(),
    };
    if matches!(kind, Kind::Close | Kind::Stop) {
        let (market, side) = Population::position(&population.markets(member), intent.account);
        (intent.market, intent.side) = (market, side.opposite());
    }
    intent
}

//! Numbers a workload's senders and accounts, and gives each sender its rate and its markets.

use std::ops::Range;

use rand::SeedableRng;
use rand::seq::index;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_types::{MarketId, Side};

use crate::{Group, Workload};

/// One sender. Rank 0 is the busiest of its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Member {
    pub group: usize,
    pub rank: u32,
}

/// Each use of randomness has its own stream, so that none depends on which others were drawn.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    Markets(u32),
    Messages(u32),
    Resting(u32),
    Burst(u32),
}

pub struct Population {
    pub workload: Workload,
    groups: Vec<Tally>,
    market_weights: Vec<f64>,
}

struct Tally {
    first_sender: u32,
    first_account: u32,
    rank_weights_sum: f64,
    /// How a sender weighs each market, if it trades it.
    preferences: Vec<f64>,
}

impl Population {
    /// Where a leveraged account has its position, given its sender's [`markets`](Self::markets).
    pub fn position(markets: &[MarketId], account: u32) -> (MarketId, Side) {
        (markets[account as usize / 2 % markets.len()], [Side::Buy, Side::Sell][account as usize % 2])
    }

    pub fn new(workload: Workload) -> Self {
        let skew = workload.venue.market_skew;
        let market_weights: Vec<f64> =
            (0..workload.venue.markets).map(|rank| zipf(rank.into(), skew)).collect();
        let (mut first_sender, mut first_account) = (0, 0);
        let mut groups = Vec::new();
        for group in &workload.groups {
            groups.push(Tally {
                first_sender,
                first_account,
                rank_weights_sum: (0..group.senders).map(|rank| zipf(rank, group.skew)).sum(),
                preferences: preferences(&market_weights, group.markets_each),
            });
            first_sender += group.senders;
            first_account += group.senders * group.accounts_each;
        }
        Self { workload, groups, market_weights }
    }

    /// Every sender, in the order of [`Self::number`].
    pub fn members(&self) -> impl Iterator<Item = Member> {
        let groups = self.workload.groups.iter().enumerate();
        groups.flat_map(|(group, spec)| (0..spec.senders).map(move |rank| Member { group, rank }))
    }

    #[inline]
    pub fn group(&self, member: Member) -> &Group {
        &self.workload.groups[member.group]
    }

    /// The sender's place among all of the workload's senders.
    #[inline]
    pub fn number(&self, member: Member) -> u32 {
        self.groups[member.group].first_sender + member.rank
    }

    /// The places of the sender's accounts among the workload's accounts.
    #[inline]
    pub fn accounts(&self, member: Member) -> Range<u32> {
        let each = self.group(member).accounts_each;
        let first = self.groups[member.group].first_account + member.rank * each;
        first..first + each
    }

    pub fn rate_per_s(&self, member: Member) -> f64 {
        let group = self.group(member);
        group.rate_per_s * zipf(member.rank, group.skew) / self.groups[member.group].rank_weights_sum
    }

    /// The sender's own rate, with its part of the group's most intense burst.
    pub fn peak_rate_per_s(&self, member: Member) -> f64 {
        let senders = f64::from(self.group(member).senders);
        let bursts = self.workload.bursts().filter(|(_, burst)| burst.group == member.group);
        let rates =
            bursts.map(|(_, burst)| f64::from(burst.messages) * 1e6 / burst.over_us.max(10_000) as f64);
        self.rate_per_s(member) + rates.fold(0.0, f64::max) / senders
    }

    /// How many messages the sender can be expected to send, with an equal part of its group's bursts.
    pub fn expected_messages(&self, member: Member) -> f64 {
        let group = self.group(member);
        let bursts = self.workload.bursts().filter(|(_, burst)| burst.group == member.group);
        self.rate_per_s(member) * self.workload.duration_us as f64 / 1e6
            + f64::from(group.resting_each)
            + bursts.map(|(_, burst)| f64::from(burst.messages)).sum::<f64>() / f64::from(group.senders)
    }

    /// The markets that the sender trades, busiest first.
    pub fn markets(&self, member: Member) -> Vec<MarketId> {
        let (markets, each) = (self.workload.venue.markets, self.group(member).markets_each);
        if each == markets {
            return (0..markets).map(MarketId).collect();
        }
        let mut random = self.random(Stream::Markets(self.number(member)));
        let weight = |market: usize| self.market_weights[market];
        let drawn = index::sample_weighted(&mut random, markets.into(), weight, each.into());
        let drawn = drawn.expect("every market has a weight above 0");
        let mut markets: Vec<MarketId> = drawn.iter().map(|market| MarketId(market as u16)).collect();
        markets.sort_unstable();
        markets
    }

    pub(crate) fn preference(&self, member: Member, market: MarketId) -> f64 {
        self.groups[member.group].preferences[usize::from(market.0)]
    }

    pub(crate) fn random(&self, stream: Stream) -> Xoshiro256PlusPlus {
        let (tag, number) = match stream {
            Stream::Markets(sender) => (1, sender),
            Stream::Messages(sender) => (2, sender),
            Stream::Resting(sender) => (3, sender),
            Stream::Burst(event) => (4, event),
        };
        let seed = self.workload.seed.wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Xoshiro256PlusPlus::seed_from_u64(seed ^ (tag << 32 | u64::from(number)))
    }
}

fn zipf(rank: u32, exponent: f64) -> f64 {
    f64::from(rank + 1).powf(-exponent)
}

/// A busy market is already traded by more senders. Dividing its weight by the chance that a sender has
/// it keeps the whole group's traffic near the venue's skew, instead of applying the skew twice.
fn preferences(weights: &[f64], markets_each: u16) -> Vec<f64> {
    if usize::from(markets_each) == weights.len() {
        return weights.to_vec();
    }
    // Rosén's approximation: the chance is 1 - exp(-t * weight), for the t at which chances sum to the draws.
    let chance = |log_t: f64, weight: f64| -(-log_t.exp() * weight).exp_m1();
    let (mut low, mut high) = (-20.0, 200.0);
    for _ in 0..40 {
        let middle = (low + high) / 2.0;
        let drawn: f64 = weights.iter().map(|&weight| chance(middle, weight)).sum();
        *(if drawn < f64::from(markets_each) { &mut low } else { &mut high }) = middle;
    }
    weights.iter().map(|&weight| weight / chance(low, weight)).collect()
}

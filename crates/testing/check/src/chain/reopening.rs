//! `reopening`: after an outage nobody takes liquidity or is liquidated, until makers have had time to cancel.
//!
//! An outage is a gap between two blocks' times, a cold start, or a time in which a shard has no quorum of workers.
//! The first shows in the chain. The others are known from the run's faults, and placed by when clients saw each block.
//!
//! A reopening runs by the venue's clock. A message ran between the time of the block before and that of its own, so
//! each rule uses whichever of the two cannot wrong the venue.

use std::ops::Range;

use foldhash::{HashMap, HashSet};
use tidewater_types::action::Operation;
use tidewater_types::balance::{BalanceChange, Cause, FillKind};
use tidewater_types::block::{BlockHeader, Record};
use tidewater_types::risk::Control;
use tidewater_types::{Action, Effect, MarketId, Micros, Rejection, TimeInForce, UnixMillis};

use super::{Chain, succeeded};
use crate::findings::{Findings, Promise};
use crate::headers::Headers;
use crate::run::Run;

const OUTAGE_MS: u64 = 1_000;
const SHORTEST_MS: u64 = 2_000;
const LONGEST_MS: u64 = 60_000;
/// Workers may be back this much later than the faults' log says, and no block shows when.
const NOTICE_US: Micros = 1_000_000;
const STALE_MS: u64 = 30_000;
/// Nobody is liquidated this soon after a halt, a stale price or nearly full disks end.
const GRACE_MS: u64 = 2_000;

/// What one block did that a reopening bears on.
#[derive(Clone, Copy, Default)]
pub(crate) struct Trading {
    /// An order took liquidity, or an account was liquidated.
    matched: bool,
    turned_takes_away: bool,
    /// The operator set how long the reopening lasts from here.
    reopens_in_ms: Option<u32>,
}

/// Follows each market through the blocks.
#[derive(Default)]
pub(super) struct Markets {
    previous: UnixMillis,
    priced: HashMap<MarketId, UnixMillis>,
    halted: HashSet<MarketId>,
    /// Settling one closes positions whatever the state of trading.
    delisted: HashSet<MarketId>,
    /// `None` stands for all markets.
    grace_until: HashMap<Option<MarketId>, UnixMillis>,
}

impl Markets {
    pub fn apply(&mut self, header: &BlockHeader, records: &[Record], findings: &mut Findings) -> Trading {
        let mut trading = Trading::default();
        let mut broken = |problem: String| {
            findings.add(Promise::Reopening, || format!("block {} {problem}", header.height))
        };
        for record in records {
            let Record::Ran { entry, effect, .. } = record else { continue };
            match (&entry.action, *effect) {
                (action, Effect::Rejected(Rejection::Reopening)) => {
                    trading.turned_takes_away = true;
                    if action.order().is_none_or(|order| order.time_in_force == TimeInForce::PostOnly) {
                        broken(format!("rejects {entry:?} for a reopening, though it cannot take"));
                    }
                }
                (_, Effect::Rejected(Rejection::DisksFull)) => self.begin_grace(None),
                (_, Effect::Listed { market }) => _ = self.priced.insert(market, header.time),
                (Action::Prices(prices), effect) if succeeded(effect) => {
                    prices.iter().for_each(|&(market, _)| self.priced(market, header.time))
                }
                (Action::Operate(operation), effect) if succeeded(effect) => {
                    self.operate(operation, &mut trading)
                }
                _ => {}
            }
        }
        for record in records {
            match *record {
                Record::Fill(fill) => trading.matched |= fill.taker.order.is_some(),
                Record::Balance(BalanceChange {
                    account,
                    cause: Cause::Fill { market, kind: FillKind::Liquidation | FillKind::Deleveraging, .. },
                    ..
                }) if !self.delisted.contains(&market) => {
                    trading.matched = true;
                    let mut graces =
                        [None, Some(market)].into_iter().filter_map(|it| self.grace_until.get(&it));
                    if graces.any(|&until| header.time < until) {
                        broken(format!(
                            "closes account {account}'s position within 2 s of market {market} trading again"
                        ));
                    }
                }
                _ => {}
            }
        }
        self.previous = header.time;
        trading
    }

    fn priced(&mut self, market: MarketId, time: UnixMillis) {
        if self.priced.insert(market, time).is_some_and(|before| self.previous > before + STALE_MS) {
            self.begin_grace(Some(market));
        }
    }

    fn operate(&mut self, operation: &Operation, trading: &mut Trading) {
        match *operation {
            Operation::Halt { market } => _ = self.halted.insert(market),
            Operation::Resume { market }
            | Operation::ReduceOnly(tidewater_types::later::Delimited(market))
                if self.halted.remove(&market) =>
            {
                self.begin_grace(Some(market))
            }
            Operation::Control(Control::Delist { market, .. }) => _ = self.delisted.insert(market),
            Operation::Control(Control::Reopen { in_ms }) => trading.reopens_in_ms = Some(in_ms),
            _ => {}
        }
    }

    fn begin_grace(&mut self, market: Option<MarketId>) {
        self.grace_until.insert(market, self.previous + GRACE_MS);
    }
}

fn after_outage(time: UnixMillis, outage_ms: u64) -> UnixMillis {
    time + outage_ms.clamp(SHORTEST_MS, LONGEST_MS)
}

/// The outages that blocks' times need not show, on the clock of the events.
struct Outages {
    /// When makers may have been unable to cancel, and for as long after as the venue may still say so.
    possible: Vec<Range<Micros>>,
    /// When a shard certainly had too few workers.
    short_shards: Vec<Range<Micros>>,
    /// The time of the last block that clients saw before each cold start, and of the last that may have been sealed.
    cold_starts: Vec<Range<UnixMillis>>,
}

impl Outages {
    fn new(run: &Run, chain: &Chain, headers: &Headers) -> Self {
        let seen = chain
            .blocks()
            .filter_map(|it| Some((headers.first_seen_from(it.header.height)?, it.header.time)));
        let seen = Vec::from_iter(seen);
        let place = |at_us| seen.partition_point(|&(seen_us, _)| seen_us < at_us);
        let resumed_us = |at_us| seen.get(place(at_us)).map_or(at_us, |&(seen_us, _)| seen_us);
        // The venue times an outage from the last block or cancel before it, which a fault's log does not show.
        let may_count = |span: &Range<Micros>| {
            (span.end - span.start).saturating_add(run.longest_gap_us(span)) > OUTAGE_MS * 1000
        };
        let cold_starts = run.faults.cold_starts();
        let no_quorum = run.faults.no_quorum().iter().map(|span| span.start..resumed_us(span.end));
        let unseen = seen
            .windows(2)
            .map(|pair| pair[0].0..pair[1].0)
            .filter(|gap| gap.end > gap.start + OUTAGE_MS * 1000);
        let restarts = cold_starts.iter().map(|(span, _)| span.start..resumed_us(span.end));
        let notice_us = |span: &Range<Micros>| match run.faults.strike_workers(span) {
            true => NOTICE_US,
            false => run.longest_gap_us(span).min(NOTICE_US),
        };
        let possible = no_quorum
            .filter(may_count)
            .chain(restarts)
            .map(|span| span.start..span.end.saturating_add(notice_us(&span)));
        let last_sealed = |(span, is_sure): &(Range<Micros>, bool)| {
            let (_, time) = seen[place(span.end).checked_sub(1)?];
            is_sure.then(|| time..time + 2 * run.longest_gap_us(span) / 1000)
        };
        Self {
            possible: possible
                .chain(unseen.map(|gap| gap.start..gap.end + run.longest_gap_us(&gap)))
                .collect(),
            short_shards: run.faults.short_shards(),
            cold_starts: cold_starts.iter().filter_map(last_sealed).collect(),
        }
    }

    /// The least time until which a reopening lasts for them, as of the block of `time`, which follows that of `before`.
    fn must_until(
        &self,
        run: &Run,
        before: UnixMillis,
        time: UnixMillis,
        seen_us: Micros,
    ) -> Option<UnixMillis> {
        let short = self.short_shards.iter().filter(|span| span.contains(&seen_us)).filter_map(|span| {
            // The venue takes a moment to see the fault, and clients to see the block.
            let limit_us = run.longest_gap_us(&(span.start..seen_us + 1));
            let known_us = (seen_us - span.start).saturating_sub(2 * limit_us);
            (known_us > limit_us.max(OUTAGE_MS * 1000)).then(|| after_outage(time, known_us / 1000))
        });
        let cold = self.cold_starts.iter().filter(|last| (before..time).contains(&last.end));
        // A block between the two may be from before the start, or the first after it.
        let cold = cold.map(|last| after_outage(if before <= last.start { time } else { last.start }, 0));
        short.chain(cold).max()
    }

    /// The most.
    fn may_until(&self, run: &Run, time: UnixMillis, seen_us: Micros) -> Option<UnixMillis> {
        let lasted_us =
            |span: &Range<Micros>| seen_us - span.start + run.longest_gap_us(&(span.start..seen_us + 1));
        let spans = self.possible.iter().filter(|span| span.contains(&seen_us));
        spans.map(|span| after_outage(time, lasted_us(span) / 1000)).max()
    }
}

pub(crate) fn check_reopenings(run: &Run, chain: &Chain, headers: &Headers, findings: &mut Findings) {
    let mut outages = Outages::new(run, chain, headers);
    let (mut must_until, mut may_until) = (0, 0);
    for (before, block) in chain.blocks().zip(chain.blocks().skip(1)) {
        let (BlockHeader { height, time, .. }, trading) = (block.header, block.trading);
        let gap_ms = time.saturating_sub(before.header.time);
        let seen_us = |height| headers.first_seen_from(height).unwrap_or(run.facts.end_us);
        // The gap is between the two seals, and the first may have been seen long after it was written.
        let began_us =
            seen_us(before.header.height).min(seen_us(height).saturating_sub(gap_ms.saturating_mul(1000)));
        if gap_ms > OUTAGE_MS && gap_ms * 1000 > run.longest_gap_us(&(began_us..seen_us(height) + 1)) {
            must_until = must_until.max(after_outage(time, gap_ms));
        }
        if gap_ms > OUTAGE_MS {
            may_until = may_until.max(after_outage(time, gap_ms));
        }
        must_until =
            must_until.max(outages.must_until(run, before.header.time, time, seen_us(height)).unwrap_or(0));
        let renewed_until = outages.may_until(run, time, seen_us(height)).unwrap_or(0);
        may_until = may_until.max(renewed_until);
        if let Some(in_ms) = trading.reopens_in_ms {
            must_until = before.header.time + u64::from(in_ms);
            // The seal comes after the operator's message.
            may_until = renewed_until.max(time + u64::from(in_ms));
            outages.cold_starts.retain(|last| time <= last.start);
        } else if trading.matched && time < must_until {
            findings.add(Promise::Reopening, || {
                format!(
                    "block {height} takes or liquidates {} ms before a reopening may end",
                    must_until - time
                )
            });
        } else if trading.turned_takes_away && before.header.time >= may_until {
            findings.add(Promise::Reopening, || {
                format!("block {height} rejects orders for a reopening, and none is due")
            });
        }
    }
}

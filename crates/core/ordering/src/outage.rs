//! Makes the gap between two seals show an outage as clients saw it. The engine reopens for makers by that gap, and
//! knows only when seals were written, not when they committed or ran.
//!
//! | the leader seals nothing | because |
//! |---|---|
//! | While every replica in reach is still starting | No executor has run what came before, or a shard has no quorum of workers |
//! | While a running venue's shard has lost that quorum, until the gap is an outage and a reopening | Its makers cannot cancel. Each block then renews the reopening, and the other shards and the operator are served |
//! | While a seal of its own waits, and nothing commits | Those seals would fill the gap in afterwards |
//! | While a committed seal waits, and no executor has made a block for a long block's time | So would those |
//! | After a cold start with a clock that may lead the wall clocks, until the gap is an outage | Nobody can tell how long the venue was down |
//! | After an outage, for one long block at most | A seal that was written as it began has made the gap too short |

use std::sync::Arc;

use tidewater_types::dag::{Anchor, Standing, Start};
use tidewater_types::{Height, Micros, QUORUM, UnixMillis};

use crate::primary::Primary;
use crate::view::View;

/// The shortest reopening.
const REOPENING_US: Micros = 2_000_000;

pub struct Outage {
    /// Since this primary started, it has yet to see its executor catch up while each shard has four workers.
    /// It starts again if a shard lacks them for a long block's time.
    pub is_starting: bool,
    /// Since when some shard has had fewer than four workers in reach.
    short_since_us: Option<Micros>,
    /// The venue's clock may have been ahead of the wall clocks when it stopped.
    pub is_unmeasured: bool,
    /// The newest block that this replica's executor has made.
    pub executed: Height,
    /// The newest committed block that any executor is known to have made, and since when.
    newest: Option<(Height, Micros)>,
    /// The last gap between two such blocks that was long enough for an outage, and when it ended.
    last: (Micros, Micros),
}

impl Default for Outage {
    fn default() -> Self {
        Self {
            is_starting: true,
            short_since_us: None,
            is_unmeasured: false,
            executed: Height(0),
            newest: None,
            last: (0, 0),
        }
    }
}

impl Primary {
    /// Whether the executor has run all that was committed before this replica started.
    pub(crate) fn has_replayed(&self) -> bool {
        self.joined.as_ref().is_some_and(|joined| self.feed.reported() >= Some(joined.id.index))
    }

    pub(crate) fn watch_for_outages(&mut self, now_us: Micros) {
        let view = &self.view;
        let has_quorum = |shard: usize| {
            let mut own = view.holdings.heard_since(now_us.saturating_sub(view.timers.absence_us));
            let own = own.any(|it| usize::from(it.0) == shard);
            view.peers.heard(now_us).filter(|it| it.workers[shard].0 != 0).count() + usize::from(own)
                >= QUORUM
        };
        let has_workers = (0..view.layout.shards.into()).all(has_quorum);
        let is_short =
            view.outage.short_since_us.is_some_and(|it| now_us > it + view.timers.longest_block_us);
        let is_starting = (view.outage.is_starting || is_short)
            && !(view.standing == Standing::Active && self.has_replayed() && has_workers);
        let executed = view.peers.all().map(|it| it.gossip.executed).fold(view.outage.executed, Height::max);
        let known = view.outage.newest.map_or(executed, |(newest, _)| newest.max(executed));
        let height = known.min(view.chain.committed().height);
        let (limit_us, outage) = (limit_us(view), &mut self.view.outage);
        outage.is_starting = is_starting;
        outage.short_since_us = outage.short_since_us.or(Some(now_us)).filter(|_| !has_workers);
        if let Some((_, at_us)) = outage.newest.take_if(|(newest, _)| *newest != height)
            && now_us - at_us > limit_us
        {
            outage.last = (now_us - at_us, now_us);
        }
        outage.newest.get_or_insert((height, now_us));
    }
}

/// A longer gap is an outage. A pause itself makes links seem slow, so this goes by the last seal.
fn limit_us(view: &View) -> Micros {
    1_000 * Micros::from(view.chain.committed().seal.outage_ms)
}

/// Whether no replica in reach could yet take a cancel and answer it.
pub fn is_starting(now_us: Micros, view: &View) -> bool {
    view.outage.is_starting && view.peers.heard(now_us).all(|it| it.gossip.is_starting)
}

/// Whether a block that has been open for `age_us` must wait for that.
///
/// A reopening is as long as its gap. So if the shard comes back too soon after a block for another outage, the last
/// one's reopening still has its shortest length to run.
pub fn awaits_start(now_us: Micros, age_us: Micros, view: &View) -> bool {
    is_starting(now_us, view) && (age_us <= limit_us(view) + REOPENING_US || has_a_cold_start(view))
}

/// The open block's anchors, newest first, back to the last seal.
fn open_block(view: &View) -> impl Iterator<Item = &Arc<Anchor>> {
    let tip = view.chain.tip();
    let anchors = (0..=tip.id.index).rev().map_while(|index| view.chain.get(index));
    anchors.take_while(|anchor| anchor.height == tip.height)
}

fn has_a_cold_start(view: &View) -> bool {
    open_block(view).any(|it| it.start != Start::Warm)
}

/// Whether a seal at `time` would make an outage look shorter than it is.
pub fn would_be_hidden(now_us: Micros, time: UnixMillis, view: &View) -> bool {
    let (chain, timers) = (&view.chain, &view.timers);
    let Some((made, made_us)) = view.outage.newest else { return false };
    if made != chain.committed().height && now_us > made_us + timers.longest_block_us {
        return true;
    }
    let (tip, is_waiting) = (chain.tip(), chain.tip().height != made);
    let last_seal = || open_block(view).last().unwrap_or(tip);
    let shown_us = || 1_000 * time.saturating_sub(last_seal().time);
    if view.outage.is_unmeasured && has_a_cold_start(view) && shown_us() <= limit_us(view) {
        return true;
    }
    let is_stuck = view.commits.waited_us(now_us, 0, timers) > timers.absence_us + 2 * timers.round_trip_us;
    if tip.height != chain.committed().height && is_stuck && last_seal().id.term == chain.term() {
        return true;
    }
    let (gap_us, ended_us) = view.outage.last;
    let running_us = if is_waiting { now_us - made_us } else { 0 };
    let seen_us = running_us.max(if now_us < ended_us + timers.longest_block_us { gap_us } else { 0 });
    // A much shorter gap means that only this replica was out of touch.
    seen_us > limit_us(view) && (limit_us(view) / 2..seen_us).contains(&shown_us())
}

//! Fetching the anchors before a log that has lost its beginning.
//!
//! Workers are told where their lanes begin only as of an anchor that snapshots cover, and such a log may have none.
//! Usually the others seal on and take a newer snapshot. Three cannot: they need this replica's votes, and so its workers.

use std::sync::Arc;

use tidewater_types::dag::{Anchor, Standing};
use tidewater_types::machine::Outbox;
use tidewater_types::peer::ToPrimary;
use tidewater_types::{Micros, NodeId, QUORUM};

use crate::primary::Primary;

#[derive(Default)]
pub(crate) struct Backfill {
    /// A run that has yet to reach the chain's oldest anchor.
    anchors: Vec<Arc<Anchor>>,
    ask_at_us: Micros,
}

impl Primary {
    pub(crate) fn ask_for_older_anchors(&mut self, now_us: Micros, out: &mut Outbox) {
        let view = &self.view;
        let is_needed = view.standing != Standing::Active
            && view.chain.committed().is_few
            && view.caught_up(now_us) < QUORUM
            && view.chain.base().id.index > self.skippable(now_us);
        let source = view.peers.active(now_us).filter(|_| is_needed).min_by_key(|it| it.gossip.base);
        self.backfill = source.map(|_| self.backfill.take().unwrap_or_default());
        if let Some((source, backfill)) =
            source.zip(self.backfill.as_mut().filter(|it| now_us >= it.ask_at_us))
        {
            backfill.ask_at_us = now_us + 4 * view.timers.silence_us;
            let after = backfill.anchors.last().map_or(0, |last| last.id.index);
            out.send(NodeId::Primary(source.author), ToPrimary::NeedAnchors { after });
        }
    }

    pub(crate) fn keep_older_anchors(&mut self, anchors: &[Arc<Anchor>]) {
        let Some(backfill) = &mut self.backfill else { return };
        let base = self.view.chain.base().clone();
        let leads_to =
            |last: &Anchor, next: &Anchor| (last.id.term, last.id.index + 1) == (next.parent, next.id.index);
        for anchor in anchors.iter().filter(|it| it.id.index < base.id.index) {
            match backfill.anchors.last() {
                Some(last) if last.id.index >= anchor.id.index => continue,
                Some(last) if !leads_to(last, anchor) => backfill.anchors.clear(),
                _ => {}
            }
            backfill.anchors.push(anchor.clone());
            backfill.ask_at_us = 0;
        }
        if backfill.anchors.last().is_some_and(|last| leads_to(last, &base)) {
            self.view.chain.prepend(std::mem::take(&mut backfill.anchors));
            self.view.holdings.search_again(&self.view.chain);
        }
    }
}

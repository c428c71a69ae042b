//! The life of a block: commits move the clock, and a seal runs all that waited for it, phase by phase.

mod stops;
mod takes;

use std::mem;

use tidewater_types::block::{Block, OrderRef};
use tidewater_types::peer::{ClockOrder, Notice};
use tidewater_types::seal::Seal;
use tidewater_types::{Action, Entry, Fate, GatewayId, Height, UnixMillis};

use crate::Engine;
use crate::messages::{Claim, Phase};
use crate::pipeline::pipeline;

impl Engine {
    /// Moves the venue's clock on.
    pub fn advance(&mut self, time: UnixMillis) {
        self.refusals.clear();
        let step_ms = time.saturating_sub(self.clock.now());
        self.clock.advance(time);
        self.shares.advance(self.clock.now(), self.policy.get(), self.block.rules());
        self.books.advance(self.clock.now());
        self.access.advance(self.clock.now());
        self.trading().clear_due(step_ms);
        self.accounts.index_mut().catch_up(self.intake.begin_commit());
    }

    /// What the primary should do with the clock.
    pub fn take_clock_order(&mut self) -> Option<ClockOrder> {
        self.clock.take_order()
    }

    /// How many times older rules set the clock back. The archive files keys by that and their creation times.
    pub fn set_backs(&self) -> u32 {
        self.clock.set_backs()
    }

    /// Moves the open block to the epoch of `height`. Call it before each seal.
    pub fn enter_epoch_of(&mut self, height: Height) {
        self.block.enter_epoch_of(height);
    }

    /// Runs all that waited, and ends the block.
    pub fn seal(&mut self, terms: Seal, notify: &mut impl FnMut(GatewayId, Notice)) -> Block {
        self.block.take_details().for_each(drop);
        if self.block.begins_epoch() {
            // After a restore or a forced start, what has run in this block was given a height that no block has.
            self.keys.renumber(Height(self.block.parent().height.0 + 1), self.block.height());
        }
        self.controls.follow_seal(&terms, self.clock.now(), &mut self.block);
        self.shares.follow_seal(&terms);
        self.run_phases(&terms, notify);
        self.answer_echoes(notify);

        self.trading().end_block(&terms);
        self.trading().drop_ended_links();
        self.keys.retire(self.clock.now());
        self.fences.forget(self.clock.now(), self.latest_heeded());
        self.access.forget(self.clock.now());
        self.trading().note_overdue();
        self.accounts.assert_balanced();
        assert_eq!(self.queues.len(), self.queues.of(Phase::Takes).len(), "only takes wait for a later seal");

        self.block.note_tag(terms.tag);
        let body = self.block.finish(self.clock.now());
        let state = self.state_hash();
        self.block.set_state_hash(state);
        Block { header: self.header(), body: body.into() }
    }

    /// The order of a block, which `docs/trading.md` promises.
    fn run_phases(&mut self, terms: &Seal, notify: &mut impl FnMut(GatewayId, Notice)) {
        self.trading().fire_timers();
        self.run_phase(Phase::Prices, notify);
        self.markets.tend(self.clock.now());
        self.risk_pass().freeze_markets();
        self.risk_pass().fund();
        self.run_phase(Phase::Deposits, notify);
        self.queues.of(Phase::Makes).sort_by_key(|(_, claim)| claim.priority);
        self.run_phase(Phase::Makes, notify);
        let messages = self.block.executed() as usize + self.queues.len();
        let mut distressed = self.risk_pass().appraise(messages);
        self.run_ready_transfers(notify);
        self.fire_stops(&mut distressed, messages);
        self.risk_pass().liquidate(distressed, terms.draw);
        self.trading().follow_trades();
        self.run_takes(terms, notify);
        self.risk_pass().enforce_budgets();
        self.run_phase(Phase::Last, notify);
    }

    /// A top-up must count before its block's liquidations, but move no profit that they may take back. So transfers run once
    /// that is held back. One that would fail now waits for the takes, which may free its money.
    fn run_ready_transfers(&mut self, notify: &mut impl FnMut(GatewayId, Notice)) {
        let mut queue = mem::take(self.queues.of(Phase::Last));
        let queued = queue.len();
        queue.retain(|(entry, claim)| {
            let is_ready = match &entry.action {
                Action::Transfer(it) => self.check_transfer(entry.sender, **it).is_ok(),
                Action::MoveMargin(it) => self.check_margin_move(entry.sender, it.0).is_ok(),
                _ => false,
            };
            if is_ready {
                self.run_at_seal(entry, *claim, notify);
            }
            !is_ready
        });
        if queue.len() < queued {
            self.risk_pass().settle_markets();
        }
        *self.queues.of(Phase::Last) = queue;
    }

    /// Tells the gateways of later copies what became of their keys.
    fn answer_echoes(&mut self, notify: &mut impl FnMut(GatewayId, Notice)) {
        let fate = |OrderRef { sender, key }| self.keys.recent_fate(sender, key, self.clock.now());
        let is_queued = |name| matches!(fate(name), Fate::Committed { .. });
        self.queues.claimants.seal(self.block.height(), self.clock.now(), is_queued);
        self.queues.echoes.retain(|&(gateway, name @ OrderRef { sender, key })| {
            let fate = fate(name);
            let is_waiting = matches!(fate, Fate::Committed { .. });
            if !is_waiting {
                notify(gateway, Notice { sender, key, fate });
            }
            is_waiting
        });
    }

    fn run_phase(&mut self, phase: Phase, notify: &mut impl FnMut(GatewayId, Notice)) {
        let mut queue = mem::take(self.queues.of(phase));
        pipeline(self, &queue, |engine, _, (entry, claim), _| engine.run_at_seal(entry, *claim, notify));
        queue.clear();
        *self.queues.of(phase) = queue;
    }

    #[inline]
    fn run_at_seal(&mut self, entry: &Entry, claim: Claim, notify: &mut impl FnMut(GatewayId, Notice)) {
        // What the venue does by itself is nobody's cost.
        self.block.meter.steps = 0;
        self.fire_overdue_before(entry);
        let fate = self.run(entry, claim);
        notify(claim.gateway, Notice { sender: entry.sender, key: entry.key, fate });
        self.block.catch_up();
    }
}

//! Puts all that is known of each key side by side, a bucket at a time, and judges it.

mod failover;
mod measure;
mod safety;
mod service;

use std::fmt::Write;
use std::io;
use std::sync::Mutex;

use foldhash::HashMap;
use rayon::prelude::*;
use tidewater_types::action::Fingerprint;
use tidewater_types::block::OrderRef;
use tidewater_types::{Fate, Micros, Outcome};

use crate::chain::Chain;
use crate::findings::Findings;
use crate::headers::Headers;
use crate::records::{End, Evidence, KeyRecord, Position, Transmission, short_name};
use crate::run::Run;
use crate::share::{Mark, Shares};
use crate::spill::Spill;
use crate::stale::StaleFills;
use crate::tally::Tally;

/// When the first copy of each cancel-all was sent.
pub(crate) type FirstSent = HashMap<OrderRef, Micros>;

/// The evidence about one key.
struct Case<'a> {
    run: &'a Run<'a>,
    chain: &'a Chain,
    headers: &'a Headers,
    shares: &'a Shares,
    name: OrderRef,
    /// In order of sending.
    copies: Vec<Transmission>,
    lookups: Vec<(Micros, Fate)>,
    /// In the order of the chain. There should be one at most.
    executions: Vec<Execution>,
    /// The first cancel of it that succeeded while it was not on the book.
    cancelled: Option<Position>,
    /// When the last cancel-all that it outlived was sent.
    outlived_us: Option<Micros>,
    has_waited: bool,
}

#[derive(Clone, Copy)]
struct Execution {
    position: Position,
    content: Fingerprint,
    outcome: Outcome,
}

pub(crate) fn check(
    run: &Run,
    chain: &Chain,
    headers: &Headers,
    shares: &Shares,
    cancel_alls: &FirstSent,
    by_key: &Spill<KeyRecord>,
    findings: &mut Findings,
) -> io::Result<(Tally, StaleFills)> {
    let (total, stale) = (Mutex::new(Tally::default()), StaleFills::new(chain.fills));
    let check_bucket = |bucket| -> io::Result<Findings> {
        let mut records = Vec::new();
        by_key.read(bucket, |record| records.push(record))?;
        // Sorting names alone moves a fifth of the bytes.
        let mut order: Vec<_> =
            records.iter().zip(0..).map(|((name, _), at)| (name.key.as_u128(), name.sender, at)).collect();
        order.sort_unstable();
        let (mut tally, mut findings) = (Tally::default(), Findings::default());
        let mut case = Case::new(run, chain, headers, shares);
        for places in order.chunk_by(|a, b| (a.0, a.1) == (b.0, b.1)) {
            let evidence = places.iter().map(|&(_, _, at): &(_, _, u32)| &records[at as usize]);
            case.load(evidence.clone(), cancel_alls);
            case.note_fills(evidence, &stale);
            case.check_safety(&mut findings);
            case.check_service(&mut tally, &mut findings);
            case.measure(&mut tally);
        }
        total.lock().expect("no holder panics").merge(tally);
        Ok(findings)
    };
    let parts: Vec<_> = (0..by_key.buckets()).into_par_iter().map(check_bucket).collect();
    findings.merge(parts.into_iter().collect::<io::Result<_>>()?);
    let total = total.into_inner().expect("no holder panics");
    service::check_count_from_client(&total, findings);
    failover::check(run, &total, findings);
    Ok((total, stale))
}

impl<'a> Case<'a> {
    fn new(run: &'a Run, chain: &'a Chain, headers: &'a Headers, shares: &'a Shares) -> Self {
        let name = OrderRef { sender: Default::default(), key: Default::default() };
        Self {
            run,
            chain,
            headers,
            shares,
            name,
            copies: Vec::new(),
            lookups: Vec::new(),
            executions: Vec::new(),
            cancelled: None,
            outlived_us: None,
            has_waited: false,
        }
    }

    fn load<'r>(&mut self, records: impl Iterator<Item = &'r KeyRecord>, cancel_alls: &FirstSent) {
        self.copies.clear();
        self.lookups.clear();
        self.executions.clear();
        (self.cancelled, self.outlived_us, self.has_waited) = (None, None, false);
        for &(name, evidence) in records {
            self.name = name;
            match evidence {
                Evidence::Copy(copy) => self.copies.push(copy),
                Evidence::LookedUp { at_us, fate } => self.lookups.push((at_us, fate)),
                Evidence::Ran { position, content, outcome } => {
                    self.executions.push(Execution { position, content, outcome })
                }
                Evidence::CancelledUnseen { position } => {
                    self.cancelled = self.cancelled.into_iter().chain([position]).min()
                }
                Evidence::Waited => self.has_waited = true,
                Evidence::Outlived { cancel_all } => {
                    self.outlived_us = self.outlived_us.max(cancel_alls.get(&cancel_all).copied())
                }
                Evidence::CancelSent { .. }
                | Evidence::Overtaken { .. }
                | Evidence::Made { .. }
                | Evidence::Took { .. } => {}
            }
        }
        self.copies.sort_unstable_by_key(|copy| (copy.sent_us, copy.number));
        self.executions.sort_unstable_by_key(|execution| execution.position);
    }

    fn note_fills<'r>(&self, records: impl Iterator<Item = &'r KeyRecord> + Clone, stale: &StaleFills) {
        let cancels = records.clone().filter_map(|(_, evidence)| match *evidence {
            Evidence::CancelSent { copy, sent_us } if self.shares.is(Mark::WithinShare, copy) => {
                Some(sent_us)
            }
            _ => None,
        });
        let cancel_us = cancels.min();
        for (_, evidence) in records {
            match (*evidence, cancel_us, self.copies.first()) {
                (Evidence::Made { fill }, Some(cancel_us), _) => stale.cancel_sent(fill, cancel_us),
                (Evidence::Took { fill }, _, Some(first)) => stale.take_sent(fill, first.sent_us),
                (Evidence::Overtaken { head_start_ms }, _, Some(first))
                    if self.run.is_measured(first.due_us) && self.is_within_share(first) =>
                {
                    stale.overtaken(head_start_ms)
                }
                _ => {}
            }
        }
    }

    /// Each outcome that the sender was given, when, and for which content.
    fn outcomes(&self) -> impl Iterator<Item = (Micros, Fingerprint, Outcome)> {
        let replies = self.copies.iter().filter_map(|copy| match copy.end {
            End::Outcome { outcome, .. } => Some((copy.ended_us, copy.content, outcome)),
            _ => None,
        });
        let answers = self.lookups.iter().filter_map(|&(at_us, fate)| match fate {
            Fate::Ran { content, outcome } => Some((at_us, content, outcome)),
            _ => None,
        });
        replies.chain(answers)
    }

    fn is_cut(&self) -> bool {
        self.chain.bills.is_cut(short_name(self.name))
    }

    /// `problem`, and then the key's whole story.
    fn describe(&self, problem: &str) -> String {
        let sender = self.run.sender(self.name.sender);
        let group = sender.and_then(|sender| self.run.group(sender)).map_or("no group", |group| &group.name);
        let mut text = format!("{problem}: key {} of sender {} ({group})", self.name.key, self.name.sender);
        for copy in self.copies.iter().take(4) {
            let after_ms = |at_us: Micros| at_us.saturating_sub(copy.sent_us) as f64 / 1e3;
            let (sent_s, Transmission { kind, gateway, seen, end, .. }) =
                (self.run.clock_s(copy.sent_us), copy);
            let _ =
                write!(text, "\n{kind:?} sent at {sent_s:.4} s to gateway {gateway}, with block {seen} seen");
            let _ = copy.arrived.map(|arrived| write!(text, ", arrived at block {arrived}"));
            let _ = copy.acked_us.map(|at_us| write!(text, "; ack after {:.1} ms", after_ms(at_us)));
            let _ = match end {
                End::Silent | End::Unheard => write!(text, "; {end:?}"),
                _ => write!(text, "; {end:?} after {:.1} ms", after_ms(copy.ended_us)),
            };
        }
        for &(at_us, fate) in self.lookups.iter().rev().take(2) {
            let _ = write!(text, "\nlooked up at {:.4} s: {fate:?}", self.run.clock_s(at_us));
        }
        for Outcome { height, effect } in self.executions.iter().map(|execution| execution.outcome) {
            let _ = write!(text, "\nran in block {height}: {effect:?}");
        }
        if self.executions.is_empty() {
            let _ = write!(text, "\nin none of the {} recorded blocks", self.chain.height());
        }
        text
    }
}

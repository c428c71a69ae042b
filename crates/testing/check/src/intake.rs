//! Reads one stream of events, joins each copy with its replies, and sorts them into buckets.

use std::io;

use foldhash::{HashMap, HashSet};
use tidewater_types::block::OrderRef;
use tidewater_types::client::Verdict;
use tidewater_types::query::Audit;
use tidewater_types::{Action, Fate, Height, Micros};

use crate::certificates::Certificates;
use crate::chain::Feeds;
use crate::findings::{Findings, Promise};
use crate::headers::Headers;
use crate::history::{ConnectionId, CopyId, Event, Reread, Sent, Stream, invalid};
use crate::records::{
    CopyNumber, End, Evidence, KeyRecord, Kind, Offer, Transmission, list_price, short_name,
};
use crate::run::{Run, SECOND_US};
use crate::spill::{Spill, SpillWriter};

/// What a stream holds besides copies.
#[derive(Default)]
pub(crate) struct Summary {
    pub copies: u32,
    pub headers: Headers,
    pub feeds: Feeds,
    pub audits: Vec<Audit>,
    /// When each copy of a cancel-all was sent.
    pub cancel_alls: Vec<(OrderRef, Micros)>,
    pub rereads: Vec<(Height, Option<Reread>)>,
    pub certificates: Certificates,
    pub compared_arrivals: bool,
    pub findings: Findings,
}

/// A copy that has had no final reply yet.
struct Open {
    name: OrderRef,
    cost: u32,
    connection: ConnectionId,
    copy: Transmission,
}

/// The keys that have lately run, by their [`short_name`].
#[derive(Default)]
struct Runs {
    young: HashSet<u64>,
    old: HashSet<u64>,
    young_until_us: Micros,
}

impl Runs {
    /// A key's lifetime.
    const KEPT_US: Micros = 10 * SECOND_US;

    /// Notes a copy that seems to have run, and says whether it is its key's first.
    fn note(&mut self, sent_us: Micros, name: u64) -> bool {
        if sent_us >= self.young_until_us {
            (self.old, self.young_until_us) = (std::mem::take(&mut self.young), sent_us + Self::KEPT_US);
        }
        self.young.insert(name) && !self.old.contains(&name)
    }
}

struct Intake<'a> {
    run: &'a Run<'a>,
    stream: u16,
    open: HashMap<CopyId, Open>,
    closed: HashSet<ConnectionId>,
    /// Keys that a look-up found to have run.
    found: HashSet<OrderRef>,
    runs: Runs,
    by_key: SpillWriter<'a, KeyRecord>,
    by_second: SpillWriter<'a, Offer>,
    summary: Summary,
}

pub(crate) fn read(
    run: &Run,
    number: usize,
    stream: &Stream,
    by_key: &Spill<KeyRecord>,
    by_second: &Spill<Offer>,
) -> io::Result<Summary> {
    let mut intake = Intake {
        run,
        stream: number
            .try_into()
            .map_err(|_| invalid("a history may have 65,536 streams of events at most"))?,
        open: HashMap::default(),
        closed: HashSet::default(),
        found: HashSet::default(),
        runs: Runs::default(),
        by_key: by_key.writer(),
        by_second: by_second.writer(),
        summary: Summary::default(),
    };
    stream.read(|event| intake.handle(event))?;
    intake.finish()
}

impl Intake<'_> {
    fn handle(&mut self, event: Event) -> io::Result<()> {
        match event {
            Event::Sent(sent) => self.sent(sent)?,
            Event::Replied { copy, at_us, arrived, verdict } => {
                self.replied(copy, at_us, arrived, &verdict)?
            }
            Event::Disconnected { connection, .. } => drop(self.closed.insert(connection)),
            Event::LookedUp { sender, key, at_us, fate } => {
                if let Fate::Ran { .. } = fate {
                    self.found.insert(OrderRef { sender, key });
                }
                self.by_key.file(OrderRef { sender, key }, Evidence::LookedUp { at_us, fate })?
            }
            Event::Header { at_us, source, header, .. } => {
                self.summary.headers.add(at_us, source, header, &mut self.summary.findings)
            }
            Event::Fed { at_us, fed } => self.summary.feeds.add(fed, [at_us]),
            Event::Audited(audit) => self.summary.audits.push(*audit),
            Event::Reread { height, block } => self.summary.rereads.push((height, block)),
            Event::Certified { height, certificates, sample } => {
                let Summary { certificates: all, findings, .. } = &mut self.summary;
                all.add(height, &certificates.unwrap_or_default(), sample.as_deref(), findings);
            }
            Event::Overtaken(cancels) => {
                self.summary.compared_arrivals = true;
                for (cancel, head_start_ms) in cancels {
                    self.by_key.file(cancel, Evidence::Overtaken { head_start_ms })?;
                }
            }
            Event::Diverted { copy, from } => {
                let open = self.open.get_mut(&copy);
                open.ok_or_else(|| invalid(format!("copy {} is diverted, but is not open", copy.0)))?
                    .copy
                    .meant_for = from;
            }
        }
        Ok(())
    }

    fn sent(&mut self, Sent { due_us, sent_us, gateway, connection, seen, entry }: Sent) -> io::Result<()> {
        let number = CopyNumber { stream: self.stream, index: self.summary.copies };
        self.summary.copies += 1;
        if let Action::Cancel { order } = entry.action {
            let order = OrderRef { sender: entry.sender, key: order };
            self.by_key.file(order, Evidence::CancelSent { copy: number, sent_us })?;
        }
        let copy = Transmission {
            number,
            due_us,
            sent_us,
            gateway,
            meant_for: gateway,
            seen,
            kind: Kind::of(&entry.action),
            class: entry.action.class(),
            content: entry.action.fingerprint(),
            arrived: None,
            acked_us: None,
            end: End::Unheard,
            ended_us: 0,
        };
        let name = OrderRef { sender: entry.sender, key: entry.key };
        if copy.kind == Kind::CancelAll {
            self.summary.cancel_alls.push((name, sent_us));
        }
        let cost = list_price(&entry.action);
        self.open.insert(CopyId(number.index), Open { name, cost, connection, copy });
        Ok(())
    }

    fn replied(&mut self, id: CopyId, at_us: Micros, arrived: Height, verdict: &Verdict) -> io::Result<()> {
        if id.0 >= self.summary.copies {
            return Err(invalid(format!("a reply to copy {}, which has not been sent", id.0)));
        }
        let Some(Open { copy, .. }) = self.open.get_mut(&id) else {
            self.summary.findings.add(Promise::Lost, || {
                format!("at {:.3} s a copy that had its final reply got {verdict:?}", self.run.clock_s(at_us))
            });
            return Ok(());
        };
        copy.arrived.get_or_insert(arrived);
        let Some(end) = End::of(verdict) else {
            copy.acked_us.get_or_insert(at_us);
            return Ok(());
        };
        (copy.end, copy.ended_us) = (end, at_us);
        let open = self.open.remove(&id).expect("it was just found");
        let admitted = open.copy.is_admitted();
        self.file(open, admitted)
    }

    fn file(&mut self, Open { name, cost, copy, .. }: Open, admitted: bool) -> io::Result<()> {
        if let (Some(sender), Some(class)) = (self.run.sender(name.sender), copy.class)
            && let Some(offset_us) = self.run.offset_us(copy.sent_us)
            && !copy.end.is_duplicate()
        {
            // What is held up on a link that then closes is never released.
            let was_released = admitted || copy.arrived.is_some();
            let held_us = if was_released { self.run.faults.held_us(copy.sent_us, copy.gateway) } else { 0 };
            // Its key had run before it was sent, so any steps and any cut were an earlier copy's.
            let is_retold = matches!(copy.end, End::Outcome { outcome, .. } if outcome.height <= copy.seen);
            let (is_in, throttled) =
                (admitted || matches!(copy.end, End::Outcome { .. }), !is_retold && copy.end.is_throttled());
            let ran = is_in && !is_retold && self.runs.note(copy.sent_us, short_name(name));
            let offer = Offer {
                sent_us: offset_us,
                copy: copy.number,
                holder: sender.holder,
                class,
                name: short_name(name),
                held_us: held_us.try_into().unwrap_or(u32::MAX),
                list_price: cost.try_into().unwrap_or(u16::MAX),
                // A key runs once. So any other copy that gets in is a duplicate, though its reply may not say so.
                cost: if is_in && !ran && !throttled { 0 } else { cost },
                ran,
                admitted,
                cut: false,
                throttled,
                served: self.run.is_served(sender),
                unjudged: (copy.end == End::Unheard && !admitted)
                    || self.run.faults.excuse(copy.sent_us, copy.gateway),
            };
            self.by_second.push((offset_us / SECOND_US) as usize, &offer)?;
        }
        self.by_key.file(name, Evidence::Copy(copy))
    }

    fn finish(mut self) -> io::Result<Summary> {
        let mut unanswered: Vec<Open> = std::mem::take(&mut self.open).into_values().collect();
        unanswered.sort_unstable_by_key(|open| (!open.copy.is_admitted(), open.copy.number));
        for mut open in unanswered {
            // A key that ran was admitted once, though the reply was lost with its connection.
            let admitted = self.found.remove(&open.name) || open.copy.is_admitted();
            let group = self.run.sender(open.name.sender).and_then(|sender| self.run.group(sender));
            if group.is_none_or(|group| group.reads) && !self.closed.contains(&open.connection) {
                open.copy.end = End::Silent;
            }
            self.file(open, admitted)?;
        }
        self.by_key.finish()?;
        self.by_second.finish()?;
        Ok(self.summary)
    }
}

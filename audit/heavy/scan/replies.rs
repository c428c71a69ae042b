//! What the load generator sent and was told, against the blocks.

use std::path::Path;

use crate::chain::{Chain, Truth};
use crate::files::{self, Event, Terms};
use crate::findings::Findings;
use crate::plants::InReplies;
use crate::wire::*;

const DEFAULT_CAPACITY: u32 = 2_000_000;
const GUARANTEES: [f64; 4] = [0.05, 0.45, 0.25, 0.25];

pub struct Copy {
    name: Name,
    connection: u32,
    sent_us: u64,
    class: u8,
    is_throttled: bool,
    pub truth: Truth,
    pub is_within_share: bool,
    pub is_excused: bool,
    is_acknowledged: bool,
    is_answered: bool,
    is_refused: bool,
}

/// One thread of the generator, which has all the copies of its senders.
struct Replies<'a> {
    chain: &'a Chain,
    terms: &'a Terms,
    found: &'a mut Findings,
    copies: Vec<Copy>,
    closed: Table<u32, ()>,
    /// By sender and class: how far it is ahead of its floor, and when it last sent.
    leads: Table<(SenderId, usize), (f64, u64)>,
}

/// With a plant, it ends once that has been caught.
pub fn judge(folder: &Path, terms: &Terms, chain: &Chain, plant: Option<(&InReplies, u64)>) -> Findings {
    let mut found = Findings::default();
    let is_caught = |found: &Findings| plant.is_some_and(|(it, before)| found.breaches(it.check) > before);
    for path in files::event_files(folder) {
        let (copies, closed, leads) = Default::default();
        let mut replies = Replies { chain, terms, found: &mut found, copies, closed, leads };
        for mut event in files::events(&path) {
            if let (&Event::Replied { copy, .. }, Some((plant, _))) = (&event, plant) {
                (plant.spoil)(&mut event, &replies.copies[copy]);
            }
            replies.event(event);
            if is_caught(replies.found) {
                return found;
            }
        }
        replies.end();
    }
    found
}

impl Replies<'_> {
    fn truth(&self, name: Name) -> Truth {
        self.chain.keys.get(&name).copied().unwrap_or_default()
    }

    fn event(&mut self, event: Event) {
        match event {
            Event::Sent { sent_us, gateway, connection, entry } => {
                let (name, truth) = (entry.name(), self.truth(entry.name()));
                let is_same = !truth.has_run || truth.content == entry.action.content();
                self.found.require(is_same, "lost", || format!("something else ran for {entry:?}"));
                let is_within_share = self.is_under_the_floor(&entry, truth, sent_us);
                self.copies.push(Copy {
                    name,
                    connection: connection as u32,
                    sent_us,
                    class: entry.action.class_and_list_price().0 as u8,
                    is_throttled: false,
                    truth,
                    is_within_share,
                    is_excused: is_within_share && self.terms.excuse(sent_us, gateway),
                    is_acknowledged: false,
                    is_answered: false,
                    is_refused: false,
                });
            }
            Event::Replied { copy, arrived, verdict } => {
                self.found.height = arrived;
                self.safety(copy, &verdict);
                self.service(copy, arrived, &verdict);
            }
            Event::Closed { connection } => drop(self.closed.insert(connection as u32, ())),
            Event::LookedUp { name, fate } => {
                self.found.count("look-ups", true);
                require_true(name, self.truth(name), &fate, self.found);
            }
            Event::Header(header) => {
                let known = self.chain.headers.get(header.height as usize - 1);
                self.found
                    .require(known.is_none_or(|it| *it == header), "diverged", || format!("{header:?}"));
            }
            Event::Other => {}
        }
    }

    /// The first test of docs/promises.md, as if every holder were sending and the capacity were always at its least.
    fn is_under_the_floor(&mut self, entry: &Entry, truth: Truth, sent_us: u64) -> bool {
        let (class, list_price) = entry.action.class_and_list_price();
        let (class, capacity) = (class as usize, self.chain.least_capacity.unwrap_or(DEFAULT_CAPACITY));
        let per_s = f64::from(capacity) * GUARANTEES[class] / f64::from(self.chain.total_weight);
        let (lead, last_us) = self.leads.entry((entry.sender, class)).or_default();
        let earned = per_s * sent_us.saturating_sub(*last_us) as f64 / 1e6;
        let cost = list_price.max(truth.cost) + u32::from(truth.is_cut);
        *lead = f64::from(cost) + if earned > per_s { 0.0 } else { (*lead - earned).max(0.0) };
        *last_us = sent_us;
        *lead <= 1.0 + per_s / 10.0
    }

    fn safety(&mut self, copy: usize, verdict: &Verdict) {
        let (copy, found) = (&mut self.copies[copy], &mut *self.found);
        let name = copy.name;
        let how = || format!("{} then got {verdict:?}", show(name));
        found.require(!copy.is_answered, "unanswered", how);
        copy.is_answered = *verdict != Verdict::Ack;
        let content = copy.truth.content;
        let fate = match verdict {
            Verdict::Ack => Fate::Committed { content },
            Verdict::Outcome { outcome, .. } => Fate::Ran { content, outcome: outcome.clone() },
            Verdict::Expired => Fate::NeverRan,
            Verdict::TooOld => Fate::TooOld,
            Verdict::InDoubt => return found.count("copies in doubt", true),
            Verdict::KeyReused => return found.require(false, "executed_twice", how),
            Verdict::Refused(why) => {
                let is_throttled = matches!(why, Refusal::Throttled { .. });
                found.count(if is_throttled { "copies throttled" } else { "copies refused otherwise" }, true);
                copy.is_refused = true;
                return found.require(!copy.is_acknowledged, "lost", how);
            }
        };
        copy.is_acknowledged = true;
        require_true(name, copy.truth, &fate, found);
    }

    fn service(&mut self, copy: usize, arrived: Height, verdict: &Verdict) {
        let (copy, found) = (&mut self.copies[copy], &mut *self.found);
        let (name, is_owed) = (copy.name, copy.is_within_share && !copy.is_excused);
        let how = || format!("{} got {verdict:?}", show(name));
        match verdict {
            Verdict::Refused(Refusal::Throttled { .. }) => copy.is_throttled = true,
            Verdict::Refused(_) | Verdict::Expired => found.require(!is_owed, "unserved", how),
            Verdict::Outcome { outcome, duplicate: false } => {
                let is_shed = matches!(
                    outcome.effect,
                    Effect::Rejected(Rejection::Overloaded | Rejection::CancelsOnly)
                );
                copy.is_throttled = is_shed || copy.truth.is_cut;
                found.require(!is_owed || outcome.height <= arrived + 3, "late", how);
                found.count("copies held to three blocks", is_owed);
            }
            _ => {}
        }
    }

    /// A throttle is excused, once, by each copy over the same holder's floor that was admitted within 100 ms.
    fn throttles(&mut self) {
        let mut spent = Table::default();
        for (place, copy) in
            self.copies.iter().enumerate().filter(|it| it.1.is_throttled && it.1.is_within_share)
        {
            let is_near = |other: &&Copy| other.sent_us.abs_diff(copy.sent_us) <= 100_000;
            let (before, after) = self.copies.split_at(place);
            let is_excused =
                before.iter().rev().take_while(is_near).chain(after.iter().take_while(is_near)).any(
                    |other| {
                        (other.name.0, other.class) == (copy.name.0, copy.class)
                            && (other.truth.has_run && !other.is_refused && !other.is_within_share)
                            && spent.insert(other.name, ()).is_none()
                    },
                );
            self.found.require(is_excused, "wrongly_throttled", || {
                format!("{} at {} µs", show(copy.name), copy.sent_us)
            });
        }
    }

    fn end(mut self) {
        self.throttles();
        let refused = self.copies.iter().filter(|it| it.is_refused && it.truth.has_run);
        let mut unexplained: Table<Name, ()> = refused.map(|it| (it.name, ())).collect();
        for copy in &self.copies {
            let is_settled = copy.is_answered || self.closed.contains_key(&copy.connection);
            self.found.require(is_settled, "unanswered", || format!("{} got no verdict", show(copy.name)));
            if !copy.is_refused {
                unexplained.remove(&copy.name);
            }
        }
        for name in unexplained.into_keys() {
            self.found.require(false, "refused_but_executed", || {
                format!("every copy of {} was refused", show(name))
            });
        }
        self.found.count("copies", self.copies.len() as u64);
        self.found.count(
            "copies within their share",
            self.copies.iter().filter(|it| it.is_within_share).count() as u64,
        );
    }
}

fn require_true(name: Name, truth: Truth, told: &Fate, found: &mut Findings) {
    let (holds, check) = match told {
        Fate::Ran { outcome, .. } => {
            (truth.has_run && truth.outcome == fingerprint((outcome.height, &outcome.effect)), "lost")
        }
        Fate::Committed { .. } => (truth.has_run, "lost"),
        Fate::NeverRan => (!truth.has_run, "refused_but_executed"),
        Fate::TooOld => (false, "forgotten"),
        Fate::Unseen => return,
    };
    found.require(holds, check, || format!("{} was told {told:?}", show(name)));
}

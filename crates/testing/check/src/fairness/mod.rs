//! The `unfair` promise: for every 2 s that follow 2 s of steady overload, in steps of 100 ms, and for each such
//! overload as a whole.

mod due;
mod usage;
mod window;

use std::collections::BTreeMap;
use std::io;

use rayon::prelude::*;
use tidewater_types::{Class, HolderId, Micros};

use self::due::Due;
use self::usage::Traffic;
use self::window::Window;
use crate::capacity::Capacity;
use crate::findings::{Findings, Promise};
use crate::records::Offers;
use crate::run::{CONTEXT_SECONDS, Run};
use crate::share::{Shares, TENTH_US};

const WINDOW_TENTHS: usize = 20;
/// Tenths of a second count from this many before the measured time.
const CONTEXT_TENTHS: usize = CONTEXT_SECONDS * 10;

/// A holder in a class, or else the whole venue.
type Subject = Option<(Class, HolderId)>;

/// What a subject was due in some windows that lie end to end.
#[derive(Clone, Copy)]
struct Stretch {
    first_tenth: usize,
    windows: usize,
    due: Due,
}

pub(crate) fn check(
    run: &Run,
    capacity: &Capacity,
    shares: &Shares,
    offers: &Offers,
) -> io::Result<Findings> {
    let overloads = Overloads::find(run, shares);
    let check_second = |second: usize| -> io::Result<(Findings, Vec<(Subject, Stretch)>)> {
        let (mut findings, mut tiles) = (Findings::default(), Vec::new());
        let tenths: Vec<usize> =
            (second * 10..second * 10 + 10).filter(|&it| overloads.0[it].is_some()).collect();
        if tenths.is_empty() {
            return Ok((findings, tiles));
        }
        let traffic = Traffic::read(run, shares, offers, second)?;
        for first_tenth in tenths {
            let window = Window::new(capacity, &traffic, first_tenth % 10);
            let mut judge = |subject: Subject, due| {
                let stretch = Stretch { first_tenth, windows: 1, due };
                stretch.check(run, subject, &mut findings);
                if overloads.age(first_tenth, subject).is_some_and(|age| age % WINDOW_TENTHS == 0) {
                    tiles.push((subject, stretch));
                }
            };
            judge(None, window.venue());
            for class in Class::ALL.into_iter().filter(|&it| overloads.class_age(first_tenth, it).is_some()) {
                window.holders(class).into_iter().for_each(|(holder, due)| judge(Some((class, holder)), due));
            }
        }
        Ok((findings, tiles))
    };
    let seconds = (CONTEXT_SECONDS..run.seconds()).into_par_iter().map(check_second);
    let (findings, tiles): (Vec<_>, Vec<_>) = seconds.collect::<io::Result<Vec<_>>>()?.into_iter().unzip();
    let mut findings: Findings = findings.into_iter().collect();
    for (subject, stretch) in join(&overloads, tiles.into_iter().flatten()) {
        // A breach of one window has been counted already.
        if stretch.windows > 1 {
            stretch.check(run, subject, &mut findings);
        }
    }
    Ok(findings)
}

/// Joins each subject's windows that follow each other in one overload. They come in order of time.
fn join(overloads: &Overloads, tiles: impl Iterator<Item = (Subject, Stretch)>) -> Vec<(Subject, Stretch)> {
    let (mut open, mut ended) = (BTreeMap::<Subject, Stretch>::new(), Vec::new());
    for (subject, next) in tiles {
        let goes_on = |last: &&mut Stretch| {
            last.first_tenth + last.windows * WINDOW_TENTHS == next.first_tenth
                && overloads.age(next.first_tenth, subject) > Some(0)
        };
        match open.get_mut(&subject).filter(goes_on) {
            Some(last) => (last.windows, last.due) = (last.windows + 1, last.due.and(next.due)),
            None => ended.extend(open.insert(subject, next).map(|last| (subject, last))),
        }
    }
    ended.extend(open);
    ended
}

impl Stretch {
    fn check(&self, run: &Run, subject: Subject, findings: &mut Findings) {
        if self.due.is_met() {
            return;
        }
        findings.add(Promise::Unfair, || {
            let (Due { admitted, offered, .. }, lawful) = (self.due, self.due.lawful());
            let what = match subject {
                None => format!("the venue admitted {admitted} of {offered}; it must admit"),
                Some((class, holder)) => {
                    format!(
                        "holder {holder} got {admitted} of its {offered} {} messages; it must get",
                        class.name()
                    )
                }
            };
            let (seconds, start_s) =
                (self.windows * WINDOW_TENTHS / 10, run.clock_s(start_us(run, self.first_tenth)));
            format!("in {seconds} s from {start_s:.1} s {what} {:.0} to {:.0}", lawful.start(), lawful.end())
        });
    }
}

/// For each tenth of a second at which a window is judged: how many in a row were judged before it.
struct Overloads(Vec<Option<Ages>>);

#[derive(Clone, Copy)]
struct Ages {
    venue: usize,
    /// Of those that are overloaded.
    classes: [Option<usize>; 4],
}

impl Overloads {
    fn find(run: &Run, shares: &Shares) -> Self {
        let mut ages = vec![None; CONTEXT_TENTHS];
        for tenth in CONTEXT_TENTHS..shares.throttled.len() {
            let last: Option<Ages> = ages[tenth - 1];
            let before = &shares.throttled[tenth - WINDOW_TENTHS..tenth];
            let classes = Class::ALL.map(|class| {
                let is_steady = before.iter().all(|throttled| throttled[class as usize]);
                is_steady.then(|| last.and_then(|it| it.classes[class as usize]).map_or(0, |age| age + 1))
            });
            let span_us = start_us(run, tenth)..start_us(run, tenth + WINDOW_TENTHS);
            let is_judged = classes.iter().any(Option::is_some)
                && span_us.end <= run.facts.end_us
                && !run.faults.excuse_part_of(span_us);
            ages.push(is_judged.then(|| Ages { venue: last.map_or(0, |it| it.venue + 1), classes }));
        }
        Self(ages)
    }

    fn class_age(&self, tenth: usize, class: Class) -> Option<usize> {
        self.0[tenth]?.classes[class as usize]
    }

    fn age(&self, tenth: usize, subject: Subject) -> Option<usize> {
        match subject {
            None => Some(self.0[tenth]?.venue),
            Some((class, _)) => self.class_age(tenth, class),
        }
    }
}

fn start_us(run: &Run, tenth: usize) -> Micros {
    run.facts.start_us + (tenth - CONTEXT_TENTHS) as Micros * TENTH_US
}

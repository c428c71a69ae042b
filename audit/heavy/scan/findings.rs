//! What a scan has counted, and what it objects to.

use std::collections::BTreeMap;

use crate::wire::Height;

const EXAMPLES: usize = 4;

#[derive(Default)]
pub struct Findings {
    pub height: Height,
    counts: BTreeMap<&'static str, u64>,
    broken: BTreeMap<&'static str, (u64, Vec<String>)>,
}

impl Findings {
    pub fn count(&mut self, what: &'static str, more: impl Into<u64>) {
        if let more @ 1.. = more.into() {
            *self.counts.entry(what).or_default() += more;
        }
    }

    pub fn require(&mut self, holds: bool, check: &'static str, how: impl FnOnce() -> String) {
        if !holds {
            let (count, examples) = self.broken.entry(check).or_default();
            *count += 1;
            if examples.len() < EXAMPLES {
                examples.push(format!("block {}: {}", self.height, how()));
            }
        }
    }

    pub fn breaches(&self, check: &str) -> u64 {
        self.broken.get(check).map_or(0, |it| it.0)
    }

    pub fn print(&self) {
        for (what, count) in &self.counts {
            println!("count\t{what}\t{count}");
        }
        for (check, (count, examples)) in &self.broken {
            println!("broken\t{check}\t{count}\t{}", examples.join("\t"));
        }
    }
}

//! The report as a few lines for a terminal.

use std::fmt::{self, Display, Formatter};

use super::{Report, Spread, Step};
use crate::Promise;

/// Examples shown of each broken promise. The JSON has more.
const EXAMPLES: usize = 3;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { name, seed, topology, seconds, copies_sent, executed, executed_per_s, .. } = self;
        writeln!(f, "{name}: {seconds:.1} s on {topology}, seed {seed}")?;
        writeln!(f, "{copies_sent} copies sent, {executed} keys executed ({executed_per_s:.0} a second)\n")?;
        self.write_groups(f)?;
        self.write_figures(f)?;
        self.write_violations(f)
    }
}

impl Report {
    fn write_groups(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let head = [
            "group",
            "sent",
            "throttled",
            "missed",
            "blocks",
            "cancel ms",
            "in burst",
            "order ms",
            "refusal ms",
        ];
        let mut rows = vec![head.map(String::from)];
        rows.extend(self.groups.iter().map(|(name, group)| {
            [
                name.clone(),
                group.sent.to_string(),
                group.throttled.to_string(),
                group.missed.to_string(),
                group.max_blocks.to_string(),
                brief(group.latency.cancel_ms),
                brief(group.latency.burst_cancel_ms),
                brief(group.latency.order_ms),
                brief(group.refusal_ms),
            ]
        }));
        let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
        for row in &rows {
            write!(f, "{:1$}", row[0], width(0))?;
            for (column, cell) in row.iter().enumerate().skip(1) {
                write!(f, "  {cell:>0$}", width(column))?;
            }
            writeln!(f)?;
        }
        writeln!(f, "(times are p50 / p99; blocks is the longest wait)\n")
    }

    fn write_figures(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let longest = |spread: Option<Spread>| spread.map_or(0.0, |spread| spread.max);
        let (gap, lag) = (self.block_gap_ms, self.generator_lag_ms);
        writeln!(f, "blocks: {}, {} ms apart, {:.1} at most", self.blocks, brief(gap), longest(gap))?;
        writeln!(f, "duplicates: {} of {} block entries", self.duplicates_in_blocks, self.entries_in_blocks)?;
        let stale: Vec<_> =
            self.stale_fills.iter().map(|(ms, count)| format!("{count} at {ms} ms")).collect();
        writeln!(f, "stale fills by head start: {}", stale.join(", "))?;
        writeln!(f, "over 3 blocks as counted at the client: {:.3}%", self.late_from_client_percent)?;
        writeln!(f, "generator lag: {} ms, {:.1} at most", brief(lag), longest(lag))?;
        for (name, group) in &self.groups {
            let (unavailable, invalid, in_doubt) =
                (group.copies_unavailable, group.copies_invalid, group.copies_in_doubt);
            if unavailable + invalid + in_doubt > 0 {
                writeln!(
                    f,
                    "copies of {name}: {unavailable} unavailable, {invalid} invalid, {in_doubt} in doubt"
                )?;
            }
        }
        for fault in &self.faults {
            let (gap_ms, cancel) = (fault.block_gap_ms.unwrap_or(0.0), brief(fault.latency.cancel_ms));
            write!(f, "{} at {:.2} s: ", fault.label, fault.start_s)?;
            writeln!(
                f,
                "longest gap {gap_ms:.0} ms, cancels at live gateways {cancel} ms in the next second"
            )?;
        }
        writeln!(f)
    }

    fn write_violations(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for (&promise, examples) in &self.examples {
            writeln!(
                f,
                "BROKEN {}: {}{}",
                promise.name(),
                self.violations[&promise],
                self.worst_seconds(promise)
            )?;
            for example in examples.iter().take(EXAMPLES) {
                writeln!(f, "  - {}", example.replace('\n', "\n      "))?;
            }
        }
        for unmet in &self.unmet {
            writeln!(f, "UNMET: {unmet}")?;
        }
        match (self.ok, self.is_safe()) {
            (true, _) => {
                write!(f, "OK: every promise held; hashes compared from {} nodes", self.header_sources.len())
            }
            (false, true) => write!(f, "FAILED, with no safety promise broken"),
            (false, false) => write!(f, "FAILED: a safety promise was broken"),
        }
    }

    /// When most of a promise's violations happened, if the series counts them.
    fn worst_seconds(&self, promise: Promise) -> String {
        let count = |second: &Step| match promise {
            Promise::WronglyThrottled => second.wrongly_throttled,
            Promise::Late => second.late.max(second.late_from_client),
            _ => 0,
        };
        let mut seconds: Vec<&Step> = self.per_second.iter().filter(|second| count(second) > 0).collect();
        seconds.sort_by_key(|second| std::cmp::Reverse(count(second)));
        seconds
            .iter()
            .take(5)
            .map(|second| format!(", {} in second {}", count(second), second.start_s))
            .collect()
    }
}

/// The median and the p99.
pub(super) fn brief(spread: Option<Spread>) -> String {
    spread.map_or("-".into(), |spread| format!("{:.1} / {:.1}", spread.p50, spread.p99))
}

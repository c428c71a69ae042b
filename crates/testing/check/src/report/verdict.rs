//! The report as text. The least needed comes first, so that the last screen is a summary of the run.

use std::fmt::{self, Display, Formatter};

use super::{Cancels, Report, Spread, Step};
use crate::Promise;

/// Examples shown of each broken promise. The JSON has more.
const EXAMPLES: usize = 3;
const LONGEST_CAUSE: usize = 300;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write_profiles(f)?;
        self.write_violations(f)?;
        let Self { name, seed, topology, seconds, copies_sent, executed, executed_per_s, .. } = self;
        writeln!(f, "{name}: {seconds:.1} s on {topology}, seed {seed}")?;
        writeln!(f, "{copies_sent} copies sent, {executed} keys executed ({executed_per_s:.0} a second)")?;
        self.write_figures(f)?;
        self.write_groups(f)?;
        self.write_faults(f)?;
        self.headline().iter().try_for_each(|line| writeln!(f, "{line}"))?;
        f.write_str(&self.verdict())
    }
}

impl Report {
    pub(super) fn verdict(&self) -> String {
        let Some(cause) = &self.cause else {
            return format!(
                "OK: every promise held; hashes compared from {} nodes",
                self.header_sources.len()
            );
        };
        let how =
            if self.is_safe() { ", with no safety promise broken" } else { ": a safety promise was broken" };
        format!("FAILED{how}: {cause:.LONGEST_CAUSE$}")
    }

    /// The cancel figures, and how far the machine lets them be trusted.
    pub(super) fn headline(&self) -> Vec<String> {
        let line = |title, Cancels { cancel_ms, sent, missed, .. }| {
            let Spread { p50, p99, .. } = cancel_ms?;
            Some(format!("{title}: p99 {p99:.1} ms, p50 {p50:.1}, {missed} of {sent} missed"))
        };
        let removed = self.bursts.iter().filter_map(|burst| burst.cancels.removed_percent);
        let stalls = self.hosts.iter().max_by_key(|host| host.stalls).map(|host| {
            let stolen = self.stolen_percent.map_or("unknown".into(), |percent| format!("{percent:.2}%"));
            format!("stolen time: {stolen}; {} stalls, {:.0} ms at most", host.stalls, host.longest_stall_ms)
        });
        let lines = [
            line("in-share cancels in bursts", self.burst_cancels),
            line("in-share cancels in all", self.cancels),
            removed
                .reduce(f64::min)
                .map(|least| format!("at least {least:.1}% of each burst's cancels removed an order")),
            stalls,
        ];
        lines.into_iter().flatten().collect()
    }

    fn write_figures(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let longest = |spread: Option<Spread>| spread.map_or(0.0, |spread| spread.max);
        let (gap, lag) = (self.block_gap_ms, self.generator_lag_ms);
        writeln!(f, "duplicates: {} of {} block entries", self.duplicates_in_blocks, self.entries_in_blocks)?;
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
        let list = |figures: &mut dyn Iterator<Item = &u64>| {
            figures.map(u64::to_string).collect::<Vec<_>>().join("/")
        };
        write!(
            f,
            "stale fills at {} ms: {}",
            list(&mut self.stale_fills.keys()),
            list(&mut self.stale_fills.values())
        )?;
        if let Some(counts) = &self.stale_fills_by_arrival {
            write!(f, "; by arrival {}", list(&mut counts.values()))?;
        }
        writeln!(f)?;
        writeln!(f, "generator lag: {} ms, {:.1} at most", brief(lag), longest(lag))?;
        if self.book_age_ms.is_some() {
            writeln!(
                f,
                "age of books: {} ms, in bursts {}",
                brief(self.book_age_ms),
                brief(self.burst_book_age_ms)
            )?;
        }
        if self.replica_cpu_cores > 0.0 {
            writeln!(
                f,
                "busiest replica: {:.2} cores, {:.0} MB",
                self.replica_cpu_cores, self.replica_peak_rss_mb
            )?;
        }
        write!(f, "blocks: {}, {} ms apart, {:.1} at most", self.blocks, brief(gap), longest(gap))?;
        self.takeovers.map_or(Ok(()), |count| write!(f, "; takeovers: {count}"))?;
        let last_s = self.faults.iter().filter_map(|fault| fault.last_takeover_s).reduce(f64::max);
        last_s.map_or(Ok(()), |last_s| write!(f, ", up to {last_s:.1} s into a fault"))?;
        writeln!(f)?;
        let Self { late_at_gateway, late_at_client, late_from_client_percent: percent, .. } = self;
        writeln!(
            f,
            "late: {late_at_gateway} at the gateway, {late_at_client} at the client ({percent:.3}%)\n"
        )
    }

    fn write_groups(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let head =
            ["p50/p99 ms", "cancel", "in burst", "quote", "take", "sent", "throttled", "missed", "blocks"];
        let rows = self.groups.iter().map(|(name, group)| {
            [
                name.clone(),
                brief(group.latency.cancel_ms),
                brief(group.latency.burst_cancel_ms),
                brief(group.latency.quote_ms),
                brief(group.latency.take_ms),
                group.sent.to_string(),
                group.throttled.to_string(),
                group.missed.to_string(),
                group.max_blocks.to_string(),
            ]
        });
        write_table(f, head, rows, "")
    }

    fn write_faults(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let head = [
            "cancel p99 ms, next 1 s",
            "at s",
            "all",
            "lived",
            "failed",
            "affected",
            "from 2 s",
            "missed",
            "orders",
            "gap",
        ];
        let figure = |ms: Option<f64>| ms.map_or("-".into(), |ms| format!("{ms:.0}"));
        let p99 = |spread: Option<Spread>| figure(spread.map(|spread| spread.p99));
        let rows = self.faults.iter().zip(1..).map(|(fault, number)| {
            [
                format!("{number}. {}", fault.label),
                format!("{:.1}", fault.start_s),
                p99(fault.latency.cancel_ms),
                p99(fault.gateway_lived.cancel_ms),
                p99(fault.gateway_failed.cancel_ms),
                p99(fault.affected.cancel_ms),
                format!("{}/{}", p99(fault.settled.cancel_ms), p99(fault.settled_affected.cancel_ms)),
                (fault.gateway_lived.missed + fault.gateway_failed.missed).to_string(),
                format!(
                    "{}/{}",
                    p99(fault.gateway_lived_orders.order_ms),
                    p99(fault.gateway_failed_orders.order_ms)
                ),
                figure(fault.block_gap_ms),
            ]
        });
        let note = "(lived, failed: the sender's gateway; from 2 s: all/affected; orders: lived/failed)\n";
        write_table(f, head, rows, note)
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
        if self.ok { Ok(()) } else { writeln!(f) }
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

/// The first column is set left and the others right. A table with no rows is left out.
pub(super) fn write_table<const COLUMNS: usize>(
    f: &mut Formatter<'_>,
    head: [&str; COLUMNS],
    rows: impl Iterator<Item = [String; COLUMNS]>,
    note: &str,
) -> fmt::Result {
    let rows: Vec<_> = [head.map(String::from)].into_iter().chain(rows).collect();
    if rows.len() == 1 {
        return Ok(());
    }
    let widths: [usize; COLUMNS] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).fold(0, usize::max));
    for row in &rows {
        write!(f, "{:1$}", row[0], widths[0])?;
        for (cell, width) in row.iter().zip(widths).skip(1) {
            write!(f, "  {cell:>width$}")?;
        }
        writeln!(f)?;
    }
    writeln!(f, "{note}")
}

/// The median and the p99.
fn brief(spread: Option<Spread>) -> String {
    spread.map_or("-".into(), |spread| format!("{:.1}/{:.1}", spread.p50, spread.p99))
}

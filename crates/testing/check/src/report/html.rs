//! The report as one web page that needs no other file and no script.

use std::fmt::{self, Display, Formatter};

use super::chart::{Chart, Line};
use super::{Latency, Report, Spread, Step};

struct Page<'a>(&'a Report);

impl Report {
    /// Plots the load and each group's latency over time, with the faults marked.
    pub fn html(&self) -> String {
        Page(self).to_string()
    }
}

impl Display for Page<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let report = self.0;
        let (name, topology, style) =
            (escape(&report.name), escape(&report.topology), include_str!("page.css"));
        let (class, verdict) = if report.ok { ("held", "every promise held") } else { ("broken", "failed") };
        writeln!(f, r#"<!doctype html><html lang="en"><meta charset="utf-8">"#)?;
        writeln!(f, r#"<meta name="viewport" content="width=device-width, initial-scale=1">"#)?;
        writeln!(f, "<title>Tidewater: {name}</title><style>{style}</style>")?;
        writeln!(f, r#"<h1>{name} <small class="{class}">{verdict}</small></h1>"#)?;
        writeln!(f, "<ul><li><b>{}</b>", escape(&report.verdict()))?;
        report.headline().iter().try_for_each(|line| writeln!(f, "<li>{}", escape(line)))?;
        writeln!(f, "</ul>")?;
        let Report { seconds, seed, capacity, .. } = report;
        writeln!(f, "<p>{seconds:.0} s on {topology}, capacity {capacity} a second, seed {seed}</p>")?;
        self.write_faults(f)?;
        self.write_load(f)?;
        report.groups.keys().try_for_each(|group| self.write_latency(f, group))?;
        writeln!(f, "<pre>{}</pre></html>", escape(&report.to_string()))
    }
}

impl Page<'_> {
    /// The charts show only these numbers, since faults may be too close for words.
    fn write_faults(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, r#"<ol class="faults">"#)?;
        for fault in &self.0.faults {
            write!(f, "<li>{} at {:.1} s", escape(&fault.label), fault.start_s)?;
        }
        writeln!(f, "</ol>")
    }

    fn write_load(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let rate = |copies: fn(&Step) -> u64| move |step: &Step| Some(copies(step) as f64 / step.seconds);
        let lines = [
            Line { name: "offered", class: "offered", value: &rate(|step| step.offered) },
            Line { name: "admitted", class: "admitted", value: &rate(|step| step.admitted) },
            Line { name: "refused", class: "refused", value: &rate(|step| step.refused) },
        ];
        Chart { report: self.0, title: "Load, copies a second", lines: &lines }.fmt(f)
    }

    fn write_latency(&self, f: &mut Formatter<'_>, group: &str) -> fmt::Result {
        let figure = |kind: fn(&Latency) -> Option<Spread>, part: fn(Spread) -> f64| {
            move |step: &Step| kind(&step.groups[group]).map(part)
        };
        let lines = [
            Line { name: "order p50", class: "order median", value: &figure(|of| of.order_ms, |of| of.p50) },
            Line { name: "order p99", class: "order", value: &figure(|of| of.order_ms, |of| of.p99) },
            Line {
                name: "cancel p50",
                class: "cancel median",
                value: &figure(|of| of.cancel_ms, |of| of.p50),
            },
            Line { name: "cancel p99", class: "cancel", value: &figure(|of| of.cancel_ms, |of| of.p99) },
        ];
        let totals = &self.0.groups[group];
        let title = format!("{group}: ms to outcome ({} of {} missed)", totals.missed, totals.sent);
        Chart { report: self.0, title: &title, lines: &lines }.fmt(f)
    }
}

pub(super) fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;").replace('"', "&quot;")
}

//! A line chart over the time of a run, as SVG.

use std::fmt::{self, Display, Formatter};

use super::html::escape;
use super::{Report, Step};

const WIDTH: f64 = 1000.0;
const HEIGHT: f64 = 210.0;
const LEFT: f64 = 56.0;
const TOP: f64 = 20.0;
const PLOT_WIDTH: f64 = WIDTH - LEFT - 16.0;
const PLOT_HEIGHT: f64 = HEIGHT - TOP - 26.0;

pub(super) struct Line<'a> {
    pub name: &'a str,
    /// The CSS class that styles it.
    pub class: &'a str,
    /// `None` leaves a gap.
    pub value: &'a dyn Fn(&Step) -> Option<f64>,
}

pub(super) struct Chart<'a> {
    pub report: &'a Report,
    pub title: &'a str,
    pub lines: &'a [Line<'a>],
}

impl Display for Chart<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let title = escape(self.title);
        write!(f, "<figure><figcaption><b>{title}</b>")?;
        for Line { name, class, .. } in self.lines {
            write!(
                f,
                r#"<span><svg viewBox="0 0 20 8"><path class="{class}" d="M0 4H20"/></svg>{name}</span>"#
            )?;
        }
        write!(f, r#"</figcaption><svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img" aria-label="{title}">"#)?;
        let values = self.lines.iter().flat_map(|line| self.report.timeline.iter().filter_map(line.value));
        let highest = values.fold(1.0, f64::max);
        let tick = round_up(highest / 5.0);
        let top = (highest / tick).ceil() * tick;
        self.write_faults(f)?;
        self.write_axes(f, tick, top)?;
        self.lines.iter().try_for_each(|line| self.write_line(f, line, top))?;
        writeln!(f, "</svg></figure>")
    }
}

impl Chart<'_> {
    fn x(&self, at_s: f64) -> f64 {
        LEFT + PLOT_WIDTH * (at_s / self.report.seconds).clamp(0.0, 1.0)
    }

    fn write_faults(&self, f: &mut Formatter<'_>) -> fmt::Result {
        for fault in &self.report.faults {
            let x = self.x(fault.start_s);
            let width = (self.x(fault.end_s.unwrap_or(f64::INFINITY)) - x).max(2.0);
            write!(
                f,
                r#"<rect class="fault" x="{x:.1}" y="{TOP}" width="{width:.1}" height="{PLOT_HEIGHT}"/>"#
            )?;
        }
        for (x, label) in labels(self.report.faults.iter().map(|fault| self.x(fault.start_s))) {
            write!(f, r#"<text class="label" x="{x:.1}" y="{}">{label}</text>"#, TOP - 6.0)?;
        }
        Ok(())
    }

    fn write_axes(&self, f: &mut Formatter<'_>, tick: f64, top: f64) -> fmt::Result {
        for value in multiples(tick, top) {
            let y = y(value, top);
            write!(f, r#"<path class="grid" d="M{LEFT} {y:.1}h{PLOT_WIDTH}"/>"#)?;
            write!(
                f,
                r#"<text x="{}" y="{:.1}" text-anchor="end">{}</text>"#,
                LEFT - 6.0,
                y + 4.0,
                short(value)
            )?;
        }
        for at_s in multiples(round_up(self.report.seconds / 12.0), self.report.seconds) {
            let (x, y) = (self.x(at_s), HEIGHT - 8.0);
            write!(f, r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{} s</text>"#, short(at_s))?;
        }
        Ok(())
    }

    fn write_line(&self, f: &mut Formatter<'_>, line: &Line, top: f64) -> fmt::Result {
        write!(f, r#"<path class="{}" d=""#, line.class)?;
        let mut joined = false;
        for step in &self.report.timeline {
            let value = (line.value)(step);
            if let Some(value) = value {
                let (x, y) = (self.x(step.start_s + step.seconds / 2.0), y(value, top));
                // A line of no length shows as a dot, so a lone value is not lost.
                write!(f, "{}{x:.1} {y:.1}h0", if joined { 'L' } else { 'M' })?;
            }
            joined = value.is_some();
        }
        write!(f, r#""/>"#)
    }
}

/// Numbers the faults at these places from 1. Those that would overprint share a label, such as `2-4`.
fn labels(places: impl Iterator<Item = f64>) -> Vec<(f64, String)> {
    const LETTER_WIDTH: f64 = 8.0;
    let (mut labels, mut first) = (Vec::<(f64, String)>::new(), 0);
    for (x, number) in places.zip(1..) {
        match labels.last_mut() {
            Some((last_x, label)) if x < *last_x + LETTER_WIDTH * (label.len() + 1) as f64 => {
                *label = format!("{first}-{number}");
            }
            _ => {
                first = number;
                labels.push((x, number.to_string()));
            }
        }
    }
    labels
}

fn y(value: f64, top: f64) -> f64 {
    TOP + PLOT_HEIGHT * (1.0 - value / top)
}

fn multiples(step: f64, last: f64) -> impl Iterator<Item = f64> {
    (0..=(last / step + 1e-9) as u32).map(move |count| f64::from(count) * step)
}

/// The least of 1, 2, 5, 10, 20 and so on that is at least `value`.
fn round_up(value: f64) -> f64 {
    let power = 10f64.powf(value.log10().floor());
    power * [1.0, 2.0, 5.0].into_iter().find(|factor| factor * power >= value).unwrap_or(10.0)
}

fn short(value: f64) -> String {
    let (scaled, suffix) = match value {
        1e6.. => (value / 1e6, "M"),
        1e3.. => (value / 1e3, "k"),
        _ => (value, ""),
    };
    format!("{}{suffix}", (scaled * 100.0).round() / 100.0)
}

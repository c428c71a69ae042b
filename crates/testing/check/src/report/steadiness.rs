//! A run whose only faults are planned restarts must go unnoticed by clients. So must a killed node that is ready again.

use super::Report;
use crate::history::Fault;
use crate::run::Run;

/// How far a second's cancel p99 may rise above the usual.
const MOST_RISE: f64 = 1.5;

/// What clients noticed. `p99s_ms` has each second's cancel p99, over all groups. The usual one is the
/// median of those before the first restart.
pub(super) fn unmet(run: &Run, report: &Report, p99s_ms: &[Option<f64>]) -> Vec<String> {
    let faults = &run.facts.faults;
    let Some(first_us) = faults.iter().map(|fault| fault.start_us).min() else { return Vec::new() };
    if !faults.iter().all(|fault| fault.planned) {
        return Vec::new();
    }
    let late = faults.iter().filter(|fault| fault.start_us >= run.facts.end_us);
    let mut unmet: Vec<_> =
        late.map(|fault| format!("{} began after the measured time", fault.label)).collect();
    for (name, group) in &report.groups {
        let copies = group.copies_unavailable + group.copies_in_doubt;
        let keys = group.missed.saturating_sub(group.throttled);
        if copies + keys > 0 {
            unmet
                .push(format!("restarts failed {copies} copies of {name}, and {keys} of its keys never ran"));
        }
    }
    unmet.extend(slow_seconds(p99s_ms, run.clock_s(first_us) as usize, 0));
    unmet
}

/// Of the kills that have `ready_within_ms`. Their nodes must be ready by then and under load, and until the next fault
/// cancels must be as quick as before the first.
pub(super) fn unmet_returns(run: &Run, p99s_ms: &[Option<f64>]) -> Vec<String> {
    let second = |at_us| p99s_ms.len().min(run.clock_s(at_us) as usize);
    let starts_us = run.facts.faults.iter().map(|fault| fault.start_us);
    let judge = |fault: &Fault| {
        let by_us = fault.ready_by_us?.min(run.facts.end_us);
        let Some(ready_us) = fault.ready_us.filter(|&at_us| at_us <= by_us) else {
            return Some(format!(
                "after {}, its nodes were not ready at {:.1} s",
                fault.label,
                run.clock_s(by_us)
            ));
        };
        let next_us = starts_us.clone().filter(|&at_us| at_us > fault.start_us).min();
        let until = second(next_us.unwrap_or(run.facts.end_us));
        slow_seconds(&p99s_ms[..until], second(starts_us.clone().min()?), second(ready_us))
    };
    run.facts.faults.iter().filter_map(judge).collect()
}

/// Judges the seconds after the calm ones, from `first` on.
fn slow_seconds(p99s_ms: &[Option<f64>], calm_seconds: usize, first: usize) -> Option<String> {
    let mut calm: Vec<f64> = p99s_ms.iter().take(calm_seconds).flatten().copied().collect();
    calm.sort_by(f64::total_cmp);
    let Some(&usual_ms) = calm.get(calm.len() / 2) else {
        return Some("no second before the first restart has a cancel, so the usual p99 is unknown".into());
    };
    let seconds =
        p99s_ms.iter().enumerate().skip(calm_seconds.max(first)).filter_map(|(at, ms)| Some((at, (*ms)?)));
    let slow = seconds.filter(|&(_, ms)| ms > MOST_RISE * usual_ms);
    let slow: Vec<_> = slow.map(|(at, ms)| format!("{ms:.0} ms in second {at}")).collect();
    let rule = format!("cancel p99 over {MOST_RISE} times the usual {usual_ms:.0} ms");
    (!slow.is_empty()).then(|| format!("{rule}: {}", slow.join(", ")))
}

#[cfg(test)]
mod tests {
    use super::slow_seconds;

    #[test]
    fn each_second_is_held_to_the_median_of_those_before_the_first_restart() {
        let seconds = [90.0, 30.0, 28.0, 45.0, 46.0, 31.0].map(Some);
        assert_eq!(slow_seconds(&seconds[..4], 3, 0), None);
        assert_eq!(slow_seconds(&seconds, 3, 5), None);
        assert_eq!(
            slow_seconds(&seconds, 3, 0).unwrap(),
            "cancel p99 over 1.5 times the usual 30 ms: 46 ms in second 4"
        );
        assert!(slow_seconds(&[None, Some(30.0)], 1, 0).unwrap().contains("unknown"));
    }
}

//! A steady stream of cancels through the rig, and a venue that commits them.

use std::collections::BTreeSet;

use tidewater_types::client::{Reply, Verdict};
use tidewater_types::peer::Submission;
use tidewater_types::{Fate, NodeId};

use crate::rig::*;

/// Plays the venue: commits each copy after the time that `wait_ms` gives its worker, if any.
#[derive(Default)]
pub struct Traffic {
    commits: Vec<(u64, Submission)>,
    /// When each copy went to which worker, but for those of trials.
    pub sent: Vec<(u64, NodeId)>,
    /// How many copies were those of trials.
    pub tried: usize,
    /// When each cancel came, by its id.
    came_ms: Vec<u64>,
    /// The longest that one has waited for its verdict.
    pub longest_ms: u64,
    /// While set, executor 0 reports this much later than its shadow.
    pub late_ms: Option<u64>,
    late_reports: Vec<(u64, Submission)>,
    /// It sends orders in place of cancels. Each is reported as queued before it runs.
    pub sends_orders: bool,
}

impl Traffic {
    /// Sends a cancel every 4 ms.
    pub fn run(&mut self, rig: &mut Rig, span_ms: u64, wait_ms: impl Fn(NodeId, u64) -> Option<u64>) {
        for _ in 0..span_ms {
            let (now_ms, replied) = (rig.now.mono_us / 1000, rig.replies.len());
            if now_ms.is_multiple_of(4) {
                let submit = if self.sends_orders { Rig::submit_order } else { Rig::submit_cancel };
                submit(rig, self.came_ms.len() as u32);
                self.came_ms.push(now_ms);
            }
            for (worker, copy) in rig.submissions.drain(..) {
                self.sent.extend((!copy.insist && !copy.is_trial).then_some((now_ms, worker)));
                self.tried += usize::from(copy.insist || copy.is_trial);
                self.commits.extend(wait_ms(worker, now_ms).map(|wait_ms| (now_ms + wait_ms, copy)));
            }
            for (_, copy) in self.commits.extract_if(.., |(at_ms, _)| *at_ms <= now_ms) {
                if let Some(late_ms) = self.late_ms {
                    report(rig, rig.shadowing.clone(), &copy);
                    self.late_reports.push((now_ms + late_ms, copy));
                } else {
                    if self.sends_orders && !copy.is_trial {
                        rig.notify(&copy.entry, Fate::Committed { content: copy.entry.action.fingerprint() });
                    }
                    report(rig, rig.attached.clone(), &copy);
                }
            }
            for (_, copy) in self.late_reports.extract_if(.., |(at_ms, _)| *at_ms <= now_ms) {
                report(rig, [executor(0)], &copy);
            }
            rig.run_ms(1);
            for (_, reply) in &rig.replies[replied..] {
                let Reply::Copy { id, .. } = reply else { panic!("expected a verdict, not {reply:?}") };
                self.longest_ms = self.longest_ms.max(now_ms - self.came_ms[*id as usize]);
            }
        }
    }

    /// The percentage of the copies since the last call that went to `worker`.
    pub fn percent_to(&mut self, worker: NodeId) -> usize {
        let sent = std::mem::take(&mut self.sent);
        100 * sent.iter().filter(|(_, to)| *to == worker).count() / sent.len()
    }
}

fn report(rig: &mut Rig, executors: impl IntoIterator<Item = NodeId>, copy: &Submission) {
    if copy.is_trial {
        executors.into_iter().for_each(|executor| rig.refuse(executor, copy));
    } else {
        rig.notify_from(executors, &copy.entry, ran(&copy.entry));
    }
}

/// A venue that has committed everything in 28 ms for a while.
pub fn calm() -> (Rig, Traffic) {
    let (mut rig, mut traffic) = (Rig::new(), Traffic::default());
    rig.committing = true;
    traffic.run(&mut rig, 1_000, |_, _| Some(28));
    assert_eq!((traffic.percent_to(worker(0)), rig.probes), (100, 0), "all was well");
    (rig, traffic)
}

/// Whether every copy that has had a verdict has had an outcome, and before that at most an ack.
pub fn all_ran(rig: &mut Rig) -> bool {
    let mut acked = BTreeSet::new();
    let is_in_order = rig.verdicts().into_iter().all(|(id, verdict)| match verdict {
        Verdict::Ack => acked.insert(id),
        Verdict::Outcome { .. } => {
            acked.remove(&id);
            true
        }
        _ => false,
    });
    is_in_order && acked.is_empty()
}

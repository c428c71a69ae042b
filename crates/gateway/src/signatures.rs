//! Signatures on their way to be checked, off the trading thread. Connections take turns, so that one
//! with thousands delays no other.

use std::collections::VecDeque;
use std::mem;

use crate::jobs::{Claim, Job, Work};
use crate::sessions::Sessions;
use crate::{ConnectionId, Map};

/// About a millisecond of work.
const CLAIMS_PER_JOB: usize = 32;
/// Enough to keep a few threads busy, and few enough that a newcomer's turn comes soon.
const MAX_JOBS: usize = 6;

#[derive(Default)]
pub struct Signatures {
    claims: Map<ConnectionId, VecDeque<Claim>>,
    turns: VecDeque<ConnectionId>,
    waiting: usize,
    jobs: usize,
}

impl Signatures {
    pub fn push(&mut self, claim: Claim, sessions: &mut Sessions) {
        let own = self.claims.get(&claim.connection).map_or(0, VecDeque::len);
        if sessions.admit_login(claim.connection, own, self.waiting) {
            if own == 0 {
                self.turns.push_back(claim.connection);
            }
            self.claims.entry(claim.connection).or_default().push_back(claim);
            self.waiting += 1;
        }
    }

    pub fn job_done(&mut self) {
        self.jobs -= 1;
    }

    pub fn poll(&mut self, sessions: &mut Sessions, jobs: &mut Vec<Job>) {
        while self.jobs < MAX_JOBS && !self.turns.is_empty() {
            jobs.push(Job(Work::Verify(self.next_claims(sessions))));
            self.jobs += 1;
        }
    }

    fn next_claims(&mut self, sessions: &mut Sessions) -> Vec<Claim> {
        let mut claims = Vec::new();
        while claims.len() < CLAIMS_PER_JOB
            && let Some(connection) = self.turns.pop_front()
        {
            let queue = self.claims.get_mut(&connection).expect("a connection with a turn has claims");
            if sessions.get(connection).is_none() {
                self.waiting -= mem::take(queue).len();
            }
            claims.extend(queue.pop_front());
            if queue.is_empty() {
                self.claims.remove(&connection);
            } else {
                self.turns.push_back(connection);
            }
        }
        self.waiting -= claims.len();
        claims
    }
}

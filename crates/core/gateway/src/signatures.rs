//! Signatures on their way to be checked, off the trading thread. Connections take turns at logins, and
//! holders at mints, so that nobody with thousands delays another.

use std::collections::VecDeque;

use tidewater_types::{HolderId, Micros};

use crate::jobs::{Claim, Job, Purpose, Work};
use crate::sessions::Sessions;
use crate::{ConnectionId, Map};

/// About a millisecond of work.
const CLAIMS_PER_JOB: usize = 32;
/// Enough to keep a few threads busy, and few enough that a newcomer's turn comes soon.
const MAX_JOBS: usize = 6;
/// How long a mint waits for its turn, and how often that is looked at.
const MINT_WAIT_US: Micros = 1_000_000;
const REVIEW_EVERY_US: Micros = 100_000;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Party {
    Caller(ConnectionId),
    Minter(HolderId),
}

#[derive(Default)]
pub struct Signatures {
    /// Each party that has a turn. Its queue may have run empty meanwhile.
    claims: Map<Party, VecDeque<Claim>>,
    turns: VecDeque<Party>,
    waiting: usize,
    jobs: usize,
    review_at_us: Micros,
}

impl Signatures {
    pub fn push(&mut self, claim: Claim, sessions: &mut Sessions) {
        let party = match claim.purpose {
            Purpose::Login => Party::Caller(claim.connection),
            Purpose::Mint { holder, .. } => Party::Minter(holder),
        };
        let own = self.claims.get(&party).map(VecDeque::len);
        if sessions.admit_login(claim.connection, own.unwrap_or(0), self.waiting) {
            self.turns.extend(own.is_none().then_some(party));
            self.claims.entry(party).or_default().push_back(claim);
            self.waiting += 1;
        }
    }

    pub fn has_mints_of(&self, holder: HolderId) -> bool {
        self.claims.contains_key(&Party::Minter(holder))
    }

    pub fn job_done(&mut self) {
        self.jobs -= 1;
    }

    /// Takes out the mints that have waited too long, and returns their connections and ids.
    pub fn overdue_mints(&mut self, now_us: Micros) -> Vec<(ConnectionId, u32)> {
        let mut overdue = Vec::new();
        if self.waiting > 0 && now_us >= self.review_at_us {
            self.review_at_us = now_us + REVIEW_EVERY_US;
            for queue in self.claims.values_mut() {
                while let Some(&Claim { connection, purpose: Purpose::Mint { id, since_us, .. }, .. }) =
                    queue.front()
                    && now_us >= since_us + MINT_WAIT_US
                {
                    queue.pop_front();
                    overdue.push((connection, id));
                }
            }
            self.waiting -= overdue.len();
        }
        overdue
    }

    pub fn poll(&mut self, sessions: &mut Sessions, jobs: &mut Vec<Job>) {
        while self.jobs < MAX_JOBS && !self.turns.is_empty() {
            let claims = self.next_claims(sessions);
            if !claims.is_empty() {
                jobs.push(Job(Work::Verify(claims)));
                self.jobs += 1;
            }
        }
    }

    fn next_claims(&mut self, sessions: &mut Sessions) -> Vec<Claim> {
        let mut claims = Vec::new();
        while claims.len() < CLAIMS_PER_JOB
            && let Some(party) = self.turns.pop_front()
        {
            let queue = self.claims.get_mut(&party).expect("a party with a turn has a queue");
            let before = queue.len();
            claims.extend(
                std::iter::from_fn(|| queue.pop_front()).find(|it| sessions.get(it.connection).is_some()),
            );
            self.waiting -= before - queue.len();
            if queue.is_empty() {
                self.claims.remove(&party);
            } else {
                self.turns.push_back(party);
            }
        }
        claims
    }
}

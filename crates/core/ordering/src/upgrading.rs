//! How the leader takes a trading venue to later rules.
//!
//! On the operator's word it announces them in an anchor, which no older release votes for or starts on. Once that has
//! committed and executors have caught up with it, the first anchor of a block has the new rules. Both
//! steps are anchors, so any leader carries on from where the last one was.

use std::collections::BTreeMap;

use tidewater_dag::RulesStage;
use tidewater_types::dag::{Anchor, Replicas, Start};
use tidewater_types::machine::{Halt, Outbox};
use tidewater_types::seal::Rules;
use tidewater_types::{Micros, QUORUM, ReplicaId, Shard, release};

use crate::primary::{Primary, Role};
use crate::view::View;

/// The longest that four executors which are ready wait for the rest.
const PATIENCE_US: Micros = 10_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FinalizeError {
    #[error("this replica does not lead a trading venue")]
    NotLeading,
    #[error("rules {to} cannot follow rules {from}. Upgrade by one release at a time")]
    OutOfTurn { from: Rules, to: Rules },
    #[error("replica {0} has a node that can run only rules up to {1}")]
    Old(ReplicaId, Rules),
    #[error("replica {0} has a node that is down or out of reach, so its release is unknown")]
    Unknown(ReplicaId),
    #[error("only {0} replicas are whole and caught up, and it takes {QUORUM}")]
    NoQuorum(usize),
}

/// What one replica's nodes can run.
pub struct OwnRules {
    /// Of those that are linked.
    pub workers: BTreeMap<Shard, Rules>,
    pub prepared: Rules,
    /// As the links have been told.
    pub required: Rules,
}

impl Default for OwnRules {
    fn default() -> Self {
        Self { workers: BTreeMap::new(), prepared: Rules::CURRENT, required: Rules::UNPROVEN }
    }
}

impl OwnRules {
    pub fn newest(&self) -> Rules {
        self.workers.values().copied().fold(release::newest_rules(), Rules::min)
    }
}

/// A primary stops before it stores, votes for or builds on an anchor that is beyond its release.
pub(crate) fn check(anchor: &Anchor) -> Result<(), Halt> {
    release::can_run(anchor.required_rules()).map_err(|error| Halt::Unsafe(error.to_string()))
}

impl Primary {
    /// Has the next anchor announce `rules`, unless one has. The replicas in `without` need not be heard from. That anchor
    /// is lost if this leader falls before others have it, so ask again until it has committed.
    pub fn finalize(&mut self, now_us: Micros, rules: Rules, without: Replicas) -> Result<(), FinalizeError> {
        let (view, tip) = (&self.view, self.view.chain.tip());
        let own = (view.rules.newest(), self.has_workers(now_us), self.executed().is_some());
        let (Role::Leading(leader), Start::Warm) = (&mut self.role, tip.start) else {
            return Err(FinalizeError::NotLeading);
        };
        if tip.required_rules() >= rules {
            return Ok(());
        } else if tip.next_rules.is_some() || rules.0 != tip.rules.0 + 1 {
            return Err(FinalizeError::OutOfTurn { from: tip.rules, to: rules });
        }
        let mut sound = 0;
        for replica in ReplicaId::all() {
            let heard = view.peers.heard(now_us).find(|it| it.author == replica).map(|it| &it.gossip);
            let told = heard.map(|it| (it.newest_rules, it.has_workers, it.executed.is_some()));
            match if replica == view.me { Some(own) } else { told } {
                Some((newest, ..)) if newest < rules => return Err(FinalizeError::Old(replica, newest)),
                Some((_, true, is_caught_up)) => sound += usize::from(is_caught_up),
                _ if without.contains(replica.index()) => {}
                _ => return Err(FinalizeError::Unknown(replica)),
            }
        }
        if sound < QUORUM {
            return Err(FinalizeError::NoQuorum(sound));
        }
        leader.upgrading.finalized = Some(rules);
        Ok(())
    }

    /// Shuts older releases out, once an announcement has committed.
    pub(crate) fn require_rules(&mut self, out: &mut Outbox) {
        let required = self.view.chain.committed().required_rules();
        if required > self.view.rules.required {
            self.view.rules.required = required;
            out.require(required);
        }
    }
}

#[derive(Default)]
pub struct Upgrading {
    finalized: Option<Rules>,
    /// When this leader first knew that the announcement had committed.
    announced_us: Option<Micros>,
    /// Since when four executors have been ready.
    ready_us: Option<Micros>,
}

impl Upgrading {
    /// What the next anchor should have.
    pub fn next(&mut self, now_us: Micros, follows_a_seal: bool, view: &View) -> RulesStage {
        let now = RulesStage::of(view.chain.tip());
        match now.next {
            None => RulesStage { next: self.finalized.filter(|&it| it > now.rules), ..now },
            Some(rules) if self.are_ready(now_us, rules, view) && follows_a_seal => {
                RulesStage { rules, next: None }
            }
            Some(_) => now,
        }
    }

    /// Followers report to nobody, so they get as long again as four executors took.
    fn are_ready(&mut self, now_us: Micros, rules: Rules, view: &View) -> bool {
        if view.chain.committed().next_rules != Some(rules) {
            return false;
        }
        let announced_us = *self.announced_us.get_or_insert(now_us);
        let others = view.peers.heard(now_us).filter(|it| it.gossip.executed.is_some());
        let mut prepared = others.map(|it| it.gossip.prepared_rules).chain([view.rules.prepared]);
        let has_quorum = prepared.clone().filter(|&it| it >= rules).count() >= QUORUM;
        self.ready_us = has_quorum.then(|| self.ready_us.unwrap_or(now_us));
        self.ready_us.is_some_and(|ready_us| {
            let wait_us = if prepared.all(|it| it >= rules) { ready_us - announced_us } else { Micros::MAX };
            now_us >= ready_us + wait_us.min(PATIENCE_US)
        })
    }
}

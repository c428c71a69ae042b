//! Who may have a link: a node that the cluster file admits, in the same epoch, and not a second process
//! under a name that is in use.

use std::collections::HashMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_config::tls::NodeTls;
use tidewater_config::{ClusterFile, Members, Outcast};
use tidewater_types::epoch::Lineage;
use tidewater_types::seal::Rules;
use tidewater_types::{Digest, Epoch, Micros, NodeId, release};

use crate::{Versions, survey};

/// A process that has been heard this recently is alive, and keeps its link against a younger one.
const ALIVE_US: Micros = 300_000;
/// One that peers turn away for this long is a duplicate, and no restart that came too soon after a crash.
const DUPLICATE_US: Micros = 3_000_000;

/// What a node says of itself in a greeting.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Credentials {
    pub node: NodeId,
    /// The certificate must bear this out.
    pub generation: u32,
    pub lineage: Lineage,
    pub settings: Digest,
    /// Its frames carry [due times](crate::emulation).
    pub emulates: bool,
    /// A random name for this run of the process, and how long it has lasted.
    pub run: u64,
    pub age_us: Micros,
    /// Of the link to it. Each end works that out for itself.
    #[borsh(skip)]
    pub version: u16,
}

/// The process at the other end of a link.
#[derive(Clone, Copy)]
pub(crate) struct Incumbent {
    pub credentials: Credentials,
    pub greeted_us: Micros,
    pub heard_us: Micros,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error, BorshSerialize, BorshDeserialize)]
pub(crate) enum Refusal {
    #[error("another machine has replaced it")]
    Replaced,
    #[error("it is not in the cluster file")]
    Unlisted,
    #[error("another process is running as the same node")]
    Duplicate,
    #[error("the two are in different epochs")]
    OtherEpoch,
    #[error("its release is too old, since the venue's upgrade is final")]
    TooOld,
}

/// What the links have found out that bears on the whole process.
#[derive(Clone, Debug, PartialEq)]
pub enum News {
    /// A peer has greeted this node, whether or not they could link.
    Lineage(NodeId, Lineage),
    /// A peer has turned this node away.
    Refused(String),
    /// This process must stop, and must not be started again as it is.
    Expelled(String),
    /// The cluster file has changed.
    ClusterFile(Box<ClusterFile>),
    /// The node has a new certificate, or trusts other authorities.
    Tls(Arc<NodeTls>),
    /// The machine has shut out releases that cannot run these.
    Required(Rules),
}

pub(crate) struct Admission {
    members: Members,
    /// A follower's: what the node that feeds it holds to. So shutting a gateway out takes only the replicas' files.
    upstream: Option<Members>,
    /// [`Self::newest_members`] has changed since this was last cleared.
    pub has_new_members: bool,
    mine: Credentials,
    required: Rules,
    /// That of the cluster file's restore. A gateway or a relay enters it only once the venue trades there.
    restored: Epoch,
    pub versions: Versions,
    started_us: Micros,
    /// The newest generation that each peer has shown, which this node's cluster file may not know yet.
    newest: HashMap<NodeId, u32>,
    /// [`ALIVE_US`], or longer on a test machine that may stall.
    alive_us: Micros,
    /// When the present run of refusals as a duplicate began, and its last.
    duplicate_us: Option<(Micros, Micros)>,
    pub news: Vec<News>,
    /// Greetings of replaced, removed or duplicate nodes.
    pub refused: u64,
}

impl Admission {
    pub(crate) fn new(cluster: &ClusterFile, node: NodeId, now_us: Micros) -> Self {
        let mine = Credentials {
            node,
            generation: cluster.generation(node),
            lineage: Lineage::default(),
            settings: cluster.settings_digest(),
            emulates: cluster.emulate,
            run: rand::random(),
            age_us: 0,
            version: 0,
        };
        let (newest, news) = Default::default();
        Self {
            members: cluster.members(),
            upstream: None,
            has_new_members: false,
            mine,
            required: Rules::UNPROVEN,
            restored: cluster.plan().epoch,
            versions: Versions::at_first(),
            started_us: now_us,
            newest,
            alive_us: ALIVE_US,
            duplicate_us: None,
            news,
            refused: 0,
        }
    }

    pub(crate) fn credentials(&self, now_us: Micros) -> Credentials {
        Credentials { age_us: now_us - self.started_us, ..self.mine }
    }

    pub(crate) fn set_lineage(&mut self, lineage: Lineage) {
        self.mine.lineage = lineage;
    }

    /// Returns whether that is news.
    pub(crate) fn require(&mut self, rules: Rules) -> bool {
        let is_news = rules > self.required;
        if is_news {
            (self.required, self.versions) = (rules, Versions::requiring(rules));
            self.news.push(News::Required(rules));
        }
        is_news
    }

    /// A peer no longer speaks this release's protocol. One of an earlier epoch may hold an upgrade that a restore has undone.
    pub(crate) fn note_too_old(&mut self, theirs: &Credentials, has_dialled: bool) {
        let reason = format!("{} shuts this node out: {}. Start the newer one", theirs.node, Refusal::TooOld);
        let is_final = release::stops_at_the_word_of(self.mine.node, theirs.node, has_dialled)
            && theirs.lineage.epoch >= self.mine.lineage.epoch.max(self.restored);
        self.news.push(if is_final { News::Expelled(reason) } else { News::Refused(reason) });
    }

    /// A peer may trade under rules that this release only replays. Nothing else in its greeting counts.
    pub(crate) fn note_old_rules(&mut self, theirs: &Credentials) {
        let is_trading = matches!(theirs.node, NodeId::Primary(_)) && theirs.lineage.is_live;
        if is_trading && !self.versions.is_proven() && self.check_membership(theirs).is_ok() {
            self.news.push(News::Expelled(survey::advice(theirs.node)));
        }
    }

    /// This node shuts a peer's release out. It must still hear of a restore that has undone the upgrade.
    pub(crate) fn note_retired(&mut self, theirs: &Credentials) {
        if theirs.lineage.epoch > self.mine.lineage.epoch && self.check_membership(theirs).is_ok() {
            self.news.push(News::Lineage(theirs.node, theirs.lineage));
        }
    }

    pub(crate) fn set_cluster_file(&mut self, cluster: ClusterFile) {
        if let Err(outcast) = cluster.admits(self.mine.node, self.mine.generation) {
            self.news.push(News::Expelled(format!("its cluster file has changed, and {outcast}")));
        }
        self.change_members(|it| it.members = cluster.members());
        self.news.push(News::ClusterFile(Box::new(cluster)));
    }

    /// What this node tells the followers that it feeds.
    pub(crate) fn newest_members(&self) -> &Members {
        self.upstream.as_ref().filter(|it| it.revision() >= self.members.revision()).unwrap_or(&self.members)
    }

    /// From a node that this one has dialled.
    pub(crate) fn hear_members(&mut self, members: Members) {
        if self.upstream.as_ref().is_none_or(|known| members.revision() >= known.revision()) {
            self.change_members(|it| it.upstream = Some(members));
        }
    }

    fn change_members(&mut self, change: impl FnOnce(&mut Self)) {
        let before = self.newest_members().clone();
        change(self);
        self.has_new_members |= *self.newest_members() != before;
    }

    pub(crate) fn has_other_settings(&self, theirs: &Credentials) -> bool {
        theirs.settings != self.mine.settings
    }

    fn check_membership(&self, theirs: &Credentials) -> Result<(), Refusal> {
        let is_superseded = self.newest.get(&theirs.node).is_some_and(|&newest| theirs.generation < newest);
        let admit = |members: &Members| members.admit(theirs.node, theirs.generation);
        match admit(&self.members).and_then(|()| admit(self.newest_members())) {
            Err(Outcast::Unlisted) => Err(Refusal::Unlisted),
            Ok(()) if !is_superseded => Ok(()),
            _ => Err(Refusal::Replaced),
        }
    }

    /// Whether a link that is up may stay up.
    pub(crate) fn review(&self, theirs: &Credentials) -> Result<(), Refusal> {
        self.check_membership(theirs)?;
        if theirs.version < self.versions.oldest {
            return Err(Refusal::TooOld);
        }
        // The primaries of a forced start enter its epoch one by one, and need each other to get there.
        let are_primaries = matches!((self.mine.node, theirs.node), (NodeId::Primary(_), NodeId::Primary(_)));
        if are_primaries || self.mine.lineage.is_with(theirs.lineage) {
            Ok(())
        } else {
            Err(Refusal::OtherEpoch)
        }
    }

    /// Judges a greeting that its certificate bears out. `incumbent` has a link under the same name.
    pub(crate) fn judge(
        &mut self,
        theirs: &Credentials,
        incumbent: Option<Incumbent>,
        now_us: Micros,
    ) -> Result<(), Refusal> {
        self.check_membership(theirs).inspect_err(|_| self.refused += 1)?;
        self.newest.insert(theirs.node, theirs.generation);
        tracing::debug!(peer = %theirs.node, protocol = theirs.version, "greeted");
        self.news.push(News::Lineage(theirs.node, theirs.lineage));
        if !self.mine.lineage.is_with(theirs.lineage) {
            return Err(Refusal::OtherEpoch);
        }
        // Every peer prefers the same one of two live processes: the older.
        let outranks = |Incumbent { credentials: it, greeted_us, heard_us }| {
            it.run != theirs.run
                && it.generation == theirs.generation
                && now_us < heard_us + self.alive_us
                && it.age_us.saturating_add(now_us - greeted_us) > theirs.age_us
        };
        if incumbent.is_some_and(outranks) {
            self.refused += 1;
            return Err(Refusal::Duplicate);
        }
        Ok(())
    }

    pub(crate) fn overlook_pauses(&mut self, pause_us: Micros) {
        self.alive_us = ALIVE_US.max(pause_us);
    }

    /// A peer that this node dialled has turned it away. One whose file lacks this node may only be out of date.
    pub(crate) fn note_refusal(&mut self, peer: NodeId, refusal: Refusal, now_us: Micros) {
        if refusal == Refusal::Duplicate {
            let run = self.duplicate_us.filter(|&(_, last_us)| now_us < last_us + DUPLICATE_US / 2);
            self.duplicate_us = Some((run.map_or(now_us, |(first_us, _)| first_us), now_us));
        }
        let is_duplicate =
            self.duplicate_us.is_some_and(|(first_us, last_us)| last_us >= first_us + DUPLICATE_US);
        let reason = format!("{peer} shuts this node out: {refusal}");
        let is_final = refusal == Refusal::Replaced || is_duplicate;
        self.news.push(if is_final { News::Expelled(reason) } else { News::Refused(reason) });
    }
}

#[cfg(test)]
mod tests {
    use tidewater_config::{Folder, HostList};
    use tidewater_types::ReplicaId;

    use super::*;

    #[test]
    fn a_process_keeps_its_link_against_a_younger_one_for_300_ms_of_silence_and_then_takes_it_back() {
        let dir = tempfile::tempdir().unwrap();
        let hosts = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy/hosts.toml");
        let mut ports = 7000..;
        let file = HostList::load(hosts.as_ref()).unwrap();
        let file = file.plan(&Folder::new(dir.path()), |_| Ok(ports.next().unwrap())).unwrap();
        let start = |replica, now_us| Admission::new(&file, NodeId::Primary(ReplicaId(replica)), now_us);
        let (mut peer, older, younger) = (start(0, 0), start(3, 0), start(3, 5_000_000));
        let linked = |it: &Admission, greeted_us, heard_us| {
            Some(Incumbent { credentials: it.credentials(greeted_us), greeted_us, heard_us })
        };
        for (now_us, verdict) in [(6_299_999, Err(Refusal::Duplicate)), (6_300_000, Ok(()))] {
            let judged = peer.judge(&younger.credentials(now_us), linked(&older, 1_000, 6_000_000), now_us);
            assert_eq!(judged, verdict, "{now_us}");
        }
        let usurper = linked(&younger, 6_300_000, 7_000_000);
        assert_eq!(peer.judge(&older.credentials(7_000_000), usurper, 7_000_000), Ok(()));
    }
}

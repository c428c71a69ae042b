//! Could a new cluster file lose old blocks? Only what a node says that it has counts as kept. A node that is silent may have had anything.

use tidewater_config::ClusterFile;
use tidewater_types::{Height, NodeId, ReplicaId};

use crate::Running;

/// All executors have the same settings.
const ANY_EXECUTOR: NodeId = NodeId::Executor(ReplicaId(0));

impl Running {
    /// How `next` could lose old blocks that the venue now keeps.
    pub fn lost_history(&self, next: &ClusterFile) -> Option<String> {
        let files = || self.files.iter().map(|(_, file)| file);
        for store in files().filter_map(|it| it.store.as_ref()) {
            let change = match &next.store {
                None => "",
                Some(new) if (&new.url, &new.endpoint) != (&store.url, &store.endpoint) => {
                    " unless all of it was copied to the new one"
                }
                Some(_) => continue,
            };
            return Some(format!(
                "it gives up the store {}, which may have the only copy of old blocks{change}",
                store.url
            ));
        }
        let kept_from =
            self.nodes.nodes().filter_map(|node| self.keeps_from(node, next)).min().unwrap_or(u64::MAX);
        for id in self.nodes.follower_ids() {
            let node = NodeId::Follower(id);
            let is_archive_in =
                |file: &ClusterFile| file.shares(node, &self.nodes) && file.follower(id).archive;
            if is_archive_in(next) || !files().chain([&self.nodes]).any(is_archive_in) {
                continue;
            }
            let accepted = self.nodes.follower(id).archive_from.unwrap_or(1);
            let has =
                self.block(node, "archive_oldest_block").zip(self.block(node, "archive_whole_from_block"));
            if kept_from > has.map_or(accepted, |(oldest, whole_from)| oldest.max(accepted).min(whole_from)) {
                let silence = if has.is_none() { ", which does not say what it has" } else { "" };
                return Some(format!(
                    "it shuts out the archive {node}{silence}, and no other node or store is seen to keep all of its blocks. \
                     Add the new archive first, and wait until `tidewater status` exits 0"
                ));
            }
        }
        let limit = |file: &ClusterFile| file.history_limit_mb(ANY_EXECUTOR).unwrap_or(u64::MAX);
        (files().any(|it| limit(next) < limit(it)) && kept_from > 1).then(|| {
            format!(
                "nodes would delete old blocks beyond `discard_beyond_mb = {}`, and neither a store nor an archive is seen \
                 to have them all",
                limit(next)
            )
        })
    }

    /// The block from which `node` has every one, on its disk or in the store, if it will go on keeping those under `next`.
    fn keeps_from(&self, node: NodeId, next: &ClusterFile) -> Option<u64> {
        let (now, whole_from) = (&self.now, self.block(node, "archive_whole_from_block")?);
        let says = |name| now.gauge(node, name).is_some_and(|it| it > 0.0);
        let is_well = now.reports[&node].status.waiting_for.is_none()
            && !["archive_fetching", "archive_damaged_pieces"].into_iter().any(says);
        // One that is cut off may not know it yet. What it lacks must still be there to fetch.
        let next_block = Height(self.block(node, "height")?).number() + 1;
        let executors = ReplicaId::all().map(NodeId::Executor);
        let can_catch_up = executors
            .filter_map(|it| self.block(it, "archive_whole_from_block"))
            .any(|from| from <= next_block);
        // A plain follower's disk is nobody's record, and may be wiped at any time.
        let stays = next.shares(node, &self.nodes)
            && !matches!(node, NodeId::Follower(id) if !next.follower(id).archive);
        if !(is_well && can_catch_up && stays) {
            return None;
        }
        // A limit deletes nothing on a node whose blocks go on from the store's last.
        let stored = self
            .block(node, "archive_stored_block")
            .filter(|_| says("archive_store_up") && !says("archive_store_failing"));
        let has_limit = says("archive_limit_bytes");
        if next.store.is_some() && stored.map_or(!has_limit && whole_from == 1, |last| whole_from <= last + 1)
        {
            return Some(1);
        }
        (!has_limit && next.history_limit_mb(node).is_none()).then_some(whole_from)
    }

    fn block(&self, node: NodeId, name: &str) -> Option<u64> {
        self.now.gauge(node, name).map(|it| it as u64)
    }
}

//! What a process knows of the venue's past, kept apart from its data. An empty or old data folder then
//! shows for what it is, and is never taken for a new venue.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tidewater_config::{ClusterFile, Folder};
use tidewater_types::epoch::{Lineage, Plan};
use tidewater_types::{Epoch, NodeId, ReplicaId};

use crate::data::{self, Data, get_name, set_name};
use crate::force_start::Lost;

const LINEAGE_PREFIX: &str = "epoch-";
const LOST_PREFIX: &str = "lost-in-";
const STORED_PREFIX: &str = "stored-";

/// A folder of empty files, whose names say all.
#[derive(Clone)]
pub(crate) struct Marks(PathBuf);

impl Marks {
    /// An executor shares its primary's.
    pub(crate) fn of(folder: &Folder, node: NodeId) -> Self {
        Self(folder.marks(match node {
            NodeId::Executor(replica) => NodeId::Primary(replica),
            node => node,
        }))
    }

    /// Whether this machine has traded as a primary that is now on another host, as when it has been given another
    /// replica's address. The venue is then not new, though `node` may have neither data nor marks here.
    pub(crate) fn has_traded_as_another(cluster: &ClusterFile, node: NodeId) -> bool {
        let mut others =
            ReplicaId::all().map(NodeId::Primary).filter(|&it| cluster.host(it) != cluster.host(node));
        others.any(|it| Self::of(&cluster.folder, it).lineage().is_ok_and(Lineage::is_born))
    }

    pub(crate) fn lineage(&self) -> Result<Lineage> {
        let parse = |text: String| match *text.split('-').collect::<Vec<_>>() {
            [epoch, plan, "since", since, stage, ref rest @ ..] => Some(Lineage {
                epoch: Epoch(epoch.parse().ok()?),
                plan: u32::from_str_radix(plan, 16).ok()?,
                since: Epoch(since.parse().ok()?),
                begun: stage == "begun",
                tag: rest.first().map_or(Ok(0), |tag| u32::from_str_radix(tag, 16)).ok()?,
                is_live: false,
            }),
            _ => None,
        };
        Ok(self.get(LINEAGE_PREFIX)?.and_then(parse).unwrap_or_default())
    }

    /// The same, unless data that was moved to a new machine has left its marks behind.
    pub(crate) fn lineage_with<'a>(&self, data: impl IntoIterator<Item = &'a Data>) -> Result<Lineage> {
        data.into_iter().try_fold(self.lineage()?, |marked, data| {
            Ok(std::cmp::max_by_key(data::lineage(&data.path)?, marked, |it| it.epoch))
        })
    }

    pub(crate) fn set_lineage(&self, Lineage { epoch, plan, since, begun, tag, .. }: Lineage) -> Result<()> {
        let stage = if begun { "begun" } else { "planned" };
        let tag = if tag == 0 { String::new() } else { format!("-{tag:08x}") };
        self.set(LINEAGE_PREFIX, &format!("{epoch}-{plan:08x}-since-{since}-{stage}{tag}"))?;
        self.sync()
    }

    /// The node brings none of its data into that history.
    pub(crate) fn set_empty_in(&self, plan: Plan) -> Result<()> {
        self.set_stored(0).and_then(|()| self.set_lineage(plan.lineage()))
    }

    /// `None` unless `plan` names this replica as lost, and was carried out here while it had data.
    pub(crate) fn lost_in(&self, plan: Plan) -> Result<Option<Lost>> {
        let marked = self.get(LOST_PREFIX)?;
        Ok([Lost::Compared, Lost::Discarded].into_iter().find(|&it| marked == Some(lost_name(plan, it))))
    }

    pub(crate) fn set_lost_in(&self, plan: Plan, lost: Lost) -> Result<()> {
        self.set(LOST_PREFIX, &lost_name(plan, lost))?;
        self.sync()
    }

    fn sync(&self) -> Result<()> {
        let sync = |folder| File::open(folder)?.sync_all();
        let mut folders = self.0.ancestors().take(3).filter(|folder| !folder.as_os_str().is_empty());
        folders.try_for_each(sync).with_context(|| format!("cannot sync {}", self.0.display()))
    }

    /// The index of a commit that the primary has had on its disk.
    pub(crate) fn stored(&self) -> Result<u64> {
        Ok(self.get(STORED_PREFIX)?.and_then(|index| index.parse().ok()).unwrap_or(0))
    }

    /// It is not synced, since an earlier index is as true. Whoever lowers it must sync.
    pub(crate) fn set_stored(&self, index: u64) -> Result<()> {
        self.set(STORED_PREFIX, &index.to_string())
    }

    fn get(&self, prefix: &str) -> Result<Option<String>> {
        match get_name(&self.0, prefix) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            other => other.with_context(|| format!("cannot read {}", self.0.display())),
        }
    }

    fn set(&self, prefix: &str, rest: &str) -> Result<()> {
        let set = fs::create_dir_all(&self.0).and_then(|()| set_name(&self.0, prefix, rest));
        set.with_context(|| format!("cannot write to {}", self.0.display()))
    }
}

fn lost_name(Plan { epoch, id, .. }: Plan, lost: Lost) -> String {
    let word = match lost {
        Lost::Compared => "compared",
        Lost::Discarded => "discarded",
    };
    format!("{epoch}-{id:08x}-{word}")
}

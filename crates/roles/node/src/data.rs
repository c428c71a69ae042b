//! A node's data folder: one process at a time, and only ever for one node of one venue, in one epoch.
//!
//! Its marks are names and not content, so that a damaged disk cannot lock a node out.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, Result, bail, ensure};
use tidewater_config::ClusterFile;
use tidewater_types::epoch::Lineage;
use tidewater_types::seal::Rules;
use tidewater_types::{Epoch, NodeId, release};

use crate::stop::Stop;

const OWNER_PREFIX: &str = "owner-";
const EPOCH_PREFIX: &str = "epoch-";
/// It counts as content, so it goes with the data that a restore discards.
const RULES_PREFIX: &str = "needs-rules-";
/// It is no content, so no backup copies it and no epoch sets it aside.
const ARCHIVE_MARK: &str = ".archive";
/// A primary or a worker found its folder new, or a primary set its data aside, and has not caught up since. Its real disk may only
/// be unmounted. It is no content.
const STARTED_EMPTY: &str = ".started-empty";
pub(crate) const DISCARDED_PREFIX: &str = "discarded-epoch-";
/// Files gather here on their way to a `discarded-epoch-` folder, so that a crash splits nothing.
const DISCARDING: &str = "discarding";

/// It is locked until it is dropped.
pub(crate) struct Data {
    pub path: PathBuf,
    owner: String,
    folder: File,
}

impl Data {
    /// Makes the folder if need be.
    pub(crate) fn lock(cluster: &ClusterFile, node: NodeId) -> Result<Self> {
        let path = cluster.folder.data(node);
        let lock = || {
            DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
            let folder = File::open(&path)?;
            match folder.try_lock() {
                Err(TryLockError::WouldBlock) => bail!("another process is running {node} on it"),
                other => other?,
            }
            Ok(folder)
        };
        let folder = lock().with_context(|| format!("cannot use {}", path.display()))?;
        Ok(Self { owner: format!("{OWNER_PREFIX}{node}-of-{:.16}", cluster.venue_id()), path, folder })
    }

    /// Fails unless the folder is this node's, or new.
    pub(crate) fn check_owner(&self) -> Result<()> {
        let Self { path, owner, .. } = self;
        let names = names(path).with_context(|| self.unreadable())?;
        if let Some(name) = names.iter().find(|&name| name.starts_with(OWNER_PREFIX) && name != owner) {
            bail!(
                "{} belongs to another node or venue: it is marked {name}, not {owner}. To put a copy of one \
                 replica back on all, use `tidewater restore`",
                path.display()
            );
        }
        ensure!(
            names.contains(owner) || !contents(path)?.iter().any(|name| path.join(name).is_file()),
            "{} was put here by hand, since it has no mark of its owner. Starting on it could use heights again, \
             and let a discarded history win. Unpack the backup somewhere else and run `tidewater restore FOLDER`, \
             as docs/recovery.md says",
            path.display()
        );
        Ok(())
    }

    pub(crate) fn is_empty(&self) -> Result<bool> {
        Ok(contents(&self.path).with_context(|| self.unreadable())?.is_empty())
    }

    /// Whether no node has used the folder.
    pub(crate) fn is_new(&self) -> Result<bool> {
        Ok(self.is_empty()? && !self.path.join(&self.owner).exists())
    }

    fn unreadable(&self) -> String {
        format!("cannot read {}", self.path.display())
    }

    /// Fails if the folder has been through an upgrade to a later release.
    pub(crate) fn check_rules(&self) -> Result<()> {
        release::can_run(required_rules(&self.path).with_context(|| self.unreadable())?)
            .with_context(|| format!("cannot use {}", self.path.display()))
    }

    pub(crate) fn mark_rules(&self, rules: Rules) -> Result<()> {
        let marked = require_rules(&self.path, rules).and_then(|()| self.folder.sync_all());
        marked.with_context(|| format!("cannot mark {}", self.path.display()))
    }

    /// Makes the folder fit `lineage`: data that the epoch may have discarded is moved out of the way.
    pub(crate) fn enter(&self, lineage: Lineage) -> Result<()> {
        if self.is_undone_by(lineage)? {
            self.discard()?;
        }
        self.mark(lineage)
    }

    /// Whether a node that stands at `lineage` has no use for what the folder holds.
    pub(crate) fn is_undone_by(&self, lineage: Lineage) -> Result<bool> {
        let held = self::lineage(&self.path)?;
        Ok(held.epoch < lineage.since || held.epoch == lineage.epoch && held.plan != lineage.plan)
    }

    pub(crate) fn mark(&self, lineage: Lineage) -> Result<()> {
        let mark = || {
            File::create(self.path.join(&self.owner))?;
            set_name(&self.path, EPOCH_PREFIX, &format!("{}-{:08x}", lineage.epoch, lineage.plan))?;
            self.folder.sync_all()
        };
        mark().with_context(|| format!("cannot mark {}", self.path.display()))
    }

    /// Moves the contents to a folder inside this one, where `tidewater verify` can still read them.
    pub(crate) fn discard(&self) -> Result<Option<PathBuf>> {
        let discard = || -> io::Result<Option<PathBuf>> {
            let (gathered, epoch) = (self.path.join(DISCARDING), lineage(&self.path)?.epoch);
            let strange = |name: &String| name.starts_with(OWNER_PREFIX) && *name != self.owner;
            for name in
                contents(&self.path)?.into_iter().chain(names(&self.path)?.into_iter().filter(strange))
            {
                fs::create_dir_all(&gathered)?;
                fs::rename(self.path.join(&name), gathered.join(&name))?;
            }
            if !gathered.exists() {
                return Ok(None);
            }
            let mut name = format!("{DISCARDED_PREFIX}{epoch}");
            while self.path.join(&name).exists() {
                name.push_str("-again");
            }
            File::open(&gathered)?.sync_all()?;
            fs::rename(&gathered, self.path.join(&name))?;
            self.folder.sync_all()?;
            tracing::warn!(folder = %self.path.join(&name).display(), "set aside the data of an epoch that has ended");
            Ok(Some(self.path.join(name)))
        };
        discard().with_context(|| format!("cannot set aside the data in {}", self.path.display()))
    }
}

/// See [`STARTED_EMPTY`].
pub(crate) fn empty_start_mark(folder: &Path) -> PathBuf {
    folder.join(STARTED_EMPTY)
}

/// The folder in `folder` that was set aside last, if there is one.
pub(crate) fn last_discarded(folder: &Path) -> Option<PathBuf> {
    let order = |name: &String| {
        let epoch: u16 = name.strip_prefix(DISCARDED_PREFIX)?.split('-').next()?.parse().ok()?;
        Some((epoch, name.len()))
    };
    let names = names(folder).ok()?.into_iter().filter(|name| order(name).is_some());
    Some(folder.join(names.max_by_key(order)?))
}

/// Marks the folder of an archive. Fails if a follower that is none has that mark, since it would delete old blocks.
pub(crate) fn keep_archive(folder: &Path, is_archive: bool) -> Result<()> {
    let mark = folder.join(ARCHIVE_MARK);
    if is_archive {
        let marked = File::create(&mark).and_then(|_| File::open(folder)?.sync_all());
        return marked.with_context(|| format!("cannot mark {}", folder.display()));
    }
    if mark.try_exists().with_context(|| format!("cannot read {}", folder.display()))? {
        bail!(Stop::ForGood(format!(
            "this follower was an archive, and may have the only copy of old blocks, which it would now delete. Put \
             `archive = true` back in the host list. If the blocks may go, delete {}",
            mark.display()
        )));
    }
    Ok(())
}

fn required_rules(folder: &Path) -> io::Result<Rules> {
    Ok(get_name(folder, RULES_PREFIX)?.and_then(|it| it.parse().ok()).map_or(Rules::UNPROVEN, Rules))
}

/// The mark never falls. A node that passes two versions at once writes each from a thread of its own.
fn require_rules(folder: &Path, rules: Rules) -> io::Result<()> {
    static MARKING: Mutex<()> = Mutex::new(());
    let _turn = MARKING.lock();
    set_name(folder, RULES_PREFIX, &required_rules(folder)?.max(rules).to_string())
}

/// Fails if the venue is running under rules that this release only replays. It changes no file.
pub(crate) fn check_no_old_venue_runs(cluster: &ClusterFile, node: NodeId) -> Result<()> {
    let folder = cluster.folder.data(node);
    if required_rules(&folder).is_ok_and(|it| it >= Rules::CURRENT) {
        return Ok(());
    }
    let has_old_data = contents(&folder).is_ok_and(|it| !it.is_empty());
    tidewater_net::find_an_old_venue(cluster, node, has_old_data)?
        .map_or(Ok(()), |why| bail!(Stop::ForGood(why)))
}

/// What the marks in `folder` say of its data. A folder with no mark is of epoch 0.
pub(crate) fn lineage(folder: &Path) -> io::Result<Lineage> {
    let parse = |text: String| {
        let (epoch, plan) = text.split_once('-')?;
        let (epoch, plan) = (Epoch(epoch.parse().ok()?), u32::from_str_radix(plan, 16).ok()?);
        Some(Lineage { epoch, plan, since: epoch, ..Lineage::default() })
    };
    Ok(get_name(folder, EPOCH_PREFIX)?.and_then(parse).unwrap_or_default())
}

/// The start of the id of the venue that wrote `folder`, if it is marked.
pub(crate) fn venue(folder: &Path) -> io::Result<Option<String>> {
    Ok(get_name(folder, OWNER_PREFIX)?.and_then(|owner| Some(owner.split_once("-of-")?.1.to_owned())))
}

/// The names of what a node has stored in `folder`.
pub(crate) fn contents(folder: &Path) -> io::Result<Vec<String>> {
    let others = [OWNER_PREFIX, EPOCH_PREFIX, DISCARDED_PREFIX, DISCARDING, "lost+found", "."];
    Ok(names(folder)?.into_iter().filter(|name| !others.iter().any(|it| name.starts_with(it))).collect())
}

/// In order.
pub(crate) fn names(folder: &Path) -> io::Result<Vec<String>> {
    let names = fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
    let mut names: Vec<String> = names.collect::<io::Result<_>>()?;
    names.sort_unstable();
    Ok(names)
}

/// The rest of the name of the file in `folder` that starts with `prefix`.
pub(crate) fn get_name(folder: &Path, prefix: &str) -> io::Result<Option<String>> {
    Ok(names(folder)?.iter().find_map(|name| Some(name.strip_prefix(prefix)?.to_owned())))
}

/// Renames that file, or makes it. A crash leaves the old name or the new.
pub(crate) fn set_name(folder: &Path, prefix: &str, rest: &str) -> io::Result<()> {
    let path = |rest: &str| folder.join(format!("{prefix}{rest}"));
    match get_name(folder, prefix)? {
        Some(old) => fs::rename(path(&old), path(rest)),
        None => File::create(path(rest)).map(drop),
    }
}

#[cfg(test)]
#[test]
fn a_mark_that_is_written_late_does_not_lower_the_rules() {
    let folder = tempfile::tempdir().unwrap();
    [Rules::V7, Rules::V6].into_iter().for_each(|rules| require_rules(folder.path(), rules).unwrap());
    assert_eq!(names(folder.path()).unwrap(), ["needs-rules-7"]);
}

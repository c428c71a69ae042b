//! Sorts an epoch's folder in the store into chains, and chooses the one that a reader means.
//!
//! One history may have written to several attempts. Under release 0.4.0, several may have written to one.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tidewater_archive::{Catalog, Kind, Piece, Store};
use tidewater_types::Epoch;
use tidewater_types::disk::Files;
use tidewater_types::epoch::{EpochTag, Plan};
use tidewater_types::key::{KEY_LIFETIME_MS, shift};

use super::claims::Claims;
use super::folder::{Content, Folder};
use super::joined::Joined;

/// Files that are all of one chain of blocks.
pub(super) struct Chain {
    /// Of its newest file.
    pub history: EpochTag,
    /// `None` if it made no claim.
    restore: Option<u32>,
    /// Where its files lie, in order.
    attempts: Vec<u32>,
    pub files: Joined,
}

/// Those of the newest epoch come first, and of those the latest attempt. An attempt is listed `from` there on, which is told
/// whether it has been claimed.
pub(super) fn chains_in(
    store: &Arc<dyn Store>,
    epoch: Epoch,
    from: impl Fn(bool) -> [u64; 3],
) -> io::Result<Vec<Chain>> {
    let (claims, mut chains) = (Claims::list(&**store, epoch)?, Vec::<Chain>::new());
    for attempt in 0..claims.attempts(&**store, epoch)? {
        let owner = claims.sole(attempt);
        let folder = Folder::list(store, epoch, attempt, from(owner.is_some()))?;
        let mut parts = BTreeMap::from_iter(owner.map(|owner| (owner, Joined::default())));
        if epoch > Epoch(0) && !folder.lengths.is_empty() {
            sift(&Folder::abandoned(store, epoch, attempt)?, &mut parts)?;
            parts.remove(&EpochTag::default());
        }
        match folder.content()? {
            _ if folder.lengths.is_empty() => {}
            Content::Of(newest) if !parts.keys().any(|it| it.is_rival_of(newest)) => {
                let (files, part) = (folder.cached(), parts.entry(owner.unwrap_or(newest)).or_default());
                part.0
                    .extend(files.list()?.into_iter().map(|(name, length)| (name, (files.clone(), length))));
            }
            _ => {
                sift(&folder, &mut parts)?;
                parts.get_mut(&EpochTag::default()).map(drop_later_fates).transpose()?;
            }
        }
        for (history, files) in parts {
            match chains.iter_mut().find(|it| it.history == history && history.tag != 0) {
                Some(chain) => {
                    chain.attempts.push(attempt);
                    chain.files.0.extend(files.0);
                }
                None => chains.push(Chain {
                    history,
                    restore: claims.restore_of(history),
                    attempts: vec![attempt],
                    files,
                }),
            }
        }
    }
    chains.sort_by_key(|it| it.history.epoch);
    chains.reverse();
    Ok(chains)
}

/// Adds each file to the part of its own tag. Those with none go together, and the unreadable are left out.
fn sift(folder: &Folder, parts: &mut BTreeMap<EpochTag, Joined>) -> io::Result<()> {
    let files = folder.cached();
    for (name, &length) in folder.lengths.iter() {
        if let Some(history) = folder.history_of(name)? {
            let part = parts.entry(if history.tag == 0 { EpochTag::default() } else { history }).or_default();
            part.0.insert(name.clone(), (files.clone(), length));
        }
    }
    Ok(())
}

/// Fates with no tag are judged by the blocks beside them, and a rival may have taken the last of those away.
fn drop_later_fates(files: &mut Joined) -> io::Result<()> {
    let newest = files.archive()?.newest_header().map_err(io::Error::other)?;
    let expired = newest.map_or(0, |it| it.time.saturating_sub(KEY_LIFETIME_MS));
    let is_later = |piece: Piece| piece.kind == Kind::Fates && piece.end % shift(1) > expired;
    files.0.retain(|name, _| !Piece::parse(name).is_some_and(is_later));
    Ok(())
}

/// What tells one of an epoch's histories from the others.
#[derive(Clone, Copy)]
pub enum Which {
    /// Nothing does, so there must be only one.
    Only,
    Attempt(u32),
    Tag(u32),
    /// The cluster file names it.
    Planned(Plan),
}

impl Which {
    /// From the last part of a path.
    pub fn parse(part: &str) -> Option<Self> {
        match part.split_once('-')? {
            ("attempt", number) => number.parse().ok().map(Self::Attempt),
            ("history", tag) => u32::from_str_radix(tag, 16).ok().map(Self::Tag),
            _ => None,
        }
    }

    /// Whether a claim shows that `chain` comes from another plan, such as a drill.
    fn rules_out(self, chain: &Chain) -> bool {
        matches!(self, Self::Planned(Plan { epoch, id, .. })
            if (epoch..epoch.after_restore()).contains(&chain.history.epoch)
                && chain.restore.is_some_and(|it| it != id))
    }

    fn names(self, chain: &Chain) -> bool {
        match self {
            Self::Only => false,
            Self::Attempt(attempt) => chain.attempts.contains(&attempt),
            Self::Tag(tag) => chain.history.tag == tag,
            Self::Planned(Plan { epoch, tag: tag @ 1.., .. }) => chain.history == EpochTag { epoch, tag },
            Self::Planned(it) => (chain.history.epoch, chain.restore) == (it.epoch, Some(it.id)),
        }
    }

    /// Its place among the `chains` of that epoch's folder. `None` if they have no block of the epoch.
    fn choose(self, epoch: Epoch, chains: &[Chain]) -> io::Result<Option<usize>> {
        let histories = &chains[..chains.partition_point(|it| it.history.epoch >= epoch)];
        let named: Vec<_> = (0..histories.len()).filter(|&at| self.names(&histories[at])).collect();
        match (&named[..], histories.len(), self) {
            (&[only], ..) => return Ok(Some(only)),
            (_, 1, Self::Only | Self::Planned(_)) => return Ok(Some(0)),
            (_, 0, _) => return Ok(None),
            _ => {}
        }
        let describe = |chain: &Chain| {
            let is_its_alone =
                |it: &&u32| histories.iter().filter(|other| other.attempts.contains(it)).count() == 1;
            let name = (chain.attempts.iter().find(is_its_alone))
                .map_or_else(|| format!("history-{:08x}", chain.history.tag), |it| format!("attempt-{it}"));
            let catalog = Catalog::of(&chain.files.list().unwrap_or_default());
            format!("{name} (up to block {})", catalog.held(Kind::Input).last().map_or(0, |run| run.end - 1))
        };
        Err(io::Error::other(format!(
            "epoch {epoch} has had {} histories. End the path with venue-ID/epoch-{:04}/ and the venue's: {}",
            histories.len(),
            epoch.0,
            Vec::from_iter(histories.iter().rev().map(describe)).join(", ")
        )))
    }
}

pub type Folders = Vec<(Epoch, Arc<dyn Files>)>;

/// For [`join_epochs`](super::join_epochs): one history of the first of `epochs`, and all that it may inherit from. They may leave
/// out the pieces that start before `from`, in each kind.
pub fn stored_folders(
    store: &Arc<dyn Store>,
    epochs: impl IntoIterator<Item = Epoch>,
    which: Which,
    from: [u64; 3],
) -> io::Result<Folders> {
    let mut folders = Folders::new();
    for (place, epoch) in epochs.into_iter().enumerate() {
        // Where there is no claim, only the files show whose they are, and a rival's may lie anywhere.
        let from = |is_claimed| if is_claimed || place > 0 || epoch == Epoch(0) { from } else { [0; 3] };
        let mut chains = chains_in(store, epoch, from)?;
        chains.retain(|chain| !which.rules_out(chain));
        if place == 0 {
            match which.choose(epoch, &chains)? {
                Some(chosen) => _ = chains.drain(..chosen),
                None if chains.is_empty() => folders.push((epoch, Arc::new(Joined::default()))),
                None => {}
            }
        }
        folders.extend(chains.into_iter().map(|chain| (epoch, Arc::new(chain.files) as _)));
    }
    Ok(folders)
}

//! Checks the old snapshots that replays start from, and replaces one that is damaged.
//!
//! Nodes keep theirs at different blocks, so the stand-in is a peer's nearest before it. The one before the first
//! block is made again here. A damaged file stays until it is replaced, so that a restart finds it again. One
//! that the disk would not give is tried again meanwhile, since no peer may have another.

use std::io::{self, Write};

use tidewater_archive::Fault;
use tidewater_types::disk::{Disk, Ticket};
use tidewater_types::machine::{Context, Status};
use tidewater_types::peer::ToExecutor;
use tidewater_types::{Height, Micros, NodeId};

use crate::snapshot::{self, Download, LoadError, Name, Origin, Snapshots};
use crate::task::{Pending, finished};
use crate::transfer::Downloaded;

/// One snapshot is read and checked this often, oldest first and round and round.
const SCRUB_EVERY_US: Micros = 30_000_000;
/// The rest after a peer's copy was of no use, or this node's own could not be read.
const RETRY_US: Micros = 10_000_000;

/// A file that has been checked, with its name and its length.
type StandIn = (Name, Downloaded, u64);

enum Stage {
    Fetching,
    Checking(Pending<Result<StandIn, LoadError>>),
    Writing(Ticket, Name, u64),
}

pub struct KeptSnapshots {
    download: Download,
    scrubbing: Option<Pending<(Name, io::Result<()>)>>,
    scrubbed: Option<Name>,
    due_us: Micros,
    damaged: Option<(Name, Stage)>,
    /// Its length and when to read it again, if the disk would not give it.
    unread: Option<(u64, Micros)>,
    replaced_total: u64,
}

impl KeptSnapshots {
    pub fn new(download: Download) -> Self {
        Self {
            download,
            scrubbing: None,
            scrubbed: None,
            due_us: 0,
            damaged: None,
            unread: None,
            replaced_total: 0,
        }
    }

    /// `queue` is the same in every call.
    pub fn handle_message(
        &mut self,
        from: NodeId,
        message: ToExecutor,
        origin: &Origin,
        queue: &mut dyn Disk,
        now_us: Micros,
    ) {
        if let Some((_, stage @ Stage::Fetching)) = &mut self.damaged
            && let Some(file) = self.download.handle_message(from, message, now_us)
        {
            let origin = origin.clone();
            *stage = Stage::Checking(Pending::start(queue, move || check(&origin, file)));
        }
    }

    pub fn link_up(&mut self, peer: NodeId) {
        self.download.link_up(peer);
    }

    /// For a node that has nothing more pressing to do. Returns when to call again.
    pub fn poll(
        &mut self,
        snapshots: &mut Snapshots,
        queue: &mut dyn Disk,
        context: &mut Context,
    ) -> io::Result<Micros> {
        let now_us = context.now_us;
        if let Some((name, checked)) = finished(&mut self.scrubbing) {
            self.note_check(name, checked, snapshots, now_us);
        }
        let Some((damaged, stage)) = &mut self.damaged else {
            if now_us >= self.due_us && self.scrubbing.is_none() {
                self.scrub(snapshots, queue, now_us);
            }
            return Ok(Micros::MAX);
        };
        if self.scrubbing.is_none() && self.unread.is_some_and(|(_, due_us)| now_us >= due_us) {
            self.scrubbing = Some(start_check(*damaged, queue));
        }
        match stage {
            Stage::Fetching if now_us < self.due_us => {}
            Stage::Fetching if damaged.height == Height(0) => {
                let origin = snapshots.origin.clone();
                *stage = Stage::Checking(Pending::start(queue, move || first(&origin)));
            }
            Stage::Fetching => {
                return Ok(self.download.poll(ToExecutor::NeedOldState(damaged.height), context));
            }
            Stage::Checking(checking) => match checking.take() {
                None => {}
                // The newest snapshot says how far this node's own archive has been written.
                Some(Ok((name, file, length)))
                    if snapshots.newest().is_some_and(|(newest, _)| name < newest) =>
                {
                    let write = move |output: &mut dyn Write| file.write_to(output).map(drop);
                    *stage = Stage::Writing(queue.put(&name.file(), Box::new(write)), name, length);
                }
                Some(checked) => {
                    let cause = checked.map_or_else(|error| error.to_string(), |_| "it is too new".into());
                    tracing::warn!(cause, "a peer's old snapshot is of no use");
                    (*stage, self.due_us) = (Stage::Fetching, now_us + RETRY_US);
                }
            },
            &mut Stage::Writing(ticket, name, length) if ticket <= queue.completed()? => {
                snapshots.adopt(name, length);
                if name != *damaged {
                    queue.remove(&damaged.file());
                }
                (self.damaged, self.unread) = (None, None);
                self.replaced_total += 1;
            }
            Stage::Writing(..) => {}
        }
        Ok(Micros::MAX)
    }

    fn note_check(&mut self, name: Name, checked: io::Result<()>, snapshots: &mut Snapshots, now_us: Micros) {
        let is_unread = checked.as_ref().is_err_and(|error| Fault::of(error) != Fault::Damaged);
        let again = |length| is_unread.then_some((length, now_us + RETRY_US));
        match (checked, self.unread.take()) {
            (Ok(()), Some((length, _))) if !matches!(self.damaged, Some((_, Stage::Writing(..)))) => {
                snapshots.adopt(name, length);
                self.damaged = None;
                self.download.forget();
            }
            (Ok(()), _) => {}
            (Err(_), Some((length, _))) => self.unread = again(length),
            (Err(error), None) => {
                if Fault::of(&error).needs_another_copy()
                    && let Some(length) = snapshots.set_aside(name)
                {
                    tracing::warn!(file = name.file(), %error, "an old snapshot is damaged");
                    (self.damaged, self.unread, self.due_us) =
                        (Some((name, Stage::Fetching)), again(length), now_us);
                }
            }
        }
    }

    /// Passes over the newest two, which soon give way to others.
    fn scrub(&mut self, snapshots: &Snapshots, queue: &mut dyn Disk, now_us: Micros) {
        let names = snapshots.names();
        let old = &names[..names.len().saturating_sub(2)];
        self.scrubbed = old.iter().find(|&&name| Some(name) > self.scrubbed).or(old.first()).copied();
        self.due_us = now_us + SCRUB_EVERY_US;
        self.scrubbing = self.scrubbed.map(|name| start_check(name, queue));
    }

    pub fn has_damage(&self) -> bool {
        self.damaged.is_some()
    }

    pub fn describe(&self, status: &mut Status) {
        status.add("archive_replaced_snapshots_total", &[], self.replaced_total as f64);
    }
}

fn start_check(name: Name, queue: &mut dyn Disk) -> Pending<(Name, io::Result<()>)> {
    let files = queue.files();
    Pending::start(queue, move || (name, files.open(&name.file()).and_then(snapshot::check)))
}

fn check(origin: &Origin, file: Downloaded) -> Result<StandIn, LoadError> {
    let name = Name::of(&origin.load(|| Ok(file.clone()))?.anchor);
    let length = file.clone().write_to(&mut io::sink()).map_err(LoadError::Damaged)?;
    Ok((name, file, length))
}

/// The snapshot before the first block.
fn first(origin: &Origin) -> Result<StandIn, LoadError> {
    let (mut runner, mut file) = (origin.runner(), Vec::new());
    let state = runner.engine.snapshot().expect("a genesis is under today's rules");
    let written = snapshot::write(&mut file, &origin.genesis, &runner.anchor, state);
    Ok((Name::of(&runner.anchor), file.into(), written.map_err(LoadError::Unusable)?))
}

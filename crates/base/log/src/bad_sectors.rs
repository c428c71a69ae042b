//! Tells a bad sector from a failure that passes.
//!
//! A log that counts as damaged is cut short for good, and a failure that passes may strike every replica at once. No disk
//! can tell the two apart. So a file that cannot be read stops the node, which leaves a mark `unreadable-FILE-N` only if
//! the venue can do without its log. The file counts as damaged once it has several marks, and still cannot be read.
//! It is then moved to `given-up/`, with the segments that it cuts off, in case the error passes after all.

use std::{fmt, io};

use rustix::io::Errno;
use tidewater_types::disk::Disk;

const MARK_PREFIX: &str = "unreadable-";
const GIVEN_UP_FOLDER: &str = "given-up";
const FAILED_STARTS: u32 = 3;

#[derive(Debug)]
pub struct Unreadable {
    pub name: String,
    pub cause: io::Error,
}

impl fmt::Display for Unreadable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} cannot be read: {}. If that is a bad sector, this node moves the file to {GIVEN_UP_FOLDER}/ after \
             {FAILED_STARTS} such starts with four other replicas caught up, three of the last four, or at most one more \
             bad log among six or seven, and catches up. If the disk has failed for good, start the node with an empty data folder",
            self.name, self.cause
        )
    }
}

impl std::error::Error for Unreadable {}

fn is_bad_sector(cause: &io::Error) -> bool {
    Errno::from_io_error(cause) == Some(Errno::IO)
}

fn mark(name: &str, start: u32) -> String {
    format!("{MARK_PREFIX}{name}-{start}")
}

fn is_marked(disk: &dyn Disk, name: &str, start: u32) -> bool {
    disk.read(&mark(name, start), 0, 0).is_ok()
}

pub fn is_given_up(disk: &dyn Disk, name: &str) -> bool {
    is_marked(disk, name, FAILED_STARTS) && disk.read(name, 0, usize::MAX).is_err_and(|it| is_bad_sector(&it))
}

/// Counts a start that failed with `error` towards giving up the file, if `can_be_spared` says that other replicas hold
/// all that the log does. That is asked only about what may be a bad sector.
pub fn note_failed_start(disk: &dyn Disk, error: &io::Error, can_be_spared: impl FnOnce() -> bool) {
    let Some(Unreadable { name, cause }) = error.get_ref().and_then(|it| it.downcast_ref()) else { return };
    let start = (1..=FAILED_STARTS).find(|&start| !is_marked(disk, name, start));
    if let Some(start) = start.filter(|_| is_bad_sector(cause) && can_be_spared()) {
        // Dropping a queue waits for its requests.
        disk.second_queue().put(&mark(name, start), Box::new(|_| Ok(())));
    }
}

/// A log uses its files' names again, so each gets a number.
pub fn set_aside(disk: &mut dyn Disk, name: &str) {
    let mut names = (1..).map(|number| format!("{GIVEN_UP_FOLDER}/{name}-{number}"));
    let is_free = |it: &String| disk.read(it, 0, 0).is_err();
    let new_name = names.find(is_free).expect("the numbers have no end");
    disk.rename(name, &new_name);
}

/// Call once the log has opened.
pub fn forget(disk: &dyn Disk) -> io::Result<()> {
    let marks = disk.list()?.into_iter().filter(|(name, _)| name.starts_with(MARK_PREFIX));
    marks.for_each(|(name, _)| _ = disk.second_queue().remove(&name));
    Ok(())
}

//! Only damage, or a file that stays unreadable, costs the index what it has stored.

mod support;

use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use rustix::io::Errno;
use support::MadeUp;
use tidewater_index::OnDisk;
use tidewater_past::{Index, Store};

const BLOCKS: MadeUp = MadeUp { newest: 7_000, accounts: 200, orders: 10 };

fn fill(folder: &Path) {
    let mut index = Index::new(Box::new(OnDisk::new(folder.into())));
    while index.advance(&BLOCKS, usize::MAX) {}
}

fn stored_blocks(folder: &Path) -> u64 {
    let mut index = Index::new(Box::new(OnDisk::new(folder.into())));
    index.advance(&BLOCKS, 0);
    index.last()
}

/// Every read of it gives `EIO`, since a process has nothing at address 0.
fn add_a_bad_sector(path: &Path) {
    std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
}

#[test]
fn an_error_that_passes_does_not_cost_it_what_it_has_stored() {
    let folder = tempfile::tempdir().unwrap();
    fill(folder.path());
    for errno in [Errno::IO, Errno::AGAIN, Errno::TIMEDOUT, Errno::STALE, Errno::NOTCONN, Errno::BUSY] {
        OnDisk::new(folder.path().into()).with_patience(Duration::ZERO).recover(&errno.into()).unwrap();
        assert!(stored_blocks(folder.path()) > 6_000, "{errno}");
    }
}

#[test]
fn it_is_made_again_only_once_a_file_has_been_unreadable_for_long() {
    let (folder, error) = (tempfile::tempdir().unwrap(), io::Error::from(Errno::IO));
    let bad = folder.path().join("past-4/bad");
    fill(folder.path());
    add_a_bad_sector(&bad);
    OnDisk::new(folder.path().into()).recover(&error).unwrap();
    fs::remove_file(&bad).expect("the index is still there");
    assert!(stored_blocks(folder.path()) > 6_000);
    add_a_bad_sector(&bad);
    OnDisk::new(folder.path().into()).with_patience(Duration::ZERO).recover(&error).unwrap();
    assert!(stored_blocks(folder.path()) < 100);
}

//! The real disk's whole-file requests.

use std::sync::Arc;

use tidewater_store::RealDisk;
use tidewater_types::disk::Disk;

#[test]
fn removing_leaves_nothing_behind_whatever_the_size() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = RealDisk::open(folder.path(), Arc::new(|| {})).unwrap();
    for (name, length) in [("small", 4_096), ("large", 9 << 20)] {
        disk.prepare(name, length);
        disk.remove(name);
    }
    disk.remove("absent");
    disk.prepare("kept", 4_096);
    drop(disk);
    let names: Vec<_> = folder.path().read_dir().unwrap().map(|entry| entry.unwrap().file_name()).collect();
    assert_eq!(names, ["kept"]);
}

#[test]
fn a_hold_that_is_never_lifted_ends_by_itself() {
    let (folder, (woken, wakes)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel());
    let mut disk = RealDisk::open(folder.path(), Arc::new(move || _ = woken.send(()))).unwrap();
    disk.hold(true);
    let ticket = disk.put("piece", Box::new(|file| file.flush().and_then(|()| file.write_all(b"written"))));
    wakes.recv().unwrap();
    assert_eq!((disk.completed().unwrap(), disk.read("piece", 0, 9).unwrap()), (ticket, b"written".to_vec()));
}

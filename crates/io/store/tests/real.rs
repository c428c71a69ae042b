//! The real disk's whole-file requests.

use std::io::Write;
use std::sync::Arc;

use tidewater_archive::{Kind, Piece};
use tidewater_store::{Folder, RealDisk};
use tidewater_types::disk::{Disk, Files};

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

#[test]
fn nothing_is_written_to_a_folder_that_has_taken_its_place() {
    let (parent, (woken, wakes)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel());
    let folder = parent.path().join("data");
    let mut disk = RealDisk::open(&folder, Arc::new(move || _ = woken.send(()))).unwrap();
    std::fs::rename(&folder, parent.path().join("hidden")).unwrap();
    std::fs::create_dir(&folder).unwrap();
    disk.prepare("log", 4_096);
    wakes.recv().unwrap();
    disk.completed().unwrap_err();
    assert_eq!(folder.read_dir().unwrap().count(), 0);
}

#[test]
fn a_write_to_a_log_that_was_deleted_while_open_fails() {
    let (folder, (woken, wakes)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel());
    let mut disk = RealDisk::open(folder.path(), Arc::new(move || _ = woken.send(()))).unwrap();
    disk.prepare("log", 8_192);
    disk.write("log", 0, vec![1; 4_096]);
    assert_eq!(wakes.iter().take(2).count(), 2);
    std::fs::remove_file(folder.path().join("log")).unwrap();
    disk.write("log", 4_096, vec![2; 4_096]);
    wakes.recv().unwrap();
    assert!(disk.completed().unwrap_err().to_string().contains("deleted"));
}

#[test]
fn removing_one_name_of_a_large_file_leaves_the_other_whole() {
    let folder = tempfile::tempdir().unwrap();
    let [kept, removed] = ["kept", "removed"].map(|name| folder.path().join(name));
    std::fs::File::create(&kept).unwrap().set_len(9 << 20).unwrap();
    std::fs::hard_link(&kept, &removed).unwrap();
    RealDisk::open(folder.path(), Arc::new(|| {})).unwrap().remove("removed");
    assert_eq!((removed.exists(), kept.metadata().unwrap().len()), (false, 9 << 20));
}

#[test]
fn a_large_file_stays_whole_for_a_reader_that_opened_it_before_its_removal() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("large"), vec![7; 20 << 20]).unwrap();
    let mut disk = RealDisk::open(folder.path(), Arc::new(|| {})).unwrap();
    let mut reader = disk.open("large").unwrap();
    disk.remove("large");
    drop(disk);
    assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    assert_eq!(std::io::copy(&mut reader, &mut std::io::sink()).unwrap(), 20 << 20);
}

#[test]
fn a_reserved_file_is_zeros_but_for_what_is_written() {
    let folder = tempfile::tempdir().unwrap();
    let mut disk = RealDisk::open(folder.path(), Arc::new(|| {})).unwrap();
    std::fs::write(folder.path().join("log.partial"), vec![9; 2 << 20]).unwrap();
    disk.reserve("log", 1 << 20);
    disk.write("log", 8_192, vec![1; 4_096]);
    drop(disk);
    let mut expected = vec![0; 1 << 20];
    expected[8_192..12_288].fill(1);
    assert!(std::fs::read(folder.path().join("log")).unwrap() == expected);
    assert_eq!(folder.path().read_dir().unwrap().count(), 1);
}

#[test]
fn a_file_whose_zeros_do_not_fit_can_still_be_written() {
    for make in [RealDisk::prepare, RealDisk::reserve] {
        let (folder, (woken, wakes)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel());
        let mut disk = RealDisk::open(folder.path(), Arc::new(move || _ = woken.send(()))).unwrap();
        std::os::unix::fs::symlink("/dev/full", folder.path().join("log.partial")).unwrap();
        make(&mut disk, "log", 1 << 20);
        let ticket = disk.write("log", 0, b"record".to_vec());
        while disk.completed().unwrap() < ticket {
            wakes.recv().unwrap();
        }
        assert_eq!(disk.list().unwrap(), [("log".into(), 6)]);
    }
}

#[test]
fn shelved_pieces_are_listed_read_replaced_and_removed_under_their_names() {
    let (scratch, name) =
        (tempfile::tempdir().unwrap(), |at: u64| Piece::new(Kind::Input, at * 999..at * 999 + 999).name());
    (0..800).for_each(|at| std::fs::write(scratch.path().join(name(at)), at.to_string()).unwrap());
    let folder = Folder(scratch.path().into());
    let all = folder.list().unwrap();
    assert_eq!(folder.list_recent().unwrap(), (all[800 - 512..].to_vec(), true));
    folder.shelve();
    assert!(!scratch.path().join(name(7)).exists());
    assert_eq!(folder.list_recent().unwrap(), (all[800 - 512..].to_vec(), true));
    assert_eq!(folder.list().unwrap(), all);
    assert_eq!(folder.read(&name(7), 0, 9).unwrap(), b"7");
    assert_eq!(std::io::read_to_string(folder.open(&name(200)).unwrap()).unwrap(), "200");
    assert_eq!(std::fs::read(folder.path(&name(200))).unwrap(), b"200");

    let mut disk = RealDisk::open(scratch.path(), Arc::new(|| {})).unwrap();
    [7, 8].into_iter().for_each(|at| _ = disk.put(&name(at), Box::new(|file| file.write_all(b"anew"))));
    [8, 9].into_iter().for_each(|at| _ = disk.remove(&name(at)));
    drop(disk);
    for _ in 0..2 {
        assert_eq!(folder.list().unwrap()[7..9], [(name(7), 4), (name(10), 2)]);
        assert_eq!(folder.read(&name(7), 0, 9).unwrap(), b"anew");
        folder.shelve();
    }

    let mut disk = RealDisk::open(scratch.path(), Arc::new(|| {})).unwrap();
    [9, 10, 799].into_iter().for_each(|at| _ = disk.rename(&name(at), &format!("undone-{at}")));
    drop(disk);
    assert_eq!(folder.list().unwrap()[796..], [("undone-10".into(), 2), ("undone-799".into(), 3)]);
}

#[test]
fn a_whole_file_reads_back_whatever_its_length_and_however_it_was_handed_over() {
    let content = Vec::from_iter((0..3u32 << 20).map(|place| (place % 251) as u8));
    let lengths = [0, 1, 4_096, (256 << 10) - 1, 256 << 10, (256 << 10) + 1, 1 << 20, (3 << 20) - 5];
    let folder = tempfile::tempdir().unwrap();
    let mut disk = RealDisk::open(folder.path(), Arc::new(|| {})).unwrap();
    for (length, step) in lengths.into_iter().flat_map(|length| [(length, 1_000), (length, usize::MAX)]) {
        let file = content[..length].to_vec();
        let write = move |out: &mut dyn Write| file.chunks(step).try_for_each(|part| out.write_all(part));
        disk.put(&format!("{length}-{step}"), Box::new(write));
    }
    drop(disk);
    let files = Folder(folder.path().into()).list().unwrap();
    assert_eq!(files.len(), 2 * lengths.len());
    for (name, _) in files {
        let length: usize = name.split_once('-').unwrap().0.parse().unwrap();
        assert!(std::fs::read(folder.path().join(&name)).unwrap() == content[..length], "{name}");
    }
}

#[test]
fn a_large_file_that_does_not_fit_fails_with_that_cause_where_direct_writes_are_refused() {
    let (folder, (woken, wakes)) = (tempfile::tempdir().unwrap(), std::sync::mpsc::channel());
    let mut disk = RealDisk::open(folder.path(), Arc::new(move || _ = woken.send(()))).unwrap();
    std::os::unix::fs::symlink("/dev/full", folder.path().join("snapshot.partial")).unwrap();
    disk.put("snapshot", Box::new(|file| file.write_all(&vec![1; 1 << 20])));
    wakes.recv().unwrap();
    assert_eq!(disk.completed().unwrap_err().kind(), std::io::ErrorKind::StorageFull);
    assert!(!folder.path().join("snapshot").exists());
}

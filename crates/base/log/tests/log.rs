use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_log::format::{VERSION, append_record};
use tidewater_log::{Condition, Log, Position, file_name, note_failed_start, segment_headers};
use tidewater_store::{FakeDisk, RealDisk};
use tidewater_types::disk::{Disk, Files, Producer, SECTOR_BYTES, Space, Task, Ticket};

type Record = (u64, Vec<u8>);

fn record(number: u64) -> Record {
    (number, vec![number as u8; (number * 7919 % 9000) as usize])
}

/// The numbers of the records found, which must be an unbroken run with the right content.
fn open(disk: Box<dyn Disk>) -> (Log, Condition, Vec<(u64, Position)>) {
    let mut found: Vec<(u64, Position)> = Vec::new();
    let (log, condition) = Log::open(disk, |position, read: Record| {
        assert_eq!(read, record(read.0));
        assert!(found.last().is_none_or(|last| last.0 + 1 == read.0));
        found.push((read.0, position));
    })
    .unwrap();
    (log, condition, found)
}

#[test]
fn power_cuts_lose_no_durable_record_and_disk_use_stays_flat() {
    cut_the_power(|_| {});
}

#[test]
fn nor_do_they_on_a_disk_that_is_often_nearly_full() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(0);
    cut_the_power(|disk| disk.set_free_bytes(if random.random() { 0 } else { u64::MAX }));
}

fn cut_the_power(mut before_a_start: impl FnMut(&FakeDisk)) {
    for seed in 0..200 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let disk = FakeDisk::default();
        let (mut oldest, mut durable) = (1, 0);
        for _ in 0..8 {
            before_a_start(&disk);
            let (mut log, condition, mut records) = open(disk.handle());
            assert_ne!(condition, Condition::Damaged, "seed {seed}");
            let next = records.last().map_or(1, |last| last.0 + 1);
            assert!(next > durable && records.first().is_none_or(|first| first.0 <= oldest), "seed {seed}");
            for next in next..next + random.random_range(0..200) {
                records.push((next, log.append(&record(next))));
                log.sync();
                (0..random.random_range(0..4)).for_each(|_| disk.step());
                let synced = log.poll().unwrap();
                let count = records.partition_point(|record| record.1 <= synced);
                if let Some(&(number, position)) = records[..count].last() {
                    durable = number;
                    assert_eq!(log.read(position).unwrap(), Some(record(number)));
                    let keep = records[count.saturating_sub(20)];
                    oldest = oldest.max(keep.0);
                    log.trim(keep.1);
                }
            }
            disk.crash(random.random());
        }
        assert!(disk.used_bytes() < 2 << 20, "seed {seed}: {}", disk.used_bytes());
    }
}

#[test]
fn a_group_is_durable_after_one_write_even_if_it_begins_a_segment() {
    let disk = FakeDisk::default();
    let (mut log, ..) = open(disk.handle());
    for number in (1..2000).step_by(2) {
        disk.settle();
        log.poll().unwrap();
        let [first, last] = [number, number + 1].map(|number| log.append(&record(number)));
        log.sync();
        disk.step();
        assert_eq!(log.poll().unwrap(), last, "record {number}");
        log.trim(first);
    }
    assert!(disk.used_bytes() < 1 << 20, "files are reused");
}

#[test]
fn letting_go_of_a_busy_spells_files_costs_no_group_a_second_write() {
    let disk = FakeDisk::default();
    let (mut log, ..) = open(disk.handle());
    let mut positions = Vec::new();
    for number in 1..=400 {
        positions.push(log.append(&record(number)));
        log.sync();
        disk.settle();
        log.poll().unwrap();
    }
    for (number, &keep) in (401..).zip(positions.iter().step_by(40)) {
        log.trim(keep);
        let last = log.append(&record(number));
        log.sync();
        disk.step();
        assert_eq!(log.poll().unwrap(), last, "record {number}");
    }
    let (.., found) = open(disk.copy().handle());
    assert!(found[0].0 > 240, "the log still begins at record {}", found[0].0);
}

#[test]
fn damage_is_never_read_as_a_record() {
    let mut noticed = 0;
    for seed in 0..100 {
        let disk = FakeDisk::default();
        let (mut log, ..) = open(disk.handle());
        (1..100).for_each(|number| _ = log.append(&record(number)));
        log.sync();
        disk.settle();
        disk.crash(seed);
        disk.damage(seed);
        let (mut log, condition, found) = open(disk.handle());
        noticed += u32::from(condition == Condition::Damaged);
        let next = found.last().map_or(1, |last| last.0 + 1);
        log.append(&record(next));
        log.sync();
        disk.settle();
        let (_, condition, found) = open(disk.handle());
        assert_eq!((condition, found.last().unwrap().0), (Condition::Whole, next));
    }
    assert!(noticed > 50);
}

#[test]
fn a_failed_disk_makes_nothing_durable() {
    let disk = FakeDisk::default();
    let (mut log, ..) = open(disk.handle());
    log.append(&record(1));
    log.sync();
    disk.fail();
    disk.settle();
    assert!(log.poll().is_err());
}

#[test]
fn a_log_of_another_version_is_refused_and_kept() {
    let disk = FakeDisk::default();
    let header = borsh::to_vec(&(1u32, [1u64, 0, 0])).unwrap();
    let checksum = crc32fast::hash(&[&[0; 16], &header[..]].concat());
    let mut files = disk.handle();
    files.prepare("log-000000", 0);
    files.write("log-000000", 0, [borsh::to_vec(&(header.len() as u32, checksum)).unwrap(), header].concat());
    disk.settle();
    let error = Log::open(disk.handle(), |_, _: Record| {}).err().unwrap();
    assert_eq!(error.to_string(), "log-000000 has version 1; this build reads 6");
    disk.settle();
    assert_eq!(files.list().unwrap().len(), 1);
}

#[test]
fn real_files_reopen_across_segments() {
    let folder = tempfile::tempdir().unwrap();
    let disk = || Box::new(RealDisk::open(folder.path(), Arc::new(|| ())).unwrap());
    let (mut log, condition, _) = open(disk());
    assert_eq!(condition, Condition::Empty);
    (1..=4000).for_each(|number| _ = log.append(&record(number)));
    while log.poll().unwrap() < log.appended() {
        log.sync();
        std::thread::yield_now();
    }
    drop(log);
    let (_, condition, found) = open(disk());
    assert_eq!((condition, found.len()), (Condition::Whole, 4000));
}

/// A log that has been trimmed and still has several segments, with the numbers of its files from oldest to newest.
fn trimmed_log() -> (FakeDisk, Vec<u64>) {
    let disk = FakeDisk::default();
    let (mut log, ..) = open(disk.handle());
    let mut positions = Vec::new();
    for number in 1..200 {
        positions.push(log.append(&record(number)));
        log.sync();
        disk.settle();
        log.poll().unwrap();
        log.trim(positions[positions.len().saturating_sub(50)]);
    }
    disk.settle();
    let headers = segment_headers(&*disk.handle(), &[VERSION]).unwrap();
    let mut headers = Vec::from_iter(headers.into_iter().filter_map(|(file, header)| Some((header?, file))));
    headers.sort_by_key(|(header, _)| header.number);
    let oldest = headers.last().unwrap().0.oldest;
    (disk, headers.iter().filter(|(header, _)| header.number >= oldest).map(|&(_, file)| file).collect())
}

#[test]
fn a_segment_that_cannot_be_read_is_named_and_nothing_is_lost() {
    let (disk, files) = trimmed_log();
    let (_, _, records) = open(disk.copy().handle());
    for name in files.into_iter().map(file_name) {
        disk.set_unreadable(Some(name.clone()));
        let error = Log::open(disk.handle(), |_, _: Record| {}).err().unwrap();
        assert!(error.to_string().starts_with(&format!("{name} cannot be read: ")), "{error}");
        disk.settle();
    }
    disk.set_unreadable(None);
    let (_, condition, found) = open(disk.handle());
    assert_eq!((condition, found), (Condition::Whole, records));
}

/// Opens the log as a node does.
fn start(disk: &FakeDisk, can_be_spared: bool) -> Option<Condition> {
    let opened = Log::open(disk.handle(), |_, _: Record| {})
        .inspect_err(|error| note_failed_start(&*disk.handle(), error, || can_be_spared));
    disk.settle();
    opened.ok().map(|(_, condition)| condition)
}

#[test]
fn a_log_that_cannot_be_spared_outlasts_any_number_of_failed_starts() {
    let (disk, files) = trimmed_log();
    let (_, _, records) = open(disk.copy().handle());
    disk.set_unreadable(Some(file_name(files[1])));
    assert_eq!((0..10).find_map(|_| start(&disk, false)), None);
    disk.set_unreadable(None);
    let (_, condition, found) = open(disk.handle());
    assert_eq!((condition, found), (Condition::Whole, records));
}

/// The other replicas hold what it held, so a node could start without it, as it does with a damaged one.
#[test]
fn a_header_that_stays_unreadable_costs_only_time() {
    let (disk, files) = trimmed_log();
    disk.set_unreadable(Some(file_name(files[0])));
    let condition =
        (0..10).find_map(|_| start(&disk, true)).expect("a bad sector stops the node at each start");
    assert_eq!(condition, Condition::Damaged);
}

#[test]
fn what_a_bad_sector_cuts_off_is_kept_though_the_log_goes_on() {
    let (disk, files) = trimmed_log();
    let before = disk.copy();
    disk.set_unreadable(Some(file_name(files[1])));
    assert_eq!((0..4).find_map(|_| start(&disk, true)), Some(Condition::Damaged));
    disk.set_unreadable(None);
    assert_eq!(start(&disk, true), Some(Condition::Whole));
    assert!(!open(disk.copy().handle()).0.is_trusted());
    for name in files[..2].iter().copied().map(file_name) {
        let kept = disk.read(&format!("given-up/{name}-1"), 0, usize::MAX).unwrap();
        assert!(kept == before.read(&name, 0, usize::MAX).unwrap(), "{name} has changed");
    }
}

#[test]
fn failures_that_pass_do_not_add_up_to_damage() {
    let (disk, files) = trimmed_log();
    let (_, _, records) = open(disk.copy().handle());
    for failed_starts in [3, 1] {
        disk.set_unreadable(Some(file_name(files[1])));
        for _ in 0..failed_starts {
            assert_eq!(start(&disk, true), None);
        }
        disk.set_unreadable(None);
        let (_log, condition, found) = open(disk.handle());
        assert_eq!((condition, &found), (Condition::Whole, &records));
        disk.settle();
    }
}

#[test]
fn a_lost_segment_is_not_taken_for_a_trimmed_one() {
    let (whole, files) = trimmed_log();
    let (_, condition, found) = open(whole.copy().handle());
    assert!(condition == Condition::Whole && (2..=150).contains(&found[0].0) && files.len() > 3);
    let damages: [fn(&mut dyn Disk, &str) -> Ticket; 4] = [
        |disk, file| disk.write(file, 20, vec![0xff]),
        |disk, file| disk.remove(file),
        |disk, file| disk.prepare(file, 0),
        |disk, file| disk.prepare(file, 64 << 10),
    ];
    for (kind, damage) in damages.into_iter().enumerate() {
        // A log that has lost its newest file without a trace looks like an old one.
        for &file in &files[..files.len() - usize::from(kind > 0)] {
            let disk = whole.copy();
            damage(&mut *disk.handle(), &file_name(file));
            disk.settle();
            assert_eq!(open(disk.handle()).1, Condition::Damaged, "damage {kind} to file {file}");
        }
    }
}

#[test]
fn a_log_of_version_4_opens_whole() {
    let (disk, files) = trimmed_log();
    let (_, _, written) = open(disk.copy().handle());
    let mut handle = disk.handle();
    for (file, header) in segment_headers(&*handle, &[VERSION]).unwrap() {
        let mut sector = Vec::new();
        if let Some(it) = header.filter(|_| files.contains(&file)) {
            append_record(&mut sector, 0, 0, &(4u32, it.number, it.previous, it.previous_end));
        }
        sector.resize(SECTOR_BYTES, 0);
        handle.write(&file_name(file), 0, sector);
    }
    disk.settle();
    for _ in 0..2 {
        let (_log, condition, found) = open(disk.handle());
        assert_eq!((condition, &found), (Condition::Whole, &written));
        disk.settle();
    }
}

#[test]
fn only_a_busy_log_does_without_zeros_ahead_of_it() {
    let reserved_files = |group_bytes: usize| {
        let disk = FakeDisk::default();
        let (mut log, ..) = open(disk.handle());
        for number in 0..100u64 {
            log.append(&(number, vec![0u8; group_bytes]));
            log.sync();
            disk.settle();
            log.poll().unwrap();
        }
        disk.reserved_files()
    };
    assert_eq!(reserved_files(8 << 10), 0);
    assert!(reserved_files(40 << 10) > 20);
}

/// A queue that fails once it is asked for a file that is larger than the free space. Small writes still fit.
struct NearlyFull {
    disk: Box<dyn Disk>,
    has_failed: bool,
}

impl Disk for NearlyFull {
    fn write(&mut self, name: &str, offset: u64, bytes: Vec<u8>) -> Ticket {
        self.disk.write(name, offset, bytes)
    }

    fn prepare(&mut self, name: &str, length: u64) -> Ticket {
        self.has_failed |= length > self.space().unwrap().free_bytes;
        self.disk.prepare(name, length)
    }

    fn put(&mut self, name: &str, producer: Producer) -> Ticket {
        self.disk.put(name, producer)
    }

    fn remove(&mut self, name: &str) -> Ticket {
        self.disk.remove(name)
    }

    fn rename(&mut self, name: &str, new_name: &str) -> Ticket {
        self.disk.rename(name, new_name)
    }

    fn run(&mut self, task: Task) -> Ticket {
        self.disk.run(task)
    }

    fn completed(&mut self) -> std::io::Result<Ticket> {
        if self.has_failed { Err(std::io::ErrorKind::StorageFull.into()) } else { self.disk.completed() }
    }

    fn files(&self) -> Arc<dyn Files> {
        self.disk.files()
    }

    fn space(&self) -> std::io::Result<Space> {
        self.disk.space()
    }

    fn segment_bytes(&self) -> u64 {
        self.disk.segment_bytes()
    }

    fn second_queue(&self) -> Box<dyn Disk> {
        Box::new(Self { disk: self.disk.second_queue(), has_failed: false })
    }
}

/// Restarts a log with this many half segments free, and says whether a small record then becomes durable.
fn restarts_with_room(halves: u64) -> bool {
    let disk = FakeDisk::default();
    let append = |handle, number| {
        let (mut log, ..) = open(handle);
        let position = log.append(&record(number));
        log.sync();
        (0..10).try_fold(false, |_, _| {
            disk.settle();
            log.poll().map(|durable| durable >= position)
        })
    };
    assert!(append(disk.handle(), 0).unwrap());
    disk.crash(0);
    disk.set_free_bytes(halves * disk.handle().segment_bytes() / 2);
    append(Box::new(NearlyFull { disk: disk.handle(), has_failed: false }), 1).unwrap_or(false)
}

#[test]
fn a_log_restarts_with_less_room_than_a_segment() {
    assert!(restarts_with_room(20));
    assert!(restarts_with_room(1));
}

#[test]
fn a_log_with_no_room_for_spares_lives_on_its_own_files() {
    let disk = FakeDisk::default();
    disk.set_free_bytes(0);
    let (mut log, ..) = open(Box::new(NearlyFull { disk: disk.handle(), has_failed: false }));
    for number in 1..2000 {
        let position = log.append(&record(number));
        log.sync();
        disk.settle();
        assert_eq!(log.poll().unwrap(), position);
        log.trim(position);
    }
    assert!(disk.used_bytes() < 1 << 20, "{}", disk.used_bytes());
    let (_, condition, found) = open(disk.handle());
    assert_eq!((condition, found.last().unwrap().0), (Condition::Whole, 1999));
}

#[test]
fn a_restart_on_a_full_disk_neither_takes_room_nor_gives_any_up() {
    let (disk, _) = trimmed_log();
    let (before, mut next) = (disk.list().unwrap(), 200);
    disk.set_free_bytes(0);
    for _ in 0..2 {
        let (mut log, condition, found) = open(disk.handle());
        assert_eq!((condition, found.last().unwrap().0), (Condition::Whole, next - 1));
        log.append(&record(next));
        log.sync();
        disk.settle();
        assert_eq!(disk.list().unwrap(), before);
        next += 1;
    }
}

#[test]
fn a_log_that_was_empty_or_damaged_is_distrusted_through_any_restart_until_its_node_has_caught_up() {
    let (whole, files) = trimmed_log();
    let with_a_bad_header = |file| {
        let disk = whole.copy();
        let (mut log, ..) = open(disk.handle());
        log.note_caught_up();
        disk.settle();
        assert!(open(disk.copy().handle()).0.is_trusted());
        disk.handle().write(&file_name(file), 20, vec![0xff]);
        disk.settle();
        disk
    };
    let disks = files.iter().copied().map(with_a_bad_header).chain([FakeDisk::default()]);
    for (disk, seed) in disks.flat_map(|disk| (0..12).map(move |seed| (disk.copy(), seed))) {
        for steps in [seed % 4, 10, 10] {
            let (mut log, _, found) = open(disk.handle());
            assert!(!log.is_trusted(), "seed {seed}");
            log.append(&record(found.last().map_or(1, |last| last.0 + 1)));
            log.sync();
            (0..steps).for_each(|_| disk.step());
            disk.crash(seed);
        }
        let (mut log, _, found) = open(disk.handle());
        let last = found.last().unwrap().0 + 1;
        log.append(&record(last));
        log.note_caught_up();
        while !log.is_trusted() {
            disk.step();
            log.poll().unwrap();
            let (restarted, _, found) = open(disk.copy().handle());
            assert_eq!(restarted.is_trusted(), log.is_trusted());
            assert!(!log.is_trusted() || found.last().unwrap().0 == last);
        }
    }
}

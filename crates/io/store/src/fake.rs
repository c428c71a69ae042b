//! A folder in memory whose requests complete when the test says so, and that can lose power.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_archive::{Piece, to_shelve};
use tidewater_types::disk::{Disk, Files, Producer, Space, Task, Ticket};

const SEGMENT_BYTES: u64 = 64 << 10;
const TOTAL_BYTES: u64 = 1 << 40;
/// A torn write keeps any subset of its pieces of this size.
const TEAR_BYTES: usize = 512;
const HEADER_BYTES: usize = 44;
/// So few that a start may need those that are shelved, or not.
const RECENT_PIECES: usize = 3;

enum Request {
    Write { offset: usize, bytes: Vec<u8> },
    Put(Producer),
    Remove,
    Rename(String),
    Run(Task),
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<(String, Request)>,
    completed: Ticket,
}

/// What fails with `EIO` for a while.
#[derive(Clone, Copy, Debug)]
pub struct Errors {
    /// How the names of the files begin. If that is empty, listings fail too.
    pub reads_of: &'static str,
    /// Of those reads.
    pub one_in: u32,
    /// Whether every write fails.
    pub writes: bool,
}

#[derive(Default)]
struct Folder {
    files: BTreeMap<String, Vec<u8>>,
    shelved: BTreeSet<String>,
    /// How often all files have been listed.
    listings: usize,
    /// How many files have been reserved. They are written like any zeros.
    reserved_files: usize,
    queues: Vec<Queue>,
    failed: bool,
    holds_tasks: bool,
    held_names: Option<&'static str>,
    unreadable: Option<String>,
    errors: Option<(Errors, Xoshiro256PlusPlus)>,
    has_erred: bool,
    taken_bytes: u64,
    /// Of whole files, whose length is known only once they are written.
    put_bytes: u64,
}

/// Clones share one folder. Give a machine [`FakeDisk::handle`], and keep a clone to drive it with.
#[derive(Clone, Default)]
pub struct FakeDisk(Arc<Mutex<Folder>>);

struct Handle {
    disk: FakeDisk,
    queue: usize,
    issued: Ticket,
}

impl FakeDisk {
    pub fn handle(&self) -> Box<dyn Disk> {
        let mut folder = self.folder();
        folder.queues.push(Queue::default());
        Box::new(Handle { disk: self.clone(), queue: folder.queues.len() - 1, issued: 0 })
    }

    pub fn is_busy(&self) -> bool {
        let folder = self.folder();
        !folder.failed && (0..folder.queues.len()).any(|queue| folder.may_go_on(queue))
    }

    /// What the next step writes, and the whole files that were written since the last call.
    pub fn take_bytes_to_write(&self) -> u64 {
        let mut folder = self.folder();
        let bytes = |queue: &Queue| match queue.waiting.front() {
            Some((_, Request::Write { bytes, .. })) => bytes.len() as u64,
            _ => 0,
        };
        folder.queues.iter().map(bytes).sum::<u64>() + std::mem::take(&mut folder.put_bytes)
    }

    /// Completes the oldest request of each queue.
    pub fn step(&self) {
        let mut folder = self.folder();
        for queue in 0..folder.queues.len() {
            if !folder.failed
                && folder.may_go_on(queue)
                && let Some((name, request)) = folder.queues[queue].waiting.pop_front()
            {
                if let Request::Run(task) = request {
                    // A task may read the folder.
                    drop(folder);
                    task();
                    folder = self.folder();
                } else if folder.errors.as_ref().is_some_and(|(errors, _)| errors.writes) {
                    // The next crash decides how much of it has reached the disk.
                    folder.queues[queue].waiting.push_front((name, request));
                    (folder.failed, folder.has_erred) = (true, true);
                } else {
                    folder.failed = folder.perform(name, request).is_err();
                }
                folder.queues[queue].completed += 1;
            }
        }
    }

    /// Completes every request.
    pub fn settle(&self) {
        while self.is_busy() {
            self.step();
        }
    }

    /// Cuts the power: each queue's oldest request is done, torn or lost, and the rest are lost.
    /// Earlier handles must not be used again.
    pub fn crash(&self, seed: u64) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut folder = self.folder();
        (folder.failed, folder.has_erred) = (false, false);
        for mut queue in std::mem::take(&mut folder.queues) {
            let survival = [0.0, 0.5, 1.0][random.random_range(0..3)];
            match queue.waiting.pop_front() {
                Some((name, Request::Write { offset, bytes })) => {
                    for (index, piece) in bytes.chunks(TEAR_BYTES).enumerate() {
                        if random.random_bool(survival) {
                            let write =
                                Request::Write { offset: offset + index * TEAR_BYTES, bytes: piece.into() };
                            let _ = folder.perform(name.clone(), write);
                        }
                    }
                }
                Some((name, request)) if random.random_bool(survival) => drop(folder.perform(name, request)),
                _ => {}
            }
        }
    }

    /// A separate folder with this one's files as they are now.
    pub fn copy(&self) -> Self {
        let folder = self.folder();
        let (files, shelved) = (folder.files.clone(), folder.shelved.clone());
        Self(Arc::new(Mutex::new(Folder { files, shelved, ..Folder::default() })))
    }

    /// Changes a few bytes that are not zero, in files picked at random.
    pub fn damage(&self, seed: u64) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        for bytes in self.folder().files.values_mut() {
            if !bytes.is_empty() && random.random_bool(0.3) {
                let start = random.random_range(0..bytes.len());
                if let Some(byte) = bytes[start..].iter_mut().find(|byte| **byte != 0) {
                    *byte ^= random.random_range(1..=u8::MAX);
                }
            }
        }
    }

    /// Picks one file or a few at random. Each gets a flipped bit in its header, or is lost, emptied, zeroed or cut short.
    pub fn damage_files(&self, seed: u64) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let files = &mut self.folder().files;
        let (chosen, others) =
            (random.random_range(0..files.len().max(1)), [0.0, 0.1, 0.3][random.random_range(0..3)]);
        let mut places = 0..;
        files.retain(|_, bytes| {
            if places.next() != Some(chosen) && !random.random_bool(others) || bytes.is_empty() {
                return true;
            }
            let length = bytes.len();
            match random.random_range(0..5) {
                0 => return false,
                1 => bytes.clear(),
                2 => bytes.fill(0),
                3 => bytes.truncate(random.random_range(0..length)),
                _ => {
                    bytes[random.random_range(0..length.min(HEADER_BYTES))] ^= 1 << random.random_range(0..8)
                }
            }
            true
        });
    }

    /// Fails every request from now until the next crash, as a full or dying disk does.
    pub fn fail(&self) {
        self.folder().failed = true;
    }

    /// Meanwhile no [task](Disk::run) ends, and its queue waits.
    pub fn hold_tasks(&self, is_held: bool) {
        self.folder().holds_tasks = is_held;
    }

    /// Meanwhile no request ends for a file whose name begins so, and its queue waits.
    pub fn hold_files(&self, names: Option<&'static str>) {
        self.folder().held_names = names;
    }

    /// Fails every read of this file, as a bad sector does.
    pub fn set_unreadable(&self, name: Option<String>) {
        self.folder().unreadable = name;
    }

    pub fn begin_errors(&self, errors: Errors, seed: u64) {
        self.folder().errors = Some((errors, Xoshiro256PlusPlus::seed_from_u64(seed)));
    }

    pub fn end_errors(&self) {
        self.folder().errors = None;
    }

    /// Whether one of those errors has struck since the last crash.
    pub fn has_erred(&self) -> bool {
        self.folder().has_erred
    }

    /// Sets what [`Disk::space`] says is free. Writes succeed all the same.
    pub fn set_free_bytes(&self, free_bytes: u64) {
        self.folder().taken_bytes = TOTAL_BYTES.saturating_sub(free_bytes);
    }

    pub fn reserved_files(&self) -> usize {
        self.folder().reserved_files
    }

    /// How often all of its files have been listed, those on shelves too.
    pub fn listings(&self) -> usize {
        self.folder().listings
    }

    pub fn used_bytes(&self) -> usize {
        self.folder().files.values().map(Vec::len).sum()
    }

    fn folder(&self) -> MutexGuard<'_, Folder> {
        self.0.lock().expect("no user of the disk has panicked")
    }
}

impl Folder {
    fn may_go_on(&self, queue: usize) -> bool {
        let next = self.queues[queue].waiting.front();
        next.is_some_and(|(name, request)| match request {
            Request::Run(_) => !self.holds_tasks,
            _ => self.held_names.is_none_or(|start| !name.starts_with(start)),
        })
    }

    fn check_read(&mut self, name: &str) -> io::Result<()> {
        let fails = self.errors.as_mut().is_some_and(|(errors, random)| {
            name.starts_with(errors.reads_of) && random.random_ratio(1, errors.one_in)
        });
        self.has_erred |= fails;
        if fails || self.unreadable.as_deref() == Some(name) {
            Err(rustix::io::Errno::IO.into())
        } else {
            Ok(())
        }
    }

    fn list(&self) -> impl Iterator<Item = (String, u64)> {
        let files = self.files.iter().filter(|(name, _)| !name.contains('/'));
        files.map(|(name, bytes)| (name.clone(), bytes.len() as u64))
    }

    fn perform(&mut self, name: String, request: Request) -> io::Result<()> {
        match request {
            Request::Write { offset, bytes } => {
                let file = self.files.get_mut(&name).ok_or(io::ErrorKind::NotFound)?;
                file.resize(file.len().max(offset + bytes.len()), 0);
                file[offset..offset + bytes.len()].copy_from_slice(&bytes);
            }
            Request::Put(producer) => {
                let mut bytes = Vec::new();
                producer(&mut bytes)?;
                self.put_bytes += bytes.len() as u64;
                self.shelved.remove(&name);
                self.files.insert(name, bytes);
            }
            Request::Remove => drop(self.files.remove(&name)),
            Request::Rename(_) if Piece::parse(&name).is_some() && !self.files.contains_key(&name) => {}
            Request::Rename(new_name) => {
                let file = self.files.remove(&name).ok_or(io::ErrorKind::NotFound)?;
                self.files.insert(new_name, file);
            }
            // Only a crash brings a task here, and a task leaves nothing on the disk.
            Request::Run(_) => {}
        }
        Ok(())
    }
}

impl Handle {
    fn request(&mut self, name: &str, request: Request) -> Ticket {
        self.disk.folder().queues[self.queue].waiting.push_back((name.to_owned(), request));
        self.issued += 1;
        self.issued
    }
}

impl Disk for Handle {
    fn write(&mut self, name: &str, offset: u64, bytes: Vec<u8>) -> Ticket {
        self.request(name, Request::Write { offset: offset as usize, bytes })
    }

    fn prepare(&mut self, name: &str, length: u64) -> Ticket {
        self.put(name, Box::new(move |file| file.write_all(&vec![0; length as usize])))
    }

    fn reserve(&mut self, name: &str, length: u64) -> Ticket {
        self.disk.folder().reserved_files += 1;
        self.prepare(name, length)
    }

    fn put(&mut self, name: &str, producer: Producer) -> Ticket {
        self.request(name, Request::Put(producer))
    }

    fn remove(&mut self, name: &str) -> Ticket {
        self.request(name, Request::Remove)
    }

    fn rename(&mut self, name: &str, new_name: &str) -> Ticket {
        self.request(name, Request::Rename(new_name.to_owned()))
    }

    fn shelve(&mut self) {
        let mut folder = self.disk.folder();
        let recent = folder.files.keys().filter(|&name| !folder.shelved.contains(name));
        let pieces = to_shelve(recent, RECENT_PIECES);
        folder.shelved.extend(pieces.into_iter().map(|piece| piece.name()));
    }

    fn run(&mut self, task: Task) -> Ticket {
        self.request("", Request::Run(task))
    }

    fn completed(&mut self) -> io::Result<Ticket> {
        let folder = self.disk.folder();
        if folder.failed {
            Err(io::ErrorKind::StorageFull.into())
        } else {
            Ok(folder.queues[self.queue].completed)
        }
    }

    fn files(&self) -> Arc<dyn Files> {
        Arc::new(self.disk.clone())
    }

    fn space(&self) -> io::Result<Space> {
        let taken_bytes = self.disk.folder().taken_bytes;
        Ok(Space::new([TOTAL_BYTES - taken_bytes, TOTAL_BYTES], [0, 0]))
    }

    fn segment_bytes(&self) -> u64 {
        SEGMENT_BYTES
    }

    fn second_queue(&self) -> Box<dyn Disk> {
        self.disk.handle()
    }
}

impl Files for FakeDisk {
    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let mut folder = self.folder();
        folder.check_read("")?;
        folder.listings += 1;
        Ok(folder.list().collect())
    }

    fn list_recent(&self) -> io::Result<(Vec<(String, u64)>, bool)> {
        let mut folder = self.folder();
        folder.check_read("")?;
        let recent = folder.list().filter(|(name, _)| !folder.shelved.contains(name));
        Ok((recent.collect(), !folder.shelved.is_empty()))
    }

    fn read(&self, name: &str, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut folder = self.folder();
        folder.check_read(name)?;
        let file = folder.files.get(name).ok_or(io::ErrorKind::NotFound)?;
        Ok(tidewater_types::disk::slice(file, offset, length))
    }
}

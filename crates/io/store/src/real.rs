//! A folder on a real file system, written by a thread of its own.

use std::fs::{self, File, OpenOptions, TryLockError};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use nix::fcntl::PosixFadviseAdvice::{POSIX_FADV_DONTNEED, POSIX_FADV_RANDOM};
use nix::fcntl::posix_fadvise;
use rustix::fs::{AtFlags, FallocateFlags, StatxFlags, fallocate, statx};
use tidewater_archive::Piece;
use tidewater_types::disk::{Disk, Files, Producer, SECTOR_BYTES, Space, Task, Ticket};

use crate::SyncTimes;
use crate::congestion::CONGESTION;
use crate::folder::{Folder, PARTIAL_SUFFIX, shelved, unless_gone};
use crate::whole_file::{Route, WholeFile};

const SEGMENT_BYTES: u64 = 8 << 20;
const SMALL_SEGMENT_BYTES: u64 = 256 << 10;
/// A queue with this many more requests waiting has fallen behind, and writes without resting.
const BEHIND_REQUESTS: u64 = 4;
const LONGEST_HOLD: Duration = Duration::from_secs(1);
const HOLD_LOOK: Duration = Duration::from_millis(10);
/// Large files are freed piece by piece: discarding one at once holds up every sync on the device.
const FREE_BYTES: u64 = 4 << 20;
const READ_BYTES: usize = 128 << 10;

static ADDED_DELAY_US: AtomicU64 = AtomicU64::new(0);

/// Makes every synced write of this process take this much longer, to emulate a slow disk.
pub fn slow_down_disks(delay_us: u64) {
    ADDED_DELAY_US.store(delay_us, Ordering::Relaxed);
}

type Wake = Arc<dyn Fn() + Send + Sync>;

/// A file's name, and what to do with it.
type Job = (String, Request);

enum Request {
    Write { offset: u64, bytes: Vec<u8> },
    Prepare { length: u64, writes_zeros: bool },
    Put(Producer),
    Remove,
    Rename(String),
    Run(Task),
}

#[derive(Default)]
struct Progress {
    issued: AtomicU64,
    completed: AtomicU64,
    failure: OnceLock<(io::ErrorKind, String)>,
    /// When the hold began, if there is one.
    held: Mutex<Option<Instant>>,
    syncs: Arc<SyncTimes>,
}

impl Progress {
    fn wait_while_held(&self) {
        let held = || *self.held.lock().expect("no holder has panicked");
        while held().is_some_and(|since| since.elapsed() < LONGEST_HOLD) {
            thread::sleep(HOLD_LOOK);
        }
    }
}

pub struct RealDisk {
    folder: PathBuf,
    wake: Wake,
    /// Bounded by its users, who wait for one request before they send many more.
    queue: Option<(Sender<Job>, JoinHandle<()>)>,
    is_held: bool,
    segment_bytes: u64,
    give_way: Arc<dyn Fn() + Send + Sync>,
    progress: Arc<Progress>,
}

impl RealDisk {
    /// Opens `folder`, making it if need be. `wake` is called whenever a request completes or fails.
    pub fn open(folder: &Path, wake: Wake) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        // A killed process leaves writes that can be read but are not on the disk. Sync them before
        // anyone counts on them. Only files of whole sectors are written in place, and an archive has
        // too many others to sync.
        for entry in fs::read_dir(folder)? {
            let path = entry?.path();
            if path.to_string_lossy().ends_with(PARTIAL_SUFFIX) {
                fs::remove_file(path)?;
            } else if path.file_name().and_then(|name| Piece::parse(name.to_str()?)).is_none()
                && path.is_file()
                && path.metadata()?.len().is_multiple_of(SECTOR_BYTES as u64)
            {
                let file = File::open(path)?;
                // The next start would not be told of the failure, and must not read what the disk lacks.
                file.sync_all().inspect_err(|_| _ = posix_fadvise(&file, 0, 0, POSIX_FADV_DONTNEED))?;
            }
        }
        // A new folder must outlive a power cut, or all that is synced inside it goes with it.
        for ancestor in folder.canonicalize()?.ancestors().take(3) {
            File::open(ancestor)?.sync_all()?;
        }
        Ok(Self::start(folder.to_owned(), wake))
    }

    /// Opens `folder` without tidying it, to read what another process may still be writing.
    pub fn inspect(folder: &Path) -> Self {
        Self::start(folder.to_owned(), Arc::new(|| {}))
    }

    /// A log on it then writes 1 MB of zeros ahead, and not 32. Files of either size can be read and reused.
    pub fn with_small_segments(mut self) -> Self {
        self.segment_bytes = SMALL_SEGMENT_BYTES;
        self
    }

    /// The thread of each of its [background queues](Disk::background_queue) calls this first.
    pub fn giving_way_by(mut self, give_way: Arc<dyn Fn() + Send + Sync>) -> Self {
        self.give_way = give_way;
        self
    }

    /// Of the writes in place on this queue, which are a log's.
    pub fn sync_times(&self) -> Arc<SyncTimes> {
        self.progress.syncs.clone()
    }

    fn start(folder: PathBuf, wake: Wake) -> Self {
        // This receiver sleeps at once. Crossbeam's spins and yields first, for a sixth of what a sync costs.
        let (sender, requests) = channel();
        let progress = Arc::<Progress>::default();
        let writer = Writer { folder: folder.clone(), identity: identity(&folder).ok(), open: None };
        let (shared, notify) = (progress.clone(), wake.clone());
        let thread = thread::Builder::new()
            .name("disk".into())
            .spawn(move || writer.run(&requests, &shared, &*notify))
            .expect("the process can start a thread");
        Self {
            folder,
            wake,
            queue: Some((sender, thread)),
            is_held: false,
            segment_bytes: SEGMENT_BYTES,
            give_way: Arc::new(|| {}),
            progress,
        }
    }

    fn request(&mut self, name: &str, request: Request) -> Ticket {
        let ticket = self.progress.issued.fetch_add(1, Ordering::Relaxed) + 1;
        if let Some((sender, _)) = &self.queue {
            // The thread ends only after a failure, which `completed` reports.
            let _ = sender.send((name.to_owned(), request));
        }
        ticket
    }
}

impl Drop for RealDisk {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.queue.take() {
            drop(sender);
            let _ = thread.join();
        }
    }
}

impl Disk for RealDisk {
    fn write(&mut self, name: &str, offset: u64, bytes: Vec<u8>) -> Ticket {
        self.request(name, Request::Write { offset, bytes })
    }

    fn prepare(&mut self, name: &str, length: u64) -> Ticket {
        self.request(name, Request::Prepare { length, writes_zeros: true })
    }

    fn reserve(&mut self, name: &str, length: u64) -> Ticket {
        self.request(name, Request::Prepare { length, writes_zeros: false })
    }

    fn put(&mut self, name: &str, producer: Producer) -> Ticket {
        self.request(name, Request::Put(producer))
    }

    fn remove(&mut self, name: &str) -> Ticket {
        let ticket = self.request(name, Request::Remove);
        shelved(name).map_or(ticket, |shelved| self.request(&shelved, Request::Remove))
    }

    fn shelve(&mut self) {
        let folder = Folder(self.folder.clone());
        self.run(Box::new(move || folder.shelve()));
    }

    fn rename(&mut self, name: &str, new_name: &str) -> Ticket {
        self.request(name, Request::Rename(new_name.to_owned()))
    }

    fn run(&mut self, task: Task) -> Ticket {
        self.request("", Request::Run(task))
    }

    fn hold(&mut self, is_held: bool) {
        if std::mem::replace(&mut self.is_held, is_held) != is_held {
            *self.progress.held.lock().expect("no holder has panicked") = is_held.then(Instant::now);
        }
    }

    fn completed(&mut self) -> io::Result<Ticket> {
        match self.progress.failure.get() {
            Some((kind, message)) => Err(io::Error::new(*kind, message.clone())),
            None => Ok(self.progress.completed.load(Ordering::Acquire)),
        }
    }

    fn files(&self) -> Arc<dyn Files> {
        Arc::new(Folder(self.folder.clone()))
    }

    fn space(&self) -> io::Result<Space> {
        let sizes = rustix::fs::statvfs(&self.folder)?;
        let bytes = [sizes.f_bavail, sizes.f_blocks].map(|blocks| blocks * sizes.f_frsize);
        Ok(Space::new(bytes, [sizes.f_favail, sizes.f_files]))
    }

    fn segment_bytes(&self) -> u64 {
        self.segment_bytes
    }

    fn second_queue(&self) -> Box<dyn Disk> {
        Box::new(Self::start(self.folder.clone(), self.wake.clone()).giving_way_by(self.give_way.clone()))
    }

    fn background_queue(&self) -> Box<dyn Disk> {
        let (mut queue, give_way) = (self.second_queue(), self.give_way.clone());
        queue.run(Box::new(move || give_way()));
        queue
    }
}

/// The device and the inode.
fn identity(folder: &Path) -> io::Result<(u64, u64)> {
    fs::metadata(folder).map(|folder| (folder.dev(), folder.ino()))
}

struct Writer {
    folder: PathBuf,
    identity: Option<(u64, u64)>,
    open: Option<(PathBuf, File)>,
}

impl Writer {
    fn run(mut self, requests: &Receiver<Job>, progress: &Progress, wake: &dyn Fn()) {
        for (ticket, (name, request)) in (1..).zip(requests) {
            let path = self.folder.join(name);
            let began = matches!(request, Request::Write { .. }).then(Instant::now);
            if matches!(request, Request::Write { .. } | Request::Prepare { .. } | Request::Put(_)) {
                thread::sleep(Duration::from_micros(ADDED_DELAY_US.load(Ordering::Relaxed)));
            }
            let rests = progress.issued.load(Ordering::Relaxed) < ticket + BEHIND_REQUESTS;
            // After a failed sync the kernel may drop the data and report the next sync as a success,
            // so the first failure is final.
            if let Err(error) = self.perform(&path, request, rests, progress) {
                let _ = progress.failure.set((error.kind(), format!("{}: {error}", path.display())));
                return wake();
            }
            let took = began.map(|it| it.elapsed());
            progress.completed.fetch_add(1, Ordering::Release);
            wake();
            took.into_iter().for_each(|took| progress.syncs.add(took));
        }
    }

    fn perform(&mut self, path: &Path, request: Request, rests: bool, progress: &Progress) -> io::Result<()> {
        let open = self.open.take().filter(|(open, _)| open == path);
        // Files are opened by path. A volume that was mounted meanwhile has others of the same names.
        if open.is_none()
            && !matches!(request, Request::Run(_))
            && Some(identity(&self.folder)?) != self.identity
        {
            return Err(io::Error::other("another folder has taken its folder's place"));
        }
        match request {
            Request::Write { offset, bytes } => {
                let (path, file) = match open {
                    Some(open) => open,
                    None => (path.to_owned(), OpenOptions::new().write(true).open(path)?),
                };
                let began = Instant::now();
                file.write_all_at(&bytes, offset)?;
                // After a failed sync Linux keeps the pages and calls them clean. A restart would read
                // them back, and vouch for records that are not on the disk.
                file.sync_data().inspect_err(|_| _ = posix_fadvise(&file, 0, 0, POSIX_FADV_DONTNEED))?;
                CONGESTION.note_sync(began, Instant::now());
                // An open file takes writes and syncs after it has been deleted, and no restart would find them.
                if statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::NLINK)?.stx_nlink == 0 {
                    return Err(io::Error::new(io::ErrorKind::NotFound, "it has been deleted"));
                }
                self.open = Some((path, file));
                Ok(())
            }
            Request::Prepare { length, writes_zeros: false }
                if let Some(file) = reserved(&partial(path), length) =>
            {
                file.sync_all()?;
                self.publish(path)
            }
            Request::Prepare { length, .. } => {
                let zeros =
                    move |file: &mut dyn Write| io::copy(&mut io::repeat(0).take(length), file).map(drop);
                // A log's writes then find their pages ready.
                match self.put(path, Box::new(zeros), Route::Cached, rests, progress) {
                    // Another process may have taken the room since the caller looked. No data is lost with the zeros.
                    Err(error) if error.kind() == io::ErrorKind::StorageFull => {
                        _ = fs::remove_file(partial(path));
                        self.put(path, Box::new(|_| Ok(())), Route::Cached, rests, progress)
                    }
                    result => result,
                }
            }
            Request::Put(producer) => self.put(path, producer, Route::Direct, rests, progress),
            Request::Run(task) => {
                task();
                Ok(())
            }
            Request::Rename(new_name) => {
                let new_path = self.folder.join(new_name);
                let parent = new_path.parent().unwrap_or(&self.folder);
                fs::create_dir_all(parent)?;
                self.rename(path, &new_path)?;
                File::open(parent)?.sync_all()?;
                File::open(&self.folder)?.sync_all()
            }
            Request::Remove => match self.remove(path) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
                // A shelf goes with its last piece.
                result => {
                    result.map(|()| _ = path.parent().filter(|&it| it != self.folder).map(fs::remove_dir))
                }
            },
        }
    }

    fn put(
        &self,
        path: &Path,
        producer: Producer,
        route: Route,
        rests: bool,
        progress: &Progress,
    ) -> io::Result<()> {
        let pause = || _ = rests.then(|| progress.wait_while_held());
        let mut file = WholeFile::create(&partial(path), route, rests, &pause)?;
        producer(&mut file)?;
        file.finish()?;
        self.publish(path)
    }

    /// Gives a file that is whole and synced its name.
    fn publish(&self, path: &Path) -> io::Result<()> {
        fs::rename(partial(path), path)?;
        File::open(&self.folder)?.sync_all()
    }

    /// A piece may be on its shelf, or another queue may have removed it.
    fn rename(&self, path: &Path, new_path: &Path) -> io::Result<()> {
        match path.file_name().and_then(|name| shelved(name.to_str()?)) {
            None => fs::rename(path, new_path),
            Some(_) if unless_gone(fs::rename(path, new_path))?.is_some() => Ok(()),
            Some(shelved) => unless_gone(fs::rename(self.folder.join(shelved), new_path)).map(drop),
        }
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let file = fs::metadata(path)?;
        let mut length = file.len();
        // A file with another name is not freed, and must stay whole.
        if length <= SEGMENT_BYTES || file.nlink() > 1 {
            return fs::remove_file(path);
        }
        // Renamed first, so that a crash leaves no part of the file under its name.
        let partial = partial(path);
        fs::rename(path, &partial)?;
        File::open(&self.folder)?.sync_all()?;
        let file = OpenOptions::new().write(true).open(&partial)?;
        // One that is being read is freed when its reader closes it.
        let is_being_read = matches!(file.try_lock(), Err(TryLockError::WouldBlock));
        while length > 0 && !is_being_read {
            length = length.saturating_sub(FREE_BYTES);
            file.set_len(length)?;
            file.sync_data()?;
        }
        fs::remove_file(partial)
    }
}

/// A new file with this much room, unless the file system cannot set that aside.
fn reserved(path: &Path, length: u64) -> Option<File> {
    let mut file = OpenOptions::new().read(true).write(true).create(true).truncate(true).open(path).ok()?;
    fallocate(&file, FallocateFlags::empty(), 0, length).ok()?;
    // Reading it takes no request to the device, and a log's writes then find their pages ready. Those must be small,
    // since a sync writes all of each that it has changed.
    _ = posix_fadvise(&file, 0, 0, POSIX_FADV_RANDOM);
    io::copy(&mut BufReader::with_capacity(READ_BYTES, &mut file), &mut io::sink()).ok()?;
    Some(file)
}

fn partial(path: &Path) -> PathBuf {
    let mut partial = path.as_os_str().to_owned();
    partial.push(PARTIAL_SUFFIX);
    partial.into()
}

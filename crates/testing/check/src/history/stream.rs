//! A stream of Borsh values, in frames, in a file or in memory.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::thread::{self, JoinHandle};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::FallocateFlags;
use tidewater_types::codec;

use super::{VERSION, in_file, invalid, require_version};

const MAGIC: [u8; 8] = *b"TWHISTRY";
/// A frame is closed once it is this long.
const FRAME_BYTES: usize = 256 * 1024;
/// Frames that may wait for the disk before recording blocks: over a second at full rate.
const QUEUED_FRAMES: usize = 1024;

#[derive(Clone, Debug)]
pub enum Stream {
    File(PathBuf),
    Memory(Vec<Vec<u8>>),
}

impl Stream {
    /// Calls `visit` with each value in order.
    pub fn read<T: BorshDeserialize>(&self, mut visit: impl FnMut(T) -> io::Result<()>) -> io::Result<()> {
        let mut decode = |frame: &[u8]| codec::sequence(frame).try_for_each(|value| visit(value?));
        match self {
            Self::Memory(frames) => frames.iter().try_for_each(|frame| decode(frame)),
            Self::File(path) => File::open(path)
                .and_then(|file| read_frames(file, decode))
                .map_err(|error| in_file(path, error)),
        }
    }

    pub fn size_bytes(&self) -> io::Result<u64> {
        match self {
            Self::Memory(frames) => Ok(frames.iter().map(|frame| frame.len() as u64).sum()),
            Self::File(path) => Ok(fs::metadata(path).map_err(|error| in_file(path, error))?.len()),
        }
    }
}

fn read_frames(mut file: File, mut visit: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
    match <([u8; 8], u32)>::deserialize_reader(&mut file) {
        Ok((MAGIC, version)) => require_version(version)?,
        _ => return Err(invalid("not part of a Tidewater history")),
    }
    let mut frame = Vec::new();
    loop {
        let cut_short = |_| invalid("the file is cut short");
        let length = u32::deserialize_reader(&mut file).map_err(cut_short)?;
        if length == 0 {
            return Ok(());
        }
        frame.clear();
        if (&mut file).take(length.into()).read_to_end(&mut frame)? < length as usize {
            return Err(invalid("the file is cut short"));
        }
        visit(&frame)?;
    }
}

pub(super) struct Writer {
    frame: Vec<u8>,
    sink: Sink,
}

enum Sink {
    Memory(Vec<Vec<u8>>),
    /// A thread of its own writes the file, so that a slow disk does not delay the load.
    File {
        path: PathBuf,
        frames: crossbeam_channel::Sender<Vec<u8>>,
        thread: JoinHandle<io::Result<()>>,
    },
}

impl Writer {
    pub fn in_memory() -> Self {
        Self { frame: Vec::new(), sink: Sink::Memory(Vec::new()) }
    }

    pub fn create(path: PathBuf) -> io::Result<Self> {
        let mut file = File::create(&path).map_err(|error| in_file(&path, error))?;
        let (frames, queue) = crossbeam_channel::bounded::<Vec<u8>>(QUEUED_FRAMES);
        let thread = thread::Builder::new().name("history".into()).spawn(move || {
            file.write_all(&codec::encode(&(MAGIC, VERSION)))?;
            queue.iter().try_for_each(|frame| frame.serialize(&mut file))
        })?;
        Ok(Self { frame: Vec::new(), sink: Sink::File { path, frames, thread } })
    }

    /// Has the file system find room now. In memory that takes fresh pages, which would cost a burst a core or two.
    pub fn reserve(&self, bytes: u64) -> io::Result<()> {
        let Sink::File { path, .. } = &self.sink else { return Ok(()) };
        let file = File::options().write(true).open(path).map_err(|error| in_file(path, error))?;
        // A failure costs only time.
        _ = rustix::fs::fallocate(file, FallocateFlags::KEEP_SIZE, 0, bytes);
        Ok(())
    }

    #[inline]
    pub fn push<T: BorshSerialize>(&mut self, value: &T) {
        codec::append(&mut self.frame, value);
        if self.frame.len() >= FRAME_BYTES {
            let next = Vec::with_capacity(FRAME_BYTES + 1024);
            self.sink.accept(std::mem::replace(&mut self.frame, next));
        }
    }

    pub fn finish(mut self) -> io::Result<Stream> {
        if !self.frame.is_empty() {
            self.sink.accept(self.frame);
        }
        // An empty frame ends the stream, so that a file that was cut short never passes for whole.
        self.sink.accept(Vec::new());
        match self.sink {
            Sink::Memory(frames) => Ok(Stream::Memory(frames)),
            Sink::File { path, frames, thread } => {
                drop(frames);
                thread.join().expect("writing does not panic").map_err(|error| in_file(&path, error))?;
                Ok(Stream::File(path))
            }
        }
    }
}

impl Sink {
    fn accept(&mut self, frame: Vec<u8>) {
        match self {
            Self::Memory(frames) => frames.push(frame),
            // The thread ends early only on an error, which `finish` reports.
            Self::File { frames, .. } => drop(frames.send(frame)),
        }
    }
}

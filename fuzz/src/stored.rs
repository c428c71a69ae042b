//! What nodes store, and send each other.

use std::sync::LazyLock;

use tidewater_engine::Engine;
use tidewater_log::{Condition, Log};
use tidewater_store::FakeDisk;
use tidewater_types::batch::Routed;
use tidewater_types::codec;
use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::seal::Seal;

use crate::venue::{self, SNAPSHOT, TIME};

/// A worker's quick split of a batch agrees with the executor's decoding. Whatever it holds then runs
/// without a panic, and leaves a state that its snapshot reproduces.
pub fn batch(body: &[u8]) -> bool {
    let mut entries: Vec<Routed> = codec::sequence(body).map_while(Result::ok).collect();
    let mut rest = body;
    for routed in &entries {
        assert_eq!(Routed::split_off(&mut rest), Some((routed.entry.key, &codec::encode(routed)[..])));
    }
    let is_whole = rest.is_empty();
    Routed::split_off(&mut rest);

    // Gateways refuse the others.
    entries.retain(|routed| routed.entry.key.created() <= TIME + KEY_FUTURE_MS);
    let mut engine = Engine::restore(&mut &SNAPSHOT[..]).expect("it was just written");
    for (block, time) in entries.chunks(4).zip((TIME..).step_by(500)) {
        engine.advance(time);
        engine.apply(block, &mut |_, _| {});
        assert!(engine.seal(Seal::default(), &mut |_, _| {}).records().all(|record| record.is_ok()));
    }
    let restored = Engine::restore(&mut &venue::snapshot(&mut engine)[..]).expect("its hash is its state's");
    assert_eq!(restored.header(), engine.header());
    is_whole
}

pub fn batch_seeds() -> Vec<Vec<u8>> {
    let entries: Vec<_> = venue::messages(1).iter().map(codec::encode).collect();
    [vec![entries.concat()], entries].concat()
}

/// No other state passes for the one that was written.
pub fn snapshot(bytes: &[u8]) -> bool {
    let Ok(mut engine) = Engine::restore(&mut &bytes[..]) else { return false };
    let mut written = Engine::restore(&mut &SNAPSHOT[..]).expect("it was just written");
    assert_eq!(engine.seal(Seal::default(), &mut |_, _| {}), written.seal(Seal::default(), &mut |_, _| {}));
    true
}

pub fn snapshot_seeds() -> Vec<Vec<u8>> {
    vec![SNAPSHOT.clone()]
}

const RECORDS: u32 = 40;

fn record(number: u32) -> (u32, Vec<u8>) {
    (number, vec![number as u8; (number as usize * 397) % 3_000])
}

/// The files of a log of several segments.
static LOG: LazyLock<Vec<(String, Vec<u8>)>> = LazyLock::new(|| {
    let disk = FakeDisk::default();
    let (mut log, _) = Log::open(disk.handle(), |_, _: u8| {}).expect("an empty disk opens");
    for number in 0..RECORDS {
        log.append(&record(number));
        log.sync();
        disk.settle();
        log.poll().expect("this disk does not fail");
    }
    let disk = disk.handle();
    let read = |(name, length): (String, u64)| {
        let bytes = disk.read(&name, 0, length as usize).expect("it is listed");
        (name, bytes)
    };
    disk.list().expect("this disk does not fail").into_iter().map(read).collect()
});

/// Random files would never pass a checksum, so the input is a list of damages to a real log: the file,
/// the offset, and the bytes to put there, or none to cut the file short. What is read back must be an
/// unbroken run of what was written.
pub fn log(damages: &[u8]) -> bool {
    let mut files = LOG.clone();
    for (file, offset, patch) in codec::sequence::<(u8, u32, Vec<u8>)>(damages).map_while(Result::ok) {
        let bytes = &mut files[usize::from(file) % LOG.len()].1;
        let offset = offset as usize % (bytes.len() + 1);
        let end = if patch.is_empty() { bytes.len() } else { bytes.len().min(offset + patch.len()) };
        bytes.splice(offset..end, patch);
    }
    let disk = FakeDisk::default();
    let mut handle = disk.handle();
    for (name, bytes) in files {
        handle.put(&name, Box::new(move |file| file.write_all(&bytes)));
    }
    disk.settle();

    let mut read: Vec<(u32, Vec<u8>)> = Vec::new();
    let (_, condition) = Log::open(handle, |_, record| read.push(record)).expect("damage is not an error");
    let first = read.first().map_or(0, |record| record.0);
    assert!(read.iter().zip(first..).all(|(read, number)| *read == record(number)));
    condition == Condition::Whole && read.len() == RECORDS as usize
}

pub fn log_seeds() -> Vec<Vec<u8>> {
    // Padding, which nothing reads.
    vec![codec::encode(&(0u8, 2_000u32, vec![1u8; 8]))]
}

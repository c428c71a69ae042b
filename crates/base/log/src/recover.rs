//! Reads back what a log's files hold.

use std::collections::BTreeMap;
use std::io;

use tidewater_types::disk::{Disk, SECTOR_BYTES};

use crate::Position;
use crate::bad_sectors::{self, Unreadable, is_given_up};
use crate::distrust::{DISTRUST_MARK, Distrust};
use crate::format::{self, FILE_PREFIX, FRAME_BYTES, Header, VERSION};

/// What opening a log found. A log that looks whole may still be old, or have lost its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    Empty,
    /// Something that had been synced is gone. What was returned is one unbroken run: it ends before the first
    /// unreadable record, and begins after the last lost segment.
    Damaged,
    Whole,
}

pub(crate) struct Recovered {
    pub condition: Condition,
    pub distrust: Distrust,
    /// The segments that hold the returned records: each one's file, by number.
    pub segments: BTreeMap<u64, u64>,
    /// Where the records of the last one end.
    pub end: u64,
    pub spare_files: Vec<u64>,
    /// Files with no header. They may hold records of a segment whose number is used again.
    pub unreadable_files: Vec<u64>,
    /// Those of them that look like spares, with their lengths.
    pub former_spares: Vec<(u64, u64)>,
    /// Files that cannot be read, and the segments that those cut off. They are in none of the lists above.
    pub given_up_files: Vec<u64>,
    pub next_number: u64,
    pub next_file: u64,
}

pub fn file_name(file: u64) -> String {
    format!("{FILE_PREFIX}{file:06}")
}

/// The header of each of the log's files that has one, by the file's number. Any other version is an error.
pub fn segment_headers(disk: &dyn Disk, versions: &[u32]) -> io::Result<BTreeMap<u64, Option<Header>>> {
    let files = disk.list()?.into_iter().filter_map(|(name, _)| name.strip_prefix(FILE_PREFIX)?.parse().ok());
    files.map(|file| Ok((file, read_header(disk, &file_name(file), versions)?))).collect()
}

/// Visits the content of each record in a log of `version`, and changes nothing.
pub fn read_log(
    disk: &dyn Disk,
    version: u32,
    mut visit: impl FnMut(&[u8]) -> io::Result<()>,
) -> io::Result<Condition> {
    Ok(read_back(disk, version, |_, content| visit(content))?.condition)
}

/// For a node's start. One that succeeds clears the marks of those that failed.
pub(crate) fn recover(
    disk: &dyn Disk,
    version: u32,
    visit: impl FnMut(Position, &[u8]) -> io::Result<()>,
) -> io::Result<Recovered> {
    let recovered = read_back(disk, version, visit)?;
    bad_sectors::forget(disk).map(|()| recovered)
}

fn read_back(
    disk: &dyn Disk,
    version: u32,
    mut visit: impl FnMut(Position, &[u8]) -> io::Result<()>,
) -> io::Result<Recovered> {
    let (mut unreadable_files, mut next_file) = (Vec::new(), 0);
    let (mut headers, lengths) = (BTreeMap::new(), BTreeMap::from_iter(disk.list()?));
    for (file, header) in segment_headers(disk, &[version])? {
        next_file = file + 1;
        match header {
            Some(header) => _ = headers.insert(header.number, (header, file, lengths[&file_name(file)])),
            None => unreadable_files.push(file),
        }
    }
    let newest = headers.keys().next_back().copied().unwrap_or(0);

    // Each header says where the segment before it ends, so walk back from the newest.
    let mut chain = Vec::new();
    let (mut number, mut known_end) = (newest, None);
    let oldest = headers.get(&newest).map_or(0, |(header, ..)| header.oldest);
    while let Some(&(header, file, length)) = headers.get(&number).filter(|_| number >= oldest) {
        chain.push((number, file, length, known_end));
        (number, known_end) = (header.previous, Some(header.previous_end));
    }

    let mut given_up_files =
        Vec::from_iter(unreadable_files.extract_if(.., |&mut file| is_given_up(disk, &file_name(file))));
    let mut has_lost_a_segment = oldest > 0 && number >= oldest || !given_up_files.is_empty();
    let mut former_spares = Vec::new();
    for &file in &unreadable_files {
        // A spare's header is zeros, and a header is too short to be torn. This may have been the newest segment.
        let name = file_name(file);
        if read(disk, &name, FRAME_BYTES)?.iter().any(|&byte| byte != 0) {
            has_lost_a_segment = true;
        } else {
            former_spares.extend(lengths.get(&name).map(|&length| (file, length)));
        }
    }

    let (mut segments, mut end, mut condition) = (BTreeMap::new(), 0, Condition::Empty);
    for (number, file, length, known_end) in chain.into_iter().rev() {
        let bytes = read(disk, &file_name(file), known_end.unwrap_or(length) as usize)?;
        segments.insert(number, file);
        end = scan(&bytes, number, &mut |position, content| {
            condition = Condition::Whole;
            visit(position, content)
        })?;
        if known_end.is_some_and(|known_end| end < known_end) {
            condition = Condition::Damaged;
            break;
        }
    }

    let unused = headers.iter().filter(|(number, _)| !segments.contains_key(number));
    let mut spare_files = Vec::from_iter(unused.map(|(_, &(_, file, _))| file));
    if !given_up_files.is_empty() {
        given_up_files.append(&mut spare_files);
    }
    Ok(Recovered {
        condition: if has_lost_a_segment { Condition::Damaged } else { condition },
        distrust: if lengths.contains_key(DISTRUST_MARK) { Distrust::Marked } else { Distrust::None },
        segments,
        end,
        spare_files,
        unreadable_files,
        former_spares,
        given_up_files,
        next_number: newest + 1,
        next_file,
    })
}

fn read(disk: &dyn Disk, name: &str, length: usize) -> io::Result<Vec<u8>> {
    disk.read(name, 0, length)
        .map_err(|cause| io::Error::new(cause.kind(), Unreadable { name: name.into(), cause }))
}

fn read_header(disk: &dyn Disk, name: &str, versions: &[u32]) -> io::Result<Option<Header>> {
    if is_given_up(disk, name) {
        return Ok(None);
    }
    let sector = read(disk, name, SECTOR_BYTES)?;
    let Some(content) = format::parse_record(&sector, 0, 0) else { return Ok(None) };
    match Header::version_of(content)? {
        found if versions.contains(&found) => Header::parse(content).map(Some),
        found => Err(io::Error::other(format!("{name} has version {found}; this build reads {VERSION}"))),
    }
}

/// Visits a segment's records up to the first that is unreadable, and returns where they end.
fn scan(
    bytes: &[u8],
    segment: u64,
    visit: &mut impl FnMut(Position, &[u8]) -> io::Result<()>,
) -> io::Result<u64> {
    let mut offset = SECTOR_BYTES;
    let mut end = offset;
    while let Some(rest) = bytes.get(offset..) {
        if let Some(content) = format::parse_record(rest, segment, offset as u64) {
            let length = FRAME_BYTES + content.len();
            visit(Position { segment, offset: offset as u64, length: length as u32 }, content)?;
            offset += length;
            end = offset;
            continue;
        }
        let padding = rest.get(..offset.next_multiple_of(SECTOR_BYTES) - offset).unwrap_or_default();
        if padding.is_empty() || padding.iter().any(|&byte| byte != 0) {
            break;
        }
        offset += padding.len();
    }
    Ok(end as u64)
}

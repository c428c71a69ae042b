//! Entries in order of key, in files that are read by range.
//!
//! A file holds pages, and then its directory: a [`Page`] for each. All are zstd frames with their checksums. A page
//! has its entries' keys and lengths as [`columns`], then likewise the values that are rows of one layout, and then the
//! other values.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::{Digest, codec};

use crate::columns::{self, Compressor, Rows};
use crate::table::invalid;
use crate::{Extent, SPANS};

/// A list's name, of [`LIST_BYTES`], and then a place in it.
pub type RowKey = [u8; 21];
pub const LIST_BYTES: usize = 9;
pub type Entry = (RowKey, Vec<u8>);

const PAGE_BYTES: usize = 64 << 10;
const FILE_BYTES: usize = 8 << 20;
const LEVEL: i32 = 3;

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Page {
    pub first: RowKey,
    pub last: RowKey,
    offset: u32,
    length: u32,
}

#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowsFile {
    hash: Digest,
    /// With the keys of the whole file.
    pub(super) directory: Page,
}

impl RowsFile {
    pub fn name(&self) -> String {
        format!("rows-{:.32}", self.hash)
    }

    pub fn check(&self, file: &[u8]) -> io::Result<()> {
        if Digest::of(file) == self.hash {
            Ok(())
        } else {
            Err(invalid(format!("{} is damaged", self.name())))
        }
    }

    pub(super) fn extent(&self, page: &Page) -> Extent {
        let start = u64::from(page.offset);
        Extent { folder: SPANS, name: self.name(), bytes: Some((start, start + u64::from(page.length))) }
    }
}

fn unpack(frame: &[u8]) -> io::Result<Vec<u8>> {
    zstd::decode_all(frame).map_err(|error| invalid(format!("a page of rows is damaged: {error}")))
}

pub(super) fn decode_directory(frame: &[u8]) -> io::Result<Vec<Page>> {
    borsh::from_slice(&unpack(frame)?)
}

pub(super) fn decode_page(frame: &[u8]) -> io::Result<Vec<Entry>> {
    let (page, mut entries) = (unpack(frame)?, Vec::new());
    let mut values = &page[..];
    let (keys, rows) = <(Vec<u8>, Vec<u8>)>::deserialize(&mut values)?;
    let mut rows = &columns::decompress(&rows)?[..];
    columns::each_row(&keys, |row| {
        let (key, length, is_rows): (RowKey, u32, bool) = borsh::from_slice(row)?;
        let source = if is_rows { &mut rows } else { &mut values };
        let value = source.split_off(..length as usize).ok_or_else(|| invalid("a page ends early"))?;
        entries.push((key, value.to_vec()));
        Ok(())
    })?;
    Ok(entries)
}

/// All entries of `files`, each of which is read whole by `get` when it is reached.
pub fn entries_of(
    files: &[RowsFile],
    get: impl Fn(&str) -> io::Result<Vec<u8>>,
) -> impl Iterator<Item = io::Result<Entry>> {
    use itertools::Itertools;
    fn part<'a>(file: &'a [u8], page: &Page) -> &'a [u8] {
        &file[page.offset as usize..][..page.length as usize]
    }
    let pages = move |rows: &RowsFile| {
        let file = get(&rows.name())?;
        rows.check(&file)?;
        let pages = decode_directory(part(&file, &rows.directory))?;
        io::Result::Ok(pages.into_iter().map(move |page| decode_page(part(&file, &page))))
    };
    files.iter().map(pages).flatten_ok().map(Result::flatten).flatten_ok()
}

/// Stores a file for good.
type Put<'a> = &'a dyn Fn(&str, &[u8]) -> io::Result<()>;

pub struct RowsWriter<'a> {
    put: Put<'a>,
    zstd: zstd::bulk::Compressor<'static>,
    by_column: Compressor,
    /// Of the open page.
    ends: Option<(RowKey, RowKey)>,
    keys: Rows,
    rows: Rows,
    values: Vec<u8>,
    /// Of the open file.
    pages: Vec<Page>,
    file: Vec<u8>,
    files: Vec<RowsFile>,
}

impl<'a> RowsWriter<'a> {
    pub fn new(put: Put<'a>) -> io::Result<Self> {
        let (mut zstd, mut by_column) = (zstd::bulk::Compressor::new(LEVEL)?, Compressor::new()?);
        zstd.include_checksum(true)?;
        by_column.tries_steps = true;
        let (ends, keys, rows, values, pages, file, files) = Default::default();
        Ok(Self { put, zstd, by_column, ends, keys, rows, values, pages, file, files })
    }

    pub fn push(&mut self, key: RowKey, value: &[u8]) -> io::Result<()> {
        self.values.extend_from_slice(value);
        self.end_entry(key, value.len(), false)
    }

    /// For a value that is these rows, end to end.
    pub fn push_rows<'r>(&mut self, key: RowKey, rows: impl Iterator<Item = &'r [u8]>) -> io::Result<()> {
        let length = rows.inspect(|row| self.rows.push(row)).map(<[u8]>::len).sum();
        self.end_entry(key, length, true)
    }

    fn end_entry(&mut self, key: RowKey, length: usize, is_rows: bool) -> io::Result<()> {
        assert!(self.ends.is_none_or(|(_, last)| last < key), "entries come in order of key");
        self.ends = Some((self.ends.map_or(key, |(first, _)| first), key));
        codec::with_encoding(&(key, length as u32, is_rows), |row| self.keys.push(row));
        if self.keys.bytes.len() + self.rows.bytes.len() + self.values.len() >= PAGE_BYTES {
            self.end_page()?;
        }
        if self.file.len() >= FILE_BYTES { self.end_file() } else { Ok(()) }
    }

    pub fn finish(mut self) -> io::Result<Vec<RowsFile>> {
        self.end_page()?;
        self.end_file()?;
        Ok(self.files)
    }

    fn append(&mut self, (first, last): (RowKey, RowKey), content: &[u8]) -> io::Result<Page> {
        let (offset, frame) = (self.file.len() as u32, self.zstd.compress(content)?);
        self.file.extend_from_slice(&frame);
        Ok(Page { first, last, offset, length: frame.len() as u32 })
    }

    fn end_page(&mut self) -> io::Result<()> {
        let Some(ends) = self.ends.take() else { return Ok(()) };
        let mut content = codec::encode(&(
            self.keys.compress(&mut self.by_column)?,
            self.rows.compress(&mut self.by_column)?,
        ));
        content.append(&mut self.values);
        let page = self.append(ends, &content)?;
        self.pages.push(page);
        Ok(())
    }

    fn end_file(&mut self) -> io::Result<()> {
        let pages = std::mem::take(&mut self.pages);
        let Some((first, last)) = pages.first().zip(pages.last()) else { return Ok(()) };
        let directory = self.append((first.first, last.last), &codec::encode(&pages))?;
        let rows = RowsFile { hash: Digest::of(&self.file), directory };
        (self.put)(&rows.name(), &std::mem::take(&mut self.file))?;
        self.files.push(rows);
        Ok(())
    }
}

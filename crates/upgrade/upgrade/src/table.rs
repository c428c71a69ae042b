//! A history table of version 2: `TWTABLE`, the version, a `u32` count of parts, a slot for each, and the parts.

use std::io;

use borsh::BorshDeserialize;

pub const MAGIC: [u8; 8] = *b"TWTABLE\x02";

#[derive(BorshDeserialize)]
struct Slot {
    offset: u64,
    length: u32,
    /// Of the file's name, the count, the part's number and the part.
    checksum: u32,
}

/// Fails if the table is of another version. One with a part that passes its checksum is not, whatever it says.
pub fn check_version(name: &str, read: impl Fn(usize) -> io::Result<Vec<u8>>) -> io::Result<()> {
    match read(MAGIC.len())?.strip_prefix(&MAGIC[..7]) {
        Some(&[version])
            if version != MAGIC[7] && parts(name, &read(usize::MAX)?).iter().all(Option::is_none) =>
        {
            Err(io::Error::other(format!("{name} has version {version}, and release 0.1.0 wrote 2")))
        }
        _ => Ok(()),
    }
}

/// Each part, or `None` for one that is damaged. There are none if the start of the file is.
pub fn parts<'a>(name: &str, file: &'a [u8]) -> Vec<Option<&'a [u8]>> {
    let Some(Ok((_version, slots))) =
        file.strip_prefix(&MAGIC[..7]).map(|mut rest| <(u8, Vec<Slot>)>::deserialize(&mut rest))
    else {
        return Vec::new();
    };
    let part = |(number, slot): (u32, &Slot)| {
        let part = file.get(usize::try_from(slot.offset).ok()?..)?.get(..slot.length as usize)?;
        let numbers = [slots.len() as u32, number].map(u32::to_le_bytes);
        let mut hasher = crc32fast::Hasher::new();
        [name.as_bytes(), numbers.as_flattened(), part].into_iter().for_each(|bytes| hasher.update(bytes));
        (hasher.finalize() == slot.checksum).then_some(part)
    };
    (0..).zip(&slots).map(part).collect()
}

//! Names each generator thread's record so that a check can tell when one is missing. Without a
//! sender's record there is nothing to hold the venue to, and every promise would seem kept.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use tidewater_check::History;
use tidewater_check::history::Stream;

use crate::Slice;

pub(crate) fn name(slice: Slice, thread: Slice) -> String {
    format!("slice-{}-of-{}-thread-{}-of-{}", slice.index, slice.count, thread.index, thread.count)
}

fn parse(name: &str) -> Option<(Slice, Slice)> {
    let (slice, thread) = name.strip_prefix("slice-")?.split_once("-thread-")?;
    let part = |text: &str| text.replace("-of-", "/").parse().ok();
    part(slice).zip(part(thread))
}

/// Fails unless the history has the record of every thread of every slice.
pub fn require_all(history: &History) -> Result<()> {
    let names = history.events.iter().filter_map(|stream| match stream {
        Stream::File(path) => path.file_stem()?.to_str(),
        Stream::Memory(_) => None,
    });
    require(&names.collect::<Vec<_>>())
}

fn require(names: &[&str]) -> Result<()> {
    ensure!(names.iter().any(|&name| name != "conductor"), "the history has no generator's record");
    let parts: Vec<(Slice, Slice)> = names.iter().copied().filter_map(parse).collect();
    // Another program's history has names of its own.
    let Some(&(Slice { count, .. }, _)) = parts.first() else { return Ok(()) };
    if let Some((other, _)) = parts.iter().find(|(slice, _)| slice.count != count) {
        bail!("the history mixes records of a run in {count} slices with one in {}", other.count);
    }
    let threads: BTreeMap<usize, usize> =
        parts.iter().map(|(slice, thread)| (slice.index, thread.count)).collect();
    for slice in (0..count).map(|index| Slice { index, count }) {
        let Some(&count) = threads.get(&slice.index) else {
            bail!("the history has no record of slice {slice}")
        };
        for thread in (0..count).map(|index| Slice { index, count }) {
            ensure!(parts.contains(&(slice, thread)), "the history lacks {}.events", name(slice, thread));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const WHOLE: [&str; 4] = [
        "conductor",
        "slice-0-of-2-thread-0-of-2",
        "slice-0-of-2-thread-1-of-2",
        "slice-1-of-2-thread-0-of-1",
    ];

    #[test]
    fn a_history_that_lacks_any_generators_record_is_refused() {
        let complaint = |names: &[&str]| require(names).unwrap_err().to_string();
        require(&WHOLE).unwrap();
        require(&["conductor", "my-own-client"]).unwrap();
        assert_eq!(complaint(&WHOLE[..1]), "the history has no generator's record");
        assert_eq!(complaint(&WHOLE[..3]), "the history has no record of slice 1/2");
        assert_eq!(complaint(&WHOLE[2..]), "the history lacks slice-0-of-2-thread-0-of-2.events");
        assert!(complaint(&[WHOLE[3], "slice-0-of-1-thread-0-of-1"]).contains("mixes records"));
    }
}

//! Keeps a [`ThrottleLog`] across restarts, as one JSON value a line. It is never synced, since the worker's
//! own syncs would wait behind that.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use tidewater_types::UnixMillis;

use super::{Entry, MOST_ENTRIES, ThrottleLog};

/// What a power cut may take of the last writes.
const UNSYNCED_MS: UnixMillis = 60_000;

pub(crate) struct ThrottleFile {
    path: PathBuf,
    file: File,
    lines: usize,
}

fn lines<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> String {
    entries.into_iter().map(|entry| serde_json::json!(entry).to_string() + "\n").collect()
}

impl ThrottleFile {
    /// The time from the last run's end to `now_ms` is unknown, and so is all from a damaged line on.
    pub(crate) fn open(path: PathBuf, now_ms: UnixMillis) -> io::Result<(Self, ThrottleLog)> {
        let (mut log, mut known_ms) = (ThrottleLog::new(now_ms), 0);
        if let Ok(file) = File::open(&path) {
            let written = file.metadata()?.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
            let mut lines = BufReader::new(file).lines().map(|line| serde_json::from_str(&line.ok()?).ok());
            if let Some(Some(first @ Entry::Unknown { from_ms: 0, .. })) = lines.next() {
                log.entries[0] = first;
                let is_whole = lines.all(|entry| entry.map(|entry| log.push(entry)).is_some());
                let newest_ms = log.entries.back().map_or(0, Entry::end_ms);
                known_ms = if is_whole {
                    (written.as_millis() as u64).saturating_sub(UNSYNCED_MS)
                } else {
                    newest_ms
                };
                known_ms = known_ms.max(1);
            }
        }
        if known_ms > 0 {
            log.push(Entry::Unknown { from_ms: known_ms, to_ms: now_ms });
        }
        Ok((Self::create(path, &log)?, log))
    }

    fn create(path: PathBuf, log: &ThrottleLog) -> io::Result<Self> {
        let draft = path.with_extension("draft");
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut file = File::create(&draft)?;
        file.write_all(lines(&log.entries).as_bytes())?;
        fs::rename(draft, &path)?;
        Ok(Self { path, file, lines: log.entries.len() })
    }

    /// `added` joined the log at `at_ms`. The file's time says how long it has been kept up.
    pub(crate) fn append(
        mut self,
        at_ms: UnixMillis,
        added: &[Entry],
        log: impl FnOnce() -> ThrottleLog,
    ) -> io::Result<Self> {
        self.lines += added.len();
        if self.lines > 2 * MOST_ENTRIES {
            self = Self::create(self.path, &log())?;
        } else {
            self.file.write_all(lines(added).as_bytes())?;
        }
        self.file.set_modified(UNIX_EPOCH + Duration::from_millis(at_ms))?;
        Ok(self)
    }
}

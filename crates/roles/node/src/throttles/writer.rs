//! The thread that keeps a [`ThrottleFile`], so that a slow disk holds up neither the admin endpoints nor the log in memory.

use std::path::PathBuf;
use std::sync::Arc;
use std::{io, thread};

use crossbeam_channel::{Sender, bounded};
use tidewater_types::UnixMillis;
use tokio::sync::Mutex;

use super::file::ThrottleFile;
use super::{Entry, ThrottleLog};

/// About ten minutes' worth. After that the file is left as it is, and its time says how far it goes.
const MOST_WAITING: usize = 1024;

pub(crate) struct ThrottleWriter(Option<Sender<(UnixMillis, Vec<Entry>)>>);

impl ThrottleWriter {
    /// `log` was new at `started_ms`. What the file holds is put before it, once that has been read.
    pub(crate) fn start(
        path: PathBuf,
        started_ms: UnixMillis,
        log: Arc<Mutex<ThrottleLog>>,
    ) -> io::Result<Self> {
        let (sender, waiting) = bounded::<(UnixMillis, Vec<Entry>)>(MOST_WAITING);
        let keep = move || -> io::Result<()> {
            let (mut file, earlier) = ThrottleFile::open(path, started_ms)?;
            log.blocking_lock().continue_from(earlier);
            for (at_ms, added) in waiting {
                file = file.append(at_ms, &added, || log.blocking_lock().clone())?;
            }
            Ok(())
        };
        thread::Builder::new().name("throttles".to_owned()).spawn(|| {
            keep().unwrap_or_else(|error| tracing::warn!(%error, "a restart will forget who was throttled"))
        })?;
        Ok(Self(Some(sender)))
    }

    pub(crate) fn append(&mut self, at_ms: UnixMillis, added: Vec<Entry>) {
        if self.0.take_if(|sender| sender.try_send((at_ms, added)).is_err()).is_some() {
            tracing::warn!("a restart will forget who is throttled from now on");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use nix::sys::stat::Mode;
    use tidewater_types::HolderId;

    use super::*;
    use crate::ThrottleQuery;

    #[test]
    fn what_is_noted_while_the_file_hangs_is_kept_in_memory_and_then_written() {
        let (dir, log) = (tempfile::tempdir().unwrap(), Arc::new(Mutex::new(ThrottleLog::new(10_000))));
        let path = dir.path().join("throttles");
        nix::unistd::mkfifo(&path, Mode::S_IRWXU).unwrap();
        let mut writer = ThrottleWriter::start(path.clone(), 10_000, log.clone()).unwrap();
        crate::throttles::tests::idle(&mut log.blocking_lock(), 31_000);
        writer.append(31_000, log.blocking_lock().note(31_000, None));

        std::fs::write(&path, "").unwrap();
        while !(path.is_file() && std::fs::read_to_string(&path).unwrap().contains("31000")) {
            thread::sleep(Duration::from_millis(1));
        }
        let query = |at_ms| ThrottleQuery { holder: HolderId(7), from_ms: at_ms, to_ms: at_ms };
        assert_eq!(
            [20_000, 30_000].map(|it| log.blocking_lock().find(40_000, query(it)).complete),
            [true, false]
        );
    }
}

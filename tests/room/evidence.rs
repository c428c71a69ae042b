//! Keeps the files of a test that fails. `scripts/isolate-test.py` prints where they are.

use std::path::Path;
use std::sync::Once;
use std::{env, fs, io, panic};

const KEPT: &str = "kept";

/// A test deletes its temporary folders as it unwinds, so their files get second names before that. It does nothing unless
/// the test has `TMPDIR` to itself.
pub fn keep_files_on_panic() {
    static SET: Once = Once::new();
    if env::var_os("TIDEWATER_TEST_OWNS_TMPDIR").is_none() {
        return;
    }
    SET.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |failure| {
            report(failure);
            link_all(&env::temp_dir(), &env::temp_dir().join(KEPT)).ok();
        }));
    });
}

/// Running nodes may delete a file meanwhile, which then is left out.
fn link_all(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to)?;
    for entry in fs::read_dir(from)?.flatten().filter(|it| it.file_name() != KEPT) {
        // Temporary folders have hidden names.
        let name = entry.file_name().to_string_lossy().replace(".tmp", "tmp");
        match entry.file_type().is_ok_and(|it| it.is_dir()) {
            true => link_all(&entry.path(), &to.join(name)).ok(),
            false => fs::hard_link(entry.path(), to.join(entry.file_name())).ok(),
        };
    }
    Ok(())
}

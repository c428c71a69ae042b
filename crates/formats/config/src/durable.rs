//! Writing the files that a node cannot start without, so that they outlive a power cut as its data does.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use tempfile::NamedTempFile;
use tidewater_types::NodeId;

use crate::{Error, Folder};

/// Replaces the file at `path`. A reader, or a crash, sees the old content or the new.
pub fn replace(path: &Path, text: &str) -> Result<(), Error> {
    let draft = path.with_extension("draft");
    let replace = || {
        make_folder(parent(path), 0o777)?;
        fill(&File::create(&draft)?, text)?;
        fs::rename(&draft, path)?;
        File::open(parent(path))?.sync_all()
    };
    replace().map_err(Error::at(path))
}

/// As [`replace`], for a file of the user's. It keeps its permissions and any symbolic link to it, and must be writable.
pub(crate) fn rewrite(path: &Path, text: &str) -> io::Result<()> {
    let path = path.canonicalize()?;
    let permissions = File::options().write(true).open(&path)?.metadata()?.permissions();
    let draft = NamedTempFile::new_in(parent(&path))?;
    draft.as_file().set_permissions(permissions)?;
    fill(draft.as_file(), text)?;
    draft.persist(&path)?;
    File::open(parent(&path))?.sync_all()
}

/// Makes a file that only its owner can read. It never overwrites one, and a failure leaves none.
pub(crate) fn create_secret(path: &Path, text: &str) -> Result<(), Error> {
    let create = || {
        make_folder(parent(path), 0o700)?;
        let draft = NamedTempFile::new_in(parent(path))?;
        fill(draft.as_file(), text)?;
        draft.persist_noclobber(path)?;
        File::open(parent(path))?.sync_all()
    };
    create().map_err(Error::at(path))
}

/// As [`replace`], for a file that only its owner can read.
pub(crate) fn replace_secret(path: &Path, text: &str) -> Result<(), Error> {
    let replace = || {
        make_folder(parent(path), 0o700)?;
        let draft = NamedTempFile::new_in(parent(path))?;
        fill(draft.as_file(), text)?;
        draft.persist(path)?;
        File::open(parent(path))?.sync_all()
    };
    replace().map_err(Error::at(path))
}

/// Syncs the files that `node` starts from. Whatever copied them to this host may not have, and a power cut
/// would then leave a node that has data and cannot start.
pub fn adopt_configuration(folder: &Folder, node: NodeId) -> Result<(), Error> {
    let executor = if let NodeId::Primary(replica) = node { Some(NodeId::Executor(replica)) } else { None };
    let own = [node].into_iter().chain(executor).flat_map(|node| {
        let certificate = folder.certificate(node);
        ["pem", "key", "public.pem", "public.key"].map(|ending| certificate.with_extension(ending))
    });
    let files = own.chain([folder.cluster_file(), folder.ca_certificate()]);
    files.filter(|file| file.exists()).try_for_each(|file| adopt(&file))
}

/// Syncs a file, and each folder that leads to it. A file system that cannot sync, such as a read-only mount,
/// has nothing to lose, and a folder that may not be read was not just made.
pub(crate) fn adopt(path: &Path) -> Result<(), Error> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    let sync = |path: &Path| match File::open(path).and_then(|file| file.sync_all()) {
        Err(error)
            if matches!(error.kind(), InvalidInput | PermissionDenied | ReadOnlyFilesystem | Unsupported) =>
        {
            Ok(())
        }
        result => result,
    };
    path.canonicalize().and_then(|path| path.ancestors().try_for_each(sync)).map_err(Error::at(path))
}

/// Removes a file, if it is there.
pub(crate) fn remove(path: &Path) -> Result<(), Error> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(Error::at(path)(error)),
        _ => Ok(()),
    }
}

fn fill(mut file: &File, text: &str) -> io::Result<()> {
    file.write_all(text.as_bytes())?;
    file.sync_all()
}

/// A name lasts only once the folder that holds it is synced, and that goes for a folder's name too.
fn make_folder(folder: &Path, mode: u32) -> io::Result<()> {
    if folder.try_exists()? {
        return Ok(());
    }
    make_folder(parent(folder), mode)?;
    DirBuilder::new().recursive(true).mode(mode).create(folder)?;
    File::open(parent(folder))?.sync_all()
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

//! The files that `operator replace-key` leaves beside a key's own.

use std::fs;
use std::path::{Path, PathBuf};

use tidewater_client::{Client, Error, Sender, SigningKey};
use tidewater_config::keys;

use crate::commands::table::remark;

/// Where the key that is to replace the one at `path` waits until it works.
pub fn next(path: &Path) -> PathBuf {
    path.with_extension("next.key")
}

/// Where `key` is kept once it has been replaced at `path`.
pub fn old(path: &Path, key: &SigningKey) -> PathBuf {
    path.with_extension(format!("old-{:.16}.key", hex::encode(keys::public(key).0)))
}

/// The keys that have been replaced at `path`, and their files.
pub fn all_old(path: &Path) -> Vec<(PathBuf, SigningKey)> {
    let Ok(path) = std::path::absolute(path) else { return Vec::new() };
    let entries = path.parent().and_then(|folder| fs::read_dir(folder).ok()).into_iter().flatten();
    entries
        .filter_map(|entry| Some(entry.ok()?.path()))
        .filter(|file| file.extension() == path.extension())
        .filter_map(|file| keys::read(&file).ok().map(|key| (file, key)))
        .filter(|(file, key)| *file == old(&path, key))
        .collect()
}

/// With `key`, which is from `path`, or else with a [spare](log_in_with_spare).
pub async fn log_in(
    client: &Client,
    key: SigningKey,
    path: &Path,
    may_use_next: bool,
) -> anyhow::Result<(SigningKey, Sender)> {
    match client.login(key.clone()).await {
        Err(refusal @ Error::Login(_)) => {
            log_in_with_spare(client, path, may_use_next).await.ok_or_else(|| explain(refusal, path))
        }
        login => Ok((key, login?)),
    }
}

/// Adds the likely cause to the venue's refusal of the key at `path`.
fn explain(refusal: Error, path: &Path) -> anyhow::Error {
    let (error, next) = (anyhow::Error::from(refusal), next(path));
    match next.exists() {
        true => error.context(format!(
            "{} is left from a `replace-key` that was interrupted: run that again",
            next.display()
        )),
        false => error,
    }
}

/// For when the venue refuses the key at `path`, since a restore has undone its replacement. Only the command that
/// will put the [`next`] key in place `may_use_next`.
pub async fn log_in_with_spare(
    client: &Client,
    path: &Path,
    may_use_next: bool,
) -> Option<(SigningKey, Sender)> {
    let next =
        may_use_next.then(|| next(path)).and_then(|next| keys::read(&next).ok().map(|key| (next, key)));
    for (spare, key) in all_old(path).into_iter().chain(next) {
        if let Ok(sender) = client.login(key.clone()).await {
            remark(format_args!(
                "The venue refuses {}, and takes {}. `operator replace-key` puts that right.",
                path.display(),
                spare.display()
            ));
            return Some((key, sender));
        }
    }
    None
}

//! Reads a cluster file that release 0.3.0 or an earlier one wrote, as what it meant then. The next save says so in full.

use std::path::Path;

use serde::Deserialize;

use crate::{ClusterFile, Error};

#[derive(Deserialize)]
struct Said {
    #[serde(default)]
    gateway: Vec<Trust>,
}

#[derive(Deserialize)]
struct Trust {
    private: Option<bool>,
}

/// Those releases took a gateway that did not say for private, if it had no other name and it and every replica were on
/// loopback. `file` was parsed from `text`.
pub(crate) fn migrate(file: &mut ClusterFile, text: &str, path: &Path) -> Result<(), Error> {
    let said: Said = toml::from_str(text).map_err(Error::at(path))?;
    let is_on_loopback = file.replicas.iter().all(|replica| replica.primary.is_loopback());
    for (it, said) in file.gateways.iter_mut().zip(said.gateway) {
        let is_hidden = it.names.is_empty() && it.clients.is_loopback() && it.http.is_loopback();
        it.private = said.private.unwrap_or(is_on_loopback && is_hidden);
    }
    Ok(())
}

//! What a machine took from one of the run's processes. It passes into the report unchecked.

use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::{HOST_EXTENSION, in_file};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Host {
    /// The process that watched, such as `slice-0`.
    pub name: String,
    /// The part of all the cores' time that a hypervisor gave to others, if the machine says.
    pub stolen_percent: Option<f64>,
    /// How often a sleeping thread woke over 5 ms late.
    pub stalls: u64,
    pub longest_stall_ms: f64,
}

impl Host {
    /// Writes `NAME.host` in a history's folder.
    pub fn save(&self, folder: &Path) -> io::Result<()> {
        let path = folder.join(format!("{}.{HOST_EXTENSION}", self.name));
        fs::write(&path, serde_json::to_vec(self)?).map_err(|error| in_file(&path, error))
    }

    pub(super) fn load(path: &Path) -> io::Result<Self> {
        fs::read(path)
            .and_then(|json| Ok(serde_json::from_slice(&json)?))
            .map_err(|error| in_file(path, error))
    }
}

//! What a machine took from one of the run's processes. It passes into the report unchecked.

use std::path::Path;
use std::{fs, io};

use serde::{Deserialize, Serialize};
use tidewater_types::Micros;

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
    /// Times in order, each with the seconds of CPU that it had used by then. The report leaves them out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cpu_s: Vec<(Micros, f64)>,
}

impl Host {
    /// The CPU time that it had used by then, on the line between the two nearest readings.
    pub(crate) fn cpu_s_at(&self, at_us: Micros) -> f64 {
        let (before, after) =
            self.cpu_s.split_at(self.cpu_s.partition_point(|&(read_us, _)| read_us <= at_us));
        match (before.last(), after.first()) {
            (Some(&(from_us, from_s)), Some(&(to_us, to_s))) => {
                from_s + (to_s - from_s) * (at_us - from_us) as f64 / (to_us - from_us) as f64
            }
            (before, after) => before.or(after).map_or(0.0, |&(_, cpu_s)| cpu_s),
        }
    }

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

//! The options of the commands that read an archive.

use std::path::PathBuf;
use std::sync::Arc;

use tidewater_store::Folder;
use tidewater_types::Height;
use tidewater_types::disk::Files;

#[derive(clap::Args)]
pub struct Blocks {
    /// The data folder of an executor or follower. The node may be running
    folder: PathBuf,
    /// The first block [default: the start of the newest unbroken run]
    #[arg(long, value_name = "HEIGHT")]
    from: Option<u64>,
    /// The last block [default: the newest in the archive]
    #[arg(long, value_name = "HEIGHT")]
    to: Option<u64>,
}

impl Blocks {
    pub fn files(&self) -> anyhow::Result<Arc<dyn Files>> {
        Ok(Arc::new(Folder(self.folder.clone())))
    }

    pub fn source(&self) -> String {
        self.folder.display().to_string()
    }

    pub fn from(&self) -> Option<Height> {
        self.from.map(Height)
    }

    pub fn to(&self) -> Option<Height> {
        self.to.map(Height)
    }
}

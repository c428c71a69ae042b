//! One history's files in a store, by the names that they have on a node.

use std::io::{self, Read};
use std::sync::Arc;

use tidewater_archive::Store;
use tidewater_types::Epoch;

pub struct Attempt {
    pub store: Arc<dyn Store>,
    pub prefix: String,
}

impl Attempt {
    fn name(&self, name: &str) -> String {
        format!("{}{name}", self.prefix)
    }
}

impl Store for Attempt {
    fn list(&self, epoch: Epoch, prefix: &str, after: Option<&str>) -> io::Result<Vec<(String, u64)>> {
        let listing = self.store.list(epoch, &self.name(prefix), after.map(|it| self.name(it)).as_deref())?;
        Ok(listing
            .into_iter()
            .map(|(mut name, length)| (name.split_off(self.prefix.len()), length))
            .collect())
    }

    fn get(&self, epoch: Epoch, name: &str) -> io::Result<Vec<u8>> {
        self.store.get(epoch, &self.name(name))
    }

    fn open(&self, epoch: Epoch, name: &str) -> io::Result<Box<dyn Read + '_>> {
        self.store.open(epoch, &self.name(name))
    }

    fn put(&self, epoch: Epoch, name: &str, content: &mut dyn Read) -> io::Result<()> {
        self.store.put(epoch, &self.name(name), content)
    }

    fn delete(&self, epoch: Epoch, name: &str) -> io::Result<()> {
        self.store.delete(epoch, &self.name(name))
    }
}

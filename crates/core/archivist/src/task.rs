//! Work on one of the disk's queues whose result a machine wants back.

use std::sync::mpsc::{Receiver, sync_channel};

use tidewater_types::disk::Disk;

pub struct Pending<T>(Receiver<T>);

impl<T: Send + 'static> Pending<T> {
    pub fn start(queue: &mut dyn Disk, work: impl FnOnce() -> T + Send + 'static) -> Self {
        let (result, pending) = sync_channel(1);
        queue.run(Box::new(move || drop(result.send(work()))));
        Self(pending)
    }

    /// The result, once. The machine is polled when it is ready.
    pub fn take(&self) -> Option<T> {
        self.0.try_recv().ok()
    }
}

/// Empties `slot` if its work is done.
pub fn finished<T: Send + 'static>(slot: &mut Option<Pending<T>>) -> Option<T> {
    let result = slot.as_ref()?.take()?;
    *slot = None;
    Some(result)
}

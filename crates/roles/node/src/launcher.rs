//! A node's side of being run by a launcher on the same machine.

use std::collections::BTreeMap;
use std::io::Write;
use std::sync::Arc;
use std::{io, process, thread};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use nix::sys::prctl;
use nix::sys::signal::Signal;
use tidewater_net::Faults;
use tidewater_types::{Micros, NodeId};

use crate::driver::Remote;

/// What a launcher writes to a process's standard input, in Borsh, at the start and at each change.
/// The process writes one byte to its standard output once they are in force. No network endpoint can inject a fault.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Directives {
    pub faults: BTreeMap<NodeId, Faults>,
    /// Added to each synced write.
    pub disk_delay_us: Micros,
}

/// Each node of the process holds it until it obeys the directives, and the last to let go tells the launcher.
pub(crate) struct Receipt;

impl Drop for Receipt {
    fn drop(&mut self) {
        io::stdout().write_all(b"\n").ok();
    }
}

pub(crate) fn obey(remotes: Vec<Remote>) -> Result<()> {
    // The signal reaches even a paused process. The pipe's end covers a launcher that died before this.
    prctl::set_pdeathsig(Signal::SIGKILL)?;
    let follow = move || -> io::Result<()> {
        let mut directives = Directives::deserialize_reader(&mut io::stdin().lock())?;
        tidewater_store::slow_down_disks(directives.disk_delay_us);
        let receipt = Arc::new(Receipt);
        for remote in &remotes {
            remote.set_faults(directives.faults.remove(&remote.node).unwrap_or_default(), receipt.clone());
        }
        Ok(())
    };
    // A node that restarts inside a partition must not get a word out first.
    // One that has replaced itself has had its first directives, and gets no more until they change.
    if !crate::stop::was_restarted() {
        follow().context("the launcher sent no directives")?;
    }
    thread::Builder::new().name("launcher".to_owned()).spawn(move || {
        while follow().is_ok() {}
        process::exit(1);
    })?;
    Ok(())
}

//! Loopback ports that stay free while their node is down, with several venues on the machine.
//!
//! Ports come in blocks, and a launcher owns a block for as long as it listens on the block's first
//! port. All lie below the range that the kernel gives to outgoing connections.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;

const FIRST: u16 = 7_000;
const BLOCK: u16 = 100;
const BLOCKS: u16 = 250;
/// Venues that will take any ports begin their search above these.
const STEADY_BLOCKS: u16 = 40;

pub(crate) struct Ports {
    untried: Range<u16>,
    unused: Range<u16>,
    claims: Vec<TcpListener>,
}

impl Ports {
    /// With `steady`, a venue gets the block that held its `last_port`, or else the lowest, unless something else has
    /// taken that.
    pub(crate) fn new(steady: bool, last_port: Option<u16>) -> Self {
        let last = last_port.and_then(|port| Some(port.checked_sub(FIRST)? / BLOCK));
        let start = if steady { last.unwrap_or(0) } else { rand::random_range(STEADY_BLOCKS..BLOCKS) };
        Self { untried: start..start + BLOCKS, unused: 0..0, claims: Vec::new() }
    }

    pub(crate) fn take(&mut self) -> Result<u16, String> {
        let listen = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port));
        loop {
            if let Some(port) = self.unused.find(|&port| listen(port).is_ok()) {
                return Ok(port);
            }
            let first =
                FIRST + self.untried.next().ok_or("there are no free loopback ports")? % BLOCKS * BLOCK;
            if let Ok(claim) = listen(first) {
                self.claims.push(claim);
                self.unused = first + 1..first + BLOCK;
            }
        }
    }
}

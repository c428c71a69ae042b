//! Loopback addresses for servers whose ports are fixed.

use std::net::{Ipv4Addr, TcpListener};

/// A test owns a subnet for as long as it listens on this port of the last address.
const CLAIM_PORT: u16 = 6_999;

thread_local! {
    static OWN: (u8, TcpListener) = {
        let claim = |subnet| Some((subnet, TcpListener::bind((address(subnet, 254), CLAIM_PORT)).ok()?));
        let first: u8 = rand::random();
        (0..=u8::MAX).find_map(|step| claim(first.wrapping_add(step))).expect("a free subnet")
    };
}

fn address(subnet: u8, host: u8) -> Ipv4Addr {
    Ipv4Addr::new(127, 77, subnet, host)
}

/// No other running test has an address with the same third byte.
pub fn own_address(host: u8) -> Ipv4Addr {
    OWN.with(|&(subnet, _)| address(subnet, host))
}

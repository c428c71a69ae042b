//! Loopback addresses for servers whose ports are fixed.

use std::fs::File;
use std::net::Ipv4Addr;

thread_local! {
    static OWN: (u8, File) = {
        let first: u8 = rand::random();
        (0..=u8::MAX).find_map(|step| claim(first.wrapping_add(step))).expect("a free subnet")
    };
}

/// A test owns a subnet for as long as it locks a file, which tests in other network namespaces see too.
fn claim(subnet: u8) -> Option<(u8, File)> {
    let path = format!("/tmp/tidewater-subnet-{subnet}.lock");
    let file = File::open(&path).or_else(|_| File::create_new(&path)).ok()?;
    file.try_lock().ok().map(|()| (subnet, file))
}

/// No other running test has an address with the same third byte.
pub fn own_address(host: u8) -> Ipv4Addr {
    OWN.with(|&(subnet, _)| Ipv4Addr::new(127, 77, subnet, host))
}

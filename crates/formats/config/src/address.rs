use std::fmt;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::str::FromStr;

use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};

/// A host name or an IP address, with a port.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    host: String,
    port: u16,
}

impl Address {
    pub fn new(host: &str, port: u16) -> Result<Self, String> {
        if ServerName::try_from(host).is_err() {
            return Err(format!("{host:?} is neither a host name nor an IP address"));
        }
        if port == 0 {
            return Err("the port must be from 1 to 65535".to_owned());
        }
        Ok(Self { host: host.to_owned(), port })
    }

    pub fn loopback(port: u16) -> Self {
        Self { host: "127.0.0.1".to_owned(), port }
    }

    pub fn host(&self) -> &str {
        &self.host
    }

    pub fn port(&self) -> u16 {
        self.port
    }

    pub(crate) fn set_port(&mut self, port: u16) {
        self.port = port;
    }

    /// Whether no other machine can reach it.
    pub fn is_loopback(&self) -> bool {
        self.host == "localhost" || self.host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }

    /// Where to listen so that others reach this address. Debian gives a machine's own name the address
    /// 127.0.1.1, which no other machine can reach, so `instead` is asked for another.
    pub fn resolve_own(&self, instead: impl FnOnce() -> io::Result<IpAddr>) -> io::Result<SocketAddr> {
        let mut found = self.resolve()?;
        // A name may also have addresses that this machine lacks, such as one of IPv6 where that is turned off.
        found.sort_by_cached_key(|it| UdpSocket::bind((it.ip(), 0)).is_err());
        self.choose_own(found, instead)
    }

    fn choose_own(
        &self,
        found: impl IntoIterator<Item = SocketAddr>,
        instead: impl FnOnce() -> io::Result<IpAddr>,
    ) -> io::Result<SocketAddr> {
        let is_meant = |it: &SocketAddr| self.is_loopback() || it.ip() != Ipv4Addr::new(127, 0, 1, 1);
        found.into_iter().find(is_meant).map_or_else(|| Ok(SocketAddr::new(instead()?, self.port)), Ok)
    }

    /// Blocks while a host name is looked up.
    pub fn resolve(&self) -> io::Result<Vec<SocketAddr>> {
        Ok((self.host.as_str(), self.port).to_socket_addrs()?.collect())
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let malformed = || format!("{text:?} is not an address like \"10.0.0.1:7000\" or \"[::1]:7000\"");
        let (host, port) = text.rsplit_once(':').ok_or_else(malformed)?;
        let host = match host.strip_prefix('[').and_then(|host| host.strip_suffix(']')) {
            Some(bracketed) => bracketed,
            None if host.contains(':') => return Err(malformed()),
            None => host,
        };
        Self::new(host, port.parse().map_err(|_| malformed())?)
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.host.parse::<Ipv6Addr>() {
            Ok(_) => write!(f, "[{}]:{}", self.host, self.port),
            Err(_) => write!(f, "{}:{}", self.host, self.port),
        }
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_never_listens_on_the_loopback_address_of_its_own_name() {
        let own = |address: &str, found: &[&str]| {
            let found = found.iter().map(|it| it.parse().unwrap());
            let instead = || Ok(Ipv4Addr::UNSPECIFIED.into());
            address.parse::<Address>().unwrap().choose_own(found, instead).unwrap().to_string()
        };
        assert_eq!(own("tw-1:7000", &["127.0.1.1:7000"]), "0.0.0.0:7000");
        assert_eq!(own("tw-1:7000", &["127.0.1.1:7000", "10.0.0.1:7000"]), "10.0.0.1:7000");
        assert_eq!(own("127.0.1.1:7000", &["127.0.1.1:7000"]), "127.0.1.1:7000");
    }
}

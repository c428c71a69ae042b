//! The first gateway's `http` address again, on loopback and without TLS, for programs that cannot be told to trust
//! the venue's certificate.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use tidewater_config::{ClusterFile, Folder, tls};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

pub const PORT_FILE: &str = "plain-port";

/// `None` for a folder that `up` has not run in.
pub fn address(folder: &Folder, port_file: &str) -> Option<SocketAddr> {
    let port = fs::read_to_string(folder.path().join(port_file)).ok()?.trim().parse().ok()?;
    Some((Ipv4Addr::LOCALHOST, port).into())
}

/// On the last run's port if that is free, since bots keep their URLs, and a browser keeps its keys by the port.
pub async fn bind(folder: &Folder, port_file: &str) -> Result<TcpListener> {
    let wishes =
        Vec::from_iter(address(folder, port_file).into_iter().chain([(Ipv4Addr::LOCALHOST, 0).into()]));
    let listener = TcpListener::bind(&wishes[..]).await?;
    fs::write(folder.path().join(port_file), listener.local_addr()?.port().to_string())?;
    Ok(listener)
}

pub async fn serve(listener: TcpListener, file: &ClusterFile) -> Result<()> {
    let connector = connector(file)?;
    loop {
        let (client, _) = listener.accept().await?;
        tokio::spawn(pass_on(client, connector.clone(), file.gateways[0].http.to_string()));
    }
}

async fn pass_on(mut client: TcpStream, connector: TlsConnector, gateway: String) -> Result<()> {
    client.set_nodelay(true)?;
    Ok(copy_bidirectional(&mut client, &mut connect(&connector, &gateway).await?).await.map(drop)?)
}

pub fn connector(file: &ClusterFile) -> Result<TlsConnector> {
    Ok(tls::client_config(&file.folder.ca_certificate())?.into())
}

pub async fn connect(connector: &TlsConnector, gateway: &str) -> Result<TlsStream<TcpStream>> {
    let socket = TcpStream::connect(gateway).await?;
    socket.set_nodelay(true)?;
    Ok(connector.connect(tls::GATEWAY_NAME.try_into()?, socket).await?)
}

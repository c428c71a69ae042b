//! The first gateway's `http` address again, on loopback and without TLS, for programs that cannot be told to trust
//! the venue's certificate.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::Result;
use tidewater_config::{ClusterFile, Folder, tls};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsConnector;

const PORT_FILE: &str = "plain-port";

/// `None` for a folder that `up` has not run in.
pub fn address(folder: &Folder) -> Option<SocketAddr> {
    let port = fs::read_to_string(folder.path().join(PORT_FILE)).ok()?.trim().parse().ok()?;
    Some((Ipv4Addr::LOCALHOST, port).into())
}

/// On the last run's port if that is free, since bots keep their URLs.
pub async fn bind(folder: &Folder) -> Result<TcpListener> {
    let wishes = Vec::from_iter(address(folder).into_iter().chain([(Ipv4Addr::LOCALHOST, 0).into()]));
    let listener = TcpListener::bind(&wishes[..]).await?;
    fs::write(folder.path().join(PORT_FILE), listener.local_addr()?.port().to_string())?;
    Ok(listener)
}

pub async fn serve(listener: TcpListener, file: &ClusterFile) -> Result<()> {
    let connector = TlsConnector::from(tls::client_config(&file.folder.ca_certificate())?);
    loop {
        let (client, _) = listener.accept().await?;
        tokio::spawn(pass_on(client, connector.clone(), file.gateways[0].http.to_string()));
    }
}

async fn pass_on(mut client: TcpStream, connector: TlsConnector, gateway: String) -> Result<()> {
    let socket = TcpStream::connect(gateway).await?;
    [&client, &socket].into_iter().try_for_each(|it| it.set_nodelay(true))?;
    let mut gateway = connector.connect(tls::GATEWAY_NAME.try_into()?, socket).await?;
    Ok(copy_bidirectional(&mut client, &mut gateway).await.map(drop)?)
}

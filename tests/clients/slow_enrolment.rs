//! `operator enrol`, far from its gateway.

use std::fs;
use std::time::Duration;

use tidewater_config::{Folder, keys};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Command;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::support::{OUTLAST_STALLS, Venue};

const ROUND_TRIP: Duration = Duration::from_millis(1_500);
/// More than a handshake and a login take, which the test is not about.
const UNDELAYED_BYTES: usize = 8_000;
/// A look-up takes up to two round trips. So this outlasts one and a long stall, and not the turns of 256.
const PATIENCE_MS: &str = "15000";

/// Another address of `gateway`, at which a client's messages and queries arrive a round trip later.
async fn far_address_of(gateway: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
            let (mut from_gateway, mut to_gateway) = TcpStream::connect(&gateway).await.unwrap().into_split();
            let (path, mut on_the_way) = mpsc::unbounded_channel();
            tokio::spawn(async move { tokio::io::copy(&mut from_gateway, &mut to_client).await });
            tokio::spawn(async move {
                let (mut buffer, mut sent_bytes) = (vec![0; 1 << 16], 0);
                while let Ok(length @ 1..) = from_client.read(&mut buffer).await {
                    sent_bytes += length;
                    let delay = if sent_bytes > UNDELAYED_BYTES { ROUND_TRIP } else { Duration::ZERO };
                    path.send((Instant::now() + delay, buffer[..length].to_vec())).ok();
                }
            });
            tokio::spawn(async move {
                while let Some((due, bytes)) = on_the_way.recv().await {
                    sleep_until(due).await;
                    to_gateway.write_all(&bytes).await?;
                }
                std::io::Result::Ok(())
            });
        }
    });
    address
}

#[tokio::test(flavor = "multi_thread")]
async fn three_hundred_customers_get_their_numbers_over_a_slow_path() {
    let (venue, own) = (Venue::start().await, tempfile::tempdir().unwrap());
    for name in ["ca.pem", "secrets"] {
        std::os::unix::fs::symlink(venue.path().join(name), own.path().join(name)).unwrap();
    }
    let mut file = venue.cluster.file().clone();
    file.gateways.truncate(1);
    file.gateways[0].clients = far_address_of(file.gateways[0].clients.to_string()).await.parse().unwrap();
    file.save(&Folder::new(own.path())).unwrap();
    let row = |_| format!("{},10\n", hex::encode(keys::public(&keys::generate()).0));
    let sheet = own.path().join("customers.csv");
    fs::write(&sheet, format!("public_key,deposit\n{}", String::from_iter((0..300).map(row)))).unwrap();

    let mut enrol = Command::new(env!("CARGO_BIN_EXE_tidewater"));
    enrol.args(["operator", "enrol", "--total", "3000"]).arg(sheet).env("TIDEWATER_DIR", own.path());
    let output = enrol.env(OUTLAST_STALLS.0, PATIENCE_MS).output().await.unwrap();
    let table = String::from_utf8(output.stdout).unwrap();
    let rows = Vec::from_iter(table.lines().skip(1).map(|row| Vec::from_iter(row.splitn(4, ','))));
    assert_eq!(rows.len(), 300, "{}", String::from_utf8_lossy(&output.stderr));
    for row in rows {
        let has_numbers = row[1..3].iter().all(|number| number.parse::<u32>().is_ok());
        // A long stall may expire a row's key, and the row then says so.
        assert!(row[3] == "enrolled" && has_numbers || row[3].contains("run this again"), "{row:?}");
    }
}

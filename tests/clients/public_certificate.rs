//! A gateway behind a public name.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use ed25519_dalek::Signer;
use serde_json::json;
use tidewater_client::{Client, Endpoint, Options};
use tidewater_config::tls::{self, Authority};
use tidewater_config::{ClusterFile, Folder};
use tidewater_types::client::CertificateHash;
use tidewater_types::{GatewayId, NodeId};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::eventually;
use crate::python::{python, succeeds};
use crate::support::{Http, Venue};
use crate::typescript::node;

const NAME: &str = "trade.example.com";
const GATEWAY: NodeId = NodeId::Gateway(GatewayId(0));

/// Installs a certificate from a new authority, and once the gateway shows it returns its hash, and a binary client
/// that trusts only that authority.
async fn renew(cluster: &ClusterFile) -> (CertificateHash, Client) {
    let (dir, mut named) = (tempfile::tempdir().unwrap(), cluster.clone());
    let authority = Folder::new(dir.path());
    named.gateways[0].names = vec![NAME.to_owned()];
    Authority::open(&authority).unwrap().issue(&named, GATEWAY, &authority).unwrap();
    let installed = |extension| cluster.folder.certificate(GATEWAY).with_extension(extension);
    fs::copy(authority.certificate_key(GATEWAY), installed("public.key")).unwrap();
    fs::copy(authority.certificate(GATEWAY), installed("public.pem")).unwrap();

    let trust = tls::client_config(&authority.ca_certificate()).unwrap();
    let connector = TlsConnector::from(trust.clone());
    for _ in 0..600 {
        let socket = TcpStream::connect(cluster.gateways[0].http.to_string()).await.unwrap();
        if let Ok(stream) = connector.connect(NAME.try_into().unwrap(), socket).await {
            let endpoint =
                Endpoint { address: cluster.gateways[0].clients.to_string(), server_name: NAME.into() };
            let client = Client::connect(Options::new(vec![endpoint], trust)).await.unwrap();
            return (CertificateHash::of(&stream.get_ref().1.peer_certificates().unwrap()[0]), client);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    panic!("the gateway never showed the new certificate");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_public_certificate_is_shown_and_renewed_while_the_gateway_runs() {
    let venue = &Venue::start().await;
    let logs_in = async |shown: CertificateHash| {
        let (mut http, key) = (Http::connect(venue).await, venue.key("operator"));
        let challenge = http.post("/v1/challenge", "").await.1["challenge"].take();
        let message =
            [b"tidewater login v1", &hex::decode(challenge.as_str().unwrap()).unwrap()[..], &shown.0]
                .concat();
        let signature = hex::encode(key.sign(&message).to_bytes());
        let login = json!({ "public_key": hex::encode(key.verifying_key()), "signature": signature, "challenge": challenge });
        http.post("/v1/login", login).await.1["token"].is_string()
    };
    let (first, oldest) = renew(venue.cluster.file()).await;
    oldest.login(venue.key("alice")).await.unwrap();
    assert!(logs_in(first).await);
    let (second, _) = renew(venue.cluster.file()).await;
    assert!(first != second && logs_in(second).await);
    assert!(!logs_in(CertificateHash::default()).await);
    Http::login(venue, "operator").await;

    // A connection outlives any number of renewals, and the venue's own certificate still serves.
    let (_, newest) = renew(venue.cluster.file()).await;
    for client in [oldest, newest] {
        client.login(venue.key("bob")).await.unwrap();
    }
    venue.login("alice", 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_public_certificate_follows_its_files_whatever_their_dates() {
    let venue = Venue::start().await;
    let cluster = venue.cluster.file();
    let (dir, mut named) = (tempfile::tempdir().unwrap(), cluster.clone());
    let authority = Folder::new(dir.path());
    named.gateways[0].names = vec![NAME.to_owned()];
    Authority::open(&authority).unwrap().issue(&named, GATEWAY, &authority).unwrap();
    let connector = TlsConnector::from(tls::client_config(&authority.ca_certificate()).unwrap());
    let is_shown = async || {
        let socket = TcpStream::connect(cluster.gateways[0].http.to_string()).await.unwrap();
        connector.connect(NAME.try_into().unwrap(), socket).await.is_ok()
    };
    let [chain, key] =
        ["public.pem", "public.key"].map(|it| cluster.folder.certificate(GATEWAY).with_extension(it));
    let install_key = |bytes: &[u8]| {
        fs::write(&key, bytes).unwrap();
        fs::File::open(&key).unwrap().set_modified(UNIX_EPOCH).unwrap();
    };

    // The key becomes readable with no change of its date, as by `chown`.
    install_key(b"");
    fs::copy(authority.certificate(GATEWAY), &chain).unwrap();
    tokio::time::sleep(Duration::from_millis(1_100)).await;
    assert!(!is_shown().await);
    install_key(&fs::read(authority.certificate_key(GATEWAY)).unwrap());
    eventually("the certificate is shown", async || is_shown().await).await;

    [chain, key].iter().for_each(|file| fs::remove_file(file).unwrap());
    eventually("it is no longer shown", async || !is_shown().await).await;
}

/// The public certificate carries `localhost`, as does the venue's own.
#[tokio::test(flavor = "multi_thread")]
async fn the_sdks_that_trust_only_the_venue_log_in_by_a_name_that_has_a_public_certificate() {
    const PYTHON: &str = r#"
import asyncio, sys
from tidewater import Client, Options, SigningKey
async def main(folder, gateway):
    async with Client(Options([gateway], f"{folder}/ca.pem", patience_s=60)) as client:
        await client.login(SigningKey.read(f"{folder}/secrets/alice.key"))
asyncio.run(main(*sys.argv[1:]))"#;
    const TYPESCRIPT: &str = r#"
import { Client } from "./src/index.ts";
import { optionsFromFolder, readKey } from "./src/node.ts";
const [folder, gateway] = process.argv.slice(1);
const client = await Client.connect({ ...(await optionsFromFolder(folder)), gateways: [gateway], patienceMs: 60_000 });
await client.login(await readKey(`${folder}/secrets/alice.key`));
client.close();"#;
    let venue = Venue::start().await;
    renew(venue.cluster.file()).await;
    let gateway = venue.cluster.file().gateways[0].http.to_string().replace("127.0.0.1", "localhost");
    succeeds(python().args(["-c", PYTHON]).arg(venue.path()).arg(&gateway)).await;
    let module = ["--import", "tsx", "--input-type=module", "--eval", TYPESCRIPT];
    succeeds(node().args(module).arg(venue.path()).arg(&gateway)).await;
}

//! Whom a venue's authority vouches for, and replacing it while the venue runs.

use std::fs;
use std::sync::Arc;

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};
use tidewater_config::tls::{self, Authority, Rotation};
use tidewater_config::{Folder, HostList};
use tidewater_types::{GatewayId, NodeId, ReplicaId};

const NODE: NodeId = NodeId::Primary(ReplicaId(0));

/// What a node that started now would hold.
type Running = (Arc<ClientConfig>, Arc<ServerConfig>);

fn can_link((client, _): &Running, (_, server): &Running) -> bool {
    can_connect(client, server, tls::node_name(NODE))
}

fn can_connect(client: &Arc<ClientConfig>, server: &Arc<ServerConfig>, name: ServerName<'static>) -> bool {
    let mut from = Connection::from(ClientConnection::new(client.clone(), name).unwrap());
    let mut to = Connection::from(ServerConnection::new(server.clone()).unwrap());
    while from.is_handshaking() || to.is_handshaking() {
        let mut bytes = Vec::new();
        while from.write_tls(&mut bytes).unwrap() > 0 {}
        let mut unread = &bytes[..];
        while !unread.is_empty() {
            to.read_tls(&mut unread).unwrap();
            if to.process_new_packets().is_err() {
                return false;
            }
        }
        std::mem::swap(&mut from, &mut to);
    }
    true
}

#[test]
fn nodes_one_step_apart_link_and_the_old_authority_ends_with_the_last() {
    let dir = tempfile::tempdir().unwrap();
    let (folder, path) = (Folder::new(dir.path()), dir.path().join("hosts.toml"));
    fs::write(&path, include_str!("../../../../deploy/hosts.toml")).unwrap();
    let init = || {
        let (cluster, changes) =
            HostList::load(&path).unwrap().provision_replacing(&folder, &Default::default()).unwrap();
        let host = folder.host(cluster.host(NODE));
        let running =
            (tls::peer_client_config(&host, NODE).unwrap(), tls::peer_server_config(&host, NODE).unwrap());
        (running, changes.map(|changes| changes.len() as f64 / cluster.processes().count() as f64))
    };
    let refusal = |step| Authority::rotate(&folder, step).unwrap_err().to_string();

    let mut stages = vec![init().0];
    assert!(refusal(Rotation::Switch).contains("--authority add"));
    for step in [Rotation::Add, Rotation::Switch, Rotation::Drop] {
        for part_to_restart in [1.0, 0.0] {
            Authority::rotate(&folder, step).unwrap();
            let (running, changed) = init();
            assert_eq!(changed, Some(part_to_restart), "{step:?}");
            let before = stages.last().unwrap();
            assert!(can_link(before, &running) && can_link(&running, before), "{step:?}");
            stages.push(running);
        }
        match step {
            Rotation::Add => assert!(refusal(Rotation::Drop).contains("--authority switch")),
            Rotation::Switch => assert!(refusal(Rotation::Add).contains("--authority drop")),
            Rotation::Drop => {}
        }
    }
    // It trusts both, and shows a certificate of the old one.
    let (old, last) = (&stages[1], stages.last().unwrap());
    assert!(!can_link(old, last) && !can_link(last, old));
}

#[test]
fn a_client_with_only_the_authority_trusts_a_removed_gateway_until_that_is_replaced() {
    let dir = tempfile::tempdir().unwrap();
    let (folder, path) = (Folder::new(dir.path()), dir.path().join("hosts.toml"));
    let init = |hosts: &str| {
        fs::write(&path, hosts).unwrap();
        HostList::load(&path).unwrap().provision_replacing(&folder, &Default::default()).unwrap().0
    };
    let is_trusted = |server: &Arc<ServerConfig>| {
        let client = tls::client_config(&folder.ca_certificate()).unwrap();
        can_connect(&client, server, tls::GATEWAY_NAME.try_into().unwrap())
    };
    let (hosts, gateway) = (include_str!("../../../../deploy/hosts.toml"), GatewayId(1));
    let before = init(hosts);
    let own_key = |id| tls::gateway_config(&folder.host(before.host(NodeId::Gateway(id))), id).unwrap();
    let stolen = own_key(gateway);

    let hosts = hosts.replace(r#"{ number = 1, home = 3, host = "10.0.1.30" },"#, "");
    assert_eq!(init(&hosts).public_gateways_shut_out_since(&before), [NodeId::Gateway(gateway)]);
    for step in [Rotation::Add, Rotation::Switch, Rotation::Drop] {
        assert!(is_trusted(&stolen), "before {step:?}");
        Authority::rotate(&folder, step).unwrap();
        init(&hosts);
        assert!(is_trusted(&own_key(GatewayId(0))));
    }
    assert!(!is_trusted(&stolen));
}

//! Things outside a node that stall: its log's reader, its files and its callers.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, BufRead, BufReader, ErrorKind, PipeReader, PipeWriter, Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::signal::{Signal, kill};
use nix::sys::stat::Mode;
use nix::unistd::{Pid, mkfifo};
use tempfile::TempDir;
use tidewater_config::{ClusterFile, tls};
use tidewater_types::{GatewayId, NodeId, ReplicaId};
use tokio_rustls::rustls::ClientConnection;

use crate::deployment::{Deployment, host, in_replicas, init};
use crate::support::{
    PATIENCE, Running, all_agree, await_status, command, eventually, get, room_for_a_venue,
};

const GATEWAY: NodeId = NodeId::Gateway(GatewayId(0));

fn full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = io::pipe().unwrap();
    let bytes = fcntl(&writer, FcntlArg::F_GETPIPE_SZ).unwrap();
    writer.write_all(&vec![b'\n'; bytes as usize]).unwrap();
    (reader, writer)
}

#[test]
fn a_log_that_nobody_reads_stops_neither_trading_nor_a_failover_nor_an_exit() {
    let (_turn, dir) = (room_for_a_venue(), tempfile::tempdir().unwrap());
    let cluster = init(dir.path(), [0, 1, 2, 3, 4, 5, 6]);
    let (mut venue, (_unread, log)) = (Deployment { nodes: BTreeMap::new(), cluster, dir }, full_pipe());
    for node in venue.cluster.processes() {
        let mut command = command(venue.folder_of(node).path(), &format!("node {node}"));
        venue.nodes.insert(node, Running(command.stderr(log.try_clone().unwrap()).spawn().unwrap()));
    }
    await_status(venue.dir.path(), all_agree);
    venue.stop(in_replicas(&[0]));
    eventually("an operation", || {
        command(venue.dir.path(), "operator capacity 77777").output().unwrap().status.success()
    });

    let primary = &mut venue.nodes.get_mut(&NodeId::Primary(ReplicaId(1))).unwrap().0;
    kill(Pid::from_raw(primary.id().cast_signed()), Signal::SIGTERM).unwrap();
    eventually("an exit", || primary.try_wait().unwrap().is_some_and(|it| it.success()));
}

/// A gateway with no venue behind it. Its admin address is a loopback of its own, so it serves that over TLS too.
fn lone_gateway(log: impl Into<Stdio>) -> (Running, ClusterFile, TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = init(dir.path(), [0, 1, 2, 3, 4, 5, 6]);
    cluster.gateways[0].admin = format!("{}:7777", host(101)).parse().unwrap();
    let folder = cluster.folder.host(cluster.host(GATEWAY));
    [&folder, &cluster.folder].into_iter().for_each(|it| cluster.save(it).unwrap());
    let mut command = command(folder.path(), "node gateway-0");
    let gateway = Running(command.env("TIDEWATER_LOG", "debug").stderr(log).spawn().unwrap());
    let (entry, remote) = (&cluster.gateways[0], cluster.remote_admin_address(GATEWAY).unwrap());
    for address in [&entry.clients, &entry.http, &entry.admin, &remote] {
        eventually("its port", || TcpStream::connect(address.to_string()).is_ok());
    }
    (gateway, cluster, dir)
}

fn connect(address: impl ToString) -> TcpStream {
    let socket = TcpStream::connect(address.to_string()).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

#[test]
fn lines_that_the_log_did_not_take_are_counted() {
    let (_turn, (reader, log)) = (room_for_a_venue(), full_pipe());
    let (_gateway, cluster, _dir) = lone_gateway(log);
    for _ in 0..5_000 {
        let mut socket = connect(&cluster.gateways[0].clients);
        socket.write_all(b"this is not TLS, and is logged").unwrap();
        assert!(!socket.read(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock), "it is frozen");
    }
    let metrics = get(&format!("http://{}/metrics", cluster.admin_address(GATEWAY)), None).1;
    let dropped = metrics.lines().find(|line| line.starts_with("tidewater_log_dropped_lines_total")).unwrap();
    assert!(dropped.rsplit(' ').next().unwrap().parse::<f64>().unwrap() > 0.0, "{dropped}");
    assert!(BufReader::new(reader).lines().any(|line| line.unwrap().contains("dropped lines")));
}

#[test]
fn a_certificate_that_cannot_be_read_to_its_end_holds_up_no_client() {
    let _turn = room_for_a_venue();
    let (_gateway, cluster, _dir) = lone_gateway(Stdio::null());
    let shake_hands = || {
        let trust = tls::client_config(&cluster.folder.ca_certificate()).unwrap();
        let mut client = ClientConnection::new(trust, tls::GATEWAY_NAME.try_into().unwrap()).unwrap();
        client.complete_io(&mut connect(&cluster.gateways[0].http)).unwrap();
    };
    shake_hands();
    let path = cluster.folder.host(cluster.host(GATEWAY)).certificate(GATEWAY).with_extension("public.pem");
    mkfifo(&path, Mode::S_IRWXU).unwrap();
    // Opening it ends once the gateway has opened it too. Nothing is written.
    let opening = std::thread::spawn(|| fs::File::options().write(true).open(path).unwrap());
    eventually("the gateway read it", || {
        shake_hands();
        opening.is_finished()
    });
    shake_hands();
}

#[test]
fn silent_callers_are_bounded_and_keep_the_operator_out_of_no_endpoint() {
    let _turn = room_for_a_venue();
    let (_gateway, cluster, dir) = lone_gateway(Stdio::null());
    let mut page = Running(command(dir.path(), "dashboard").stdout(Stdio::piped()).spawn().unwrap());
    let line = BufReader::new(page.0.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    let (page, admin) = (line.rsplit('/').next().unwrap(), &cluster.admin_address(GATEWAY).to_string());
    let remote = &cluster.remote_admin_address(GATEWAY).unwrap().to_string();
    let status = || String::from_utf8(command(dir.path(), "status").output().unwrap().stdout).unwrap();
    let answers: [(&str, &dyn Fn() -> bool); 3] = [
        (admin, &|| get(&format!("http://{admin}/metrics"), None).0 == 200),
        (page, &|| get(&format!("http://{page}/"), None).0 == 200),
        (remote, &|| status().contains("gateway-0 is waiting for")),
    ];
    let mut newest = Vec::new();
    for (address, is_answered) in answers {
        let mut silent: Vec<TcpStream> = (0..600).map(|_| connect(address)).collect();
        assert!(is_answered(), "{address}");
        newest.extend(silent.pop());
        let is_open = |socket: &&TcpStream| {
            socket.set_nonblocking(true).unwrap();
            socket.peek(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
        };
        assert!(silent.iter().filter(is_open).count() <= 128, "{address}");
    }
    newest.iter_mut().for_each(|it| _ = it.read_to_end(&mut Vec::new()).expect("an idle caller is closed"));
}

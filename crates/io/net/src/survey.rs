//! Asks the primaries whether the venue still runs on an earlier release under rules that this one only replays.
//!
//! Such a venue can be upgraded only by a stop, and a node must find that out before it opens a file. It sends each primary
//! a greeting that names no protocol. No release makes a link of that, or learns anything from it, and each answers with its own.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use borsh::BorshDeserialize;
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use tidewater_config::{Address, ClusterFile, tls};
use tidewater_types::client::{append_frame, split_frame};
use tidewater_types::{NodeId, ReplicaId};

use crate::handshake::{Hello, MAX_GREETING_BYTES};
use crate::versions::Versions;

const PATIENCE: Duration = Duration::from_secs(3);
/// As a rule the nearest primary settles it, and the others are not troubled.
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(50);

enum Answer {
    /// It has seen the venue take up rules that this release can serve.
    Proven,
    /// It runs an earlier release, and has not.
    Old {
        is_trading: bool,
    },
    Nothing,
}

/// What a node says as it stops.
pub(crate) fn advice(primary: NodeId) -> String {
    format!(
        "{primary} runs an earlier release under the rules of 0.4.0 or before, and this release cannot take over from those \
         while the venue runs. Start the earlier release here again. Then either stop every node and start this release on \
         all of them, or upgrade to 0.5.0 and run its `tidewater finalize` first. See docs/upgrading.md"
    )
}

/// Returns why `me` must not start, if so. A primary that does not trade may only be catching up, so it counts only if this
/// node `has_old_data` too.
pub fn find_an_old_venue(
    cluster: &ClusterFile,
    me: NodeId,
    has_old_data: bool,
) -> io::Result<Option<String>> {
    let trust = tls::peer_client_config(&cluster.folder, me).map_err(io::Error::other)?;
    let mut primaries = Vec::from_iter(ReplicaId::all().map(NodeId::Primary).filter(|&it| it != me));
    primaries.sort_by_key(|&it| (it.replica() != me.replica(), cluster.region(it) != cluster.region(me)));
    let (deadline, (answer, answers)) = (Instant::now() + PATIENCE, mpsc::channel());
    let (mut unasked, mut awaited, mut stopped) = (primaries.into_iter(), 0, None);
    while unasked.len() + awaited > 0 && Instant::now() < deadline {
        if let Some(primary) = unasked.next() {
            let address = cluster.peer_address(primary).expect("a primary has an address").clone();
            let (trust, answer) = (trust.clone(), answer.clone());
            let ask =
                move || answer.send((primary, ask(primary, &address, trust).unwrap_or(Answer::Nothing)));
            thread::Builder::new().name("survey".into()).spawn(ask)?;
            awaited += 1;
        }
        let Ok((primary, answer)) = answers.recv_timeout(ASK_ANOTHER_AFTER) else { continue };
        awaited -= 1;
        match answer {
            Answer::Proven => return Ok(None),
            Answer::Old { is_trading: true } => return Ok(Some(advice(primary))),
            Answer::Old { is_trading: false } => stopped = Some(primary),
            Answer::Nothing => {}
        }
    }
    Ok(stopped.filter(|_| has_old_data).map(advice))
}

fn ask(primary: NodeId, address: &Address, trust: Arc<ClientConfig>) -> io::Result<Answer> {
    let socket = address.resolve()?.iter().find_map(|it| TcpStream::connect_timeout(it, PATIENCE).ok());
    let socket = socket.ok_or(io::ErrorKind::ConnectionRefused)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.set_nodelay(true)?;
    let connection = ClientConnection::new(trust, tls::node_name(primary)).map_err(io::Error::other)?;
    let (mut stream, mut bytes) = (StreamOwned::new(connection, socket), Vec::new());
    append_frame(&mut bytes, &Versions::NONE);
    stream.write_all(&bytes)?;
    stream.flush()?;
    bytes.clear();
    // It closes the connection after its answer, in any manner.
    _ = stream.take(MAX_GREETING_BYTES as u64).read_to_end(&mut bytes);
    let greeting = split_frame(&mut &bytes[..], MAX_GREETING_BYTES).map_err(io::Error::other)?;
    let greeting = greeting.ok_or(io::ErrorKind::UnexpectedEof)?;
    if !Versions::can_read(greeting) {
        return Ok(Answer::Old { is_trading: false });
    }
    let Hello { versions, from, .. } = Hello::deserialize(&mut &greeting[..])?;
    Ok(match versions.is_proven() {
        true => Answer::Proven,
        false if Versions::at_first().may_meet_old_rules(greeting) => {
            Answer::Old { is_trading: from.lineage.is_live }
        }
        false => Answer::Nothing,
    })
}

//! The life of one connection: the greeting, every sender's login, and the reading and writing.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;

use futures_util::{StreamExt, stream};
use tidewater_types::client::{NOT_REGISTERED, PROTOCOL_VERSION, Reply, login_message};
use tokio::time::{Instant, timeout};

use crate::connection::Connection;
use crate::link::{Link, lock};
use crate::{Endpoint, wire};

const LOGINS_IN_FLIGHT: usize = 64;

/// Calls `ready` once every sender is logged in. The error says why the connection ended.
pub async fn run(
    link: &Link,
    gateway: &Endpoint,
    ready: impl FnOnce(Arc<Connection>),
) -> io::Result<Infallible> {
    let began = Instant::now();
    let greeting = async {
        let (mut reader, writer, certificate) = wire::dial(gateway, link.options.tls.clone()).await?;
        io::Result::Ok((reader.next().await?, reader, writer, certificate))
    };
    let (hello, reader, writer, certificate) = timeout(link.options.silence, greeting).await??;
    let connection = match hello {
        Reply::Hello { version: PROTOCOL_VERSION, challenge, time, height, .. } => {
            lock(&link.clock).observe(height, time, began.elapsed());
            Connection::new(login_message(&challenge, certificate))
        }
        Reply::Hello { version, .. } => {
            return Err(io::Error::other(format!("it speaks version {version}, not {PROTOCOL_VERSION}")));
        }
        Reply::Goodbye { reason } => return Err(io::Error::other(reason)),
        _ => return Err(io::Error::other("it did not begin with a hello")),
    };
    // Leaving the only gateway would gain nothing, and put every copy in flight in doubt.
    let may_leave = link.options.gateways.len() > 1;
    let ended = tokio::select! {
        ended = connection.read(reader) => ended,
        ended = connection.write(writer) => ended,
        ended = keep_logged_in(link, &connection, ready) => ended,
        () = connection.unavailable.notified(), if may_leave => Err(io::Error::other("it cannot reach a quorum")),
    };
    connection.close();
    ended
}

/// Waits for `work` for as long as the gateway answers pings. Nothing else watches it before it is ready.
async fn while_alive<T>(
    link: &Link,
    connection: &Connection,
    work: impl Future<Output = T>,
) -> io::Result<T> {
    let (mut work, silence) = (pin!(work), link.options.silence);
    loop {
        if let Ok(done) = timeout(silence / 4, &mut work).await {
            return Ok(done);
        }
        timeout(silence, connection.ping()).await.map_err(|_| io::Error::other("it went silent"))?;
    }
}

/// Logs in every sender that the client has, and each that it gains.
async fn keep_logged_in(
    link: &Link,
    connection: &Arc<Connection>,
    ready: impl FnOnce(Arc<Connection>),
) -> io::Result<Infallible> {
    let (mut keys, mut ready) = (link.keys.subscribe(), Some(ready));
    let mut checked = 0;
    loop {
        let missing: Vec<_> = {
            let keys = keys.borrow_and_update();
            let new = keys.order.get(std::mem::replace(&mut checked, keys.order.len())..).unwrap_or_default();
            let new = new.iter().filter(|&&sender| !connection.has(sender));
            new.filter_map(|sender| Some((*sender, keys.by_sender.get(sender)?.clone()))).collect()
        };
        let any = !missing.is_empty();
        let mut logins = stream::iter(missing)
            .map(|(sender, key)| async move { (connection.login(&key).await, sender, key) })
            .buffer_unordered(LOGINS_IN_FLIGHT);
        while let Some((result, sender, key)) = while_alive(link, connection, logins.next()).await? {
            match result {
                // It was replaced or retired, which must not keep this client's other senders out.
                Some(Err(reason)) if reason == NOT_REGISTERED => link.keys.send_modify(|keys| {
                    if keys.by_sender.get(&sender) == Some(&key) {
                        keys.by_sender.remove(&sender);
                    }
                }),
                Some(Err(reason)) => return Err(io::Error::other(format!("login failed: {reason}"))),
                _ => {}
            }
        }
        if let Some(ready) = ready.take() {
            ready(connection.clone());
        } else if any {
            link.route.send_modify(|_| {});
        }
        keys.changed().await.expect("the link holds the sending end");
    }
}

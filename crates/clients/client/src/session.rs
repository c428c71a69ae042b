//! The life of one connection: the greeting, every sender's login, and the reading and writing.

use std::convert::Infallible;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use tidewater_types::client::{PROTOCOL_VERSION, Reply, login_message};
use tokio::time::error::Elapsed;
use tokio::time::{Instant, timeout};

use crate::connection::Connection;
use crate::link::{Link, lock};
use crate::{Endpoint, wire};

const LOGINS_IN_FLIGHT: usize = 64;
const TURNS: u32 = 8;

/// Calls `ready` once the first senders are logged in. The error says why the connection ended.
pub async fn run(
    link: &Link,
    gateway: &Endpoint,
    ready: impl FnOnce(Arc<Connection>),
) -> io::Result<Infallible> {
    let (connection, reader, writer) = greet(link, gateway).await?;
    if link.has_one_address
        && link.route.borrow().first.as_ref().is_some_and(|it| it.gateway == connection.gateway)
    {
        return Err(io::Error::other("it led to the same gateway again"));
    }
    let giving_up = async {
        loop {
            connection.unavailable.notified().await;
            if link.may_leave(&connection) {
                return Err(io::Error::other("it cannot reach a quorum"));
            }
        }
    };
    let ended = tokio::select! {
        ended = connection.read(reader) => ended,
        ended = connection.write(writer) => ended,
        ended = keep_logged_in(link, &connection, ready) => ended,
        ended = giving_up => ended,
    };
    connection.close();
    ended
}

pub async fn greet(
    link: &Link,
    endpoint: &Endpoint,
) -> io::Result<(Arc<Connection>, wire::Reader, wire::Writer)> {
    let began = Instant::now();
    let greeting = async {
        let (mut reader, writer, certificate) = wire::dial(endpoint, link.options.tls.clone()).await?;
        io::Result::Ok((reader.next().await?, reader, writer, certificate))
    };
    let (hello, reader, writer, certificate) =
        timeout_while_running(link.options.silence, greeting).await??;
    let connection = match hello {
        Reply::Hello { version: PROTOCOL_VERSION, gateway, challenge, time, height } => {
            lock(&link.clock).observe(height, time, began.elapsed());
            Connection::new(gateway, endpoint.clone(), login_message(&challenge, certificate))
        }
        Reply::Hello { version, .. } => {
            return Err(io::Error::other(format!("it speaks version {version}, not {PROTOCOL_VERSION}")));
        }
        Reply::Goodbye { reason } => return Err(io::Error::other(reason)),
        _ => return Err(io::Error::other("it did not begin with a hello")),
    };
    Ok((connection, reader, writer))
}

/// Counts its own turns, so that a pause of this process uses up one at most.
async fn timeout_while_running<T>(limit: Duration, work: impl Future<Output = T>) -> Result<T, Elapsed> {
    let mut work = pin!(work);
    for _ in 1..TURNS {
        if let Ok(done) = timeout(limit / TURNS, &mut work).await {
            return Ok(done);
        }
    }
    timeout(limit / TURNS, work).await
}

/// Waits for `work` for as long as the gateway answers pings. Nothing else watches it before it is ready.
pub async fn while_alive<T>(
    link: &Link,
    connection: &Connection,
    work: impl Future<Output = T>,
) -> io::Result<T> {
    let (mut work, silence) = (pin!(work), link.options.silence);
    loop {
        if let Ok(done) = timeout(silence / 4, &mut work).await {
            return Ok(done);
        }
        timeout_while_running(silence, connection.ping())
            .await
            .map_err(|_| io::Error::other("it went silent"))?;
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
        let new = keys.borrow_and_update().order[checked..].to_vec();
        checked += new.len();
        let mut logins = stream::iter(new)
            .map(|sender| link.log_in(connection, sender))
            .buffer_unordered(LOGINS_IN_FLIGHT);
        let mut done = 0;
        while let Some(login) = while_alive(link, connection, logins.next()).await? {
            login.map_err(|reason| io::Error::other(format!("login failed: {reason}")))?;
            done += 1;
            // Thousands of logins take seconds, which no cancel may wait for.
            if let Some(ready) = ready.take_if(|_| done == LOGINS_IN_FLIGHT) {
                ready(connection.clone());
            }
        }
        if let Some(ready) = ready.take() {
            ready(connection.clone());
        } else if done > 0 {
            link.route.send_modify(|_| {});
        }
        keys.changed().await.expect("the link holds the sending end");
    }
}

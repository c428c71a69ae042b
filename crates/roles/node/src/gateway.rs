//! Runs a gateway. One thread holds its machine, its links and its clients' sockets, so that a message
//! crosses no queue between a client and a worker. Handshakes, signatures and the decoding of blocks
//! are slow, and have threads of their own.

mod acceptor;
mod backends;
mod bridged;
mod drain;
mod pool;
mod pressure;
mod public_certificate;
mod sockets;
#[cfg(test)]
mod tests;
mod timed_replies;
mod unread;

use tidewater_config::{ClusterFile, tls};
use tidewater_gateway::{Gateway, ReadThrough};
use tidewater_net::{listen, mono_us};
use tidewater_types::client::CertificateHash;
use tidewater_types::{GatewayId, Micros, NodeId};

use self::bridged::Bridged;
use self::drain::Drain;
use self::pool::Pool;
use self::public_certificate::PublicCertificate;
use self::sockets::Sockets;
use crate::shutdown::Shutdown;
use crate::{Driver, Options};

pub(crate) fn run(
    cluster: &ClusterFile,
    id: GatewayId,
    mut driver: Driver,
    shutdown: Shutdown,
    options: Options,
) -> anyhow::Result<()> {
    let config = cluster.gateway(id);
    let tls = tls::gateway_config(&cluster.folder, id)?;
    let mut own = driver.following.tls.subscribe();
    let certificate = own.borrow().certificate_hash();
    let local = (config.http.host() == "127.0.0.1").then_some("localhost");
    let names = config.names.iter().map(String::as_str).chain([config.http.host()]).chain(local);
    let name_hashes = names.map(CertificateHash::of_host).collect();
    let (public, tls, _watch) =
        PublicCertificate::beside(&tls, &cluster.folder, id, own.borrow().clone(), name_hashes)?;
    let described = public.clone();
    driver.describe = Box::new(move |status| described.describe(status));
    let mut gateway =
        Gateway::new(id, config.home, config.follower, cluster.layout(), certificate, rand::random());
    gateway.use_relays(&cluster.feed_sources(NodeId::Gateway(id)), &cluster.layout());
    let neighbours = cluster.gateways.iter().filter(|it| it.home == config.home).count();
    gateway.set_neighbours(neighbours, &cluster.layout());
    gateway.call_an_outage_after(options.least_outage_us);
    if !config.private {
        gateway.face_the_public();
    }

    let listen = |address| listen(cluster.listen_address(address, !config.private)?);
    let wake = driver.net.waker();
    let mut sockets =
        Sockets::open(listen(&config.clients)?, tls.clone(), wake.clone(), options.least_outage_us)?;
    let mut drain = Drain::new(shutdown);
    let pool = Pool::spawn(&wake)?;
    let (bridge, port) = tidewater_bridge::new(move || wake());
    let mut bridged = Bridged::new(port);
    let (arrivals, callers) = tokio::sync::mpsc::channel(backends::MAX_ARRIVALS);
    let behind = [sockets.behind(), bridged.behind()];
    let backend = backends::Json { arrivals, closed: drain.closed.clone(), behind };
    let api_public = public.clone();
    let shown = Box::new(move || api_public.hashes());
    acceptor::spawn(listen(&config.http)?, tls.clone(), backend, options.least_outage_us)?;
    let api = tidewater_api::serve(
        callers,
        options.api_connections,
        tls,
        shown,
        bridge.clone(),
        tidewater_hyperliquid::router(bridge).merge(tidewater_screen::router_of_gateway(cluster, id)),
    )?;

    let mut deadline_us = 0;
    loop {
        // Whatever a client had sent by this time, the wait reports.
        let looked_us = mono_us();
        let marks_us = gateway.set_output_written(looked_us, sockets.unwritten_since_us());
        deadline_us = marks_us.unwrap_or(Micros::MAX).min(deadline_us);
        let now = driver.wait(&mut gateway, deadline_us)?;
        if own.has_changed()? {
            public.set_own(own.borrow_and_update().clone());
        }
        public.take_renewal().inspect(|hashes| gateway.set_certificates(hashes));
        sockets.admit(now, driver.net.registry(), &mut gateway);
        sockets.notice(now, driver.net.unseen_since_us(), driver.net.ready());
        let (unread, unbridged) = (sockets.read(now, mono_us, &mut gateway), bridged.read(now, &mut gateway));
        bridged.relieve(now.mono_us, api.lag_us(), &mut gateway);
        let read = sockets.read_through(&mut gateway);
        gateway.set_input_read(looked_us, if unbridged { ReadThrough { busy_us: 0, ..read } } else { read });
        pool.finished().for_each(|done| gateway.handle_done(now, done));

        let is_drained = drain.poll(now.mono_us, &mut gateway, &api);
        deadline_us = driver.settle(&mut gateway)?;

        gateway.jobs().for_each(|job| pool.start(job));
        for (connection, reply) in gateway.replies() {
            match bridged::virtual_id(connection) {
                Some(id) => bridged.send(id, reply),
                None => sockets.send(now, connection, &reply),
            }
        }
        let heard_us = driver.net.unseen_since_us().midpoint(now.mono_us);
        gateway
            .timed_replies()
            .for_each(|(connection, class)| sockets.time_reply(connection, class, heard_us));
        bridged.review(now, &mut gateway);
        if sockets.write(now, mono_us, &mut gateway) || unread || unbridged {
            deadline_us = 0;
        }
        deadline_us = deadline_us.min(sockets.due_us());
        if is_drained && !sockets.has_output() {
            return Ok(());
        }
    }
}

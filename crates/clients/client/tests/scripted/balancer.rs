//! Several gateways behind one address.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::{Action, Refusal};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use crate::feeds::FOR_EVER;
use crate::gateway::{HEIGHT, Venue};
use crate::{DONE, RAN};

/// A venue with one address, and the number of the gateway that gets its new connections.
async fn balanced() -> (Venue, Arc<AtomicUsize>) {
    let (mut venue, chosen) = (Venue::new(0).await, Arc::<AtomicUsize>::default());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (gateways, choice) = (venue.options.gateways.clone(), chosen.clone());
    venue.options.gateways.truncate(1);
    venue.options.gateways[0].address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut far = TcpStream::connect(&gateways[choice.load(Relaxed)].address).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    (venue, chosen)
}

#[tokio::test]
async fn a_message_reaches_another_gateway_behind_the_same_address() {
    for trouble in [Verdict::Refused(Refusal::Unavailable), Verdict::InDoubt] {
        let (mut venue, chosen) = balanced().await;
        let (sender, first) = venue.login().await;
        chosen.store(1, Relaxed);
        let (pending, mut peers) = (sender.submit(Action::AddAccount).await, vec![first]);
        let script = async {
            loop {
                if let (peer, Request::Submit { id, .. }) = venue.request_at_any(&mut peers).await {
                    let verdict = if peer.gateway == 0 { trouble.clone() } else { RAN };
                    peer.reply(Reply::Copy { id, arrived: HEIGHT, verdict });
                }
            }
        };
        assert_eq!(tokio::select! { fate = pending => fate, () = script => unreachable!() }, Ok(DONE));
    }
}

#[tokio::test]
async fn a_gateway_with_no_new_block_is_kept_until_the_address_leads_to_another() {
    let (mut venue, chosen) = balanced().await;
    venue.options.silence = Duration::from_secs(1);
    let (sender, mut first) = venue.login().await;
    let pending = sender.submit(Action::AddAccount).await;
    let (id, _) = first.copy().await;
    let script = async {
        let _same = [venue.accept().await, venue.accept().await];
        first.reply(Reply::Copy { id, arrived: HEIGHT, verdict: RAN });
        assert_eq!(pending.await, Ok(DONE));
        chosen.store(1, Relaxed);
        let mut others = Vec::new();
        tokio::select! {
            () = first.left() => {}
            () = async { loop { others.push(venue.accept().await) } } => {}
        }
    };
    timeout(FOR_EVER, script).await.unwrap();
}

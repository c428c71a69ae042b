//! Checks a request's signature against its link, without letting bad ones take the time of good ones.
//!
//! A request with no valid token never gets here. A connection whose last signature was good waits only for its
//! holder's other good ones. The others queue, first by holder and network address and then by holder, and a failure keeps its turn for a
//! while. So bad signatures use a few percent of a core for each holder, and only requests wait behind them that
//! are of the same holder, and the first on their connection.

use std::future::ready;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures_util::future::Either;
use tidewater_types::HolderId;
use tokio::time::sleep;

use crate::Address;
use crate::failure::{Failure, Result, phrase};
use crate::links::Link;
use crate::signature::{Signature, Word, action_digest};
use crate::turns::Turns;

/// How long a failure holds up its holder's queue, for each KiB that had to be read and hashed.
const PAUSE_PER_KIB: Duration = Duration::from_millis(2);
/// How much longer it holds up that holder's requests from the same address.
const ADDRESS_PAUSE: Duration = Duration::from_millis(10);

/// The threads that one holder's good signatures may keep busy.
const THREADS_PER_HOLDER: usize = 2;

#[derive(Default)]
pub struct Gates {
    proven: Turns<HolderId, THREADS_PER_HOLDER>,
    by_address: Turns<(HolderId, IpAddr)>,
    by_holder: Turns<HolderId>,
    searches: Turns<(HolderId, IpAddr)>,
}

impl Gates {
    /// Runs the search for what an unknown signer's request once did. These go one by one, to leave the link its queries.
    pub async fn search<T>(&self, party: (HolderId, IpAddr), search: impl Future<Output = T>) -> T {
        self.searches.run(party, search).await
    }

    /// Runs `check` on a request of so many bytes. It gives `None` if it had no signature to check.
    /// `is_proven` belongs to the connection.
    pub async fn pass<T>(
        &self,
        (holder, from): (HolderId, IpAddr),
        is_proven: &AtomicBool,
        bytes: usize,
        check: impl Future<Output = Result<Option<T>>>,
    ) -> Result<Option<T>> {
        let check = match is_proven.load(Ordering::Relaxed) {
            true => match self.proven.run(holder, after_others(check)).await {
                Ok(checked) => return Ok(checked),
                // It pays like any other, or else a flood would only have to send a good one in between.
                failed => Either::Left(ready(failed)),
            },
            false => Either::Right(check),
        };
        let in_turn = pause_on_failure(check, PAUSE_PER_KIB * bytes.div_ceil(1024) as u32);
        let queued = pause_on_failure(self.by_holder.run(holder, in_turn), ADDRESS_PAUSE);
        let checked = Box::pin(self.by_address.run((holder, from), queued)).await;
        is_proven.store(matches!(checked, Ok(Some(_))), Ordering::Relaxed);
        checked
    }
}

/// Lets the tasks that are ready go first. The holder's other requests then queue for its turn, and not for the threads.
async fn after_others<T>(check: impl Future<Output = T>) -> T {
    tokio::task::yield_now().await;
    check.await
}

async fn pause_on_failure<T>(check: impl Future<Output = Result<T>>, pause: Duration) -> Result<T> {
    let checked = check.await;
    if checked.is_err() {
        sleep(pause).await;
    }
    checked
}

/// The wallet or agent of `link` that signed the trading action with this hash, and whether it signed as for mainnet.
pub async fn trader(link: &Arc<Link>, signature: &Signature, hash: &Word) -> Result<(Address, bool)> {
    let usual = link.signs_as_mainnet.load(Ordering::Relaxed);
    let first = signature.signer(action_digest(hash, usual));
    if let Some(signer) = first.filter(|&signer| link.knows(signer)) {
        return Ok((signer, usual));
    }
    let signers = [first, signature.signer(action_digest(hash, !usual))];
    let found = match signers[1].is_some_and(|signer| link.knows(signer)) {
        true => Some(1),
        false => link.has_agent(&signers).await?,
    };
    let as_mainnet = usual != (found == Some(1));
    link.signs_as_mainnet.store(as_mainnet, Ordering::Relaxed);
    let signer = found.and_then(|at| signers[at]).ok_or_else(|| unknown_signer(link.token.wallet))?;
    Ok((signer, as_mainnet))
}

pub fn unknown_signer(wallet: Address) -> Failure {
    Failure::declined(format!(
        "{}is unknown: the signer is neither {wallet} nor its agent",
        phrase::UNKNOWN_SIGNER
    ))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicU32;

    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_bad_signatures_is_checked_slowly_and_waits_for_itself() {
        let (gates, checks) = (Arc::new(Gates::default()), Arc::new(AtomicU32::new(0)));
        let (flooder, other) = (IpAddr::from([10, 0, 0, 1]), IpAddr::from([10, 0, 0, 2]));
        for _ in 0..1_000 {
            let (gates, checks) = (gates.clone(), checks.clone());
            tokio::spawn(async move {
                loop {
                    // As if it had just sent a good signature.
                    let is_proven = AtomicBool::new(true);
                    let check = async {
                        checks.fetch_add(1, Ordering::Relaxed);
                        Err::<Option<()>, _>(Failure::declined("bad"))
                    };
                    _ = gates.pass((HolderId(2), flooder), &is_proven, 300, check).await;
                }
            });
        }
        sleep(Duration::from_secs(1)).await;
        assert!((1_000..1_100).contains(&checks.load(Ordering::Relaxed)), "{checks:?}");

        // The clock is simulated, and moves only while every task sleeps.
        let wait = async |holder, from, is_proven| {
            let began = Instant::now();
            gates
                .pass((HolderId(holder), from), &AtomicBool::new(is_proven), 300, async { Ok(Some(())) })
                .await
                .unwrap();
            began.elapsed()
        };
        assert_eq!(wait(3, flooder, false).await, Duration::ZERO);
        assert_eq!(wait(2, flooder, true).await, Duration::ZERO);
        assert!(wait(2, other, false).await <= PAUSE_PER_KIB);
    }

    #[tokio::test]
    async fn a_flood_of_good_signatures_lets_another_holder_pass() {
        let (gates, checked) = (Arc::new(Gates::default()), Arc::new(std::sync::Mutex::new(Vec::new())));
        let requests = std::iter::repeat_n(2, 1_000).chain([3]).map(|holder| {
            let (gates, checked) = (gates.clone(), checked.clone());
            tokio::spawn(async move {
                let check = async {
                    checked.lock().unwrap().push(holder);
                    Ok(Some(()))
                };
                gates.pass((HolderId(holder), [10, 0, 0, 1].into()), &AtomicBool::new(true), 300, check).await
            })
        });
        futures_util::future::join_all(requests.collect::<Vec<_>>()).await;
        let ahead = checked.lock().unwrap().iter().position(|&holder| holder == 3).unwrap();
        assert!(ahead < 100, "{ahead}");
    }
}

//! Finds out whether the venue keeps a dead-man switch for each client, as it does from rules 6 on.
//!
//! No reply says which rules are in force, so the client sends such a message that does nothing. A gateway of release
//! 0.5.0 answers by closing the connection. Hence it goes over a connection of its own.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidewater_types::Entry;
use tidewater_types::client::Verdict;
use tidewater_types::orders::ClientSwitch;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::watch::Copy;
use crate::{Sender, session};

const ASK_EVERY: Duration = Duration::from_secs(5);

/// What the senders of a client share.
#[derive(Default)]
pub struct Finalized {
    is_known: AtomicBool,
    asked: Mutex<Option<Instant>>,
}

impl Sender {
    pub(crate) fn is_finalized(&self) -> bool {
        self.client().shared.finalized.is_known.load(Relaxed)
    }

    /// Does nothing if the client has asked of late.
    pub(crate) async fn ask_if_finalized(&self) {
        let Finalized { is_known, asked } = &self.client().shared.finalized;
        let mut asked = asked.lock().await;
        if !self.is_finalized() && asked.is_none_or(|it| it.elapsed() >= ASK_EVERY) {
            let verdict = timeout(self.client().link.options.silence, Box::pin(self.probe())).await;
            is_known.store(matches!(verdict, Ok(Some(Verdict::Outcome { .. }))), Relaxed);
            *asked = Some(Instant::now());
        }
    }

    pub(crate) async fn await_finalize(&self) {
        while !self.is_finalized() {
            sleep(ASK_EVERY).await;
            self.ask_if_finalized().await;
        }
    }

    /// Disarms this client's switch, which has never been armed.
    async fn probe(&self) -> Option<Verdict> {
        let (client, link) = (self.client(), &self.client().link);
        let secret = link.keys.borrow().by_sender.get(&self.id())?.clone();
        let (connection, reader, writer) =
            session::greet(link, &link.connection(None).await.endpoint).await.ok()?;
        let asking = async {
            connection.login(&secret).await?.ok()?;
            let action = ClientSwitch { client: client.shared.number, at: None }.into();
            let entry = Entry { sender: self.id(), key: client.fresh_key(), action };
            Some(Copy::send(connection.clone(), entry)?.verdict().await)
        };
        tokio::select! {
            verdict = asking => verdict,
            _ = connection.read(reader) => None,
            _ = connection.write(writer) => None,
        }
    }
}

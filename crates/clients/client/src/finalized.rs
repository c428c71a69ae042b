//! Finds out whether the venue keeps a dead-man switch for each client, as it does from rules 6 on.
//!
//! No reply says which rules are in force, so the client sends such a message that does nothing. A gateway of release
//! 0.5.0 answers by closing the connection. Hence it goes over a connection of its own.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tidewater_types::client::Verdict;
use tidewater_types::orders::{AWAITS_FINALIZE, ClientSwitch};
use tidewater_types::{Entry, Refusal};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::Connection;
use crate::fate::may_pass;
use crate::watch::Copy;
use crate::{Error, Sender, session};

pub const ASK_EVERY: Duration = Duration::from_secs(5);
/// Why a gateway of an earlier release closes the connection. Any other end of it is no answer.
const UNKNOWN_ACTION: &str = "a frame is not a request";

/// What the senders of a client share.
#[derive(Default)]
pub struct Finalized {
    is_known: AtomicBool,
    /// When the last question was put, and its answer.
    asked: Mutex<Option<(Instant, Result<bool, Refusal>)>>,
}

impl Sender {
    pub(crate) fn is_finalized(&self) -> bool {
        self.client().shared.finalized.is_known.load(Relaxed)
    }

    /// A refusal that [may pass](may_pass) means that the venue did not say. A question that was put within `max_age` is not put again.
    pub(crate) async fn ask_if_finalized(&self, max_age: Duration) -> Result<bool, Refusal> {
        let (Finalized { is_known, asked }, called) = (&self.client().shared.finalized, Instant::now());
        let mut asked = asked.lock().await;
        if let Some((put, answer)) = &*asked
            && (self.is_finalized() || *put + max_age > called)
        {
            return answer.clone();
        }
        let put = Instant::now();
        let answer = timeout(self.client().link.options.patience, Box::pin(self.probe())).await;
        let answer = answer.ok().flatten().unwrap_or(Err(Refusal::Unavailable));
        is_known.store(answer == Ok(true), Relaxed);
        // A lasting refusal is this sender's alone.
        if answer.as_ref().err().is_none_or(may_pass) {
            *asked = Some((put, answer.clone()));
        }
        answer
    }

    pub(crate) async fn await_finalize(&self) {
        while !self.is_finalized() {
            sleep(ASK_EVERY).await;
            _ = self.ask_if_finalized(ASK_EVERY).await;
        }
    }

    /// Disarms this client's switch, which has never been armed.
    async fn probe(&self) -> Option<Result<bool, Refusal>> {
        let client = self.client();
        let ask = |connection| async move {
            let action = ClientSwitch { client: client.shared.number, at: None }.into();
            let entry = Entry { sender: self.id(), key: client.fresh_key(), action };
            match Copy::send(connection, entry)?.verdict().await {
                Verdict::Outcome { .. } => Some(Ok(true)),
                Verdict::Refused(Refusal::Invalid(why)) if why == AWAITS_FINALIZE => Some(Ok(false)),
                Verdict::Refused(refusal) => Some(Err(refusal)),
                _ => None,
            }
        };
        self.ask_apart(ask).await
    }

    /// Asks whether the venue knows some request, over a new connection. A gateway that cannot read it has said no.
    /// It takes several round trips, so only a gateway's silence ends it early.
    pub(crate) async fn ask_apart<F: Future<Output = Option<Result<bool, Refusal>>>>(
        &self,
        ask: impl FnOnce(Arc<Connection>) -> F,
    ) -> Option<Result<bool, Refusal>> {
        let link = &self.client().link;
        let secret = link.keys.borrow().by_sender.get(&self.id())?.clone();
        let (connection, reader, writer) =
            session::greet(link, &link.connection(None).await.endpoint).await.ok()?;
        let asking = async {
            match connection.login(&secret).await? {
                Ok(_) => ask(connection.clone()).await,
                Err(reason) => Some(Err(Refusal::Invalid(Error::Login(reason).to_string()))),
            }
        };
        tokio::select! {
            answer = session::while_alive(link, &connection, asking) => answer.ok()?,
            Err(end) = connection.read(reader) => end.to_string().contains(UNKNOWN_ACTION).then_some(Ok(false)),
            _ = connection.write(writer) => None,
        }
    }
}

//! A connection to the binary port, with no SDK to retry or to honour throttles.

use ed25519_dalek::Signer;
use tidewater_client::SigningKey;
use tidewater_config::keys;
use tidewater_types::client::{PROTOCOL_VERSION, Reply, Request, Verdict, append_frame, login_message};
use tidewater_types::{Entry, SenderId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

use crate::support::{Venue, certificate_hash, dial};

pub struct Binary(pub TlsStream<TcpStream>);

impl Binary {
    /// Also returns the challenge.
    pub async fn connect(venue: &Venue) -> (Self, [u8; 32]) {
        let mut binary = Self(dial(venue, &venue.cluster.file().gateways[0].clients).await);
        let Reply::Hello { challenge, .. } = binary.receive().await else { panic!("no hello") };
        (binary, challenge)
    }

    pub async fn login(venue: &Venue, key: &SigningKey) -> (Self, SenderId) {
        let (mut binary, challenge) = Self::connect(venue).await;
        let signature = key.sign(&login_message(&challenge, certificate_hash(venue))).to_bytes();
        let login = Request::Login { version: PROTOCOL_VERSION, public_key: keys::public(key), signature };
        let Reply::LoggedIn { identity, .. } = binary.call(login).await else { panic!("the login failed") };
        (binary, identity.sender)
    }

    pub async fn receive(&mut self) -> Reply {
        let mut frame = vec![0; self.0.read_u32_le().await.unwrap() as usize];
        self.0.read_exact(&mut frame).await.unwrap();
        borsh::from_slice(&frame).unwrap()
    }

    pub async fn call_with_bytes(&mut self, bytes: &[u8]) -> Reply {
        self.write(bytes).await;
        self.receive().await
    }

    pub async fn call(&mut self, request: Request) -> Reply {
        let mut frame = Vec::new();
        append_frame(&mut frame, &request);
        self.call_with_bytes(&frame).await
    }

    /// Sends the entries in one write, and returns their final verdicts in the same order.
    pub async fn submit(&mut self, entries: impl IntoIterator<Item = Entry>) -> Vec<Verdict> {
        let (mut frames, mut verdicts) = (Vec::new(), Vec::new());
        for (entry, id) in entries.into_iter().zip(0..) {
            append_frame(&mut frames, &Request::Submit { id, entry });
            verdicts.push(Verdict::Ack);
        }
        self.write(&frames).await;
        while verdicts.contains(&Verdict::Ack) {
            let Reply::Copy { id, verdict, .. } = self.receive().await else { panic!("not a verdict") };
            verdicts[id as usize] = verdict;
        }
        verdicts
    }

    async fn write(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).await.unwrap();
        self.0.flush().await.unwrap();
    }
}

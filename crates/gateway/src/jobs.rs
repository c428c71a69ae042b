//! Work too slow for the thread that trades. A job is a pure function, so it can run anywhere.

use ed25519_dalek::{Signature, VerifyingKey};
use tidewater_types::block::Block;
use tidewater_types::client::login_message;
use tidewater_types::{Height, PublicKey};

use crate::ConnectionId;
use crate::feeds::Index;

pub struct Job(pub(crate) Work);

/// What a [`Job`] found.
pub struct Done(pub(crate) Finding);

pub(crate) enum Work {
    Verify(Vec<Claim>),
    Index(Block),
}

pub(crate) enum Finding {
    /// Each claim, and whether its signature holds.
    Verified(Vec<(Claim, bool)>),
    Indexed(Height, Index),
}

/// A login whose signature has not been checked yet.
pub(crate) struct Claim {
    pub connection: ConnectionId,
    pub challenge: [u8; 32],
    pub public_key: PublicKey,
    pub signature: [u8; 64],
}

impl Claim {
    fn holds(&self) -> bool {
        let (message, signature) = (login_message(&self.challenge), Signature::from_bytes(&self.signature));
        VerifyingKey::from_bytes(&self.public_key.0)
            .and_then(|key| key.verify_strict(&message, &signature))
            .is_ok()
    }
}

impl Job {
    pub fn run(self) -> Done {
        Done(match self.0 {
            Work::Verify(claims) => {
                let judge = |claim: Claim| {
                    let holds = claim.holds();
                    (claim, holds)
                };
                Finding::Verified(claims.into_iter().map(judge).collect())
            }
            Work::Index(block) => Finding::Indexed(block.header.height, Index::of(&block.body)),
        })
    }
}

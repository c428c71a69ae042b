//! Work too slow for the thread that trades. A job is a pure function, so it can run anywhere.

use ed25519_dalek::{Signature, VerifyingKey, verify_batch};
use tidewater_feeds::{Body, Index};
use tidewater_types::{Entry, Height, HolderId, Micros, PublicKey};

use crate::ConnectionId;

pub struct Job(pub(crate) Work);

/// What a [`Job`] found.
pub struct Done(pub(crate) Finding);

pub(crate) enum Work {
    Verify(Vec<Claim>),
    Index(Body),
}

pub(crate) enum Finding {
    /// Each claim, and whether its signature holds.
    Verified(Vec<(Claim, bool)>),
    Indexed(Box<Index>),
}

/// A signature that has not been checked yet.
pub(crate) struct Claim {
    pub connection: ConnectionId,
    pub purpose: Purpose,
    pub public_key: PublicKey,
    /// It must sign one of these. The first is the likeliest.
    pub messages: Vec<Vec<u8>>,
    pub signature: [u8; 64],
}

pub(crate) enum Purpose {
    Login,
    /// The copy `id` registers the key.
    Mint {
        id: u32,
        entry: Box<Entry>,
        holder: HolderId,
        since_us: Micros,
        arrived: Height,
    },
}

/// Checks the claims together, which is nearly twice as fast, and one by one only if that fails.
fn verify(claims: Vec<Claim>) -> Vec<(Claim, bool)> {
    let verdicts: Vec<bool> = match all_hold(&claims, 0) {
        true => vec![true; claims.len()],
        false => {
            claims.chunks(1).map(|one| (0..one[0].messages.len()).any(|nth| all_hold(one, nth))).collect()
        }
    };
    claims.into_iter().zip(verdicts).collect()
}

/// Whether each signs its `nth` message.
fn all_hold(claims: &[Claim], nth: usize) -> bool {
    // Anyone can sign for a weak key.
    let key = |claim: &Claim| VerifyingKey::from_bytes(&claim.public_key.0).ok().filter(|key| !key.is_weak());
    let Some(keys) = claims.iter().map(key).collect::<Option<Vec<_>>>() else { return false };
    let messages: Vec<_> = claims.iter().map(|claim| claim.messages[nth].as_slice()).collect();
    let signatures: Vec<_> = claims.iter().map(|claim| Signature::from_bytes(&claim.signature)).collect();
    verify_batch(&messages, &signatures, &keys).is_ok()
}

impl Job {
    pub fn run(self) -> Done {
        Done(match self.0 {
            Work::Verify(claims) => Finding::Verified(verify(claims)),
            Work::Index(body) => Finding::Indexed(body.index().into()),
        })
    }
}

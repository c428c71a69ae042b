//! Logging in over HTTP. Challenges and tokens carry their own expiry under a keyed hash, so the server
//! remembers none of them, and strangers can't make it hold anything. The hash's key lives and dies
//! with the process.

use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_dalek::{Signature, VerifyingKey};
use tidewater_types::client::login_message;
use tidewater_types::{PublicKey, codec};

use crate::Certificates;
use crate::limits::{CHALLENGE_LIFETIME, TOKEN_LIFETIME};

const SEAL_BYTES: usize = 16;

pub struct Authenticator {
    secret: [u8; 32],
    started: Instant,
    certificates: Certificates,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Claim {
    /// Its size makes a sealed challenge 32 bytes, as in the binary protocol.
    Challenge([u8; 7]),
    Token(PublicKey),
}

impl Authenticator {
    pub fn new(certificates: Certificates) -> Self {
        Self { secret: rand::random(), started: Instant::now(), certificates }
    }

    pub fn challenge(&self) -> [u8; 32] {
        let sealed = self.seal(&Claim::Challenge(rand::random()), CHALLENGE_LIFETIME);
        sealed.try_into().expect("an expiry of 8 bytes, a claim of 8 and a seal of 16")
    }

    /// A token for whoever signed a live challenge of this process.
    pub fn token(
        &self,
        public_key: PublicKey,
        challenge: &[u8; 32],
        signature: &[u8; 64],
    ) -> Result<String, &'static str> {
        let Some(Claim::Challenge(_)) = self.open(challenge) else {
            return Err("the challenge has expired, or is from another gateway");
        };
        let (key, signature) = (VerifyingKey::from_bytes(&public_key.0), Signature::from_bytes(signature));
        let is_signed = |shown| {
            key.as_ref()
                .is_ok_and(|key| key.verify_strict(&login_message(challenge, shown), &signature).is_ok())
        };
        if !(self.certificates)().into_iter().any(is_signed) {
            return Err("the signature does not match the challenge and this gateway's certificate");
        }
        Ok(hex::encode(self.seal(&Claim::Token(public_key), TOKEN_LIFETIME)))
    }

    pub fn bearer(&self, token: &str) -> Option<PublicKey> {
        match self.open(&hex::decode(token).ok()?)? {
            Claim::Token(public_key) => Some(public_key),
            Claim::Challenge(_) => None,
        }
    }

    fn seal(&self, claim: &Claim, lifetime: Duration) -> Vec<u8> {
        let expiry_ms = (self.started.elapsed() + lifetime).as_millis() as u64;
        let mut sealed = codec::encode(&(expiry_ms, claim));
        let seal = blake3::keyed_hash(&self.secret, &sealed);
        sealed.extend_from_slice(&seal.as_bytes()[..SEAL_BYTES]);
        sealed
    }

    fn open(&self, sealed: &[u8]) -> Option<Claim> {
        let (content, seal) = sealed.split_last_chunk::<SEAL_BYTES>()?;
        // Put in a `Hash`, whose comparison takes constant time.
        let expected = blake3::keyed_hash(&self.secret, content);
        let mut given = *expected.as_bytes();
        given[..SEAL_BYTES].copy_from_slice(seal);
        if expected != given {
            return None;
        }
        let (expiry_ms, claim): (u64, Claim) = borsh::from_slice(content).ok()?;
        (self.started.elapsed() < Duration::from_millis(expiry_ms)).then_some(claim)
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::{Signer, SigningKey};

    use super::*;

    #[test]
    fn tokens_and_challenges_expire() {
        let (mut authenticator, key) =
            (Authenticator::new(Box::new(|| vec![Default::default()])), SigningKey::from_bytes(&[7; 32]));
        let (public_key, challenge) = (PublicKey(key.verifying_key().to_bytes()), authenticator.challenge());
        let signature = key.sign(&login_message(&challenge, Default::default())).to_bytes();
        let token = authenticator.token(public_key, &challenge, &signature).unwrap();

        authenticator.started -= CHALLENGE_LIFETIME;
        assert!(authenticator.token(public_key, &challenge, &signature).is_err());
        assert_eq!(authenticator.bearer(&token), Some(public_key));
        authenticator.started -= TOKEN_LIFETIME;
        assert_eq!(authenticator.bearer(&token), None);
    }
}

//! Senders' Ed25519 keys. A key file holds the 32-byte seed as 64 hex digits.

use std::path::Path;

use ed25519_dalek::Signer;
pub use ed25519_dalek::SigningKey;
use hex::FromHex;
use tidewater_types::client::mint_message;
use tidewater_types::{Action, PublicKey, SenderId};

use crate::{Error, durable, read_text};

pub fn generate() -> SigningKey {
    SigningKey::from_bytes(&rand::random())
}

pub fn public(key: &SigningKey) -> PublicKey {
    PublicKey(key.verifying_key().to_bytes())
}

/// The action by which `minter` registers `agent`.
pub fn mint(agent: &SigningKey, minter: SenderId) -> Action {
    let proof = Box::new(agent.sign(&mint_message(minter)).to_bytes());
    Action::MintAgent { public_key: public(agent), proof }
}

pub fn parse_public(text: &str) -> Result<PublicKey, String> {
    let bytes = <[u8; 32]>::from_hex(text).map_err(|_| "a public key is 64 hex digits")?;
    ed25519_dalek::VerifyingKey::from_bytes(&bytes).map_err(|_| "not an Ed25519 public key")?;
    Ok(PublicKey(bytes))
}

pub fn read(path: &Path) -> Result<SigningKey, Error> {
    let text = read_text(path).map_err(Error::at(path))?;
    let seed = <[u8; 32]>::from_hex(text.trim_start_matches('\u{feff}').trim());
    let seed = seed.map_err(|_| Error::at(path)("a key file holds 64 hex digits"))?;
    Ok(SigningKey::from_bytes(&seed))
}

/// Makes a file that only its owner can read. It never overwrites one.
pub fn write(path: &Path, key: &SigningKey) -> Result<(), Error> {
    durable::create_secret(path, &format!("{}\n", hex::encode(key.to_bytes())))
}

/// Reads the key at `path`, after making one if there is none.
pub fn read_or_generate(path: &Path) -> Result<SigningKey, Error> {
    if !path.exists() {
        write(path, &generate())?;
    }
    read(path)
}

//! Who signed a request: secp256k1 over EIP-712 typed data, in the two forms that Hyperliquid's clients use.

use std::fmt;
use std::str::FromStr;
use std::sync::LazyLock;

use secp256k1::ecdsa::{RecoverableSignature, RecoveryId};
use secp256k1::{Message, PublicKey, SecretKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use sha3::{Digest as _, Keccak256};
use tidewater_types::UnixMillis;

/// A Keccak hash, or any other value as EIP-712 encodes it.
pub type Word = [u8; 32];

/// An Ethereum address.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Address(pub [u8; 20]);

impl Address {
    fn of(key: PublicKey) -> Self {
        Self(*keccak(&[&key.serialize_uncompressed()[1..]]).last_chunk().expect("a hash has 32 bytes"))
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "0x{}", hex::encode(self.0))
    }
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = hex::FromHex::from_hex(text.strip_prefix("0x").unwrap_or(text));
        bytes.map(Self).map_err(|_| "an address is 0x and 40 hex digits")
    }
}

impl Serialize for Address {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Address {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

/// A number of up to 256 bits in hex, with or without its leading zeros.
#[derive(Clone, Copy)]
pub struct HexNumber(pub Word);

impl<'de> Deserialize<'de> for HexNumber {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let word = hex::FromHex::from_hex(format!("{:0>64}", text.strip_prefix("0x").unwrap_or(&text)));
        word.map(Self).map_err(|_| de::Error::custom("expected 0x and up to 64 hex digits"))
    }
}

#[derive(Deserialize)]
pub struct Signature {
    r: HexNumber,
    s: HexNumber,
    v: u8,
}

impl Signature {
    /// Nearly any signature gives some address for any digest. It means something only if that address is expected.
    pub fn signer(&self, digest: Word) -> Option<Address> {
        let id = RecoveryId::try_from(i32::from(self.v) - 27).ok()?;
        let signature = RecoverableSignature::from_compact([self.r.0, self.s.0].as_flattened(), id).ok()?;
        signature.recover(Message::from_digest(digest)).ok().map(Address::of)
    }
}

pub fn keccak(parts: &[&[u8]]) -> Word {
    parts.iter().fold(Keccak256::new(), |hasher, part| hasher.chain_update(part)).finalize().into()
}

fn text(text: &str) -> Word {
    keccak(&[text.as_bytes()])
}

fn padded(bytes: &[u8]) -> Word {
    let mut word = [0; 32];
    word[32 - bytes.len()..].copy_from_slice(bytes);
    word
}

fn domain(name: &str, chain: Word) -> Word {
    let kind = text("EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)");
    keccak(&[&kind, &text(name), &text("1"), &chain, &[0; 32]])
}

fn typed_digest(domain: &Word, fields: &[&[u8]]) -> Word {
    keccak(&[b"\x19\x01", domain, &keccak(fields)])
}

/// The hash of a trading action: of its MessagePack form, with the keys in the order that `json` has them.
pub fn action_hash(json: &str, nonce: u64, expires_after: Option<UnixMillis>) -> serde_json::Result<Word> {
    let mut bytes = Vec::with_capacity(json.len());
    rmpv::encode::write_value(&mut bytes, &serde_json::from_str(json)?).expect("a vector takes any write");
    bytes.extend(nonce.to_be_bytes());
    // No vault.
    bytes.push(0);
    if let Some(time) = expires_after {
        bytes.push(0);
        bytes.extend(time.to_be_bytes());
    }
    Ok(keccak(&[&bytes]))
}

/// What is signed for a trading action. ccxt signs as for Hyperliquid's mainnet, and the SDK as for its testnet.
pub fn action_digest(action_hash: &Word, as_mainnet: bool) -> Word {
    static CONSTANTS: LazyLock<[Word; 4]> = LazyLock::new(|| {
        let domain = domain("Exchange", padded(&1337u16.to_be_bytes()));
        [domain, text("Agent(string source,bytes32 connectionId)"), text("a"), text("b")]
    });
    let [domain, kind, mainnet, testnet] = &*CONSTANTS;
    typed_digest(domain, &[kind, if as_mainnet { mainnet } else { testnet }, action_hash])
}

/// What a wallet signs to approve an agent.
pub fn approval_digest(chain_id: Word, network: &str, agent: Address, name: &str, nonce: u64) -> Word {
    let kind = text(
        "HyperliquidTransaction:ApproveAgent(string hyperliquidChain,address agentAddress,string agentName,uint64 nonce)",
    );
    let fields = [kind, text(network), padded(&agent.0), text(name), padded(&nonce.to_be_bytes())];
    typed_digest(&domain("HyperliquidSignTransaction", chain_id), &[fields.as_flattened()])
}

/// A secp256k1 key pair.
pub struct Wallet(SecretKey);

impl Wallet {
    pub fn generate() -> Self {
        Self(SecretKey::from_secret_bytes(rand::random()).expect("all but 2^-127 of numbers are keys"))
    }

    pub fn address(&self) -> Address {
        Address::of(PublicKey::from_secret_key(&self.0))
    }

    /// As clients take it.
    pub fn private_key(&self) -> String {
        format!("0x{}", hex::encode(self.0.to_secret_bytes()))
    }

    /// The body of a request to `/exchange` for this trading action.
    pub fn sign(&self, action: &str, nonce: u64) -> serde_json::Result<String> {
        let digest = Message::from_digest(action_digest(&action_hash(action, nonce, None)?, false));
        let (id, bytes) = RecoverableSignature::sign_ecdsa_recoverable(digest, &self.0).serialize_compact();
        let (r, s, v) = (hex::encode(&bytes[..32]), hex::encode(&bytes[32..]), 27 + id.to_u8());
        Ok(format!(
            r#"{{"action":{action},"nonce":{nonce},"signature":{{"r":"0x{r}","s":"0x{s}","v":{v}}}}}"#
        ))
    }
}

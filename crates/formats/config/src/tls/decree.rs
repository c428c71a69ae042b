//! Orders to nodes that only the holder of the authority's key may give. Whoever may ask a node how it is can deliver one.

use std::fs;

use rcgen::{KeyPair, SigningKey};
use rustls::pki_types::CertificateDer;

use super::provider;
use crate::{Error, Folder};

/// No certificate begins so.
fn signed_bytes(text: &str) -> Vec<u8> {
    format!("Tidewater decree: {text}").into_bytes()
}

/// Returns the signature in hex.
pub fn sign_decree(folder: &Folder, text: &str) -> Result<String, Error> {
    let path = &folder.ca_key();
    let key =
        KeyPair::from_pem(&fs::read_to_string(path).map_err(Error::at(path))?).map_err(Error::at(path))?;
    key.sign(&signed_bytes(text)).map(hex::encode).map_err(Error::at(path))
}

pub(super) fn is_signed(authorities: &[CertificateDer<'_>], text: &str, signature: &str) -> bool {
    let (Ok(signature), bytes) = (hex::decode(signature), signed_bytes(text)) else { return false };
    let algorithms = provider().signature_verification_algorithms.all;
    let mut authorities = authorities.iter().filter_map(|it| webpki::EndEntityCert::try_from(it).ok());
    authorities.any(|it| algorithms.iter().any(|&by| it.verify_signature(by, &bytes, &signature).is_ok()))
}

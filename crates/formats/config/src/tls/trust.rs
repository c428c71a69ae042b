//! How far a folder has come in replacing the venue's authority, as numbers that fit a metric.

use std::path::Path;

use rustls::pki_types::{CertificateDer, UnixTime};
use tidewater_types::Digest;

use super::authority::{own_certificate, public_key};
use super::{Clock, certificates, verifier};
use crate::{Error, Folder};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trust {
    /// A digest of the authorities in `ca.pem`.
    pub authorities: u32,
    /// A digest of the one that issues certificates, if that is known.
    pub issuer: Option<u32>,
}

impl Trust {
    /// That of a node whose file `ca` has these authorities.
    pub(super) fn of(ca: &Path, trusted: &[CertificateDer<'_>], own: &CertificateDer<'_>) -> Self {
        let has_issued = |authority: &&CertificateDer<'_>| {
            let (alone, now) = (verifier(ca, vec![(*authority).clone()]), Clock::reading(UnixTime::now()));
            alone.is_ok_and(|it| it.verify_client_cert(own, &[], now).is_ok())
        };
        Self { authorities: digest(trusted), issuer: trusted.iter().find(has_issued).map(|it| digest([it])) }
    }

    /// Whether the issuer is the only authority, as it is unless one is being replaced.
    pub fn has_one_authority(self) -> bool {
        self.issuer == Some(self.authorities)
    }

    /// What every node should have. Only a folder with the authority's key knows the issuer.
    pub fn of_venue(folder: &Folder) -> Result<Self, Error> {
        let issuer = own_certificate(&folder.ca_key()).ok().map(|it| digest([&it]));
        Ok(Self { authorities: digest(&certificates(&folder.ca_certificate())?), issuer })
    }
}

/// An authority's certificate is signed afresh each time that it is written, so only the keys count.
fn digest<'a, 'b: 'a>(authorities: impl IntoIterator<Item = &'a CertificateDer<'b>>) -> u32 {
    let mut keys = Vec::from_iter(authorities.into_iter().filter_map(public_key));
    keys.sort();
    u32::from_le_bytes(*Digest::of(&keys.concat()).0.first_chunk().expect("32 bytes"))
}

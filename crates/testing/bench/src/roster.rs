//! The keys and numbers that set-up gave a workload's senders, accounts and markets.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_client::SigningKey;
use tidewater_types::venue::Identity;
use tidewater_types::{AccountId, Digest, MarketId, codec};
use tidewater_workload::Workload;

use crate::Site;

const VERSION: u32 = 1;

/// A registered key pair. Its secret key follows from the roster's secret and its number.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Signer {
    pub number: u32,
    pub identity: Identity,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Secret(pub [u8; 32]);

impl Secret {
    pub fn key(&self, number: u32) -> SigningKey {
        SigningKey::from_bytes(blake3::keyed_hash(&self.0, &number.to_le_bytes()).as_bytes())
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Roster {
    pub(crate) secret: Secret,
    /// Owns the idle accounts, takes the other side of starting positions, and follows headers.
    pub(crate) house: Signer,
    /// The venue's number for each of the workload's markets.
    pub(crate) markets: Vec<MarketId>,
    /// For each sender of the workload: its own key, and then those that it minted.
    pub(crate) senders: Vec<Vec<Signer>>,
    /// Each account of the workload's groups, with its owner.
    pub(crate) accounts: Vec<(AccountId, Signer)>,
}

impl Roster {
    pub fn path(site: &Site) -> PathBuf {
        site.file.folder.path().join("bench.roster")
    }

    /// Only its owner can read the file, since it holds every sender's key.
    pub(crate) fn save(&self, site: &Site, workload: &Workload) -> Result<()> {
        let path = Self::path(site);
        let bytes = codec::encode(&(VERSION, purpose(site, workload), self));
        let file = OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&path);
        file.and_then(|mut file| file.write_all(&bytes)).with_context(|| path.display().to_string())
    }

    pub(crate) fn load(site: &Site, workload: &Workload) -> Result<Self> {
        let path = Self::path(site);
        let read = || {
            let bytes = fs::read(&path).context("the set-up step writes this file")?;
            let mut rest = bytes.as_slice();
            let version = u32::deserialize(&mut rest)?;
            ensure!(version == VERSION, "it has version {version}, and this program reads version {VERSION}");
            let (made_for, roster): (Digest, Self) = borsh::from_slice(rest)?;
            ensure!(made_for == purpose(site, workload), "it is for another workload, seed or venue");
            Ok(roster)
        };
        read().with_context(|| path.display().to_string())
    }
}

/// Machines that differ in this would not be playing one schedule.
fn purpose(site: &Site, workload: &Workload) -> Digest {
    Digest::of(&codec::encode(&(site.file.venue_id(), workload.seed, &workload.text)))
}

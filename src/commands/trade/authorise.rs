//! `tidewater authorise`: lets a browser trade an account, without the owner's key ever entering it.

use std::process::ExitCode;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use ed25519_dalek::{Signature, VerifyingKey};
use serde_json::json;
use tidewater_client::Sender;
use tidewater_types::client::mint_message;
use tidewater_types::orders::Supervisor;
use tidewater_types::{AccountId, Action, Effect, PublicKey, SenderId};

use super::actions::OnAccount;
use super::session::{DEFAULT_TRADER, Venue};
use crate::commands::table::print;

#[derive(clap::Args)]
pub struct Args {
    /// As your own trading screen shows it. Never use one that somebody has sent you
    code: Code,
    #[command(flatten)]
    on: OnAccount,
    #[command(flatten)]
    venue: Venue,
}

/// A browser's two keys. An agent can cancel only its own orders, so the second is a supervisor's.
#[derive(Clone)]
pub struct Code([NewKey; 2]);

#[derive(Clone)]
struct NewKey {
    public_key: PublicKey,
    proof: [u8; 64],
}

impl FromStr for Code {
    type Err = &'static str;

    /// Each public key and then its proof, in hexadecimal.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut bytes = [[0; 96]; 2];
        hex::decode_to_slice(text, bytes.as_flattened_mut())
            .map_err(|_| "a code has 384 hex digits: copy all of it from the trading screen")?;
        Ok(Self(bytes.map(|it| NewKey {
            public_key: PublicKey(std::array::from_fn(|at| it[at])),
            proof: std::array::from_fn(|at| it[32 + at]),
        })))
    }
}

impl Code {
    /// Mints both keys and grants them the account. Returns the trader's number and the supervisor's.
    pub async fn authorise(self, owner: &Sender, account: AccountId) -> Result<[SenderId; 2]> {
        let view = owner.account(account).await.with_context(|| format!("reading account {account}"))?;
        ensure!(view.owner == owner.id(), "only the owner of account {account} can authorise a browser");
        ensure!(
            self.0.iter().all(|key| key.is_for(owner.id())),
            "this code has a wrong digit, or was made for another owner: copy it again, and give the screen the owner's number {}",
            owner.id()
        );
        let [trader, supervisor] = self.0;
        let (trader, supervisor) = (trader.mint(owner).await?, supervisor.mint(owner).await?);
        // It goes first since it is the one that can fail, and a browser must not get half of its rights.
        execute(owner, Supervisor { account, agent: supervisor }.into()).await.context(
            "an account has at most 16 supervisors: revoke those of browsers that you no longer use",
        )?;
        accepted(owner.grant_in_full(account, trader).await?)?;
        Ok([trader, supervisor])
    }
}

impl NewKey {
    fn is_for(&self, owner: SenderId) -> bool {
        VerifyingKey::from_bytes(&self.public_key.0)
            .and_then(|key| key.verify_strict(&mint_message(owner), &Signature::from_bytes(&self.proof)))
            .is_ok()
    }

    async fn mint(self, owner: &Sender) -> Result<SenderId> {
        let mint = Action::MintAgent { public_key: self.public_key, proof: self.proof.into() };
        match execute(owner, mint).await.context("a code works once: have the screen make another")? {
            Effect::Registered { sender } => Ok(sender),
            other => bail!("no key was minted: {other:?}"),
        }
    }
}

async fn execute(owner: &Sender, action: Action) -> Result<Effect> {
    accepted(owner.execute(action).await?)
}

fn accepted(outcome: tidewater_types::Outcome) -> Result<Effect> {
    match outcome.effect {
        Effect::Rejected(rejection) => bail!("rejected: {rejection}"),
        effect => Ok(effect),
    }
}

pub async fn run(Args { code, on, venue }: Args) -> Result<ExitCode> {
    let (session, account) = (venue.login(DEFAULT_TRADER).await?, AccountId(on.account));
    let [trader, supervisor] = code.authorise(&session.sender, account).await?;
    match session.venue.json {
        true => print(json!({ "trader": trader, "supervisor": supervisor }))?,
        false => print(format_args!(
            "That browser can now trade account {account} as sender {trader}, and cancel any order there as sender \
             {supervisor}.\nIt cannot withdraw. `tidewater revoke --retire --account {account}` with each number ends that."
        ))?,
    }
    Ok(ExitCode::SUCCESS)
}

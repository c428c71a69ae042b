//! Named operator keys, and the approval of their payments.

use std::process::ExitCode;

use anyhow::{Context, Result};
use serde_json::json;
use tidewater_json::{self as json, Action, Admin, Decimal, Hex, Role};
use tidewater_types::label::Label;
use tidewater_types::operators::OperatorKeyView;
use tidewater_types::{Fate, Key, Rejection, SenderId};

use crate::commands::table::{print, remark, table};
use crate::commands::trade::history::utc;
use crate::commands::trade::message::Keyed;
use crate::commands::trade::session::Session;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a named operator key, or change its roles and limit. It can read all that the operator can
    SetKey {
        name: Label,
        /// A public key, or the name of a key file [default: the one that it has, or else the file NAME]
        public_key: Option<String>,
        /// Any of halts, markets, customers and money, with commas between
        ///
        /// halts: halt, reduce-only, resume, stop-trading, start-trading, reopen.
        ///
        /// markets: list-market, terms, tiers, delist, capacity, budgets.
        ///
        /// customers: onboard, enrol, open-account, freeze, unfreeze, restrict, disconnect, fees, weight.
        ///
        /// money: deposit, reverse, fund-insurance, pay-fees, approve, drop-proposal, and a new account's deposit.
        #[arg(long, required = true, value_delimiter = ',', value_parser = role)]
        roles: Vec<Role>,
        /// What it may move in any 24 hours with no second key
        #[arg(long, default_value = "0", value_name = "AMOUNT")]
        daily_limit: String,
    },
    /// End a named key for good
    RemoveKey { name: Label },
    /// List the named keys
    Keys,
    /// List the payments that await a second key
    Proposals,
    /// Make a payment that another key has proposed
    Approve {
        /// As `proposals` shows it
        #[arg(value_parser = id)]
        id: Hex,
    },
    /// Turn a proposal down, or take it back
    DropProposal {
        #[arg(value_parser = id)]
        id: Hex,
    },
}

fn role(text: &str) -> serde_json::Result<Role> {
    serde_json::from_value(text.into())
}

fn id(text: &str) -> serde_json::Result<Hex> {
    serde_json::from_value(text.into())
}

pub async fn run(command: Command, session: &Session, key: Option<Key>) -> Result<ExitCode> {
    let action = match command {
        Command::SetKey { name, public_key, roles, daily_limit } => {
            let public_key = match (public_key, find(session, name.as_str()).await?) {
                (None, Some(known)) => Hex(known.key.public_key.0),
                (given, _) => session.venue.dir.public_key(given.as_deref().unwrap_or(name.as_str()))?,
            };
            let (name, daily_limit) = (json::Label(name), Decimal(daily_limit));
            Action::Admin(Admin::SetOperatorKey { name, public_key, roles, daily_limit })
        }
        Command::RemoveKey { name } => {
            let known =
                find(session, name.as_str()).await?.with_context(|| format!("no key is named {name}"))?;
            Action::Admin(Admin::RemoveOperatorKey { sender: known.sender.0 })
        }
        Command::Keys => return list_keys(session).await.map(|()| ExitCode::SUCCESS),
        Command::Proposals => return list_proposals(session).await.map(|()| ExitCode::SUCCESS),
        Command::Approve { id } => {
            // The venue tells an approval from a new payment by its key, which must be older than the proposal's end.
            let before = session.sender.header(None).await?.time.saturating_sub(1);
            let proposal = proposals(session).await?.into_iter().find(|it| it.id == id);
            // An earlier try of this same line may be what ended it.
            if let (None, Some(key)) = (&proposal, key)
                && let Fate::Ran { outcome, .. } = session.sender.fate(key).await?
            {
                session.announce_key(key);
                return Ok(session.report(key, Ok((outcome, Vec::new())), &[]).await);
            }
            let action = proposal.ok_or(Rejection::UnknownProposal)?.action;
            remark(format_args!("approving {}", json!(action)));
            let key = key.map_or_else(|| Keyed::Fresh(Key::new(before, rand::random())), Keyed::Again);
            return session.send_under(action, key, &Default::default()).await;
        }
        Command::DropProposal { id } => Action::Admin(Admin::DropProposal { id }),
    };
    session.send(action, key).await
}

/// The key in use that has this name.
async fn find(session: &Session, name: &str) -> Result<Option<OperatorKeyView>> {
    Ok(session
        .sender
        .operator_keys()
        .await?
        .into_iter()
        .find(|it| it.key.name.as_str() == name && !it.removed))
}

pub fn name_of(keys: &[OperatorKeyView], sender: SenderId) -> String {
    keys.iter().find(|it| it.sender == sender).map_or(sender.to_string(), |it| it.key.name.to_string())
}

async fn list_keys(session: &Session) -> Result<()> {
    let keys = Vec::from_iter(session.sender.operator_keys().await?.iter().map(json::OperatorKey::from));
    if session.venue.json {
        return Ok(print(json!(json::Answer::Admin(json::AdminAnswer::OperatorKeys { keys })))?);
    }
    let row = |it: json::OperatorKey| {
        let roles = Vec::from_iter(it.roles.iter().map(|role| format!("{role:?}").to_lowercase()));
        let roles = if it.removed { "(removed)".to_owned() } else { roles.join(",") };
        let public_key = hex::encode(it.public_key.0);
        [it.name.0.to_string(), it.sender.to_string(), roles, it.daily_limit.0, it.used_today.0, public_key]
    };
    Ok(table(
        ["name", "sender", "roles", "daily limit", "used today", "public key"],
        keys.into_iter().map(row),
    )?)
}

async fn proposals(session: &Session) -> Result<Vec<json::Proposal>> {
    let all = session.sender.proposals().await?;
    session.translate(|catalog| all.iter().map(|it| json::Proposal::describe(it, catalog)).collect()).await
}

async fn list_proposals(session: &Session) -> Result<()> {
    let proposals = proposals(session).await?;
    if session.venue.json {
        return Ok(print(json!(json::Answer::Admin(json::AdminAnswer::Proposals { proposals })))?);
    }
    let keys = session.sender.operator_keys().await?;
    for json::Proposal { id, by, expires_ms, action } in proposals {
        let (id, by) = (hex::encode(id.0), name_of(&keys, SenderId(by)));
        print(format_args!("{id}  by {by}  until {}  {}", utc(expires_ms), json!(action)))?;
    }
    Ok(())
}

//! Choosing the oracles.

use std::process::ExitCode;

use anyhow::bail;
use serde_json::json;
use tidewater_json::{self as json, Action, Admin};
use tidewater_types::Key;
use tidewater_types::admin::{AdminAnswer, AdminQuery};
use tidewater_types::query::Answer;

use crate::commands::table::print;
use crate::commands::trade::session::Session;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Let one more key send prices, of 9 at most. Marks follow the median
    AddOracle {
        /// A public key, or the name of a key file
        public_key: String,
    },
    /// Stop taking an oracle's prices. The last one cannot be removed
    RemoveOracle {
        /// A sender's number, a public key, or the name of a key file
        oracle: String,
    },
    /// List the oracles, and say which are silent or far from the others
    Oracles,
}

pub async fn run(command: Command, session: &Session, key: Option<Key>) -> anyhow::Result<ExitCode> {
    let admin = match command {
        Command::AddOracle { public_key } => {
            Admin::AddOracle { public_key: session.venue.dir.public_key(&public_key)? }
        }
        Command::RemoveOracle { oracle } => {
            Admin::RemoveOracle { oracle: session.sender_number(&oracle).await? }
        }
        Command::Oracles => return list(session).await.map(|()| ExitCode::SUCCESS),
    };
    session.send(Action::Admin(admin), key).await
}

async fn list(session: &Session) -> anyhow::Result<()> {
    let Some(AdminAnswer::Oracles(oracles)) = session.admin(AdminQuery::Oracles).await? else {
        bail!("the venue did not list its oracles");
    };
    if session.venue.json {
        let answer = Answer::Admin(AdminAnswer::Oracles(oracles));
        return Ok(print(json!(json::Answer::describe(&answer, &Default::default())?))?);
    }
    for oracle in oracles {
        let state = match (oracle.counts, oracle.silent_markets, oracle.far_markets) {
            (false, ..) => "has sent no price yet".to_owned(),
            (_, 0, 0) => "ok".to_owned(),
            (_, silent, far) => format!("silent in {silent} markets, far from the median in {far}"),
        };
        print(format_args!("{:<6} {}  {state}", oracle.sender.0, hex::encode(oracle.public_key.0)))?;
    }
    Ok(())
}

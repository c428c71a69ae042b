//! Serves one agent's account to an AI agent, over the Model Context Protocol.
//!
//! The venue enforces the agent's limits. This server adds a few small tools in symbols and decimals, and refuses to
//! trade where the owner has set no loss limit. It stores nothing: the venue's own history says which order ids have run.
//!
//! | file | job |
//! |---|---|
//! | `server` | The protocol, and the list of tools |
//! | `agent` | The key's session, its grant and the markets |
//! | `market`, `account`, `trading` | The tools. Their doc comments are the descriptions that a model reads |
//! | `once` | Runs each order id at most once |
//! | `order` | How an order is named and shown |
//! | `trouble` | Refusals, each with what to do next |

mod account;
mod agent;
mod market;
mod once;
mod order;
mod server;
mod trading;
mod trouble;

use rmcp::ServiceExt;
use rmcp::service::ServerInitializeError;
use tidewater_client::Sender;
use tidewater_types::SenderId;

use crate::agent::Agent;
use crate::server::Server;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    ReadOnly,
    Trading,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "this key is an owner's or the venue's, which no limit binds. Make an agent's key with `tidewater mint-agent`, \
         and give it a grant"
    )]
    NotAnAgent,
    #[error(transparent)]
    Venue(#[from] tidewater_client::Error),
    #[error("the MCP client did not start a session: {0}")]
    Handshake(#[from] Box<ServerInitializeError>),
    #[error(transparent)]
    Stopped(#[from] tokio::task::JoinError),
}

/// Serves on standard input and output, until the input ends.
pub async fn serve(sender: Sender, mode: Mode) -> Result<(), Error> {
    let is_the_venues = sender.id().reads_all() || sender.id() == SenderId::ORACLE;
    if is_the_venues || !sender.accounts().await?.is_empty() {
        return Err(Error::NotAnAgent);
    }
    let server = Server::new(Agent::new(sender), mode);
    server.serve((tokio::io::stdin(), tokio::io::stdout())).await.map_err(Box::new)?.waiting().await?;
    Ok(())
}

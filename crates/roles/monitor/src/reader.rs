//! Logs the page in as the reader, which can change nothing.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_client::{Client, Error, Options, Sender};
use tidewater_config::{ClusterFile, keys};
use tidewater_types::action::Operation;
use tidewater_types::admin::{Admin, AdminQuery};
use tidewater_types::query::QueryError;
use tidewater_types::{Action, SenderId};

const PATIENCE: Duration = Duration::from_secs(2);
const ADVICE: &str = "`tidewater operator replace-key reader` makes a new secrets/reader.key";

/// If the venue has never had a reader and the operator's key is at hand, that key is used once to make one.
pub(crate) async fn log_in(cluster: &ClusterFile) -> Result<Sender> {
    let (folder, path) = (&cluster.folder, cluster.folder.sender_key("reader"));
    let options = Options { patience: PATIENCE, ..Options::from_private_gateways(cluster)? };
    ensure!(!options.gateways.is_empty(), "the venue has no private gateway");
    let key = if folder.operator_key().exists() { keys::read_or_generate(&path) } else { keys::read(&path) }
        .context(ADVICE)?;
    let client = Client::connect(options.clone()).await?;
    match client.login(key.clone()).await {
        Err(Error::Login(_)) if folder.operator_key().exists() => {}
        login => return Ok(login?),
    }
    let operator = Client::connect(options).await?.login(keys::read(&folder.operator_key())?).await?;
    if let Err(Error::Query(QueryError::NotFound)) =
        operator.admin(AdminQuery::Sender { sender: SenderId::READER }).await
    {
        let first_key = Admin::ReplaceKey { sender: SenderId::READER, public_key: keys::public(&key) };
        operator.execute(Action::Operate(Box::new(Operation::Admin(first_key)))).await?;
    }
    client.login(key).await.context(ADVICE)
}

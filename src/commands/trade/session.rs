//! Finds the venue and the user's key, and logs in.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use tidewater_client::{Client, Endpoint, Error, Options, Sender};
use tidewater_config::{ClusterFile, Folder, keys};
use tidewater_json as json;
use tidewater_types::PublicKey;
use tidewater_types::admin::{AdminAnswer, AdminQuery, SenderView};
use tidewater_types::client::NOT_REGISTERED;
use tidewater_types::query::QueryError;
use tidewater_types::units::Catalog;

use super::key_files;

/// The first demo key that `tidewater up` makes.
pub const DEFAULT_TRADER: &str = "alice";
/// The names of the keys that only a private gateway takes.
const ROLES: [&str; 3] = ["operator", "oracle", "reader"];
const PATIENCE: Duration = Duration::from_secs(5);
/// The exit code when a message may or may not have run.
pub const UNKNOWN_FATE: u8 = 3;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Venue")]
pub struct VenueDir {
    /// The folder with the venue's cluster.toml and ca.pem
    #[arg(
        long = "dir",
        value_name = "DIR",
        env = "TIDEWATER_DIR",
        default_value = crate::commands::DEFAULT_DIR,
        global = true
    )]
    path: PathBuf,
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Venue")]
pub struct Venue {
    #[command(flatten)]
    pub dir: VenueDir,
    /// Whose key signs: a name in the folder's secrets/, or a path that ends in .key
    /// [default: alice, or the operator or oracle for their commands]
    #[arg(long = "as", value_name = "NAME", global = true)]
    signer: Option<String>,
    /// The gateway to try first
    #[arg(long, value_name = "NUMBER", default_value_t = 0, global = true)]
    pub gateway: usize,
    /// Print JSON, in the forms of the JSON API
    #[arg(long, global = true)]
    pub json: bool,
    /// The command may have to finish its own signer's replacement.
    #[arg(skip)]
    pub replaces_a_key: bool,
}

pub struct Session {
    pub venue: Venue,
    pub cluster: ClusterFile,
    pub sender: Sender,
    pub public_key: PublicKey,
}

impl VenueDir {
    pub fn folder(&self) -> Folder {
        Folder::new(&self.path)
    }

    pub fn key_file(&self, name: &str) -> PathBuf {
        if name.ends_with(".key") { name.into() } else { Folder::new(&self.path).sender_key(name) }
    }

    /// From 64 hex digits, or the name of a key file.
    pub fn public_key(&self, text: &str) -> anyhow::Result<json::Hex> {
        let public_key = if text.len() >= 32 && text.bytes().all(|digit| digit.is_ascii_hexdigit()) {
            keys::parse_public(text).map_err(anyhow::Error::msg)?
        } else {
            keys::public(&keys::read(&self.key_file(text))?)
        };
        Ok(json::Hex(public_key.0))
    }
}

impl Venue {
    /// As a command that is given only `--dir` has it.
    pub fn in_folder(path: PathBuf) -> Self {
        Self { dir: VenueDir { path }, signer: None, gateway: 0, json: false, replaces_a_key: false }
    }

    /// What is public can be read by somebody who has no key.
    pub async fn visit(self, is_public: bool) -> anyhow::Result<Session> {
        if !is_public || self.signer.is_some() || self.dir.key_file(DEFAULT_TRADER).exists() {
            return self.login(DEFAULT_TRADER).await;
        }
        let (cluster, options) = self.options(DEFAULT_TRADER)?;
        let sender = Client::connect(options).await?.public();
        Ok(Session { venue: self, cluster, sender, public_key: PublicKey([0; 32]) })
    }

    pub fn signed_by(self, signer: &str) -> Self {
        Self { signer: Some(signer.to_owned()), ..self }
    }

    pub async fn login(self, default_signer: &str) -> anyhow::Result<Session> {
        let signer = self.signer.as_deref().unwrap_or(default_signer);
        let (cluster, options) =
            self.options(if ROLES.contains(&default_signer) { default_signer } else { signer })?;
        let path = self.dir.key_file(signer);
        let (key, client) = (keys::read(&path)?, Client::connect(options).await?);
        let (key, sender) = key_files::log_in(&client, key, &path, self.replaces_a_key).await?;
        let public_key = keys::public(&key);
        Ok(Session { venue: self, cluster, sender, public_key })
    }

    fn options(&self, signer: &str) -> anyhow::Result<(ClusterFile, Options)> {
        let path = Folder::new(&self.dir.path).cluster_file();
        ensure!(
            path.exists(),
            "{} does not exist: start a venue with `tidewater up`, or pass --dir",
            path.display()
        );
        let cluster = ClusterFile::load(&path)?;
        let mut options = self.options_in(&cluster, signer)?;
        // A gateway keeps its ports until it restarts.
        if let Some(earlier) = cluster.with_earlier_ports() {
            let mut more = self.options_in(&earlier, signer)?.gateways;
            more.retain(|it| options.gateways.iter().all(|known| known.address != it.address));
            options.gateways.extend(more);
        }
        Ok((cluster, options))
    }

    fn options_in(&self, cluster: &ClusterFile, signer: &str) -> anyhow::Result<Options> {
        let patience = crate::commands::patience(PATIENCE);
        let mut options = Options { patience, preferred: 1, ..Options::from_cluster(cluster)? };
        ensure!(self.gateway < options.gateways.len(), "the venue has no gateway {}", self.gateway);
        options.gateways.rotate_left(self.gateway);
        if ROLES.contains(&signer) {
            let private = Options::from_private_gateways(cluster)?.gateways;
            let as_private =
                |it: &Endpoint| private.iter().find(|other| other.address == it.address).cloned();
            options.gateways = options.gateways.iter().filter_map(as_private).collect();
            ensure!(
                !private.is_empty(),
                "the {signer} needs a private gateway, and {} has none: run `tidewater init` again to add them, or write \
                 `private = true` under a gateway that has no proxy in front of it",
                cluster.folder.cluster_file().display()
            );
        }
        Ok(options)
    }
}

impl Session {
    /// A sender's number, given as such or as the name of its key file. The operator may also give a public key.
    pub async fn sender_number(&self, text: &str) -> anyhow::Result<u32> {
        let Ok(number) = text.parse() else { return self.sender_with_key(text).await };
        let path = self.venue.dir.key_file(text);
        ensure!(
            !path.exists() || self.sender_with_key(text).await.is_ok_and(|named| named == number),
            "{text} is both a sender's number and a key file's name: write +{number} for the one, or {} for the other",
            path.display()
        );
        Ok(number)
    }

    async fn sender_with_key(&self, text: &str) -> anyhow::Result<u32> {
        if self.sender.id().reads_all() {
            let view = self.key_owner(PublicKey(self.venue.dir.public_key(text)?.0)).await?;
            return Ok(view
                .with_context(|| format!("looking up {text}: {NOT_REGISTERED}"))?
                .identity
                .sender
                .0);
        }
        let key = keys::read(&self.venue.dir.key_file(text))?;
        Ok(self.sender.client().login(key).await.with_context(|| format!("looking up {text}"))?.id().0)
    }

    /// Asks one of the operator's questions. `None` if nothing is found.
    pub async fn admin(&self, query: AdminQuery) -> anyhow::Result<Option<AdminAnswer>> {
        match self.sender.admin(query).await {
            Err(Error::Query(QueryError::NotFound)) => Ok(None),
            answer => Ok(Some(answer?)),
        }
    }

    pub async fn key_owner(&self, public_key: PublicKey) -> anyhow::Result<Option<SenderView>> {
        let Some(AdminAnswer::Sender(view)) = self.admin(AdminQuery::KeyOwner { public_key }).await? else {
            return Ok(None);
        };
        Ok(Some(view))
    }

    /// Runs `translate`, fetching the markets only if it needs them: a cancel must not wait for a query.
    pub async fn translate<T>(
        &self,
        translate: impl Fn(&Catalog) -> Result<T, json::Invalid>,
    ) -> anyhow::Result<T> {
        self.translate_with(&Catalog::default(), translate).await
    }

    /// Likewise, with the markets that are `known` already.
    pub async fn translate_with<T>(
        &self,
        known: &Catalog,
        translate: impl Fn(&Catalog) -> Result<T, json::Invalid>,
    ) -> anyhow::Result<T> {
        match translate(known) {
            Err(invalid) if invalid.is_unknown_market() => Ok(translate(&self.catalog().await?)?),
            translated => Ok(translated?),
        }
    }

    pub async fn catalog(&self) -> anyhow::Result<Catalog> {
        let mut catalog: Catalog =
            self.sender.markets().await?.into_iter().map(|market| market.spec).collect();
        catalog.is_current = true;
        Ok(catalog)
    }
}

/// An effect in words.
pub fn explain(effect: &json::Effect) -> String {
    use json::Effect as E;
    match *effect {
        E::Placed { ref filled, ref resting, .. } => format!("filled {}, resting {}", filled.0, resting.0),
        E::Cancelled { market: None, .. } => "cancelled: that order had not run, and now never will".into(),
        E::Cancelled { market: Some(ref market), ref size } => format!("cancelled {} {market}", size.0),
        E::Swept { orders } => format!("done; orders cancelled: {orders}"),
        E::Registered { sender } => format!("registered as sender {sender}"),
        E::Opened { account } => format!("opened account {account}"),
        E::Listed { market_id } => format!("listed as market {market_id}"),
        E::Quoted { ref bids, ref asks } => format!("quoting bids in slots {bids:?}, asks in slots {asks:?}"),
        E::Done => "done".into(),
        E::Unknown => "it ran, with an effect that is newer than this program".into(),
        E::PartlyPriced { refused, market_id, ref market, ref message, .. } => {
            let market = market.clone().unwrap_or_else(|| format!("market {market_id}"));
            format!("prices refused: {refused}, the first for {market}: {message}")
        }
        E::Rejected { ref message, .. } => format!("rejected: {message}"),
    }
}

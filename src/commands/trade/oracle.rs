//! `tidewater oracle`: feeds the venue prices from other venues.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use tidewater_client::{Error, Sender};
use tidewater_node::LogQueue;
use tidewater_oracle::{Decimal, MarketView, NO_ORACLE, Settings, SourceView};
use tidewater_types::client::NOT_REGISTERED;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::sleep;

use super::session::Venue;
use crate::commands::node::start_logging;
use crate::commands::table::table;

const CHECK_EVERY: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(mut_arg("signer", |it| it.help("The oracle's key: a name in the folder's secrets/, or a path that ends in .key [default: oracle]")))]
#[command(mut_arg("json", |it| it.hide(true)))]
pub struct Args {
    /// Lists each market's sources, as deploy/oracle.toml does
    file: PathBuf,
    /// Read each source once, show what it says, and send nothing. Exits with 1 unless every source counts
    #[arg(long)]
    check: bool,
    #[command(flatten)]
    venue: Venue,
}

pub async fn run(Args { file, check, venue }: Args) -> Result<ExitCode> {
    let settings = fs::read_to_string(&file).map_err(Into::into).and_then(|text| Settings::parse(&text));
    let settings = settings.with_context(|| format!("cannot use {}", file.display()))?;
    if check {
        return show(&tidewater_oracle::check(settings).await?);
    }
    let (files, mut stop) = (read_files(&venue), signal(SignalKind::terminate())?);
    let (logins, oracle) = watch::channel(venue.clone().login("oracle").await?.sender);
    start_logging();
    let end = tokio::select! {
        end = tidewater_oracle::run(settings, oracle) => end,
        end = keep_logged_in(&venue, files, logins) => end,
        _ = stop.recv() => Ok(()),
    };
    LogQueue::drain();
    end.map(|()| ExitCode::SUCCESS)
}

/// What says where the private gateways are, and whom to trust.
fn read_files(venue: &Venue) -> [Option<Vec<u8>>; 2] {
    let folder = venue.dir.folder();
    [folder.cluster_file(), folder.ca_certificate()].map(|path| fs::read(path).ok())
}

/// Logs in anew whenever those files have changed, and uses the old login until that succeeds. It also does so while the
/// login does not work: gateways may drop a removed key before any of its prices is refused, and only a login then says why.
async fn keep_logged_in(
    venue: &Venue,
    mut used: [Option<Vec<u8>>; 2],
    logins: watch::Sender<Sender>,
) -> Result<()> {
    loop {
        sleep(CHECK_EVERY).await;
        let (files, oracle) = (read_files(venue), logins.borrow().clone());
        if files == used && oracle.fate(oracle.client().fresh_key()).await.is_ok() {
            continue;
        }
        match venue.clone().login("oracle").await {
            Ok(session) => {
                (used, _) = (files, logins.send_replace(session.sender));
                tracing::info!("logged in anew");
            }
            Err(error) if error.downcast_ref() == Some(&Error::Login(NOT_REGISTERED.into())) => {
                return Err(error.context(NO_ORACLE));
            }
            Err(error) => tracing::warn!("cannot log in anew: {error:#}"),
        }
    }
}

fn show(markets: &[MarketView]) -> Result<ExitCode> {
    let text = |price: Option<Decimal>| price.map_or("-".to_owned(), |it| it.to_string());
    let rows = markets.iter().flat_map(|market| {
        let source = move |it: &SourceView| {
            let age = it.age.map_or("-".to_owned(), |age| format!("{} ms", age.as_millis()));
            let state = it.trouble.as_ref().map_or("ok".to_owned(), |(_, why)| why.clone());
            [market.symbol.clone(), it.name.clone(), text(it.price), age, state]
        };
        let verdict = match market.price {
            Some(_) => "agreed".to_owned(),
            None => format!("LEFT OUT: it takes {} fresh sources that agree", market.needed),
        };
        let all = [market.symbol.clone(), "(median)".into(), text(market.price), String::new(), verdict];
        market.sources.iter().map(source).chain([all])
    });
    table(["market", "source", "price", "age", "state"], rows)?;
    let is_sound = |it: &MarketView| it.price.is_some() && it.sources.iter().all(|it| it.trouble.is_none());
    Ok(if markets.iter().all(is_sound) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

//! `tidewater link`: lets clients that were written for Hyperliquid trade an account.

use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use serde_json::json;
use tidewater_client::Failure;
use tidewater_hyperliquid::{PATH, Token, Wallet};
use tidewater_types::{AccountId, Effect, Outcome};

use super::actions::OnAccount;
use super::session::{DEFAULT_TRADER, UNKNOWN_FATE, Venue};
use crate::commands::table::{print, remark};
use crate::commands::up::plain;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    on: OnAccount,
    #[command(flatten)]
    venue: Venue,
}

pub async fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Err(error) = link(args).await else { return Ok(ExitCode::SUCCESS) };
    let code = match error.downcast_ref() {
        Some(Failure::Unknown) => ExitCode::from(UNKNOWN_FATE),
        Some(_) => ExitCode::FAILURE,
        None => return Err(error),
    };
    remark(format_args!("{error}. Nobody holds the link's secrets, so make another"));
    Ok(code)
}

async fn link(Args { on, venue }: Args) -> anyhow::Result<()> {
    let (session, account) = (venue.login(DEFAULT_TRADER).await?, AccountId(on.account));
    let owner =
        session.sender.account(account).await.with_context(|| format!("reading account {account}"))?.owner;
    ensure!(owner == session.sender.id(), "only the owner of account {account} can link it");
    let accepted = |outcome: Outcome| match outcome.effect {
        Effect::Rejected(rejection) => bail!("rejected: {rejection}"),
        effect => anyhow::Ok(effect),
    };

    // Always a new wallet: what it signs for this venue would also be valid at Hyperliquid.
    let wallet = Wallet::generate();
    let token = Token::generate(account, wallet.address());

    let Effect::Registered { sender: agent } = accepted(session.sender.execute(token.mint()).await?)? else {
        bail!("no key was minted")
    };
    // Hyperliquid's agents may set leverage, and its bots do.
    accepted(session.sender.grant_in_full(account, agent).await?)?;

    let gateways = &session.cluster.gateways;
    // Some clients resolve `info` against it, as a browser does, which drops all that follows the last slash.
    let url = format!("https://{}{PATH}/{token}/", gateways[session.venue.gateway].http);
    let plain_url = plain::address(&session.cluster.folder, plain::PORT_FILE)
        .map(|it| format!("http://{it}{PATH}/{token}/"));
    let (address, private_key) = (wallet.address(), wallet.private_key());
    if session.venue.json {
        return Ok(print(
            json!({ "url": url, "plain_url": plain_url, "address": address, "private_key": private_key, "sender": agent }),
        )?);
    }
    print(format_args!("url          {url}\naddress      {address}\nprivate key  {private_key}"))?;
    if let Some(url) = plain_url {
        print(format_args!("without TLS  {url}"))?;
    }
    remark(format_args!(
        "These are shown only once. The URL reads account {account}, and with the key it trades. \
         Use the key nowhere else.\n`tidewater retire-key {agent}` ends both."
    ));
    Ok(())
}

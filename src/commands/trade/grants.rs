//! Budgets on grants: the options that set them, and `tidewater grants`.

use std::io;

use tidewater_client::Error;
use tidewater_json::{self as json, Decimal, FullGrant, OnBreach};
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::{AccountId, Height};

use super::actions::word;
use super::history::utc;
use super::session::Session;
use super::views::present;
use crate::commands::table::{facts, print};

#[derive(clap::Args)]
pub struct Budget {
    /// The most that the account's positions and open orders may be worth, over all of the grant's markets [default: with
    /// --max-loss, 100 times that, or less with a wider slippage]
    #[arg(long, value_name = "AMOUNT")]
    max_total_value: Option<String>,
    /// The most that the account's equity may fall in any 24 hours, net of transfers, whoever traded. The cost of closing
    /// and any jump in prices come on top, and both grow with the total value
    #[arg(long, value_name = "AMOUNT")]
    max_loss: Option<String>,
    /// At that loss the agent may only close positions. With `close` the venue closes those in the grant's markets. With `freeze`
    /// they stay, with the agent's stops, and losses go on [default: close]
    #[arg(long, requires = "max_loss", value_parser = word::<OnBreach>(&["close", "freeze"]))]
    on_breach: Option<OnBreach>,
    /// How far from the mark positions may be closed at that loss [default: 100]
    #[arg(long, requires = "max_loss", value_name = "BPS")]
    max_slippage_bps: Option<u16>,
}

impl Budget {
    pub fn describe(self) -> Option<json::Budget> {
        let Self { max_total_value, max_loss, on_breach, max_slippage_bps } = self;
        let [max_total_value, max_loss] = [max_total_value, max_loss].map(|it| it.map(Decimal));
        Some(json::Budget { max_total_value, max_loss, on_breach, max_slippage_bps })
            .filter(|it| *it != Default::default())
    }
}

/// Those on an account, or else those that the sender holds.
pub async fn list(session: Session, account: Option<AccountId>) -> anyhow::Result<()> {
    let grants = match account {
        Some(account) => session.sender.grants(account).await,
        None => session.sender.own_grants().await,
    };
    if let Err(Error::Query(QueryError::NotFound)) = grants {
        anyhow::bail!("not found: there is no such account, or the venue's upgrade has not been finalized");
    }
    present(&session, Answer::Grants { height: Height(0), grants: grants?, more: false }).await
}

pub fn show(grants: Vec<FullGrant>) -> io::Result<()> {
    if grants.is_empty() {
        return print("no grants");
    }
    for (place, grant) in grants.into_iter().enumerate() {
        (place > 0).then(|| print("")).transpose()?;
        let lines = lines(grant);
        facts(&Vec::from_iter(lines.iter().map(|(name, text)| (*name, text as &dyn std::fmt::Display))))?;
    }
    Ok(())
}

fn lines(grant: FullGrant) -> Vec<(&'static str, String)> {
    let FullGrant { limits, budget, total_value: Decimal(total), .. } = grant;
    let who = ("agent", format!("{} on account {}", grant.agent, grant.account));
    if grant.supervisor {
        return vec![who, ("role", "supervisor".into())];
    }
    let loss = grant.loss.zip(budget.max_loss).map(|(loss, most)| format!("{} of {}", loss.0, most.0));
    let on_breach = budget.on_breach.zip(budget.max_slippage_bps).map(|(on_breach, bps)| match on_breach {
        OnBreach::Close => format!("positions are closed within {bps} bps of the mark"),
        OnBreach::Freeze => "the agent is frozen, and positions stay".into(),
    });
    let breach = grant.breach.map(|it| {
        format!(
            "at {}, with a loss of {}. `tidewater lift-breach {}` ends it",
            utc(it.time_ms),
            it.loss.0,
            it.agent
        )
    });
    let others = [
        ("markets", Some(if grant.markets.is_empty() { "all".into() } else { grant.markets.join(",") })),
        ("expires", Some(grant.expires_ms.map_or("never".into(), utc))),
        ("sets leverage", Some(if grant.may_set_leverage { "yes" } else { "no" }.into())),
        ("largest order", limits.max_order_value.map(|it| it.0)),
        ("largest position", limits.max_position_value.map(|it| it.0)),
        ("furthest price", limits.max_distance_bps.map(|bps| format!("{bps} bps through the mark"))),
        (
            "total value",
            Some(
                budget
                    .max_total_value
                    .map_or(format!("{total}, with no limit"), |it| format!("{total} of {}", it.0)),
            ),
        ),
        ("loss in 24 hours", Some(loss.unwrap_or("no limit".into()))),
        ("on a breach", on_breach),
        ("breached", breach),
        ("still closing", (!grant.closing.is_empty()).then(|| grant.closing.join(","))),
    ];
    [who].into_iter().chain(others.into_iter().filter_map(|(name, text)| Some((name, text?)))).collect()
}

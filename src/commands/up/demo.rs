//! The markets, traders and oracle of the local demo. Each step first asks the venue what it has, so
//! a set-up that was cut short, or done before, ends in the same state.

use std::path::Path;

use anyhow::{Result, bail};
use tidewater_client::{Client, Error, Sender};
use tidewater_config::{Folder, keys};
use tidewater_types::action::Operation;
use tidewater_types::orders::Ladder;
use tidewater_types::query::{MarketView, QueryError};
use tidewater_types::risk::Control;
use tidewater_types::venue::MarketSpec;
use tidewater_types::{AccountId, Action, Effect, Key, MarketId, Money, Price, Rejection, Size};

use crate::commands::trade::key_files;

pub const MARKETS: usize = 150;
/// Each owns the account with its place as number. The last quotes the demo's markets.
pub const OWNERS: [&str; 3] = ["alice", "bob", "maker"];
pub const MAKERS_ACCOUNT: AccountId = AccountId(2);
/// A holder with no account, for an owner to grant.
pub const AGENT: &str = "agent";
const DEPOSIT: Money = Money(10_000_000 * 1_000_000);
const QUOTED_LEVELS: u32 = 5;

/// Symbol, tick and lot in millionths, and price in ticks.
pub const MAJORS: [(&str, u64, u64, u32); 3] =
    [("BTC", 1_000_000, 1_000, 50_000), ("ETH", 100_000, 10_000, 40_000), ("SOL", 10_000, 100_000, 20_000)];

pub async fn stock(folder: &Folder, operator: &Sender, oracle: &Sender) -> Result<()> {
    let operate = |operation| Action::Operate(Box::new(operation));
    // Nobody has quotes here that an outage could have left exposed.
    execute(operator, [operate(Operation::Control(Control::Reopen { in_ms: 0 }))]).await?;
    // One batch of listings may run in any order, so the majors go singly to get the first numbers.
    let listed: Vec<String> =
        operator.markets().await?.into_iter().map(|market| market.spec.symbol).collect();
    let mut missing = (0..MARKETS).map(spec).filter(|spec| !listed.contains(&spec.symbol));
    for spec in missing.by_ref().take(MAJORS.len()) {
        execute(operator, [operate(Operation::ListMarket(spec))]).await?;
    }
    execute(operator, missing.map(|spec| operate(Operation::ListMarket(spec)))).await?;
    post_prices(oracle, |_| None).await?;

    for (number, name) in (0..).zip(OWNERS.into_iter().chain([AGENT])) {
        let path = folder.sender_key(name);
        // A restore has undone its key's replacement, and the new key must not become a second holder.
        if key_files::log_in_with_spare(operator.client(), &path, false).await.is_some() {
            continue;
        }
        let key = keys::read_or_generate(&path)?;
        execute(operator, [operate(Operation::Onboard { public_key: keys::public(&key), weight: 1 })])
            .await?;
        let account = AccountId(number);
        if name == AGENT || !is_missing(operator, account).await? {
            continue;
        }
        let owner = operator.client().login(key).await?;
        execute(operator, [operate(Operation::OpenAccount { owner: owner.id(), deposit: DEPOSIT })]).await?;
        if account == MAKERS_ACCOUNT {
            quote(&owner).await?;
        }
    }
    Ok(())
}

pub async fn log_in(client: &Client, key_file: &Path) -> Result<Sender> {
    Ok(key_files::log_in(client, keys::read(key_file)?, key_file, false).await?.1)
}

/// Which of the demo's markets this is, if it is one.
pub fn number_of(listed: &MarketSpec) -> Option<usize> {
    let name = listed.symbol.strip_suffix("-PERP")?;
    let major = MAJORS.iter().position(|major| major.0 == name);
    let number =
        major.or_else(|| name.strip_prefix("DEMO")?.parse().ok()).filter(|&number| number < MARKETS)?;
    let units = |spec: &MarketSpec| (spec.symbol.clone(), spec.tick_micros, spec.lot_micros, spec.price);
    (units(listed) == units(&spec(number))).then_some(number)
}

fn spec(number: usize) -> MarketSpec {
    let major =
        MAJORS.get(number).map(|&(symbol, tick, lot, price)| (format!("{symbol}-PERP"), tick, lot, price));
    let (symbol, tick_micros, lot_micros, price) =
        major.unwrap_or((format!("DEMO{number}-PERP"), 10_000, 100_000, 10_000));
    MarketSpec {
        symbol,
        tick_micros,
        lot_micros,
        min_size: Size(1),
        band_bps: 1_000,
        max_leverage: 20,
        maker_fee_ppm: 100,
        taker_fee_ppm: 400,
        price: Price(price),
    }
}

async fn is_missing(operator: &Sender, account: AccountId) -> Result<bool, Error> {
    match operator.account(account).await {
        Err(Error::Query(QueryError::NotFound)) => Ok(true),
        found => found.map(|_| false),
    }
}

/// Posts the prices that `step` gives, and returns those. Each other market's last price is repeated, so that a far one is
/// borne out. Of two prices the greater key stands, so this undoes one that is on its way.
pub async fn post_prices(
    oracle: &Sender,
    mut step: impl FnMut(&MarketView) -> Option<Price>,
) -> Result<Vec<(MarketId, Price)>> {
    let key = oracle.client().fresh_key();
    let (mut prices, mut moved) = (Vec::new(), Vec::new());
    for (market, pending) in last_prices(oracle).await? {
        let next = if pending.is_none() { step(&market) } else { None };
        moved.extend(next.map(|price| (market.id, price)));
        prices.push((market.id, next.or(pending).unwrap_or(market.mark)));
    }
    send_prices(oracle, key, prices).await.map(|()| moved)
}

/// Repeats each market's last price, under keys that were made before this call. So a price that was posted by hand
/// stands if its key is greater, however late it runs.
///
/// Marks go under `old_key`. A far price is borne out only by a greater key than its own, so those go under `recent_key`.
pub async fn repeat_prices(oracle: &Sender, old_key: Key, recent_key: Key) -> Result<()> {
    let (mut marks, mut far) = (Vec::new(), Vec::new());
    for (market, pending) in last_prices(oracle).await? {
        match pending {
            Some(price) => far.push((market.id, price)),
            None => marks.push((market.id, market.mark)),
        }
    }
    let (marks, far) =
        tokio::join!(send_prices(oracle, old_key, marks), send_prices(oracle, recent_key, far));
    marks.and(far)
}

/// Each market that is listed, with its pending price.
async fn last_prices(oracle: &Sender) -> Result<impl Iterator<Item = (MarketView, Option<Price>)>> {
    // In this order, a far price that becomes the mark between the two is never taken for withdrawn.
    let (risks, markets) = (oracle.risk().await?, oracle.markets().await?);
    let listed = markets.into_iter().zip(risks).filter(|(_, risk)| !risk.delisted);
    Ok(listed.map(|(market, risk)| (market, risk.pending_price)))
}

async fn send_prices(oracle: &Sender, key: Key, prices: Vec<(MarketId, Price)>) -> Result<()> {
    if prices.is_empty() {
        return Ok(());
    }
    match oracle.resubmit(key, Action::Prices(prices)).await.await?.effect {
        Effect::Rejected(rejection) => bail!(rejection),
        _ => Ok(()),
    }
}

/// The first quotes, a basis point apart.
async fn quote(maker: &Sender) -> Result<()> {
    let markets = maker.markets().await?.into_iter().filter(|market| number_of(&market.spec).is_some());
    execute(
        maker,
        markets.map(|market| ladder(market.id, market.mark, market.mark.0 / 10_000, QUOTED_LEVELS)),
    )
    .await
}

pub fn ladder(market: MarketId, mark: Price, spacing_ticks: u32, levels: u32) -> Action {
    let [bids, asks] = [-1, 1].map(|away: i32| {
        let price = |level: u32| Price(mark.0.saturating_add_signed(away * (level * spacing_ticks) as i32));
        (1..=levels).map(|level| (price(level), Size(100 * level))).collect()
    });
    Action::Quote(Box::new(Ladder { account: MAKERS_ACCOUNT, market, bids, asks, cancels_only: false }))
}

pub async fn execute(sender: &Sender, actions: impl IntoIterator<Item = Action>) -> Result<()> {
    for outcome in sender.execute_all(actions).await {
        match outcome?.effect {
            Effect::Rejected(rejection) if rejection != Rejection::AlreadyExists => bail!(rejection),
            _ => {}
        }
    }
    Ok(())
}

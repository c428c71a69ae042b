//! The markets, traders and oracle of the local demo. Each step first asks the venue what it has, so
//! a set-up that was cut short, or done before, ends in the same state.

use std::time::Duration;

use anyhow::{Result, bail};
use tidewater_client::{Error, Sender};
use tidewater_config::{Folder, keys};
use tidewater_types::action::{Operation, SelfTrade};
use tidewater_types::query::QueryError;
use tidewater_types::risk::Control;
use tidewater_types::venue::MarketSpec;
use tidewater_types::{AccountId, Action, Effect, Money, Order, Price, Rejection, Side, Size, TimeInForce};

use crate::commands::table::remark;

pub const MARKETS: usize = 150;
/// Each owns the account with its place as number. The last rests the first quotes.
pub const OWNERS: [&str; 3] = ["alice", "bob", "maker"];
/// A holder with no account, for an owner to grant.
pub const AGENT: &str = "agent";
const DEPOSIT: Money = Money(10_000_000 * 1_000_000);
const QUOTED_LEVELS: u32 = 5;

/// Symbol, tick and lot in millionths, and price in ticks.
const MAJORS: [(&str, u64, u64, u32); 3] =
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
    post_prices(oracle).await?;

    for (number, name) in (0..).zip(OWNERS.into_iter().chain([AGENT])) {
        let key = keys::read_or_generate(&folder.sender_key(name))?;
        execute(operator, [operate(Operation::Onboard { public_key: keys::public(&key), weight: 1 })])
            .await?;
        let account = AccountId(number);
        if name == AGENT || !is_missing(operator, account).await? {
            continue;
        }
        let owner = operator.client().login(key).await?;
        execute(operator, [operate(Operation::OpenAccount { owner: owner.id(), deposit: DEPOSIT })]).await?;
        if Some(&name) == OWNERS.last() {
            quote(&owner, account).await?;
        }
    }
    Ok(())
}

/// Without fresh prices a market takes only cancels.
pub async fn keep_prices_fresh(oracle: &Sender) {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        if let Err(error) = post_prices(oracle).await {
            remark(format_args!("The demo oracle could not post prices: {error}"));
        }
    }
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

/// Repeats each market's last price, so that one posted by hand stands, and a far one is borne out.
async fn post_prices(oracle: &Sender) -> Result<()> {
    // The key is made first, so that a price posted by hand meanwhile has the greater one.
    let key = oracle.client().fresh_key();
    let (markets, risks) = (oracle.markets().await?, oracle.risk().await?);
    let listed = markets.iter().zip(risks).filter(|(_, risk)| !risk.delisted);
    let prices = listed.map(|(market, risk)| (market.id, risk.pending_price.unwrap_or(market.mark)));
    match oracle.resubmit(key, Action::Prices(prices.collect())).await.await?.effect {
        Effect::Rejected(rejection) => bail!(rejection),
        _ => Ok(()),
    }
}

async fn quote(maker: &Sender, account: AccountId) -> Result<()> {
    let mut orders = Vec::new();
    for market in maker.markets().await?.iter().take(MARKETS) {
        for level in 1..=QUOTED_LEVELS {
            let away = level * market.mark.0 / 10_000;
            for (side, price) in [(Side::Buy, market.mark.0 - away), (Side::Sell, market.mark.0 + away)] {
                orders.push(Action::Place(Order {
                    account,
                    market: market.id,
                    side,
                    time_in_force: TimeInForce::PostOnly,
                    reduce_only: false,
                    self_trade: SelfTrade::default(),
                    price: Price(price),
                    size: Size(100 * level),
                }));
            }
        }
    }
    execute(maker, orders).await
}

async fn execute(sender: &Sender, actions: impl IntoIterator<Item = Action>) -> Result<()> {
    for outcome in sender.execute_all(actions).await {
        match outcome?.effect {
            Effect::Rejected(rejection) if rejection != Rejection::AlreadyExists => bail!(rejection),
            _ => {}
        }
    }
    Ok(())
}

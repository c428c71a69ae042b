//! Answers, laid out for people.

use std::io;

use serde::Serialize;
use serde_json::json;
use tidewater_json::{Account, Answer, Book, Details, Fate, Header, Level, Market, MarketRisk, Status};
use tidewater_types::query::FullMarket;

use super::session::explain;
use crate::commands::table::{facts, print, table};

pub fn show(answer: Answer) -> io::Result<()> {
    match answer {
        Answer::Fate { fate } => print(match fate {
            Fate::Ran { outcome, .. } => {
                format!("block {}: {}", outcome.height, explain(&outcome.effect))
            }
            Fate::Committed { .. } => "committed: it runs when its block is sealed".into(),
            Fate::Unseen => "not seen so far: it may still run".into(),
            Fate::NeverRan => "it never ran and never will".into(),
            Fate::TooOld => "older than the history that the venue keeps".into(),
        }),
        Answer::Markets { markets } => table(
            ["market", "mark", "tick", "lot", "min size", "leverage", "open interest", "state"],
            markets.into_iter().map(market_row),
        ),
        Answer::Book { book } => show_book(book),
        Answer::Fees { fees: None } => print("it pays each market's fees"),
        Answer::Fees { fees: Some(it) } => {
            facts(&[("most maker fee (ppm)", &it.maker_fee_ppm), ("most taker fee (ppm)", &it.taker_fee_ppm)])
        }
        Answer::Margin { margin } => super::margin::show(margin),
        Answer::Account { account } => show_account(account),
        Answer::OpenOrders { orders, .. } => table(
            ["key", "sender", "market", "side", "price", "remaining", "reduce only", "label", "expires"],
            orders.into_iter().map(|open| {
                let (key, sender) = (open.order.key.0.to_string(), open.order.sender.to_string());
                [
                    key,
                    sender,
                    open.market,
                    word(open.side),
                    open.price.0,
                    open.remaining.0,
                    open.reduce_only.to_string(),
                    open.label.map(|label| label.0.to_string()).unwrap_or_default(),
                    open.expires_ms.map(super::history::utc).unwrap_or_default(),
                ]
            }),
        ),
        Answer::Stops { stops, .. } => super::stops::show_stops(stops),
        Answer::Fills { fills, .. } => table(
            ["block", "market", "side", "price", "size", "role", "fee"],
            fills.into_iter().map(|at| {
                let is_taker = at.fill.taker.is_some();
                let side = if is_taker == (at.fill.taker_side == tidewater_json::Side::Buy) {
                    "buy"
                } else {
                    "sell"
                };
                let role = if is_taker { "taker" } else { "maker" };
                let fee = at.fill.taker.or(at.fill.maker).map(|party| party.fee.0).unwrap_or_default();
                [
                    at.height.to_string(),
                    at.fill.market,
                    side.into(),
                    at.fill.price.0,
                    at.fill.size.0,
                    role.into(),
                    fee,
                ]
            }),
        ),
        Answer::FillHistory { fill_history } => super::history::show_fills(fill_history),
        Answer::OrderHistory { order_history } => super::history::show_orders(order_history),
        Answer::Ledger { ledger } => super::history::show_ledger(ledger),
        Answer::Certificate { certificate } => super::history::show_certificate(certificate),
        Answer::Certificates { certificates } => certificates.iter().try_for_each(|it| print(json!(it))),
        Answer::Usage { usage } => {
            facts(&[(
                "capacity",
                &format!("{} a second, of a ceiling of {}", usage.capacity_per_s, usage.ceiling_per_s),
            )])?;
            let row = |it: tidewater_json::ClassUsage| {
                [
                    tidewater_types::Class::from(it.class).name().into(),
                    it.offered_per_s.to_string(),
                    format!("{}%", it.cost_percent),
                    it.share_per_s.to_string(),
                    it.left_per_s.to_string(),
                    if it.limited { "yes" } else { "no" }.into(),
                ]
            };
            table(
                ["class", "offered", "of list price", "share", "left", "held to it"],
                usage.classes.into_iter().map(row),
            )
        }
        Answer::Share { share } => table(
            ["class", "messages a second"],
            [("exit", share.exit), ("cancel", share.cancel), ("make", share.make), ("take", share.take)]
                .map(|(class, rate)| [class.into(), rate.to_string()]),
        ),
        Answer::Header { header } => show_header(&header),
        Answer::Block { block } => {
            show_header(&block.header)?;
            block.records.iter().try_for_each(|record| print(json!(record)))
        }
        Answer::Policy { policy } => {
            let percent = policy.budgets;
            let budgets = format!(
                "exit {}%, cancel {}%, make {}%, take {}%",
                percent.exit, percent.cancel, percent.make, percent.take
            );
            facts(&[("capacity", &format!("{} messages a second", policy.capacity)), ("budgets", &budgets)])?;
            policy
                .weights
                .iter()
                .try_for_each(|it| print(format_args!("holder {} has weight {}", it.holder, it.weight)))
        }
        Answer::Status { status } => show_status(status, &[]),
        Answer::Risk { risk } => table(
            ["market", "last funding", "next funding", "pending price", "most open interest", "cover"],
            risk.into_iter().filter(|risk| !risk.delisted).map(risk_row),
        ),
        Answer::Tickers { tickers, .. } => super::market::show_tickers(tickers),
        Answer::FundingRates { funding_rates } => super::market::show_rates(funding_rates),
        Answer::Trades { trades } => super::market::show_trades(trades),
        Answer::Days { days: candles } | Answer::Candles { candles } => super::market::show_candles(candles),
        Answer::Grants { grants, .. } => super::grants::show(grants),
        Answer::Signers { signers } => signers.iter().try_for_each(|it| print(hex::encode(it.address.0))),
        Answer::Details { details } => detail_lines(details).into_iter().try_for_each(print),
        Answer::Accounts { accounts, .. } => table(
            ["account", "balance", "equity"],
            accounts.into_iter().map(|it| [it.id.to_string(), it.balance.0, it.equity.0]),
        ),
        Answer::Admin(_) | Answer::Audit { .. } | Answer::Error { .. } => print(json!(answer)),
    }
}

pub fn detail_lines(details: Details) -> Vec<String> {
    let traded = details.average_price.zip(details.fee);
    let band = details.lowest_price.zip(details.highest_price);
    let lines = [
        traded.map(|(price, fee)| format!("average price {}, fee {}", price.0, fee.0)),
        band.map(|(lowest, highest)| format!("the band is from {} to {}", lowest.0, highest.0)),
        details.margin_lacking.map(|lacking| format!("the account lacks {}", lacking.0)),
        details.cost.map(|cost| format!("it cost {cost} of your share")),
        details.cut.then(|| "it was cut short, because your share was spent".to_owned()),
    ];
    let refused = details.refused_prices.into_iter();
    let refused =
        refused.map(|it| format!("{}: {}", it.market.unwrap_or_default().escape_debug(), it.message));
    lines.into_iter().flatten().chain(refused).collect()
}

/// An enum as the JSON API spells it.
pub fn word(value: impl Serialize) -> String {
    json!(value).as_str().unwrap_or_default().into()
}

fn market_row(market: Market) -> [String; 8] {
    let leverages = super::margin::leverages(&market);
    let Market { spec, mark, halted, delisted, reduce_only, stale, open_interest, .. } = market;
    let state = match (halted, stale) {
        _ if delisted == Some(true) => "delisted",
        (true, _) => "halted",
        (_, true) => "stale oracle",
        _ if reduce_only == Some(true) => "reduce-only",
        _ => "open",
    };
    [spec.symbol, mark.0, spec.tick.0, spec.lot.0, spec.min_size.0, leverages, open_interest.0, state.into()]
}

pub fn percent(ppb: i64) -> String {
    format!("{:.7}%", ppb as f64 / 1e7)
}

fn risk_row(risk: MarketRisk) -> [String; 6] {
    [
        risk.market,
        percent(risk.funding_rate_ppb),
        percent(risk.next_funding_rate_ppb),
        risk.pending_price.map_or("none".into(), |price| price.0),
        risk.max_open_interest.0,
        risk.cover.0,
    ]
}

pub fn show_status(status: Status, markets: &[FullMarket]) -> io::Result<()> {
    let reduce_only = markets.iter().filter(|it| it.reduce_only && !it.delisted);
    let trading = Vec::from_iter(markets.iter().filter(|it| !it.view.halted && !it.view.stale));
    let state = match status.reopening_until_ms {
        _ if status.disks_full => "cancels only: the disks are nearly full".into(),
        _ if status.stopped => "stopped by the operator, or until it confirms the clock".into(),
        Some(until) => format!("reopening: nothing matches for {} ms more", until - status.time_ms),
        None if !trading.is_empty() && trading.iter().all(|it| it.reduce_only) => {
            "closing orders only".into()
        }
        None => "open".into(),
    };
    let list = |markets: Vec<String>| if markets.is_empty() { "none".into() } else { markets.join(", ") };
    facts(&[
        ("trading", &format!("{state}, at block {}", status.height)),
        ("halted markets", &list(status.halted)),
        ("stale markets", &list(status.stale)),
        ("reduce-only markets", &list(reduce_only.map(|it| it.view.spec.symbol.clone()).collect())),
        ("insurance fund", &status.insurance.0),
        ("fees", &status.fees.0),
        ("accounts with negative equity", &status.negative_equity),
    ])
}

fn show_book(book: Book) -> io::Result<()> {
    print(format_args!("{} at block {}", book.market, book.height))?;
    let row = |side: &'static str| move |level: Level| [side.into(), level.price.0, level.size.0];
    let asks = book.asks.into_iter().rev().map(row("ask"));
    table(["side", "price", "size"], asks.chain(book.bids.into_iter().map(row("bid"))))
}

fn show_account(account: Account) -> io::Result<()> {
    facts(&[
        ("account", &format!("{} at block {}", account.id, account.height)),
        ("owner", &format!("sender {}", account.owner)),
        ("balance", &account.balance.0),
        ("equity", &account.equity.0),
        ("initial margin", &account.initial_margin.0),
        ("maintenance margin", &account.maintenance_margin.0),
        ("open orders", &account.open_orders),
    ])?;
    if !account.positions.is_empty() {
        print("")?;
        table(
            ["position", "size", "cost"],
            account.positions.into_iter().map(|it| [it.market, it.size.0, it.cost.0]),
        )?;
    }
    if !account.grants.is_empty() {
        print("")?;
        let rows = account.grants.into_iter().map(|grant| {
            let markets = match grant.markets[..] {
                _ if grant.supervisor => "(supervisor)".into(),
                [] => "all".into(),
                _ => grant.markets.join(","),
            };
            [grant.agent.to_string(), markets, grant.expires_ms.map_or("never".into(), |ms| ms.to_string())]
        });
        table(["agent", "markets", "expires (Unix ms)"], rows)?;
    }
    Ok(())
}

fn show_header(header: &Header) -> io::Result<()> {
    facts(&[
        ("block", &header.height),
        ("time (Unix ms)", &header.time_ms),
        ("executed", &header.executed),
        ("duplicates", &header.duplicates),
        ("hash", &word(header.hash)),
        ("parent", &word(header.parent)),
        ("body", &word(header.body)),
        ("state", &word(header.state)),
    ])
}

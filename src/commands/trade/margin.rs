//! Margin and its tiers, as people type and read them.

use std::io;

use tidewater_json::{Decimal, Margin, Market, Tier};

use crate::commands::table::{facts, print, table};

pub fn tier(text: &str) -> Result<Tier, &'static str> {
    let parts = text.split_once(':').and_then(|(above, leverage)| Some((above, leverage.parse().ok()?)));
    let (above, max_leverage) =
        parts.ok_or("a tier is SIZE:LEVERAGE, such as 100:10 for at most 10 above a size of 100")?;
    Ok(Tier { above: Decimal(above.into()), max_leverage })
}

/// As in `20,100:10`, where the tiers follow the market's own.
pub fn leverages(market: &Market) -> String {
    let tiers = market.tiers.iter().flatten().map(|it| format!(",{}:{}", it.above.0, it.max_leverage));
    [market.spec.max_leverage.to_string()].into_iter().chain(tiers).collect()
}

pub fn show(margin: Margin) -> io::Result<()> {
    facts(&[
        ("account", &format!("{} at block {}", margin.account, margin.height)),
        ("balance", &margin.balance.0),
        ("cross equity", &margin.equity.0),
        ("cross initial margin", &margin.initial_margin.0),
        ("cross maintenance margin", &margin.maintenance_margin.0),
        ("withdrawable", &margin.withdrawable.0),
    ])?;
    if margin.positions.is_empty() {
        return Ok(());
    }
    let or = |value: Option<Decimal>, otherwise: &str| value.map_or(otherwise.into(), |it| it.0);
    let rows = margin.positions.into_iter().map(|it| {
        [
            it.market,
            it.size.0,
            or(it.entry_price, "none"),
            it.open_profit.0,
            it.leverage.to_string(),
            or(it.isolated_margin, "cross"),
            or(it.liquidation_price, "none"),
        ]
    });
    print("")?;
    table(["position", "size", "entry", "profit", "leverage", "own margin", "liquidation"], rows)
}

//! The state of trading, as metrics. The operator's page, `tidewater status` and the alerts all go by these.

use tidewater_engine::Engine;
use tidewater_types::machine::Status;
use tidewater_types::query::{Answer, Query};
use tidewater_types::{Money, SenderId};

pub fn report(engine: &Engine, status: &mut Status) {
    let venue = engine.status();
    let closed =
        venue.halted.len() + venue.stale.iter().filter(|market| !venue.halted.contains(market)).count();
    let whole = |money: Money| money.0 as f64 / 1e6;
    for (name, value) in [
        ("trading_stopped", venue.stopped.into()),
        ("trading_unconfirmed_clock", engine.awaits_clock().into()),
        ("trading_disks_full", venue.disks_full.into()),
        ("trading_reopening", venue.reopening_until.is_some().into()),
        ("markets_open", (usize::from(venue.markets) - closed) as f64),
        ("markets_reduce_only", engine.open_reduce_only_markets() as f64),
        ("markets_halted", venue.halted.len() as f64),
        // A halted market needs no price.
        ("markets_stale", (closed - venue.halted.len()) as f64),
        ("insurance_fund", whole(venue.insurance)),
        ("fees_collected", whole(venue.fees)),
        ("open_interest", whole(engine.open_interest())),
        ("liquidations_total", engine.liquidations() as f64),
        ("negative_equity_accounts", venue.negative_equity.into()),
    ] {
        status.add(name, &[], value);
    }
    let oracles = engine.oracles();
    status.add("oracles_counted", &[], oracles.iter().filter(|it| it.counts).count() as f64);
    for oracle in oracles {
        let number = oracle.sender.to_string();
        status.add("oracle_silent_markets", &[("oracle", &number)], oracle.silent_markets.into());
        status.add("oracle_far_markets", &[("oracle", &number)], oracle.far_markets.into());
        status.add("oracle_slips_total", &[("oracle", &number)], engine.oracle_slips(oracle.sender) as f64);
    }
    if let Some(Answer::Markets(markets)) = engine.query(SenderId::OPERATOR, &Query::Markets) {
        for market in markets {
            status.add("mark_ticks", &[("market", &market.spec.symbol)], market.mark.0.into());
            status.add(
                "mark_jumps_total",
                &[("market", &market.spec.symbol)],
                engine.mark_jumps(market.id) as f64,
            );
        }
    }
}

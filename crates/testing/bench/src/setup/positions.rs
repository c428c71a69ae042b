//! Gives each leveraged account its starting position, by trading with the house at the opening price.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use tidewater_types::action::SelfTrade;
use tidewater_types::{
    AccountId, Action, Effect, MarketId, Money, Order, Rejection, Side, Size, TimeInForce,
};
use tidewater_workload::{Group, LARGEST_ORDER, OPENING_PRICE, Population};

use super::{LOT_MICROS, Setup, TAKER_FEE_PPM, TICK_MICROS};
use crate::conductor::Oracle;
use crate::roster::{Roster, Signer};

const LEAST_LOTS: u32 = 10_000;
const LARGEST_HOUSE_ORDER: u64 = 10_000_000;

/// Large beside the account's resting quotes, so that they fit in the margin that the position leaves.
fn lots(group: &Group) -> u32 {
    let resting_lots = group.resting_each.div_ceil(group.accounts_each) * LARGEST_ORDER.0;
    LEAST_LOTS.max(10 * resting_lots)
}

/// What leaves a leveraged account with the right equity once it has paid for its position.
pub(super) fn deposit(group: &Group) -> Option<Money> {
    let value = f64::from(lots(group)) * f64::from(OPENING_PRICE.0) * (TICK_MICROS * LOT_MICROS) as f64 / 1e6;
    let fee = value * f64::from(TAKER_FEE_PPM) / 1e6;
    (group.leverage > 1.0).then(|| Money((value / group.leverage + fee).ceil() as i128))
}

pub(super) async fn open(setup: &Setup<'_>, roster: &Roster, house_account: AccountId) -> Result<()> {
    let population = setup.population;
    let mut wanted = Vec::new();
    for member in population.members().filter(|&member| population.group(member).leverage > 1.0) {
        let markets = population.markets(member);
        for place in population.accounts(member) {
            let (account, owner) = roster.accounts[place as usize];
            let (market, side) = Population::position(&markets, place);
            let market = roster.markets[usize::from(market.0)];
            wanted.push((owner, order(account, market, side, lots(population.group(member)))));
        }
    }
    if wanted.is_empty() {
        return Ok(());
    }
    let _oracle = Oracle::start(setup.site, &population.workload, roster).await?;
    // One side at a time, since the house cannot rest both at one price.
    for (side, house_side) in [(Side::Buy, Side::Sell), (Side::Sell, Side::Buy)] {
        let takes: Vec<_> = wanted.iter().filter(|(_, order)| order.side == side).collect();
        let mut totals = BTreeMap::new();
        for (_, order) in &takes {
            *totals.entry(order.market).or_insert(0) += u64::from(order.size.0);
        }
        let offers = totals.into_iter().flat_map(|(market, total)| {
            (0..total).step_by(LARGEST_HOUSE_ORDER as usize).map(move |done| {
                let offer =
                    order(house_account, market, house_side, LARGEST_HOUSE_ORDER.min(total - done) as u32);
                Action::Place(Order { time_in_force: TimeInForce::PostOnly, ..offer })
            })
        });
        setup.act(vec![(roster.house, offers.collect())]).await?;
        take(setup, takes).await?;
    }
    Ok(())
}

/// Those that meet a reopening are sent again once the operator has ended it.
async fn take(setup: &Setup<'_>, mut takes: Vec<&(Signer, Order)>) -> Result<()> {
    loop {
        let tasks = takes.iter().map(|&&(owner, order)| (owner, vec![Action::Place(order)])).collect();
        for (effect, take) in setup.attempt(tasks).await?.into_iter().zip(std::mem::take(&mut takes)) {
            match effect {
                Effect::Placed { filled: Size(1..), .. } => {}
                Effect::Rejected(Rejection::Reopening) => takes.push(take),
                effect => bail!("an order for a position did not fill: {effect:?}"),
            }
        }
        if takes.is_empty() {
            return Ok(());
        }
        setup.note_outage()?;
        setup.reopen().await?;
    }
}

fn order(account: AccountId, market: MarketId, side: Side, lots: u32) -> Order {
    Order {
        account,
        market,
        side,
        time_in_force: TimeInForce::FillOrKill,
        reduce_only: false,
        self_trade: SelfTrade::default(),
        price: OPENING_PRICE,
        size: Size(lots),
    }
}

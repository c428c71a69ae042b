//! What the simulated traders and their operator do with leverage, isolated margin, tiers, reduce-only markets and fees.

use rand::Rng;
use tidewater_types::action::Operation;
use tidewater_types::later::Delimited;
use tidewater_types::margin::{LeverageChoice, MarginMove, MarketTiers, Tier};
use tidewater_types::*;

use crate::Random;
use crate::scenario::pick;

/// Each of the first two accounts begins with one market isolated, so that moves of the price liquidate a rich one too.
pub fn first_choice(account: AccountId) -> Option<Action> {
    let market = MarketId(1u16.checked_sub(account.0 as u16)?);
    Some(LeverageChoice { account, market, leverage: Some(15), isolated: true }.into())
}

/// Some of it is bad. The operator changes a market only if its orders need not be served.
pub fn action(
    random: &mut Random,
    (trader, account): (SenderId, AccountId),
    market: MarketId,
    is_unruly: bool,
) -> (SenderId, Action) {
    let operate = |operation: Operation| (SenderId::OPERATOR, Action::Operate(operation.into()));
    match random.random_range(0..if is_unruly { 17 } else { 10 }) {
        0..4 => {
            let leverage = pick(random, &[None, Some(3), Some(10), Some(20), Some(21)]);
            (trader, LeverageChoice { account, market, leverage, isolated: random.random() }.into())
        }
        4..10 => (
            trader,
            MarginMove { account, market, amount: Money(pick(random, &[-50_000, -1_000, 200_000])) }.into(),
        ),
        10..13 => {
            let tier = |above| Tier { above, max_leverage: (200 / above) as u16 };
            operate(MarketTiers { market, tiers: vec![tier(pick(random, &[5, 12, 20])), tier(50)] }.into())
        }
        13 => operate(Operation::ReduceOnly(Delimited(market))),
        14 => {
            let rates =
                random.random::<bool>().then_some(fees::FeeRates { maker_fee_ppm: -300, taker_fee_ppm: 100 });
            operate(fees::HolderFees { holder: HolderId(trader.0), rates }.into())
        }
        _ => operate(Operation::Resume { market }),
    }
}

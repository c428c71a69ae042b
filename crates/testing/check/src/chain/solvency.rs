//! No account has negative equity in the final audit.

use foldhash::HashMap;
use tidewater_types::AccountId;
use tidewater_types::query::Audit;

use crate::findings::{Findings, Promise};

pub(crate) fn check_solvency(audits: &[Audit], findings: &mut Findings) {
    let Some(audit) = audits.iter().max_by_key(|audit| audit.height) else { return };
    for (account, equity) in insolvent(audit) {
        findings.add(Promise::Money, || {
            format!("at block {}, the last audit, account {account} has an equity of {equity}", audit.height)
        });
    }
}

/// The accounts whose equity is negative, with that equity. One with a position that has no fresh price,
/// or in a market that is halted, cannot be judged.
pub fn insolvent(audit: &Audit) -> impl Iterator<Item = (AccountId, i128)> {
    let trading = audit.markets.iter().filter(|market| !market.stale && !market.halted);
    let lot_values: HashMap<_, i128> = trading
        .map(|market| {
            let unit = market.spec.tick_picos() * i128::from(market.spec.lot_micros) / 10i128.pow(12);
            (market.id, unit * i128::from(market.mark.0))
        })
        .collect();
    audit.accounts.iter().zip(0..).filter_map(move |((balance, positions), number)| {
        let open = positions.iter().filter(|position| position.size != 0);
        let profits = open.map(|it| Some(i128::from(it.size) * lot_values.get(&it.market)? - it.cost.0));
        let equity = balance.0 + profits.sum::<Option<i128>>()?;
        (equity < 0).then_some((AccountId(number), equity))
    })
}

use serde::Serialize;

use crate::Sample;

/// The venue's money, in the quote currency.
#[derive(Clone, Debug, Serialize)]
pub struct Finances {
    pub insurance_fund: f64,
    pub fees: f64,
    pub open_interest: f64,
    /// As counted by the node that has run for longest.
    pub liquidations: f64,
    pub negative_equity_accounts: f64,
}

impl Finances {
    /// As the furthest node that is caught up sees them.
    pub(crate) fn of(now: &Sample) -> Option<Self> {
        let serving = now.metrics("serving", &[]).filter(|(_, it)| it.value > 0.0).map(|(node, _)| node);
        let node = serving.max_by_key(|&node| now.gauge(node, "height").map(|height| height as u64))?;
        Some(Self {
            insurance_fund: now.gauge(node, "insurance_fund")?,
            fees: now.gauge(node, "fees_collected")?,
            open_interest: now.gauge(node, "open_interest")?,
            liquidations: now.metrics("liquidations_total", &[]).map(|(_, it)| it.value).reduce(f64::max)?,
            negative_equity_accounts: now.gauge(node, "negative_equity_accounts")?,
        })
    }
}

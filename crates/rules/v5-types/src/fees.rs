//! A holder's own fees.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::HolderId;
use crate::action::Operation;
use crate::later::Delimited;

/// In millionths of a fill's value. An account pays the lesser of its owner's and the market's. A maker's may be a rebate, which
/// is never more than the taker pays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FeeRates {
    pub maker_fee_ppm: i32,
    pub taker_fee_ppm: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HolderFees {
    pub holder: HolderId,
    /// `None` leaves it with the markets'.
    pub rates: Option<FeeRates>,
}

impl FeeRates {
    /// Those that an account with `own` rates pays in a market.
    #[inline]
    pub fn in_market(spec: &crate::venue::MarketSpec, own: Option<Self>) -> Self {
        Self {
            maker_fee_ppm: spec.maker_fee_ppm.min(own.map_or(i32::MAX, |it| it.maker_fee_ppm)),
            taker_fee_ppm: spec.taker_fee_ppm.min(own.map_or(i32::MAX, |it| it.taker_fee_ppm)),
        }
    }
}

impl From<HolderFees> for Operation {
    fn from(fees: HolderFees) -> Self {
        Self::SetFees(Delimited(fees))
    }
}

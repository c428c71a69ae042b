//! A holder's own fees.

use serde::{Deserialize, Serialize};
use tidewater_types::fees;
use utoipa::ToSchema;

/// In millionths of a fill's value. An account pays the lesser of its owner's and the market's. A maker's may be a rebate, which
/// is never more than the taker pays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FeeRates {
    pub maker_fee_ppm: i32,
    pub taker_fee_ppm: i32,
}

impl From<fees::FeeRates> for FeeRates {
    fn from(fees::FeeRates { maker_fee_ppm, taker_fee_ppm }: fees::FeeRates) -> Self {
        Self { maker_fee_ppm, taker_fee_ppm }
    }
}

impl From<FeeRates> for fees::FeeRates {
    fn from(FeeRates { maker_fee_ppm, taker_fee_ppm }: FeeRates) -> Self {
        Self { maker_fee_ppm, taker_fee_ppm }
    }
}

use tidewater_types::fees::{FeeRates, HolderFees};
use tidewater_types::*;

use crate::desk::A;
use crate::venue::{DOLLAR, Venue};

#[test]
fn a_holder_that_pays_no_fee_needs_no_margin_for_one() {
    let mut venue = Venue::new();
    let [ann, bob] = [1_000, 100_000].map(|dollars| venue.open(dollars * DOLLAR));
    let rates = Some(FeeRates { maker_fee_ppm: 0, taker_fee_ppm: 0 });
    venue.operate(HolderFees { holder: HolderId(ann.0.0), rates }.into());
    venue.seal();
    venue.trade(A, ann, bob, 100);
    assert_eq!(venue.lots(ann, A), 100);
}

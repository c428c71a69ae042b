//! Decimal text, checked against `rust_decimal`.

use proptest::prelude::*;
use rust_decimal::Decimal;
use tidewater_types::units::{UnitError, format_micros, parse_micros};
use tidewater_types::venue::MarketSpec;
use tidewater_types::{Money, Price, Size};

fn market(tick_micros: u64, lot_micros: u64) -> MarketSpec {
    MarketSpec {
        symbol: "BTC-PERP".into(),
        tick_micros,
        lot_micros,
        min_size: Size(1),
        band_bps: 1,
        max_leverage: 1,
        maker_fee_ppm: 0,
        taker_fee_ppm: 0,
        price: Price(1),
    }
}

#[test]
fn a_value_between_two_steps_is_refused_with_the_step_named() {
    let market = market(500_000, 1_000);
    for price in ["100.25", "100.5000001"] {
        let expected = format!("the price {price} is not a multiple of BTC-PERP's tick, 0.5");
        assert_eq!(market.parse_price(price).unwrap_err().to_string(), expected);
    }
    let expected = "the size 0.0015 is not a multiple of BTC-PERP's lot, 0.001";
    assert_eq!(market.parse_size("0.0015").unwrap_err().to_string(), expected);
    assert_eq!(market.parse_price("0100.500000000000"), Ok(Price(201)));
}

#[test]
fn a_tick_may_have_twelve_decimals() {
    assert_eq!(MarketSpec::parse_tick("0.0000010"), Ok(1));
    let market = market(MarketSpec::parse_tick("0.0000001").unwrap(), 100_000_000);
    assert_eq!(
        (market.parse_price("0.0000123"), market.format_price(Price(123))),
        (Ok(Price(123)), "0.0000123".into())
    );
    assert_eq!(market.tick_value(), Some(Money(10)));
    assert_eq!(MarketSpec { lot_micros: 1_000_000, ..market.clone() }.tick_value(), None);
    assert!(market.parse_price("0.00001235").unwrap_err().to_string().ends_with("tick, 0.0000001"));
    assert!(matches!(MarketSpec::parse_tick("0.0000000000001"), Err(UnitError::TooFine(_, 12))));
    for text in ["-1", "-0.0000001", "10000000000000", "10000000.0000001"] {
        assert!(matches!(MarketSpec::parse_tick(text), Err(UnitError::OutOfRange(_))), "{text}");
    }
}

#[test]
fn only_plain_digits_in_range_are_a_price() {
    let market = market(1_000_000, 1);
    for text in ["", "-", ".", "1.", ".5", "+1", "1e3", " 1", "1,000", "1_0", "--1", "1.-0", "NaN", "١"] {
        assert!(matches!(market.parse_price(text), Err(UnitError::NotDecimal(_))), "{text:?}");
    }
    for text in ["-1", "4294967296", &"9".repeat(100_000)] {
        let error = market.parse_price(text).unwrap_err();
        assert!(matches!(error, UnitError::OutOfRange(_)) && error.to_string().len() < 100, "{error}");
    }
}

proptest! {
    #[test]
    fn text_is_read_as_rust_decimal_reads_it(text in r"-?[0-9]{1,14}(\.[0-9]{0,7}0{1,3})?") {
        let micros = Decimal::from_str_exact(&text).unwrap() * Decimal::from(1_000_000);
        let expected = micros.is_integer().then(|| micros.normalize().mantissa());
        prop_assert_eq!(parse_micros::<i128>(&text).ok(), expected);
    }

    #[test]
    fn text_is_written_as_rust_decimal_writes_it(micros: i64) {
        prop_assert_eq!(format_micros(micros), Decimal::new(micros, 6).normalize().to_string());
    }

    #[test]
    fn every_value_survives_the_round_trip(
        micros in prop_oneof![any::<i128>(), Just(i128::MIN), Just(i128::MAX)],
        step in 1..=u64::MAX,
        steps: u32,
    ) {
        prop_assert_eq!(parse_micros(&format_micros(micros)), Ok(micros));
        let market = market(step, step);
        prop_assert_eq!(market.parse_price(&market.format_price(Price(steps))), Ok(Price(steps)));
        prop_assert_eq!(market.parse_size(&market.format_lots(steps)), Ok(Size(steps)));
    }

    #[test]
    fn whatever_is_accepted_is_exact(text in r"\PC{0,4}|[-.0-9]{0,45}", step in 0..2_000_000u64) {
        if let Ok(price) = market(step, step).parse_price(&text) {
            prop_assert_eq!(parse_micros(&text), Ok(i128::from(price.0) * i128::from(step)));
        }
    }
}

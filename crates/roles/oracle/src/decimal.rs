//! A price above zero, read from text without a float.

use std::fmt;

use tidewater_types::Price;
use tidewater_types::units::format_fixed;

const DECIMALS: usize = 18;
/// Prices are under 10^15, which leaves room to multiply one by 10,000.
const MOST_DIGITS: usize = 15 + DECIMALS;

/// In units of 10^-18, a millionth of the finest tick.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Decimal(u128);

impl Decimal {
    /// Takes what JSON writes for a positive number, and multiplies it by ten to the power `shift`. Finer digits are dropped.
    pub fn parse(text: &str, shift: i8) -> Option<Self> {
        let (number, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = number.split_once('.').unwrap_or((number, "0"));
        if [whole, fraction].iter().any(|part| part.is_empty() || !part.bytes().all(|it| it.is_ascii_digit()))
        {
            return None;
        }
        let kept =
            whole.len() as i64 + DECIMALS as i64 + i64::from(exponent.parse::<i8>().ok()?) + i64::from(shift);
        let digits = whole.bytes().chain(fraction.bytes()).chain(std::iter::repeat(b'0'));
        let units = digits
            .take(kept.try_into().ok()?)
            .try_fold(0u128, |value, digit| value.checked_mul(10)?.checked_add((digit - b'0').into()))?;
        (1..10u128.pow(MOST_DIGITS as u32)).contains(&units).then_some(Self(units))
    }

    pub fn midpoint(self, other: Self) -> Self {
        Self(self.0.midpoint(other.0))
    }

    /// Whether the higher of the two is above the lower by no more than so many basis points.
    pub fn is_near(self, other: Self, bps: u16) -> bool {
        self.0.abs_diff(other.0) * 10_000 <= self.0.min(other.0) * u128::from(bps)
    }

    /// The nearest whole number of ticks, with halves going up. `None` if that is no price that a venue can hold.
    pub fn to_ticks(self, tick_picos: u128) -> Option<Price> {
        let tick = tick_picos.checked_mul(1_000_000)?;
        let ticks = (self.0 + tick / 2).checked_div(tick)?;
        u32::try_from(ticks).ok().filter(|&ticks| ticks > 0).map(Price)
    }
}

impl fmt::Display for Decimal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format_fixed(self.0 as i128, DECIMALS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_is_read_exactly_and_anything_but_a_positive_number_is_refused() {
        for (text, shift, read) in [
            ("50000.10000000", 0, "50000.1"),
            ("9007199254740.993001", 0, "9007199254740.993001"),
            ("1.25e-7", 3, "0.000125"),
            ("5E+4", -1, "5000"),
            ("0.1234567890123456789", 0, "0.123456789012345678"),
        ] {
            assert_eq!(Decimal::parse(text, shift).unwrap().to_string(), read);
        }
        let long = "9".repeat(5_000);
        for text in [
            "", "0", "0.000", "-1", "+1", "1.", ".5", "1,5", " 1", "NaN", "inf", "1e15", "1e-19", "1e999",
            "0x10", &long,
        ] {
            assert_eq!(Decimal::parse(text, 0), None, "{text}");
        }
    }

    #[test]
    fn a_price_goes_to_the_nearest_tick() {
        let ticks = |text| Decimal::parse(text, 0).unwrap().to_ticks(10_000_000_000).map(|it| it.0);
        // A float holds the first as a little less.
        assert_eq!(
            ["1.005", "1.004999", "0.005", "0.004", "42949673"].map(ticks),
            [Some(101), Some(100), Some(1), None, None]
        );
    }
}

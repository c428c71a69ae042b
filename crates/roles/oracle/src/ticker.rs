//! Reads one market's price out of a source's answer.

use std::time::Duration;

use crate::decimal::Decimal;
use crate::path::{Json, Path};

/// A book that is wider, or crossed by more, says little of the price.
const WIDEST_SPREAD_BPS: u16 = 200;
/// A time that is further ahead is in another unit, or of a wrong clock.
const MOST_AHEAD: Duration = Duration::from_secs(2);
/// Unix times of this century have this many digits of whole seconds.
const SECONDS_DIGITS: usize = 10;

/// Where a market's figures are in the answer.
#[derive(Clone, Debug)]
pub struct Ticker {
    pub price: Figure,
    pub time: Option<Path>,
    pub shift: i8,
}

#[derive(Clone, Debug)]
pub enum Figure {
    Price(Path),
    /// The middle between a bid and an ask.
    Middle(Path, Path),
}

impl Ticker {
    /// The price, and its age at the Unix time `now` if the answer has a time.
    pub fn read(&self, answer: &Json<'_>, now: Duration) -> Result<(Decimal, Duration), String> {
        let number = |path| {
            let text = answer.get(path)?;
            Decimal::parse(text, self.shift).ok_or_else(|| format!("{:?} is not a price", excerpt(text)))
        };
        let price = match &self.price {
            Figure::Price(path) => number(path)?,
            Figure::Middle(bid, ask) => match (number(bid)?, number(ask)?) {
                (bid, ask) if bid.is_near(ask, WIDEST_SPREAD_BPS) => bid.midpoint(ask),
                (bid, ask) => return Err(format!("its bid {bid} and its ask {ask} are over 2% apart")),
            },
        };
        let Some(path) = &self.time else { return Ok((price, Duration::ZERO)) };
        let text = answer.get(path)?;
        match unix_time(text) {
            Some(time) if time <= now + MOST_AHEAD => Ok((price, now.saturating_sub(time))),
            Some(_) => Err(format!("its time {} is ahead of this machine's clock", excerpt(text))),
            None => Err(format!("{:?} is not a time", excerpt(text))),
        }
    }
}

fn excerpt(text: &str) -> String {
    text.chars().take(40).collect()
}

/// From RFC 3339, or from seconds, milliseconds, microseconds or nanoseconds, which differ in their number of digits.
fn unix_time(text: &str) -> Option<Duration> {
    if let Ok(time) = text.parse::<jiff::Timestamp>() {
        return time.as_duration().try_into().ok();
    }
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let digits = || whole.chars().chain(fraction.chars());
    let has_unit = [0, 3, 6, 9].contains(&whole.len().checked_sub(SECONDS_DIGITS)?);
    let millis = String::from_iter(digits().chain(['0'; 3]).take(SECONDS_DIGITS + 3));
    millis
        .parse()
        .ok()
        .filter(|_| has_unit && digits().all(|it| it.is_ascii_digit()))
        .map(Duration::from_millis)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_read_in_any_usual_form() {
        for text in [
            "1800000000.5",
            "1800000000500",
            "1800000000500000",
            "1800000000500000000",
            "2027-01-15T08:00:00.5Z",
        ] {
            assert_eq!(unix_time(text), Some(Duration::from_millis(1_800_000_000_500)), "{text}");
        }
        assert_eq!(
            ["", "0", "18000000005", "+800000000", "2027-01-15 08:00:00", "null"].map(unix_time),
            [None; 6]
        );
    }
}

//! Decimal text and market symbols, as people write them, mapped exactly to ticks, lots and ids.
//! Nothing here rounds: a value that falls between two steps is an error.

use std::collections::HashMap;

use thiserror::Error;

use crate::venue::MarketSpec;
use crate::{MarketId, Money, Price, Side, Size};

const DECIMALS: usize = 6;
/// Of a tick that is no whole number of millionths.
const FINE_DECIMALS: usize = 12;
/// Marks such a tick in [`MarketSpec::tick_micros`]. No other tick is nearly this large.
const FINE_TICK: u64 = 1 << 63;
/// Errors repeat this much of what the user wrote.
const QUOTED_CHARS: usize = 48;

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum UnitError {
    #[error("{0:?} is not a decimal number such as \"101.25\"")]
    NotDecimal(String),
    #[error("{0} has more than {1} decimals")]
    TooFine(String, usize),
    #[error("{0} is out of range")]
    OutOfRange(String),
    #[error("the price {price} is not a multiple of {symbol}'s tick, {tick}")]
    OffTick { price: String, symbol: String, tick: String },
    #[error("the size {size} is not a multiple of {symbol}'s lot, {lot}")]
    OffLot { size: String, symbol: String, lot: String },
    #[error("there is no market {0:?}")]
    UnknownMarket(String),
}

fn quoted(text: &str) -> String {
    text.chars().take(QUOTED_CHARS).collect()
}

/// Millionths, from digits with an optional minus sign and an optional fraction.
pub fn parse_micros<T: TryFrom<i128>>(text: &str) -> Result<T, UnitError> {
    parse_fixed(text, DECIMALS)
}

fn parse_fixed<T: TryFrom<i128>>(text: &str, decimals: usize) -> Result<T, UnitError> {
    let (sign, digits) = text.strip_prefix('-').map_or((1, text), |digits| (-1, digits));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, "0"));
    if [whole, fraction].iter().any(|part| part.is_empty() || !part.bytes().all(|b| b.is_ascii_digit())) {
        return Err(UnitError::NotDecimal(quoted(text)));
    }
    let fraction = fraction.trim_end_matches('0');
    let padding =
        decimals.checked_sub(fraction.len()).ok_or_else(|| UnitError::TooFine(quoted(text), decimals))?;
    (whole.bytes().chain(fraction.bytes()).chain(std::iter::repeat_n(b'0', padding)))
        .try_fold(0i128, |value, digit| value.checked_mul(10)?.checked_add(sign * i128::from(digit - b'0')))
        .and_then(|value| T::try_from(value).ok())
        .ok_or_else(|| UnitError::OutOfRange(quoted(text)))
}

/// The shortest decimal text for this many millionths.
pub fn format_micros(micros: impl Into<i128>) -> String {
    format_fixed(micros.into(), DECIMALS)
}

/// The shortest decimal text for `value` with the point this many digits from its end.
#[inline]
pub fn format_fixed(value: i128, decimals: usize) -> String {
    // The text is cut from the digits, since dividing an `i128` and `format!` each cost more than all this.
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(value.unsigned_abs());
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(decimals));
    let mut text = String::with_capacity(digits.len().max(decimals) + "-0.".len());
    text.push_str(if value < 0 { "-" } else { "" });
    text.push_str(if whole.is_empty() { "0" } else { whole });
    let significant = fraction.trim_end_matches('0');
    if !significant.is_empty() {
        text.push('.');
        text.extend(std::iter::repeat_n('0', decimals - fraction.len()));
        text.push_str(significant);
    }
    text
}

/// How many whole steps `text` is, or `None` if it falls between two.
fn parse_steps<T: TryFrom<i128>>(text: &str, (step, decimals): (u64, usize)) -> Result<Option<T>, UnitError> {
    let value: i128 = match parse_fixed(text, decimals) {
        Err(UnitError::TooFine(..)) => return Ok(None),
        parsed => parsed?,
    };
    if value.checked_rem(step.into()) != Some(0) {
        return Ok(None);
    }
    let steps = T::try_from(value / i128::from(step));
    steps.map(Some).map_err(|_| UnitError::OutOfRange(quoted(text)))
}

impl Money {
    pub fn from_decimal(text: &str) -> Result<Self, UnitError> {
        parse_micros(text).map(Self)
    }

    pub fn to_decimal(self) -> String {
        format_micros(self.0)
    }
}

impl MarketSpec {
    /// The [`Self::tick_micros`] of a tick with up to 12 decimals.
    pub fn parse_tick(text: &str) -> Result<u64, UnitError> {
        let (tick, flag): (i64, u64) = match parse_micros(text) {
            Err(UnitError::TooFine(..)) => (parse_fixed(text, FINE_DECIMALS)?, FINE_TICK),
            micros => (micros?, 0),
        };
        u64::try_from(tick).map(|tick| tick | flag).map_err(|_| UnitError::OutOfRange(quoted(text)))
    }

    /// The tick's digits, and how many of them are decimals.
    fn tick(&self) -> (u64, usize) {
        let decimals = if self.tick_micros & FINE_TICK == 0 { DECIMALS } else { FINE_DECIMALS };
        (self.tick_micros & !FINE_TICK, decimals)
    }

    /// The tick in units of 10^-12.
    pub fn tick_picos(&self) -> i128 {
        let (tick, decimals) = self.tick();
        i128::from(tick) * 10i128.pow((FINE_DECIMALS - decimals) as u32)
    }

    /// What a tick on a lot is worth, if that is a whole amount of money.
    pub fn tick_value(&self) -> Option<Money> {
        let (product, one) =
            (self.tick_picos().checked_mul(self.lot_micros.into())?, 10i128.pow(FINE_DECIMALS as u32));
        (product % one == 0).then_some(Money(product / one))
    }

    pub fn parse_price(&self, text: &str) -> Result<Price, UnitError> {
        parse_steps(text, self.tick())?.map(Price).ok_or_else(|| UnitError::OffTick {
            price: quoted(text),
            symbol: quoted(&self.symbol),
            tick: self.format_price(Price(1)),
        })
    }

    /// The price nearest to `text` that is no worse for an order on this side.
    pub fn parse_limit(&self, text: &str, side: Side) -> Result<Price, UnitError> {
        let (picos, tick) =
            (parse_fixed::<u128>(text, FINE_DECIMALS)?, self.tick_picos().unsigned_abs().max(1));
        let ticks = if side == Side::Buy { picos / tick } else { picos.div_ceil(tick) };
        ticks.try_into().map(Price).map_err(|_| UnitError::OutOfRange(quoted(text)))
    }

    pub fn parse_size(&self, text: &str) -> Result<Size, UnitError> {
        self.parse_lots(text).map(Size)
    }

    /// As [`Self::parse_size`], for positions and sums of orders, which have wider types.
    pub fn parse_lots<T: TryFrom<i128>>(&self, text: &str) -> Result<T, UnitError> {
        parse_steps(text, (self.lot_micros, DECIMALS))?.ok_or_else(|| UnitError::OffLot {
            size: quoted(text),
            symbol: quoted(&self.symbol),
            lot: format_micros(self.lot_micros),
        })
    }

    pub fn format_price(&self, price: Price) -> String {
        let (tick, decimals) = self.tick();
        format_fixed(i128::from(price.0) * i128::from(tick), decimals)
    }

    /// The money that this many ticks times lots come to.
    pub fn value_of(&self, turnover: u128) -> Money {
        Money(
            i128::try_from(turnover)
                .unwrap_or(i128::MAX)
                .saturating_mul(self.tick_value().unwrap_or_default().0),
        )
    }

    /// The average price of trades, rounded down to 12 decimals.
    pub fn format_average(&self, turnover: u128, lots: u64) -> String {
        let (lots, tick) = (u128::from(lots.max(1)), self.tick_picos().unsigned_abs());
        let picos = (turnover / lots)
            .saturating_mul(tick)
            .saturating_add((turnover % lots).saturating_mul(tick) / lots);
        format_fixed(picos.try_into().unwrap_or(i128::MAX), FINE_DECIMALS)
    }

    pub fn format_lots(&self, lots: impl Into<i128>) -> String {
        format_micros(lots.into().saturating_mul(self.lot_micros.into()))
    }
}

/// The listed markets, by symbol and by id. A listing never changes, so a catalog can only be incomplete.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    specs: Vec<MarketSpec>,
    ids: HashMap<String, MarketId>,
    /// It was fetched for the message in hand, so a symbol that it lacks is not listed.
    pub is_current: bool,
}

/// From the specs of markets 0, 1, 2 and so on.
impl FromIterator<MarketSpec> for Catalog {
    fn from_iter<I: IntoIterator<Item = MarketSpec>>(specs: I) -> Self {
        let specs: Vec<MarketSpec> = specs.into_iter().collect();
        let ids = specs.iter().zip(0..=u16::MAX).map(|(spec, id)| (spec.symbol.clone(), MarketId(id)));
        Self { ids: ids.collect(), specs, is_current: false }
    }
}

impl Catalog {
    pub fn specs(&self) -> &[MarketSpec] {
        &self.specs
    }

    /// A symbol in another case counts if it fits one market only. No later listing can make it fit another.
    pub fn id(&self, symbol: &str) -> Result<MarketId, UnitError> {
        let only_fit = || {
            let mut fits = self.ids.iter().filter(|(listed, _)| listed.eq_ignore_ascii_case(symbol));
            fits.next().filter(|_| fits.next().is_none()).map(|(_, id)| id)
        };
        self.ids
            .get(symbol)
            .or_else(only_fit)
            .copied()
            .ok_or_else(|| UnitError::UnknownMarket(quoted(symbol)))
    }

    pub fn spec(&self, market: MarketId) -> Result<&MarketSpec, UnitError> {
        self.specs.get(usize::from(market.0)).ok_or_else(|| UnitError::UnknownMarket(format!("#{market}")))
    }

    pub fn symbol(&self, market: MarketId) -> Result<String, UnitError> {
        Ok(self.spec(market)?.symbol.clone())
    }
}

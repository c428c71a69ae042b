//! Reads a spreadsheet's numbers, each on its own.

use anyhow::{Context, Result, bail};
use tidewater_types::Money;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum DecimalMark {
    /// As in 1,234.50
    #[value(alias = ".")]
    Point,
    /// As in 1.234,50
    #[value(alias = ",")]
    Comma,
}

/// With no `mark`, it fails if the two marks would give different amounts.
pub fn read(text: &str, mark: Option<DecimalMark>) -> Result<Money> {
    let with = |it: DecimalMark| mark.is_none_or(|named| named == it).then(|| it.read(text)).flatten();
    match (with(DecimalMark::Point), with(DecimalMark::Comma)) {
        (Some(point), Some(comma)) if point != comma => bail!(
            "{text:?} could be {} or {}: add `--decimal-mark point` for the first, or `--decimal-mark comma` for the second",
            point.to_decimal(),
            comma.to_decimal()
        ),
        (point, comma) => point.or(comma).with_context(|| {
            let example = if mark == Some(DecimalMark::Comma) { "2500,50" } else { "2500.50" };
            format!(
                "{text:.80?} is not an amount such as {example}, with at most 6 decimals, and no sign, currency or exponent"
            )
        }),
    }
}

impl DecimalMark {
    /// Takes separators between thousands too.
    fn read(self, text: &str) -> Option<Money> {
        let separators = [',', '.', ' ', '\u{a0}', '\u{202f}', '\'', '’'];
        let (whole, fraction) =
            text.split_once(if self == Self::Point { '.' } else { ',' }).unwrap_or((text, "0"));
        let is_grouped = |&separator: &char| {
            let mut groups = whole.split(separator);
            whole.contains(separator)
                && groups
                    .next()
                    .is_some_and(|first| (1..=3).contains(&first.len()) && !first.starts_with('0'))
                && groups.all(|group| group.len() == 3)
        };
        let whole =
            separators.into_iter().find(is_grouped).map_or(whole.to_owned(), |it| whole.replace(it, ""));
        Money::from_decimal(&format!("{whole}.{fraction}")).ok().filter(|money| money.0 >= 0)
    }
}

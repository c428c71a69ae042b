//! Reads a spreadsheet's numbers. All of one file's follow one convention, which they must themselves make clear.

use anyhow::{Context, Result, bail};
use tidewater_types::Money;

#[derive(Clone, Copy, PartialEq)]
pub enum Convention {
    DecimalPoint,
    DecimalComma,
}

/// A cell's text, and its line.
pub type Cell<'a> = (&'a str, u64);

impl Convention {
    /// The one under which every cell is an amount. If both are, they must agree on each.
    pub fn of<'a>(cells: impl Iterator<Item = Cell<'a>>) -> Result<Self> {
        let (mut with_point, mut with_comma, mut doubtful) = (None, None, None);
        for (text, line) in cells {
            match (Self::DecimalPoint.read(text), Self::DecimalComma.read(text)) {
                (Ok(one), Ok(other)) if one == other => {}
                (Ok(one), Ok(other)) => _ = doubtful.get_or_insert((text, line, one, other)),
                (Ok(_), Err(_)) => _ = with_point.get_or_insert((text, line)),
                (Err(_), Ok(_)) => _ = with_comma.get_or_insert((text, line)),
                (Err(error), Err(_)) => return Err(error.context(format!("line {line}"))),
            }
        }
        match (with_point, with_comma, doubtful) {
            (Some((one, first)), Some((other, second)), _) => {
                bail!(
                    "line {first} has {one:?}, as with a decimal point, but line {second} has {other:?}, as with a comma"
                )
            }
            (None, Some(_), _) => Ok(Self::DecimalComma),
            (None, None, Some((text, line, one, other))) => bail!(
                "line {line}: {text:?} could be {} or {}: write it with no separator between thousands and with 2 or 6 decimals",
                one.to_decimal(),
                other.to_decimal()
            ),
            _ => Ok(Self::DecimalPoint),
        }
    }

    /// Takes separators between thousands too.
    pub fn read(self, text: &str) -> Result<Money> {
        let (point, separators) = match self {
            Self::DecimalPoint => ('.', [',', ' ', '\u{a0}', '\u{202f}', '\'']),
            Self::DecimalComma => (',', ['.', ' ', '\u{a0}', '\u{202f}', '\'']),
        };
        let (whole, fraction) = text.split_once(point).unwrap_or((text, "0"));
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
        Money::from_decimal(&format!("{whole}.{fraction}")).ok().filter(|money| money.0 >= 0).with_context(
            || {
                format!(
                    "{text:.80?} is not an amount such as 2500.50, with at most 6 decimals and no exponent"
                )
            },
        )
    }
}

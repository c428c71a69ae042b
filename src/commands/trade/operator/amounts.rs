//! Reads a spreadsheet's numbers. All of one file's follow one convention, which they must themselves make clear.

use anyhow::{Context, Error, Result, anyhow, bail};
use tidewater_types::Money;

#[derive(Clone, Copy, PartialEq)]
pub enum Convention {
    DecimalPoint,
    DecimalComma,
}

/// A cell's text, and its line.
pub type Cell<'a> = (&'a str, u64);

impl Convention {
    /// The one under which every cell is an amount. `usual` is that of most files with this delimiter.
    ///
    /// One mistyped cell must not change others a thousandfold. So `25,000` is 25 only on three units of [`evidence`],
    /// of which being usual is one, and a mistyped cell gives at most one.
    pub fn of<'a>(cells: impl Iterator<Item = Cell<'a>>, usual: Self) -> Result<Self> {
        let (mut with_point, mut with_comma, mut doubtful, mut telling) =
            (None, None, Vec::new(), Vec::new());
        for (text, line) in cells {
            let shown = match (Self::DecimalPoint.read(text), Self::DecimalComma.read(text)) {
                (Ok(one), Ok(other)) => {
                    doubtful.extend((one != other).then_some((text, line)));
                    continue;
                }
                (Ok(_), Err(_)) => &mut with_point,
                (Err(_), Ok(_)) => &mut with_comma,
                (Err(error), Err(_)) => return Err(error.context(format!("line {line}"))),
            };
            shown.get_or_insert((text, line));
            telling.push((text, line));
        }
        let convention = match (with_point, with_comma, doubtful.first()) {
            (Some((one, first)), Some((other, second)), _) => {
                bail!(
                    "line {first} has {one:?}, as with a decimal point, but line {second} has {other:?}, as with a comma"
                )
            }
            (None, Some(_), _) => Self::DecimalComma,
            (None, None, Some(&cell)) => return Err(could_be_two(cell)),
            _ => Self::DecimalPoint,
        };
        let (point, is_usual) = (convention.point(), convention == usual);
        let shown =
            telling.iter().map(|(text, _)| evidence(text, point)).sum::<usize>() + usize::from(is_usual);
        let has_thousands = |text: &str| text.contains(|it| it != point && matches!(it, '.' | ','));
        let allows_thousands =
            is_usual || telling.len() > 1 || telling.iter().any(|(text, _)| has_thousands(text));
        let is_unshown = |(text, _): &Cell| if text.contains(point) { shown < 3 } else { !allows_thousands };
        let is_odd = |(text, _): &Cell| {
            let has_group = text.split_once(point).is_some_and(|(_, last)| matches!(last.len(), 3 | 4));
            !is_usual && has_group && !text.starts_with('0')
        };
        match doubtful.into_iter().chain(telling.iter().copied().filter(is_odd)).find(is_unshown) {
            Some(cell) => Err(could_be_two(cell)),
            None => Ok(convention),
        }
    }

    fn point(self) -> char {
        match self {
            Self::DecimalPoint => '.',
            Self::DecimalComma => ',',
        }
    }

    /// Takes separators between thousands too.
    pub fn read(self, text: &str) -> Result<Money> {
        let separators = [',', '.', ' ', '\u{a0}', '\u{202f}', '\''];
        let (whole, fraction) = text.split_once(self.point()).unwrap_or((text, "0"));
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

/// How well a cell that only one convention can read shows that `point` is the decimal one. It gives 2 only if no slip of
/// the hand makes it of a whole number with thousands, as slips make `2,50` and `1,250000`. Some write `1250,000` by habit.
fn evidence(text: &str, point: char) -> usize {
    match text.split_once(point).map(|(first, last)| (first.len(), last.len())) {
        Some((_, 1) | (4.., 2)) => 2,
        Some((_, 3)) if !text.starts_with('0') => 0,
        _ => 1,
    }
}

fn could_be_two((text, line): Cell) -> Error {
    let [one, other] = [Convention::DecimalPoint, Convention::DecimalComma]
        .map(|it| it.read(text).map_or_else(|_| text.replace(['.', ','], ""), |money| money.to_decimal()));
    anyhow!(
        "line {line}: {text:?} could be {one} or {other}: write it with no separator between thousands and with 2 or 6 decimals"
    )
}

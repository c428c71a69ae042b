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
    /// The one under which every cell is an amount. One mistyped cell must not make others a thousand times smaller,
    /// so `25,000` is 25 only beside a cell that is surely not whole. `usual` is that of most files with this delimiter.
    pub fn of<'a>(cells: impl Iterator<Item = Cell<'a>> + Clone, usual: Self) -> Result<Self> {
        let (mut with_point, mut with_comma, mut doubtful, mut is_sure) = (None, None, Vec::new(), false);
        for (text, line) in cells.clone() {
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
            is_sure |= last_group(text).is_none();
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
        let is_odd =
            |(text, _): &Cell| convention != usual && last_group(text).is_some_and(|it| it.len() > 2);
        let mut suspects = doubtful.into_iter().chain(cells.filter(is_odd));
        match suspects.find(|(text, _)| text.contains(convention.point())) {
            Some(cell) if !is_sure => Err(could_be_two(cell)),
            _ => Ok(convention),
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

/// The digits after its one point or comma, if it may be a whole number with thousands and at most one slip of the hand:
/// a digit too few or too many, as in `2,50` and `2,5000`, or a separator left out, as in `1250,000`.
fn last_group(text: &str) -> Option<&str> {
    let (first, last) = text.split_once(['.', ','])?;
    let is_plain = !first.starts_with('0') && first.bytes().chain(last.bytes()).all(|it| it.is_ascii_digit());
    (is_plain && matches!((first.len(), last.len()), (1..=3, 2..=4) | (4.., 3))).then_some(last)
}

fn could_be_two((text, line): Cell) -> Error {
    let [one, other] = [Convention::DecimalPoint, Convention::DecimalComma]
        .map(|it| it.read(text).map_or_else(|_| text.replace(['.', ','], ""), |money| money.to_decimal()));
    anyhow!(
        "line {line}: {text:?} could be {one} or {other}: write it with no separator between thousands and with 2 or 6 decimals"
    )
}

//! Which column of a list of customers holds what, and whether a row keeps to that. A row that was typed by hand may lack
//! a cell, or have a comma in a number, and still fit the header.

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use tidewater_config::keys;

use super::amounts::Convention;

pub const KEY: &str = "public_key";
const NAMES: [&str; 4] = [KEY, "deposit", "weight", "reference"];

pub struct Columns {
    header: StringRecord,
    has_commas_between: bool,
    pub key: usize,
    pub deposit: Option<usize>,
    pub weight: Option<usize>,
    pub reference: Option<usize>,
}

/// Ignores case and spacing, so that "Public Key" is `public_key`.
pub fn names(cell: &str, column: &str) -> bool {
    let letters =
        |text: &str| text.chars().filter(|it| it.is_alphanumeric()).collect::<String>().to_lowercase();
    letters(cell) == letters(column)
}

pub fn cell(row: &StringRecord, place: Option<usize>) -> Option<&str> {
    row.get(place?).filter(|cell| !cell.is_empty())
}

impl Columns {
    pub fn of(header: StringRecord, delimiter: u8) -> Result<Self> {
        let (mut places, mut unknown) = ([None; NAMES.len()], None);
        for (place, title) in header.iter().enumerate().filter(|(_, title)| !title.is_empty()) {
            match NAMES.iter().position(|name| names(title, name)) {
                Some(which) => {
                    ensure!(
                        places[which].replace(place).is_none(),
                        "two columns are called `{}`",
                        NAMES[which]
                    )
                }
                None => _ = unknown.get_or_insert(title),
            }
        }
        let [key, deposit, weight, reference] = places;
        if let (Some(unknown), None) = (unknown, deposit) {
            bail!(
                "the column {unknown:?} would be ignored, and there is no column `deposit`: rename it, or add one of zeros"
            );
        }
        let key = key.context("it has no column `public_key`")?;
        Ok(Self { header, has_commas_between: delimiter == b',', key, deposit, weight, reference })
    }

    /// Fails if a key or an amount may have slipped out of its column, or is in one that would be ignored.
    pub fn check(&self, row: &StringRecord) -> Result<()> {
        for (place, text) in row.iter().enumerate().filter(|(_, text)| !text.is_empty()) {
            let title = self
                .header
                .get(place)
                .context("it has more cells than the header: is a comma in a number?")?;
            if ![Some(self.key), self.deposit, self.weight, self.reference].contains(&Some(place)) {
                self.check_ignored(place, title, text)?;
            }
            self.check_not_the_deposit(row, place, title, text)?;
            self.check_not_the_rest_of_a_number(row, place, text)?;
        }
        Ok(())
    }

    fn check_ignored(&self, place: usize, title: &str, text: &str) -> Result<()> {
        // One to the left of the deposits may be the rows' numbers, as some programs save them.
        ensure!(
            !title.is_empty() || self.deposit.is_some_and(|deposit| place < deposit),
            "{text:.80?} is in a column with no title: is it an amount, or is a comma in a number?"
        );
        let is_meant = |word: &str| match word.trim_end_matches('s') {
            _ if ["deposit", "amount", "weight"].iter().any(|it| word.contains(it)) => may_be_a_number(text),
            "key" => keys::parse_public(text.trim_start_matches("0x")).is_ok(),
            word if word.contains("reference") && !word.starts_with("pref") || word.ends_with("ref") => {
                self.reference.is_none()
            }
            _ => false,
        };
        ensure!(
            !title.to_lowercase().split(|it: char| !it.is_alphabetic()).any(is_meant),
            "{text:.80?} under {title:?} would be ignored: rename or remove that column"
        );
        Ok(())
    }

    fn check_not_the_deposit(&self, row: &StringRecord, place: usize, title: &str, text: &str) -> Result<()> {
        let Some(deposit) = self.deposit.filter(|_| cell(row, self.deposit).is_none()) else { return Ok(()) };
        // Nothing slips past a key that is in its place.
        if place.cmp(&self.key) != deposit.cmp(&self.key) {
            return Ok(());
        }
        ensure!(
            deposit < row.len(),
            "it ends before the column `deposit`, and {text:.80?} is under {title:?}: is a cell missing?"
        );
        // A reference such as `INV 700` only looks like one.
        let number = if Some(place) == self.reference { text } else { without_code(text) };
        ensure!(
            Some(place) == self.weight || !is_amount(number),
            "it has no deposit, and {text:.80?} is under {title:?}: move that, or write a deposit of 0"
        );
        Ok(())
    }

    fn check_not_the_rest_of_a_number(&self, row: &StringRecord, place: usize, text: &str) -> Result<()> {
        let before = place.checked_sub(1).filter(|_| self.has_commas_between);
        let Some(first) = cell(row, before).filter(|_| [self.deposit, self.weight].contains(&before)) else {
            return Ok(());
        };
        let rest = without_unit(text);
        let joined = format!("{first},{rest}");
        let has_thousands = Convention::DecimalPoint.read(&joined).is_ok();
        let has_cents = before == self.deposit
            && (1..=2).contains(&rest.len())
            && Convention::DecimalComma.read(&joined).is_ok();
        // `500,10` under `deposit,weight` and `1,500` under `weight,deposit` are how those columns are filled in.
        let is_usual = !rest.starts_with('0')
            && (Some(place) == self.deposit || Some(place) == self.weight && !has_thousands);
        ensure!(
            is_usual || !(has_thousands || has_cents),
            "{first},{text} may be one amount: put it in quotes, or else write {first} with two decimals"
        );
        Ok(())
    }
}

fn without_unit(text: &str) -> &str {
    text.trim_end_matches(|it: char| !it.is_ascii_digit())
}

/// Whatever stands before and after its digits, and however they are grouped. A date such as `07.01.2027` is none.
fn may_be_a_number(text: &str) -> bool {
    let number = text.trim_matches(|it: char| !it.is_ascii_digit());
    let is_date = matches!(number.split('.').collect::<Vec<_>>()[..], [_, month, _] if month.len() <= 2);
    let is_part = |it: char| it.is_ascii_digit() || it.is_whitespace() || ",.'’_E+".contains(it);
    !number.is_empty() && !is_date && number.chars().all(is_part)
}

/// Leaves out a leading `USD` or `USDC`, or the letters of `US$`.
fn without_code(text: &str) -> &str {
    let rest = text.trim_start_matches(|it: char| it.is_ascii_uppercase());
    if (3..=4).contains(&(text.len() - rest.len())) || rest.starts_with('$') { rest } else { text }
}

/// With any currency, and in either convention.
fn is_amount(text: &str) -> bool {
    let number = without_unit(text.trim_start_matches(|it: char| !it.is_alphanumeric()));
    !number.is_empty()
        && [Convention::DecimalPoint, Convention::DecimalComma].iter().any(|it| it.read(number).is_ok())
}

//! Which column of a list of customers holds what, and whether a row keeps to that. A row that was typed by hand may lack
//! a cell, or have a comma in a number, and still fit the header.

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use tidewater_config::keys;

use super::amounts::Convention;

pub const KEY: &str = "public_key";
const DEPOSIT: &str = "deposit";
const NAMES: [&str; 4] = [KEY, DEPOSIT, "weight", "reference"];
const NOTES: [&str; 5] = ["note", "comment", "memo", "remark", "description"];
const MONTHS: &str = "january february march april may june july august september october november december";

pub struct Columns {
    header: StringRecord,
    has_commas_between: bool,
    pub key: usize,
    pub deposit: Option<usize>,
    pub weight: Option<usize>,
    pub reference: Option<usize>,
}

/// Ignores case, spacing and signs, so that "Public Key" is `public_key`. But `Deposit #` and `Deposit %` are no amounts,
/// so that title may have only punctuation and a currency's sign, which an old encoding leaves unreadable.
pub fn names(cell: &str, column: &str) -> bool {
    let letters =
        |text: &str| text.chars().filter(|it| it.is_alphanumeric()).collect::<String>().to_lowercase();
    let is_currency =
        |it| matches!(it, '$' | '£' | '¥' | '฿' | '\u{20a0}'..='\u{20cf}' | char::REPLACEMENT_CHARACTER);
    let is_harmless = |it: char| {
        it.is_alphanumeric()
            || it.is_whitespace()
            || "_-–—/.,:*()[]\"'\u{feff}".contains(it)
            || is_currency(it)
    };
    letters(cell) == letters(column) && (column != DEPOSIT || cell.chars().all(is_harmless))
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
    /// `typed` is the row with the spaces around its cells.
    pub fn check(&self, row: &StringRecord, typed: &StringRecord) -> Result<()> {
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
        self.check_not_shifted(row, typed)
    }

    /// A comma outside quotes, before the deposit and with no key between, pushes it into the next column. Right rows have
    /// numbers there too, so it takes one more sign. A deposit with two decimals is taken at its word.
    fn check_not_shifted(&self, row: &StringRecord, typed: &StringRecord) -> Result<()> {
        let Some(deposit) = self.deposit.filter(|_| self.has_commas_between) else { return Ok(()) };
        let second_halves = if deposit > self.key { self.key + 2 } else { 1 }..deposit + 1;
        let [Some(found), Some(next)] = [deposit, deposit + 1].map(|place| cell(row, Some(place))) else {
            return Ok(());
        };
        if found.contains(['.', ',']) || !is_amount(without_code(next)) {
            return Ok(());
        }
        let follows_space = |place: usize| typed[place].starts_with(' ') && !typed[place].ends_with(' ');
        let is_second_half = |place: usize| {
            follows_space(place) && !follows_space(deposit + 1) || is_one_date(&row[place - 1], &row[place])
        };
        let title = self.header[deposit + 1].to_lowercase();
        // A key that comes later has kept its place, and `INV 1042` would be no deposit.
        let is_under_note =
            deposit > self.key + 1 && is_amount(next) && NOTES.iter().any(|it| title.contains(it));
        ensure!(
            !is_under_note && !second_halves.into_iter().any(is_second_half),
            "its deposit may be {next:.80?}: put a cell that has a comma in quotes, or else write {found:.80} with two decimals"
        );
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
        // A remark may follow, with digits of its own. Dates begin as cents do, so only thousands count before any word.
        let rest = without_unit(text.split(['(', ';']).next().unwrap_or(text));
        let is_of_phone_number = |word: &str| word.split('-').all(|it| it.parse::<u32>().is_ok());
        let word =
            text.split_whitespace().next().filter(|_| !text.split_whitespace().all(is_of_phone_number));
        let is_thousands =
            |rest| rest == "000" || Convention::DecimalPoint.read(&format!("{first},{rest}")).is_ok();
        let has_thousands =
            !first.contains('.') && [rest, word.map_or(rest, without_unit)].into_iter().any(is_thousands);
        let has_cents = before == self.deposit
            && (1..=2).contains(&rest.len())
            && Convention::DecimalComma.read(&format!("{first},{rest}")).is_ok();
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

/// As `Jan 7` and `2027` are.
fn is_one_date(day: &str, year: &str) -> bool {
    let day = day.to_lowercase();
    let is_month = |word: &str| word.len() >= 3 && MONTHS.split(' ').any(|month| month.starts_with(word));
    matches!(year.parse(), Ok(1900..2100))
        && (1..=2).contains(&day.matches(|it: char| it.is_ascii_digit()).count())
        && day.split(|it: char| !it.is_alphabetic()).any(is_month)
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

//! Reads a list of customers, as a spreadsheet saves it. No row's meaning depends on another's, and
//! the deposits must add up to a control total that comes from outside the file.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use tidewater_config::keys;
use tidewater_types::admin::MAX_REFERENCE_BYTES;
use tidewater_types::{Money, PublicKey};

use super::amounts::{self, DecimalMark};
use super::columns::{Columns, KEY, cell, names};

const MAX_FILE_BYTES: u64 = 256 << 20;
/// A title and notes may take up this many rows above the header.
const MAX_ROWS_ABOVE: usize = 20;

#[derive(Clone, Debug, PartialEq)]
pub struct Customer {
    pub public_key: PublicKey,
    pub weight: Option<u32>,
    pub deposit: Money,
    /// The public key in hex, unless the file gives one.
    pub reference: String,
}

/// What the operator says of a file.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Claims {
    /// What the deposits add up to by your own records, such as 12500.50. Needed if the file credits anything
    #[arg(long, value_name = "AMOUNT", value_parser = Money::from_decimal)]
    total: Option<Money>,
    /// The mark before the file's decimals. Needed if an amount reads two ways, as 25.125 and 2,500 do
    #[arg(long, value_name = "MARK")]
    decimal_mark: Option<DecimalMark>,
}

pub fn read(path: &Path, claims: Claims) -> Result<Vec<Customer>> {
    ensure!(fs::metadata(path)?.len() <= MAX_FILE_BYTES, "it is over {} MiB: split it", MAX_FILE_BYTES >> 20);
    // A byte-order mark overrides the encoding. Stray bytes matter only in a column that is used.
    parse(&encoding_rs::UTF_8.decode(&fs::read(path)?).0, claims)
}

fn rows(text: &str, delimiter: u8) -> impl Iterator<Item = csv::Result<StringRecord>> {
    let mut reader = ReaderBuilder::new();
    reader.has_headers(false).flexible(true).delimiter(delimiter);
    reader
        .from_reader(text.as_bytes())
        .into_records()
        .filter(|row| !row.as_ref().is_ok_and(|row| row.iter().all(|cell| cell.trim().is_empty())))
}

fn trimmed(row: &StringRecord) -> StringRecord {
    let mut row = row.clone();
    row.trim();
    row
}

/// Gives the line on which a row begins. The reader's own count is short after a carriage return or an empty line.
fn line_numbers(text: &str) -> impl Fn(&StringRecord) -> u64 {
    let breaks = text.match_indices(['\r', '\n']).map(|(at, _)| at);
    let ends: Vec<usize> = breaks.filter(|&at| !text[at..].starts_with("\r\n")).collect();
    move |row| {
        let from = row.position().map_or(0, |it| it.byte() as usize);
        let start = from + text.as_bytes()[from..].iter().take_while(|it| b"\r\n".contains(it)).count();
        1 + ends.partition_point(|&end| end < start) as u64
    }
}

fn parse(text: &str, claims: Claims) -> Result<Vec<Customer>> {
    let find_header = |delimiter| {
        let mut top = rows(text, delimiter).take(MAX_ROWS_ABOVE).map_while(Result::ok).enumerate();
        let (above, header) = top.find(|(_, row)| row.iter().any(|cell| names(cell, KEY)))?;
        Some((delimiter, above + 1, trimmed(&header)))
    };
    let is_bare_list = rows(text, b',')
        .next()
        .is_some_and(|row| row.is_ok_and(|row| row.len() == 1 && public_key(row[0].trim()).is_ok()));
    let found = b"\t;,".iter().copied().filter_map(find_header).max_by_key(|(.., header)| header.len());
    let (delimiter, above, header) = found
        .or(is_bare_list.then(|| (b',', 0, StringRecord::from(vec![KEY]))))
        .context("it needs a header row with a column `public_key`")?;

    let line = &line_numbers(text);
    let columns = Columns::of(header.clone()).with_context(|| format!("line {}", line(&header)))?;
    let (mut customers, mut keys, mut references) = (Vec::new(), HashMap::new(), HashMap::new());
    let mut may_hide_a_deposit = false;
    for row in rows(text, delimiter).skip(above) {
        let row = trimmed(&row?);
        let line = line(&row);
        let customer =
            customer(&row, &columns, claims.decimal_mark).with_context(|| format!("line {line}"))?;
        may_hide_a_deposit |= match columns.deposit {
            Some(_) => {
                cell(&row, columns.deposit).is_none() && row.iter().filter(|it| !it.is_empty()).count() > 1
            }
            None => columns.ignored(&row).next().is_some(),
        };
        if let Some(first) = keys.insert(customer.public_key, line) {
            bail!("lines {first} and {line} have the same public key");
        }
        if let Some(first) = references.insert(customer.reference.clone(), line) {
            bail!("lines {first} and {line} have the same reference");
        }
        customers.push(customer);
    }
    check_every_key_is_used(text, keys)?;
    ensure!(!customers.is_empty(), "it lists no customers");
    let sum = customers.iter().try_fold(0_i128, |sum, it| sum.checked_add(it.deposit.0));
    let sum = Money(sum.context("its deposits are too large to add up")?);
    let found = || match columns.deposit {
        Some(_) => format!("its deposits add up to {}", sum.to_decimal()),
        None => "it has no column `deposit`".to_owned(),
    };
    match claims.total {
        Some(total) if total != sum => bail!(
            "--total is {}, but {}: is an amount mistyped, cut by a separator, or in another column?",
            total.to_decimal(),
            found()
        ),
        // The sum is left out, since a total that was copied from here would check nothing.
        None if sum.0 > 0 => {
            bail!("it credits money: add `--total AMOUNT`, with the sum of its deposits by your own records")
        }
        None if may_hide_a_deposit => bail!(
            "{}, and a deposit may be in another column: add `--total 0` if nobody is to be credited",
            found()
        ),
        _ => Ok(customers),
    }
}

/// A row above the header, or within a quote that was never meant as one, would be passed over.
fn check_every_key_is_used(text: &str, mut unseen: HashMap<PublicKey, u64>) -> Result<()> {
    let lines = text.lines().flat_map(|line| line.split('\r'));
    for (number, line) in (1..).zip(lines) {
        let mut keys = line.split(|it: char| !it.is_ascii_hexdigit()).filter(|it| it.len() == 64).peekable();
        let is_customers =
            |key| hex::FromHex::from_hex(key).is_ok_and(|key| unseen.remove(&PublicKey(key)).is_some());
        ensure!(
            keys.peek().is_none() || keys.any(is_customers),
            "line {number} has a key that would be passed over: is it above the header, or after a stray quote?"
        );
    }
    Ok(())
}

fn customer(row: &StringRecord, columns: &Columns, mark: Option<DecimalMark>) -> Result<Customer> {
    columns.check(row)?;
    let [key, deposit, weight, reference] =
        [Some(columns.key), columns.deposit, columns.weight, columns.reference].map(|place| cell(row, place));
    let public_key = public_key(
        key.context("it has no public key: add one, or remove the row if it is a total or a note")?,
    )?;
    let reference = reference.map_or_else(|| hex::encode(public_key.0), str::to_owned);
    ensure!(
        reference.len() <= MAX_REFERENCE_BYTES,
        "a reference is at most {MAX_REFERENCE_BYTES} bytes long"
    );
    ensure!(
        !reference.contains(char::REPLACEMENT_CHARACTER),
        "the reference is not UTF-8: save the file as CSV UTF-8"
    );
    let weight = weight.map(|text| {
        let whole = Some(amounts::read(text, mark).context("the weight")?)
            .filter(|it| it.0 > 0 && it.0 % 1_000_000 == 0);
        whole
            .and_then(|it| u32::try_from(it.0 / 1_000_000).ok())
            .with_context(|| format!("the weight {text:?} is not a whole number above 0"))
    });
    let weight = weight.transpose()?;
    let deposit = deposit.map_or(Ok(Money(0)), |text| amounts::read(text, mark))?;
    Ok(Customer { public_key, weight, deposit, reference })
}

fn public_key(text: &str) -> Result<PublicKey> {
    keys::parse_public(text.trim_start_matches("0x"))
        .map_err(|problem| anyhow::anyhow!("{text:.80?}: {problem}"))
}

#[cfg(test)]
mod tests;

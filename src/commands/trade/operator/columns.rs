//! Which column of a list of customers holds what.

use anyhow::{Context, Result, ensure};
use csv::StringRecord;
use tidewater_config::keys;

pub const KEY: &str = "public_key";
const NAMES: [&str; 4] = [KEY, "deposit", "weight", "reference"];

pub struct Columns {
    header: StringRecord,
    pub key: usize,
    pub deposit: Option<usize>,
    pub weight: Option<usize>,
    pub reference: Option<usize>,
}

/// Ignores case, spacing and signs, so that "Public Key" is `public_key`.
pub fn names(cell: &str, column: &str) -> bool {
    let letters =
        |text: &str| text.chars().filter(|it| it.is_alphanumeric()).collect::<String>().to_lowercase();
    letters(cell) == letters(column)
}

pub fn cell(row: &StringRecord, place: Option<usize>) -> Option<&str> {
    row.get(place?).filter(|cell| !cell.is_empty())
}

impl Columns {
    pub fn of(header: StringRecord) -> Result<Self> {
        let mut places = [None; NAMES.len()];
        for (place, title) in header.iter().enumerate() {
            if let Some(which) = NAMES.iter().position(|name| names(title, name)) {
                ensure!(places[which].replace(place).is_none(), "two columns are called `{}`", NAMES[which]);
            }
        }
        let [key, deposit, weight, reference] = places;
        let key = key.context("it has no column `public_key`")?;
        Ok(Self { header, key, deposit, weight, reference })
    }

    /// The title and the text of each cell that is filled in and not read.
    pub fn ignored<'a>(&'a self, row: &'a StringRecord) -> impl Iterator<Item = (&'a str, &'a str)> {
        let read = [Some(self.key), self.deposit, self.weight, self.reference];
        let cells = self.header.iter().zip(row).enumerate();
        cells
            .filter(move |(place, (_, text))| !text.is_empty() && !read.contains(&Some(*place)))
            .map(|it| it.1)
    }

    /// Fails if a row has more cells than titles, or a key, weight or reference under a title that is not read. The
    /// control total would show only a deposit that is missed.
    pub fn check(&self, row: &StringRecord) -> Result<()> {
        ensure!(
            row.iter().skip(self.header.len()).all(str::is_empty),
            "it has more cells than the header: put a cell that holds the separator in quotes"
        );
        for (title, text) in self.ignored(row) {
            let is_meant = |word: &str| match word.trim_end_matches('s') {
                "key" => keys::parse_public(text.trim_start_matches("0x")).is_ok(),
                "weight" => self.weight.is_none(),
                word => self.reference.is_none() && (word == "reference" || word.ends_with("ref")),
            };
            ensure!(
                !title.to_lowercase().split(|it: char| !it.is_alphabetic()).any(is_meant),
                "{text:.80?} under {title:?} would be ignored: rename or remove that column"
            );
        }
        Ok(())
    }
}

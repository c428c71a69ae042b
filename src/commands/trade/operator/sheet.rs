//! Reads a list of customers, as a spreadsheet saves it. Any doubt about a row fails the whole file.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use csv::{ReaderBuilder, StringRecord};
use tidewater_config::keys;
use tidewater_types::admin::MAX_REFERENCE_BYTES;
use tidewater_types::{Money, PublicKey};

use super::amounts::Convention;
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

pub fn read(path: &Path) -> Result<Vec<Customer>> {
    ensure!(fs::metadata(path)?.len() <= MAX_FILE_BYTES, "it is over {} MiB: split it", MAX_FILE_BYTES >> 20);
    // A byte-order mark overrides the encoding. Stray bytes matter only in a column that is used.
    parse(&encoding_rs::UTF_8.decode(&fs::read(path)?).0)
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

fn parse(text: &str) -> Result<Vec<Customer>> {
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
    let at = |row: &StringRecord| format!("line {}", line(row));
    let columns = Columns::of(header.clone(), delimiter).with_context(|| at(&header))?;
    let checked = |typed: csv::Result<StringRecord>| {
        let typed = typed?;
        let row = trimmed(&typed);
        columns.check(&row, &typed).with_context(|| at(&row))?;
        Ok(row)
    };
    let rows: Vec<StringRecord> = rows(text, delimiter).skip(above).map(checked).collect::<Result<_>>()?;
    let cells = |place| rows.iter().filter_map(move |row| Some((cell(row, place)?, line(row))));
    let usual = if delimiter == b';' { Convention::DecimalComma } else { Convention::DecimalPoint };
    // A weight of 1.0 is too little to say what 25.000 is.
    Convention::of(cells(columns.deposit), usual)?;
    let convention = Convention::of(cells(columns.deposit).chain(cells(columns.weight)), usual)?;

    let (mut customers, mut keys, mut references) = (Vec::new(), HashMap::new(), HashMap::new());
    for row in &rows {
        let line = line(row);
        let customer = customer(row, &columns, convention).with_context(|| format!("line {line}"))?;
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
    Ok(customers)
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

fn customer(row: &StringRecord, columns: &Columns, convention: Convention) -> Result<Customer> {
    let [key, deposit, weight, reference] =
        [Some(columns.key), columns.deposit, columns.weight, columns.reference].map(|place| cell(row, place));
    let public_key = public_key(key.unwrap_or_default())?;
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
        let whole = convention.read(text).ok().filter(|it| it.0 > 0 && it.0 % 1_000_000 == 0);
        whole
            .and_then(|it| u32::try_from(it.0 / 1_000_000).ok())
            .with_context(|| format!("the weight {text:?} is not a whole number above 0"))
    });
    let weight = weight.transpose()?;
    let deposit = deposit.map_or(Ok(Money(0)), |text| convention.read(text))?;
    Ok(Customer { public_key, weight, deposit, reference })
}

fn public_key(text: &str) -> Result<PublicKey> {
    keys::parse_public(text.trim_start_matches("0x"))
        .map_err(|problem| anyhow::anyhow!("{text:.80?}: {problem}"))
}

#[cfg(test)]
mod tests {
    use tidewater_client::SigningKey;

    use super::*;

    fn key(seed: u8) -> String {
        hex::encode(keys::public(&SigningKey::from_bytes(&[seed; 32])).0)
    }

    fn deposits(text: &str) -> Result<Vec<String>, String> {
        let customers = parse(&text.replace("<a>", &key(1)).replace("<b>", &key(2)).replace("<c>", &key(3)));
        Ok(customers
            .map_err(|error| format!("{error:#}"))?
            .iter()
            .map(|it| it.deposit.to_decimal())
            .collect())
    }

    #[test]
    fn what_spreadsheets_save_is_read_alike() {
        for text in [
            "public_key,deposit\n<a>,1234.5\n<b>,\n",
            "Customers\r\n,,\r\nName,Public Key,Deposit\r\n\"Li, Wei\",<a>,\"1,234.50\"\r\n,,\r\nAl, <b> ,0\r\n",
            "deposit;public_key;\n1.234,50;<a>;\n0,00;0x<b>;\n",
            "public_key\tdeposit\r<a>\t1 234,5\r<b>\r",
        ] {
            assert_eq!(deposits(text).unwrap(), ["1234.5", "0"], "{text}");
        }
        assert_eq!(deposits("<a>\n<b>\n").unwrap(), ["0", "0"]);
    }

    #[test]
    fn one_amount_shows_how_to_read_the_others() {
        assert_eq!(
            deposits("public_key,deposit\n<a>,\"2.500,50\"\n<b>,25.000").unwrap(),
            ["2500.5", "25000"]
        );
        assert_eq!(deposits("public_key,deposit\n<a>,2500.50\n<b>,25.000").unwrap(), ["2500.5", "25"]);
    }

    #[test]
    fn row_numbers_notes_and_hashes_may_stand_beside_the_customers() {
        let text = ",public_key,deposit,reference,note\n0,<a>,1,<b>,\"two\nlines\"\n1,<b>,2,x,<a>\n";
        assert_eq!(deposits(text).unwrap(), ["1", "2"]);
        let text = "public_key,deposit,Deposit date,Deposit address,Referrer\n<a>,1,07.01.2027,0x1f2,x";
        assert_eq!(deposits(text).unwrap(), ["1"]);
        assert_eq!(deposits("public_key,deposit,reference,note\n<a>,,INV 700,room 7").unwrap(), ["0"]);
    }

    #[test]
    fn numbers_that_are_no_part_of_a_deposit_may_stand_beside_it() {
        for text in [
            "public_key,deposit,weight\n<a>,500,10\n<b>,,2",
            "public_key,weight,deposit\n<a>,1,500\n<b>,2,",
            "public_key,deposit,reference\n<a>,500,20270042\n<b>,,wire 7",
            "public_key,deposit,reference\n<a>,500.00,250\n<b>,0,251",
            "public_key;deposit;reference\n<a>;500;250\n<b>;0;25",
            "No,public_key,deposit,Deposit date\n1,<a>,500,2027-01-07\n2,<b>,,",
        ] {
            assert_eq!(deposits(text).unwrap(), ["500", "0"], "{text}");
        }
    }

    fn assert_refused(cases: &[(&str, &str)]) {
        let is_missed = |(text, cause): &&(&str, &str)| !deposits(text).is_err_and(|it| it.contains(cause));
        let missed: Vec<_> = cases.iter().filter(is_missed).map(|(text, _)| (text, deposits(text))).collect();
        assert!(missed.is_empty(), "{missed:#?}");
    }

    #[test]
    fn a_sign_that_changes_a_titles_meaning_is_not_passed_over() {
        assert_refused(&[
            ("public_key,Deposit #,USD\n<a>,10432,500.00", "line 1: the column \"Deposit #\""),
            ("Title\npublic_key;Deposit №;Sum\n<a>;10432;500", "line 2: the column \"Deposit №\""),
            ("public_key,Deposit %,Commitment\n<a>,10,50000", "\"Deposit %\" would be ignored"),
            ("public_key,Deposit?,Balance\n<a>,1,500", "\"Deposit?\" would be ignored"),
            ("public_key,Deposit (¢)\n<a>,50000", "\"Deposit (¢)\" would be ignored"),
        ]);
        for title in ["Deposit ($)", "Deposit [€]", "DEPOSIT*", "Deposit:", "Deposit, £", "Deposit \u{fffd}"]
        {
            let text = format!("# Public-Key;{title};Reference #\n<a>;500;x");
            assert_eq!(deposits(&text).unwrap(), ["500"], "{text}");
        }
    }

    #[test]
    fn a_mistyped_amount_does_not_show_how_to_read_the_others() {
        assert_refused(&[
            ("public_key,deposit\n<a>,\"25,000\"\n<b>,\"1250,000\"", "line 2: \"25,000\" could be"),
            ("public_key,deposit\n<a>,\"25,000\"\n<b>,\"2,5000\"", "line 2: \"25,000\" could be"),
            ("public_key,deposit\n<a>,\"25,000\"\n<b>,\"12,50\"", "line 2: \"25,000\" could be"),
            ("public_key;deposit\n<a>;1250.000\n<b>;25.000", "line 3: \"25.000\" could be"),
            ("public_key,deposit\n<a>,500\n<b>,\"1250,000\"", "line 3: \"1250,000\" could be"),
            ("public_key;deposit\n<a>;2.5000", "line 2: \"2.5000\" could be"),
        ]);
        for (text, read) in [
            ("public_key,deposit\n<a>,\"25,000\"\n<b>,12.50", ["25000", "12.5"]),
            ("public_key,deposit\n<a>,\"12,50\"\n<b>,7", ["12.5", "7"]),
            ("public_key,deposit\n<a>,25.0000\n<b>,1250.125", ["25", "1250.125"]),
            ("public_key;deposit\n<a>;25,0000\n<b>;1250,125", ["25", "1250.125"]),
            ("public_key,deposit\n<a>,25.125\n<b>,0.5", ["25.125", "0.5"]),
            ("public_key,deposit\n<a>,25.125\n<b>,\"1,250.00\"", ["25.125", "1250"]),
        ] {
            assert_eq!(deposits(text).unwrap(), read, "{text}");
        }
    }

    /// Every text that one character left out, added or replaced makes of it.
    fn slips(text: &str) -> Vec<String> {
        let edits = (0..=text.len()).flat_map(|at| [(at, at), (at, text.len().min(at + 1))]);
        let typed = ["", "0", "5", ".", ",", " "];
        edits.flat_map(|(from, to)| typed.map(|it| format!("{}{it}{}", &text[..from], &text[to..]))).collect()
    }

    #[test]
    fn no_slip_in_one_amount_makes_another_a_thousand_times_smaller() {
        let mut wrong = Vec::new();
        for (between, mark) in [",", ";", "\t"].into_iter().flat_map(|it| [(it, ","), (it, ".")]) {
            let meant =
                ["2_500", "10_000", "100_250", "1_250_000", "12_500_000"].map(|it| it.replace('_', mark));
            for slip in meant.iter().flat_map(|it| slips(it)) {
                let text = format!(
                    "public_key{between}deposit\n<a>{between}\"25{mark}000\"\n<b>{between}\"{slip}\""
                );
                wrong.extend(deposits(&text).is_ok_and(|it| it[0] != "25000").then_some(text));
            }
        }
        assert!(wrong.is_empty(), "{wrong:#?}");
    }

    #[test]
    fn the_less_usual_convention_takes_more_to_show() {
        assert_refused(&[
            ("public_key,deposit\n<a>,\"25,000\"\n<b>,\"1250,00\"", "line 2: \"25,000\" could be"),
            ("public_key,deposit\n<a>,\"25,000\"\n<b>,\"500,5\"", "line 2: \"25,000\" could be"),
            ("public_key,deposit\n<a>,25.125\n<b>,\"2500,50\"", "line 2: \"25.125\" could be"),
            ("public_key,deposit\n<a>,500\n<b>,\"1.250,000\"", "line 3: \"1.250,000\" could be"),
        ]);
        for (text, first) in [
            ("public_key,deposit\n<a>,25.125\n<b>,100.25\n<c>,12.50", "25.125"),
            ("public_key,deposit\n<a>,25.125\n<b>,0.125\n<c>,0.250", "25.125"),
            ("public_key;deposit\n<a>;25,125\n<b>;100,25\n<c>;12,50", "25.125"),
            ("public_key;deposit\n<a>;25.125\n<b>;2500.5\n<c>;12.50", "25.125"),
            ("public_key,deposit\n<a>,\"25,000\"\n<b>,\"1,250,000\"", "25000"),
            ("public_key\tdeposit\n<a>\t25.000\n<b>\t1.250.000", "25000"),
            ("public_key\tdeposit\n<a>\t25.000\n<b>\t12,50\n<c>\t7,25", "25000"),
            ("public_key,deposit\n<a>,\"25,125000\"", "25.125"),
            ("public_key,deposit\n<a>,\"0,125\"", "0.125"),
        ] {
            assert_eq!(deposits(text).unwrap()[0], first, "{text}");
        }
    }

    #[test]
    #[should_panic(expected = "known issue: three decimals were read as thousands")]
    fn known_issue_no_slip_makes_three_decimals_a_thousand_times_larger() {
        let read = deposits("public_key;deposit\n<a>;25.125\n<b>;12,50");
        assert!(!read.is_ok_and(|it| it[0] == "25125"), "known issue: three decimals were read as thousands");
    }

    #[test]
    #[should_panic(expected = "known issue: a cut amount was credited")]
    fn known_issue_a_cut_amount_before_digits_is_refused() {
        let read = deposits("public_key,deposit,note\n<a>,2,500 2027-01-07");
        assert!(read.is_err(), "known issue: a cut amount was credited");
    }

    #[test]
    fn a_remark_needs_no_letter_and_a_key_may_come_last() {
        assert_refused(&[
            ("public_key,deposit,note\n<a>,2,500 #7", "may be one amount"),
            ("public_key,deposit,note\n<a>,2,500 - 7/1/27", "may be one amount"),
            ("public_key,deposit,note\n<a>,2,500 7/1/27", "may be one amount"),
            ("date,deposit,note,public_key\nJan 7, 2027,500,<a>", "its deposit may be"),
        ]);
    }

    #[test]
    fn an_invoices_number_or_a_dash_in_a_title_is_no_doubt() {
        for text in [
            "public_key,name,deposit,note\n<a>,Al,500,INV 1042",
            "name,deposit,note,public_key\nAl,500,1042,<a>",
            "public_key,deposit,phone\n<a>,500,555 123-4567",
            "public_key,Deposit / $\n<a>,500",
            "public_key,Deposit – $\n<a>,500",
        ] {
            assert_eq!(deposits(text).unwrap(), ["500"], "{text}");
        }
    }

    #[test]
    fn a_comma_outside_quotes_cuts_or_shifts_no_deposit() {
        let shifted = "line 2: its deposit may be";
        assert_refused(&[
            ("public_key,deposit,note\n<a>,2,500 (wire of 7 Jan)", "may be one amount"),
            ("public_key,deposit,note\n<a>,2,500.50 USD on 7 Jan", "may be one amount"),
            ("public_key,deposit,note\n<a>,2500,50 (wire 7)", "may be one amount"),
            ("public_key,deposit,reference\n<a>,2,500;wire 7", "may be one amount"),
            ("public_key,deposit,note\n<a>,1250,000", "may be one amount"),
            ("public_key,date,deposit,note\n<a>,Jan 7, 2027,500", shifted),
            ("public_key,date,deposit,reference\n<a>,January 7th,2027,500.00", shifted),
            ("public_key, date, deposit, weight\n<a>, 7 Jan, 2027, 5000", shifted),
            ("public_key,name,deposit,reference\n<a>,Fund III, 2025,500", shifted),
            ("public_key,name,id,deposit,phone\n<a>,Li, Wei,1042,500", shifted),
            ("public_key,limit,deposit,Comments\n<a>,1,250,5000", shifted),
        ]);
        for text in [
            "public_key,deposit,date\n<a>,2000,07/01/2027",
            "public_key,deposit,date\n<a>,2000,07 Jan 2027",
            "public_key,date,deposit,reference\n<a>,\"Jan 7, 2027\",2000,20270042",
            "public_key,date,deposit,reference\n<a>,Jan 7,2000.00,20270042",
            "public_key, name, deposit, weight\n<a>, Mark 2, 2000, 10",
            "public_key,name,deposit,weight\n<a>,Jan, 2000 ,10",
            "public_key,name,deposit,note\n<a>,Al,2000,wire 7",
        ] {
            assert_eq!(deposits(text).unwrap(), ["2000"], "{text}");
        }
        for cell in ["555 123 4567", "555-1234", "123e4567-e89b-12d3"] {
            assert_eq!(deposits(&format!("public_key,deposit,id\n<a>,500,{cell}")).unwrap(), ["500"]);
        }
    }

    #[test]
    fn a_refusal_names_the_line_however_lines_end() {
        assert_refused(&[
            ("public_key,deposit\r\n<a>,1\r\n<b>,x\r\n", "line 3:"),
            ("public_key,deposit\r<a>,1\r<b>,x\r", "line 3:"),
            ("public_key,deposit\n<a>,1\n\n\n<b>,x\n", "line 5:"),
        ]);
    }

    #[test]
    fn a_doubtful_file_is_refused_with_the_cause() {
        for (text, cause) in [
            ("public_key;deposit\n<a>;1.234", "line 2: \"1.234\" could be 1.234 or 1234"),
            ("public_key,deposit\n<a>,\"1,234\"", "could be 1234 or 1.234"),
            ("public_key,deposit\n<a>,1,234.50", "more cells than the header"),
            ("public_key,deposit\n<a>,1.2E+07", "is not an amount"),
            ("public_key,deposit\n<a>,-5", "is not an amount"),
            ("public_key,amount\n<a>,5", "\"amount\" would be ignored"),
            ("public_key,deposit\n<a>,1\n<a>,1", "lines 2 and 3 have the same public key"),
            ("public_key,reference\n<a>,x\n<b>,x", "the same reference"),
            ("public_key,weight\n<a>,0", "not a whole number above 0"),
            ("public_key\n<a>\nabc", "line 3: \"abc\": a public key is 64 hex digits"),
            ("", "header row"),
            ("public_key,deposit\n<a>,25.000", "line 2: \"25.000\" could be 25 or 25000"),
            (
                "public_key,deposit\n<a>,1.5\n<b>,\"1,5\"",
                "line 2 has \"1.5\", as with a decimal point, but line 3",
            ),
            ("<a>,1\npublic_key,deposit\n<b>,2", "line 1 has a key that would be passed over"),
            (
                "public_key\tdeposit\tnote\n<a>\t1\t\"VIP\n<b>\t2\t",
                "line 3 has a key that would be passed over",
            ),
            ("public_key,deposit,note\n<a>,1,\"\n<b>,2,\"\n", "line 3 has a key that would be passed over"),
            ("public_key,\n<a>,500", "line 2: \"500\" is in a column with no title"),
            ("public_key,deposit,,\n<a>,2,500.00,", "\"500.00\" is in a column with no title"),
            ("public_key,deposit,note\n<a>,25,000", "line 2: 25,000 may be one amount"),
            ("public_key,name,deposit\n<a>,500", "line 2: it ends before the column `deposit`"),
            ("public_key,weight,deposit\n<a>,500", "it ends before the column `deposit`"),
            ("public_key,reference,deposit\n<a>,500", "it ends before the column `deposit`"),
            ("public_key,name,deposit,note\n<a>,500,,", "it has no deposit, and \"500\" is under \"name\""),
            ("public_key,deposit,reference\n<a>,,$500", "it has no deposit"),
            ("public_key,deposit,reference\n<a>,2,500.50", "2,500.50 may be one amount"),
            ("public_key,deposit,reference\n<a>,2.500,50", "2.500,50 may be one amount"),
            ("public_key,deposit,reference,note\n<a>,1,250,000", "1,250 may be one amount"),
            ("public_key,deposit,weight\n<a>,1,250", "1,250 may be one amount"),
            ("public_key,deposit,weight\n<a>,2500,05", "2500,05 may be one amount"),
            ("public_key,deposit,note\n<a>,2500,50", "2500,50 may be one amount"),
            ("public_key,deposit,note\n<a>,2,500 USD", "2,500 USD may be one amount"),
            ("public_key,weight,deposit\n<a>,1,000", "1,000 may be one amount"),
            ("public_key,deposit,weight,note\n<a>,5.00,1,500", "1,500 may be one amount"),
            ("public_key,deposit,Weight (share)\n<a>,5,7", "\"7\" under \"Weight (share)\" would be ignored"),
            ("public_key;deposit;Amount USD\n<a>;0;7", "under \"Amount USD\" would be ignored"),
            ("public_key,deposit,Amount\n<a>,0,USD 700", "under \"Amount\" would be ignored"),
            ("public_key,deposit,Amount\n<a>,0,US$700.00", "under \"Amount\" would be ignored"),
            ("public_key,deposit,Amount\n<a>,0,Fr. 1’000.-", "under \"Amount\" would be ignored"),
            ("public_key;deposit;Amount\n<a>;0;kr 1,00,000", "under \"Amount\" would be ignored"),
            ("public_key,deposit,Amount\n<a>,0,7E+02", "under \"Amount\" would be ignored"),
            ("public_key,deposit,PaymentRef\n<a>,5,x", "under \"PaymentRef\" would be ignored"),
            ("public_key,deposit,note\n<a>,,R$ 700", "it has no deposit"),
            ("public_key;deposit;DepositUSD\n<a>;0;7", "under \"DepositUSD\" would be ignored"),
            ("public_key,deposit,note\n<a>,,USD 700", "it has no deposit"),
            ("public_key;deposit;Deposit 2\n<a>;5;7", "under \"Deposit 2\" would be ignored"),
            ("public_key,deposit,Wire reference\n<a>,5,x", "under \"Wire reference\" would be ignored"),
            ("public_key,deposit,Second key\n<a>,5,<b>", "under \"Second key\" would be ignored"),
            ("public_key;deposit;weight\n<a>;25.000;1.0", "could be 25 or 25000"),
        ] {
            let error = deposits(text).unwrap_err();
            assert!(error.contains(cause), "{text}: {error}");
        }
    }
}

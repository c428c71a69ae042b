use tidewater_client::SigningKey;

use super::*;
use DecimalMark::{Comma, Point};

fn key(seed: u8) -> String {
    hex::encode(keys::public(&SigningKey::from_bytes(&[seed; 32])).0)
}

/// An empty `total` is none.
fn deposits(text: &str, total: &str, decimal_mark: Option<DecimalMark>) -> Result<Vec<String>, String> {
    let claims = Claims { total: Money::from_decimal(total).ok(), decimal_mark };
    let customers = parse(&text.replace("<a>", &key(1)).replace("<b>", &key(2)), claims);
    Ok(customers.map_err(|error| format!("{error:#}"))?.iter().map(|it| it.deposit.to_decimal()).collect())
}

/// Each is a file, its total, and words of the refusal.
fn assert_refused(cases: &[(&str, &str, &str)]) {
    for (text, total, cause) in cases {
        let read = deposits(text, total, None);
        assert!(read.as_ref().is_err_and(|it| it.contains(cause)), "{text}: {read:?}");
    }
}

#[test]
fn what_spreadsheets_save_is_read_alike() {
    for text in [
        "public_key,deposit\n<a>,1234.5\n<b>,\n",
        "Customers\r\n,,\r\nName,Public Key,Deposit ($)\r\n\"Li, Wei\",<a>,\"1,234.50\"\r\n,,\r\nAl, <b> ,0\r\n",
        "sep=;\ndeposit;public_key;\n1.234,50;<a>;\n\n0,00;0x<b>;\n",
        "public_key\tdeposit\r<a>\t1 234,5\r<b>\r",
        "public_key;deposit;weight\n<a>;1’234.50;1.0\n<b>;0;2,00",
        ",public_key,deposit,reference,note\n0,<a>,1234.5,<b>,\"two\nlines\"\n1,<b>,0,x,<a>\n",
        "public_key,deposit,Deposit date,Referrer\n<a>,1234.5,07.01.2027,x\n<b>,,,",
    ] {
        assert_eq!(deposits(text, "1234.5", None).unwrap(), ["1234.5", "0"], "{text}");
    }
}

#[test]
fn only_a_file_that_plainly_credits_nothing_needs_no_total() {
    for text in ["<a>\n<b>\n", "public_key,weight\n<a>,2\n<b>,", "public_key,name,deposit\n<a>,Al,0\n<b>"] {
        assert_eq!(deposits(text, "", None).unwrap(), ["0", "0"], "{text}");
    }
    assert_eq!(deposits("public_key,name\n<a>,Al", "0", None).unwrap(), ["0"]);
    assert_refused(&[
        ("public_key,deposit\n<a>,0.000001", "", "add `--total AMOUNT`"),
        ("public_key,amount\n<a>,500", "", "no column `deposit`"),
        ("public_key,\n<a>,500", "", "add `--total 0`"),
        ("public_key,weight,deposit\n<a>,500", "", "add `--total 0`"),
    ]);
}

#[test]
fn an_amount_that_reads_two_ways_needs_the_mark_whatever_the_others_show() {
    for other in ["12,50", "12.50", "1.250.000", "2.500,50", "0.5", "7"] {
        let text = format!("public_key;deposit\n<a>;{other}\n<b>;25.125");
        assert_refused(&[(&text, "1", "line 3: \"25.125\" could be 25.125 or 25125: add `--decimal-mark")]);
    }
    let text = "public_key;deposit\n<a>;25.125\n<b>;2,500";
    assert_eq!(deposits(text, "2525.125", Some(Point)).unwrap(), ["25.125", "2500"]);
    assert_eq!(deposits(text, "25127.5", Some(Comma)).unwrap(), ["25125", "2.5"]);
    let error = deposits("public_key;deposit\n<a>;25.125\n<b>;12,50", "37.625", Some(Point)).unwrap_err();
    assert!(error.contains("line 3: \"12,50\" is not an amount such as 2500.50"), "{error}");
}

#[test]
fn a_cut_or_misplaced_amount_misses_the_total() {
    assert_refused(&[
        ("public_key,deposit,note\n<a>,2,500 2027-01-07", "2500", "2500, but its deposits add up to 2:"),
        ("public_key,deposit,weight\n<a>,1,250", "1250", "add up to 1:"),
        ("public_key,date,deposit,note\n<a>,Jan 7, 2027,500", "500", "add up to 2027:"),
        ("public_key,name,deposit\n<a>,500", "500", "add up to 0:"),
        ("public_key,Deposit #,USD\n<a>,10432,500.00", "500", "add up to 10432:"),
        ("public_key,Amount\n<a>,500", "500", "it has no column `deposit`"),
    ]);
}

/// Every text that one character left out, added or replaced makes of it.
fn slips(text: &str) -> Vec<String> {
    let edits = (0..=text.len()).flat_map(|at| [(at, at), (at, text.len().min(at + 1))]);
    let typed = ["", "0", "5", ".", ",", ";", " ", "\""];
    edits.flat_map(|(from, to)| typed.map(|it| format!("{}{it}{}", &text[..from], &text[to..]))).collect()
}

#[test]
fn no_slip_in_one_amount_credits_anybody_a_wrong_sum() {
    let mut read = 0;
    for (between, mark) in
        [",", ";", "\t"].into_iter().flat_map(|it| [None, Some(Point), Some(Comma)].map(|mark| (it, mark)))
    {
        for first in ["25.125", "25,125", "25.1250"] {
            for slip in ["2500.5", "2,500.50", "2.500,50"].into_iter().flat_map(slips) {
                let text = format!("public_key|deposit|note\n<a>|\"{first}\"|\n<b>|{slip}");
                if let Ok(found) = deposits(&text.replace('|', between), "2525.625", mark) {
                    assert_eq!(found, ["25.125", "2500.5"], "{text}");
                    read += 1;
                }
            }
        }
    }
    assert!(read > 0, "the right files are among them");
}

#[test]
fn a_refusal_names_the_line_however_lines_end() {
    assert_refused(&[
        ("public_key,deposit\r\n<a>,1\r\n<b>,x\r\n", "1", "line 3:"),
        ("public_key,deposit\r<a>,1\r<b>,x\r", "1", "line 3:"),
        ("public_key,deposit\n<a>,1\n\n\n<b>,x\n", "1", "line 5:"),
    ]);
}

#[test]
fn a_doubtful_file_is_refused_with_the_cause() {
    let passed_over = "line 3 has a key that would be passed over";
    assert_refused(&[
        ("public_key,deposit\n<a>,1,234.50", "1", "more cells than the header"),
        ("public_key,deposit\n<a>,1.2E+07", "12000000", "is not an amount"),
        ("public_key,deposit\n<a>,-5\n<b>,5", "0", "is not an amount"),
        ("public_key,deposit\n<a>,1\n<a>,1", "2", "lines 2 and 3 have the same public key"),
        ("public_key,reference\n<a>,x\n<b>,x", "", "the same reference"),
        ("public_key,weight\n<a>,0", "", "not a whole number above 0"),
        ("public_key,weight\n<a>,1.000", "", "the weight: \"1.000\" could be 1 or 1000"),
        ("public_key\n<a>\nabc", "", "line 3: \"abc\": a public key is 64 hex digits"),
        ("", "", "header row"),
        ("<a>,0\npublic_key,deposit\n<b>,2", "2", "line 1 has a key that would be passed over"),
        ("public_key\tdeposit\tnote\n<a>\t1\t\"VIP\n<b>\t0\t", "1", passed_over),
        ("public_key,deposit,note\n<a>,1,\"\n<b>,0,\"\n", "1", passed_over),
        (
            "public_key,deposit,Weight (share)\n<a>,5,7",
            "5",
            "\"7\" under \"Weight (share)\" would be ignored",
        ),
        ("public_key,deposit,PaymentRef\n<a>,5,x", "5", "under \"PaymentRef\" would be ignored"),
        ("public_key,deposit,Wire reference\n<a>,5,x", "5", "under \"Wire reference\" would be ignored"),
        ("public_key,deposit,Second key\n<a>,5,<b>", "5", "under \"Second key\" would be ignored"),
    ]);
}

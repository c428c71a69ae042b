//! The reference of a new payment, as it is typed.

/// Trimming would pay again what an earlier release has paid under the untrimmed text, so this refuses.
pub fn parse(text: &str) -> Result<String, String> {
    if text.trim() != text || text.contains(char::is_control) {
        return Err(format!(
            "{text:?} has a control character, or a space at one end, so the same payment typed without that would be \
             made twice. A file with Windows line ends leaves \\r"
        ));
    }
    Ok(text.to_owned())
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    #[test]
    fn no_payment_takes_a_reference_with_an_unseen_character() {
        for words in ["deposit 0 5", "open-account ann", "fund-insurance 5", "pay-fees 5"] {
            let is_taken = |reference| {
                let line = ["tidewater", "operator"].into_iter().chain(words.split(' '));
                crate::Cli::try_parse_from(line.chain(["--reference", reference])).is_ok()
            };
            assert_eq!(
                ["wire 42", "wire 42\r", " wire 42", "wire\t42"].map(is_taken),
                [true, false, false, false]
            );
        }
    }
}

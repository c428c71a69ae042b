//! Which payment a reference names. People copy references from banks' files and pages, which adds what nobody can see.

use tidewater_types::admin::MAX_REFERENCE_BYTES;
use tidewater_types::{Digest, Rejection};
use unicode_normalization::UnicodeNormalization;

use super::Access;
use super::registry::{Fact, Subject};

/// What files put around a field. Rules 4 kept only a hash, so their payments can be sought in these forms alone, until
/// the operator recalls them.
const OLD_STARTS: [&str; 4] = ["", " ", "\t", "\u{feff}"];
const OLD_ENDS: [&str; 8] = ["", " ", "\t", "\u{a0}", "\r", "\n", "\r\n", " \r"];

pub struct Reference {
    /// By which its payment is kept.
    pub hash: Digest,
    /// It is neither blank nor too long.
    pub is_valid: bool,
}

impl Access {
    pub fn reference(&self, text: &str) -> Reference {
        let kept_as = |form: &str| Reference {
            hash: Digest::of(form.as_bytes()),
            is_valid: !form.is_empty() && text.len() <= MAX_REFERENCE_BYTES,
        };
        // Rules 4 kept a payment by its exact text.
        let exact = kept_as(text);
        let is_new = exact.is_valid && self.registry.payment(exact.hash).is_none();
        if is_new {
            let look = as_it_looks(text);
            let mut old_forms = OLD_STARTS
                .iter()
                .flat_map(|start| OLD_ENDS.map(|end| kept_as(&format!("{start}{look}{end}"))));
            old_forms.find(|it| self.registry.payment(it.hash).is_some()).unwrap_or_else(|| {
                let clean = kept_as(&look);
                match self.registry.table.by_id(Subject::Alias(clean.hash)) {
                    Some(&Fact::Alias { exact, .. }) => Reference { hash: exact, ..clean },
                    _ => clean,
                }
            })
        } else {
            exact
        }
    }

    /// Has every reference that looks like `text` name the payment that is kept by that very text, if none has one of its own.
    pub fn recall_payment(&mut self, text: &str) -> Result<(), Rejection> {
        let [exact, look] = [text, &as_it_looks(text)].map(|it| Digest::of(it.as_bytes()));
        self.registry.payment(exact).ok_or(Rejection::UnknownReference)?;
        if self.registry.table.find(Subject::Alias(look)).is_none() {
            self.registry.put(Fact::Alias { look, exact });
        }
        Ok(())
    }
}

/// Its words with one space between them, and accents composed.
fn as_it_looks(text: &str) -> String {
    let shown: String = text.chars().filter(|&it| is_space(it) || !is_unseen(it)).nfc().collect();
    Vec::from_iter(shown.split(is_space).filter(|word| !word.is_empty())).join(" ")
}

/// Unicode's `White_Space`. The ranges are spelt out, since the standard library's tables change with the compiler.
fn is_space(character: char) -> bool {
    matches!(
        u32::from(character),
        9..=0xd | 0x20 | 0x85 | 0xa0 | 0x1680 | 0x2000..=0x200a | 0x2028 | 0x2029 | 0x202f | 0x205f | 0x3000
    )
}

/// A control, or Unicode's `Default_Ignorable_Code_Point`.
fn is_unseen(character: char) -> bool {
    matches!(
        u32::from(character),
        0..=0x1f | 0x7f..=0x9f | 0xad | 0x34f | 0x61c | 0x115f..=0x1160 | 0x17b4..=0x17b5 | 0x180b..=0x180f
            | 0x200b..=0x200f | 0x202a..=0x202e | 0x2060..=0x206f | 0x3164 | 0xfe00..=0xfe0f | 0xfeff | 0xffa0
            | 0xfff0..=0xfff8 | 0x1bca0..=0x1bca3 | 0x1d173..=0x1d17a | 0xe0000..=0xe0fff
    )
}

//! Picks one value out of a JSON document, as the text that was sent. A parsed tree would have made floats of its numbers.

use std::cell::OnceCell;
use std::collections::HashMap;
use std::str::FromStr;

use serde_json::value::RawValue;

/// Steps between slashes, such as `result/list/symbol=BTCUSDT/bid1Price`.
#[derive(Clone, Debug)]
pub struct Path(String);

impl FromStr for Path {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match steps(text).any(|step| step.is_empty() || step.contains(['{', '}', '[', ']'])) {
            true => Err(format!(
                "{text:?} is not a path such as \"data/0/last\" or \"list/symbol={{symbol}}/last\""
            )),
            false => Ok(Self(text.to_owned())),
        }
    }
}

fn steps(path: &str) -> impl Iterator<Item = &str> {
    path.split('/')
}

/// A value whose parts are parsed when they are first needed, and only once: a list of all tickers serves many markets.
pub struct Json<'a> {
    text: &'a str,
    parts: OnceCell<Parts<'a>>,
}

enum Parts<'a> {
    Object(HashMap<String, Json<'a>>),
    List(Vec<Json<'a>>),
    Text(String),
}

impl<'a> Json<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self, String> {
        serde_json::from_slice(bytes)
            .map(Self::new)
            .map_err(|error| format!("its answer is not JSON: {error}"))
    }

    fn new(raw: &'a RawValue) -> Self {
        Self { text: raw.get(), parts: OnceCell::new() }
    }

    fn parts(&self) -> &Parts<'a> {
        self.parts.get_or_init(|| {
            let parts = match self.text.as_bytes().first() {
                Some(b'{') => serde_json::from_str(self.text).map(|it: HashMap<_, _>| {
                    Parts::Object(it.into_iter().map(|(key, raw)| (key, Self::new(raw))).collect())
                }),
                Some(b'[') => serde_json::from_str(self.text)
                    .map(|it: Vec<_>| Parts::List(it.into_iter().map(Self::new).collect())),
                _ => serde_json::from_str(self.text).map(Parts::Text),
            };
            // A number, or something that will be refused as none.
            parts.unwrap_or_else(|_| Parts::Text(self.text.to_owned()))
        })
    }

    fn text(&self) -> Option<&str> {
        if let Parts::Text(text) = self.parts() { Some(text) } else { None }
    }

    /// As in a JSON pointer, `~1` stands for a slash.
    fn step(&self, step: &str) -> Option<&Self> {
        let step = step.replace("~1", "/");
        match (self.parts(), step.split_once('=')) {
            (Parts::Object(fields), _) => fields.get(&step),
            (Parts::List(items), None) => items.get(step.parse::<usize>().ok()?),
            (Parts::List(items), Some((field, wanted))) => {
                let has_it = |item: &&Self| matches!(item.parts(), Parts::Object(it) if it.get(field).and_then(Self::text) == Some(wanted));
                let mut found = items.iter().filter(has_it);
                // Two rows may be two markets of one name.
                found.next().filter(|_| found.next().is_none())
            }
            (Parts::Text(_), _) => None,
        }
    }

    /// A string's content, or a number's digits.
    pub fn get(&self, Path(path): &Path) -> Result<&str, String> {
        let value = steps(path).try_fold(self, Self::step).and_then(Self::text);
        value.ok_or_else(|| format!("its answer has no single value at {path}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_finds_one_value_as_it_was_written() {
        let text = br#" {"list": [{"s": "A/B", "p": 0.30000000000000001}, {"s": "C", "p": "2"}, {"s": "D"}, {"s": "D", "p": 1}]} "#;
        let json = Json::parse(text).unwrap();
        let get = |path: &str| json.get(&path.parse().unwrap()).ok();
        assert_eq!(["list/s=A~1B/p", "list/1/p"].map(get), [Some("0.30000000000000001"), Some("2")]);
        assert_eq!(["list/s=E/p", "list/s=D/p", "list/9/p", "list/0", "list/0/p/x", "p"].map(get), [None; 6]);
    }
}

//! Reads a TOML table key by key, so that every error can name its file, line and key.

use std::fmt::Display;
use std::ops::RangeInclusive;

use serde::de::{DeserializeOwned, IntoDeserializer};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {file}: {cause}")]
    Unreadable { file: String, cause: std::io::Error },
    #[error("{file}, line {line}: not valid TOML: {problem}, in `{text}`")]
    Syntax { file: String, line: usize, text: String, problem: String },
    #[error("{file}, line {line}, key `{key}`: {problem}")]
    Invalid { file: String, line: usize, key: String, problem: String },
}

pub(crate) type Result<T> = std::result::Result<T, Error>;

#[derive(Clone, Copy)]
pub(crate) struct Source<'a> {
    pub file: &'a str,
    pub text: &'a str,
}

impl<'a> Source<'a> {
    pub fn parse(self) -> Result<Spanned<DeTable<'a>>> {
        DeTable::parse(self.text).map_err(|error| {
            let line = self.line_at(error.span().map_or(0, |span| span.start));
            let text = self.text.lines().nth(line - 1).unwrap_or_default();
            let text = text.trim().chars().filter(|letter| !letter.is_control()).take(80).collect();
            Error::Syntax { file: self.file.into(), line, text, problem: error.message().into() }
        })
    }

    fn line_at(self, offset: usize) -> usize {
        1 + self.text.bytes().take(offset).filter(|&byte| byte == b'\n').count()
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Table<'a> {
    source: Source<'a>,
    offset: usize,
    entries: &'a DeTable<'a>,
}

impl<'a> Table<'a> {
    pub fn root(source: Source<'a>, entries: &'a DeTable<'a>) -> Self {
        Self { source, offset: 0, entries }
    }

    /// An error at the key's line, or at the table's if the key is absent.
    pub fn error(&self, key: &str, problem: impl Display) -> Error {
        let offset = self.entries.get_key_value(key).map_or(self.offset, |(key, _)| key.span().start);
        Error::Invalid {
            file: self.source.file.into(),
            line: self.source.line_at(offset),
            key: key.escape_debug().to_string(),
            problem: problem.to_string(),
        }
    }

    pub fn ensure(&self, holds: bool, key: &str, problem: impl Display) -> Result<()> {
        if holds { Ok(()) } else { Err(self.error(key, problem)) }
    }

    /// Called before any key is read, so that a misspelt key is reported as that and not as a missing one.
    pub fn allow_only(&self, known: &[&str]) -> Result<()> {
        let unknown = self.entries.keys().filter(|key| !known.contains(&key.get_ref().as_ref()));
        match unknown.min_by_key(|key| key.span().start) {
            Some(key) => {
                Err(self.error(key.get_ref(), format!("unknown key; expected {}", known.join(", "))))
            }
            None => Ok(()),
        }
    }

    pub fn has(&self, key: &str) -> bool {
        self.entries.contains_key(key)
    }

    pub fn get<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let read = |value: &Spanned<DeValue<'a>>| T::deserialize(value.clone().into_deserializer());
        self.entries.get(key).map(read).transpose().map_err(|error| self.error(key, error.message()))
    }

    pub fn need<T: DeserializeOwned>(&self, key: &str) -> Result<T> {
        self.present(key, self.get(key)?)
    }

    pub fn get_in<T>(&self, key: &str, range: RangeInclusive<T>) -> Result<Option<T>>
    where
        T: DeserializeOwned + PartialOrd + Display,
    {
        match self.get(key) {
            Ok(value) if value.as_ref().is_none_or(|value| range.contains(value)) => Ok(value),
            _ => {
                let whole = T::deserialize(toml::Value::Float(0.5)).is_err();
                let number = if whole { "whole number" } else { "number" };
                Err(self.error(key, format!("must be a {number} from {} to {}", range.start(), range.end())))
            }
        }
    }

    pub fn need_in<T>(&self, key: &str, range: RangeInclusive<T>) -> Result<T>
    where
        T: DeserializeOwned + PartialOrd + Display,
    {
        self.present(key, self.get_in(key, range)?)
    }

    pub fn present<T>(&self, key: &str, value: Option<T>) -> Result<T> {
        value.ok_or_else(|| self.error(key, "this key is required"))
    }

    pub fn table(&self, key: &str) -> Result<Option<Self>> {
        self.entries.get(key).map(|value| self.nested(key, value)).transpose()
    }

    pub fn tables(&self, key: &str) -> Result<Vec<Self>> {
        match self.entries.get(key).map(Spanned::get_ref) {
            None => Ok(Vec::new()),
            Some(DeValue::Array(values)) => values.iter().map(|value| self.nested(key, value)).collect(),
            Some(_) => Err(self.error(key, format!("must be a list of tables, each headed [[{key}]]"))),
        }
    }

    fn nested(&self, key: &str, value: &'a Spanned<DeValue<'a>>) -> Result<Self> {
        match value.get_ref() {
            DeValue::Table(entries) => Ok(Self { source: self.source, offset: value.span().start, entries }),
            _ => Err(self.error(key, "must be a table")),
        }
    }
}

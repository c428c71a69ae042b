//! Reads a TOML file so that every mistake is reported with its line and key.

use std::path::Path;

use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue};

use crate::{Error, read_text};

/// A value that has the right type and makes no sense. `key` is a path like `replica[2].region`.
#[derive(Debug)]
pub struct Mistake {
    pub key: String,
    pub problem: String,
}

impl Mistake {
    /// Fails with `problem` at `key` unless `holds`.
    pub fn unless(holds: bool, key: impl Into<String>, problem: impl Into<String>) -> Result<(), Self> {
        if holds { Ok(()) } else { Err(Self { key: key.into(), problem: problem.into() }) }
    }
}

/// Reads a file whose `version` key must equal `version`, and lets `check` judge its values.
pub fn read_toml<T: DeserializeOwned>(
    path: &Path,
    version: u32,
    check: impl FnOnce(&T) -> Result<(), Mistake>,
) -> Result<T, Error> {
    parse_toml(&read_text(path).map_err(Error::at(path))?, path, version, check)
}

/// As [`read_toml`], for the `text` that was read from `path`.
pub(crate) fn parse_toml<T: DeserializeOwned>(
    text: &str,
    path: &Path,
    version: u32,
    check: impl FnOnce(&T) -> Result<(), Mistake>,
) -> Result<T, Error> {
    if text.trim().is_empty() {
        return Err(Error::at(path)(
            "the file is empty, as a copy may be if the power failed before it was synced",
        ));
    }
    let blame = |offset: usize, key: &str, problem: &str| Error::Line {
        path: path.to_owned(),
        line: 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count(),
        problem: if matches!(key, "" | ".") { problem.to_owned() } else { format!("`{key}`: {problem}") },
    };
    let start = |error: &toml::de::Error| error.span().map_or(0, |span| span.start);

    let table = DeTable::parse(text).map_err(|error| {
        let code = code_on_line(text, start(&error));
        let key = code.split_once('=').map_or("", |(key, _)| key.trim());
        // Pasted text brings no-break spaces and curly quotes, which look right.
        let stray = code.chars().find(|character| !character.is_ascii());
        let hint = stray
            .map_or(String::new(), |it| format!(" (the line holds U+{:04X}, which is not ASCII)", it as u32));
        blame(start(&error), &key[..key.floor_char_boundary(40)], &format!("{}{hint}", error.message()))
    })?;
    let root = DeValue::Table(table.get_ref().clone());

    // The version comes first: a newer file's unknown keys would be a misleading complaint.
    let found = root.get("version").and_then(|value| value.get_ref().as_integer());
    if found.is_none_or(|found| found.as_str() != version.to_string()) {
        return Err(blame(
            locate(&root, "version"),
            "version",
            &format!("this build reads only files that say version = {version}"),
        ));
    }

    let value = serde_path_to_error::deserialize(toml::Deserializer::from(table))
        .map_err(|error| blame(start(error.inner()), &error.path().to_string(), error.inner().message()))?;
    check(&value).map_err(|mistake| blame(locate(&root, &mistake.key), &mistake.key, &mistake.problem))?;
    Ok(value)
}

/// The offset of the value at `key`, or of the nearest table around it.
fn locate(root: &DeValue<'_>, key: &str) -> usize {
    let (mut value, mut offset) = (root, 0);
    for step in key.split(['.', '[', ']']).filter(|step| !step.is_empty()) {
        let Some(next) = step.parse::<usize>().map_or_else(|_| value.get(step), |index| value.get(index))
        else {
            break;
        };
        (value, offset) = (next.get_ref(), next.span().start);
    }
    offset
}

/// The line at `offset`, without its comment.
fn code_on_line(text: &str, offset: usize) -> &str {
    let start = text[..text.floor_char_boundary(offset)].rfind('\n').map_or(0, |newline| newline + 1);
    text[start..].trim_start_matches('\u{feff}').split(['#', '\n', '\r']).next().unwrap_or_default()
}

//! Writes to the terminal.

use std::fmt::Display;
use std::io::{self, Write};

/// Prints one line. A reader that has gone, as `head` does, changes neither what a command does nor its exit code.
pub fn print(line: impl Display) -> io::Result<()> {
    print_while_read(line).map(drop)
}

/// Prints one line, and says whether there is still a reader.
pub fn print_while_read(line: impl Display) -> io::Result<bool> {
    match writeln!(io::stdout(), "{line}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(false),
        written => written.map(|()| true),
    }
}

/// Prints one line, for a command that must go on even if that fails.
pub fn announce(line: impl Display) {
    print(&line).unwrap_or_else(|error| remark(format_args!("cannot print ({error}): {line}")));
}

/// Writes one line to standard error. There is nowhere to report that this failed.
pub fn remark(line: impl Display) {
    writeln!(io::stderr(), "{line}").ok();
}

/// Prints rows in aligned columns.
pub fn table<const N: usize>(head: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> io::Result<()> {
    let rows: Vec<[String; N]> = std::iter::once(head.map(String::from)).chain(rows).collect();
    let widths: [usize; N] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0));
    rows.iter().try_for_each(|row| {
        let cells: Vec<String> =
            row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}")).collect();
        print(cells.join("  ").trim_end())
    })
}

/// Prints names beside their values.
pub fn facts(facts: &[(&str, &dyn Display)]) -> io::Result<()> {
    let width = facts.iter().map(|(name, _)| name.len()).max().unwrap_or(0);
    facts.iter().try_for_each(|(name, value)| print(format_args!("{name:width$}  {value}")))
}

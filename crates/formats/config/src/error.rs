use std::fmt::Display;
use std::io;
use std::path::{Path, PathBuf};

/// A file that cannot be used, and why.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{}: {problem}", path.display())]
    File { path: PathBuf, problem: String },
    /// The system would not give it, which says nothing of its content.
    #[error("{}: {failure}", path.display())]
    Unread { path: PathBuf, failure: io::Error },
    /// `problem` starts with the key, where there is one.
    #[error("{}:{line}: {problem}", path.display())]
    Line { path: PathBuf, line: usize, problem: String },
}

impl Error {
    /// For `map_err`: blames the file at `path`.
    pub(crate) fn at<E: Display>(path: &Path) -> impl Fn(E) -> Self {
        move |problem| Self::File { path: path.to_owned(), problem: problem.to_string() }
    }
}

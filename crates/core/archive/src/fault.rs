//! What a failed read says about the file.

use std::io::{self, ErrorKind};

/// What a device answers for a sector that it cannot read.
const EIO: i32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Its bytes were read, and are not those that were written.
    Damaged,
    /// It is gone, or its device cannot read it. Another copy is needed, though this one may yet come back.
    Lost,
    /// Another release wrote it.
    OtherVersion,
    /// The failure says nothing of the file: a permission, a limit or the network.
    Passing,
}

impl Fault {
    pub fn of(error: &io::Error) -> Self {
        match (error.kind(), error.raw_os_error()) {
            (ErrorKind::InvalidData | ErrorKind::UnexpectedEof, None) => Self::Damaged,
            (ErrorKind::Unsupported, None) => Self::OtherVersion,
            (ErrorKind::NotFound, _) | (_, Some(EIO)) => Self::Lost,
            _ => Self::Passing,
        }
    }

    pub fn needs_another_copy(self) -> bool {
        matches!(self, Self::Damaged | Self::Lost)
    }
}

//! What a failed read says about the file.

use std::io::{self, ErrorKind};

/// Too many open files, in the system and in the process.
const ENFILE: i32 = 23;
const EMFILE: i32 = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Its bytes were read, and are not those that were written.
    Damaged,
    /// It is gone, or the system cannot read it. Another copy is needed, though this one may yet come back.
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
            (ErrorKind::NotFound, _) => Self::Lost,
            (
                ErrorKind::PermissionDenied
                | ErrorKind::OutOfMemory
                | ErrorKind::StorageFull
                | ErrorKind::QuotaExceeded
                | ErrorKind::ReadOnlyFilesystem
                | ErrorKind::WouldBlock
                | ErrorKind::Interrupted
                | ErrorKind::ResourceBusy
                | ErrorKind::TimedOut
                | ErrorKind::StaleNetworkFileHandle
                | ErrorKind::NotConnected
                | ErrorKind::ConnectionAborted
                | ErrorKind::ConnectionRefused
                | ErrorKind::ConnectionReset
                | ErrorKind::HostUnreachable
                | ErrorKind::NetworkDown
                | ErrorKind::NetworkUnreachable,
                _,
            )
            | (_, None | Some(ENFILE | EMFILE)) => Self::Passing,
            // Such as a bad sector, or a damaged offset that no file can have.
            _ => Self::Lost,
        }
    }

    pub fn needs_another_copy(self) -> bool {
        matches!(self, Self::Damaged | Self::Lost)
    }
}

//! Runs archived blocks again, away from any node: to check an archive, or to ready one for a restore.

mod blocks;
mod fates;
mod ledgers;
mod ordered;
mod roll_forward;
mod running;
mod span;
mod tail;
mod verify;

pub use blocks::read_blocks;
pub use ledgers::Ledgers;
pub use roll_forward::{RolledForward, check_file, newest_snapshot};
pub use running::read_running;
pub use span::{check_beginning, check_span, first_readable, first_to_read, newest_mark};
pub use tail::{WithTail, fold_tail};
pub use verify::{Verified, VerifyError, verify};

//! What each action did under rules 1.

mod authority;
mod book;
mod cancel;
mod ledger;
mod liquidation;
mod matching;
mod operate;
mod place;

use tidewater_types::Rejection;

pub use book::Books;
pub use ledger::Watch;

fn require(holds: bool, otherwise: Rejection) -> Result<(), Rejection> {
    if holds { Ok(()) } else { Err(otherwise) }
}

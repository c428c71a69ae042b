//! The records and the notices of entries that have been decided.

use tidewater_types::batch::PlainKind::{Cancel, Place, Replace};
use tidewater_types::block::Removal;
use tidewater_types::peer::Notice;
use tidewater_types::{AccountId, Effect, Fate, GatewayId, Outcome, Size};

use super::vet::Vetted;
use crate::block::OpenBlock;
use crate::books::Moves;
use crate::messages::cancels::cancelled;
use crate::store::prefetch;

const LOADED_AHEAD: usize = 16;

/// What became of an entry.
#[derive(Clone, Copy)]
pub enum Deed {
    Placed,
    Cancelled,
    Replaced,
    /// It has the next of the piece's [`Ending`]s.
    Other,
}

/// What became of one that is less usual.
#[derive(Clone, Copy)]
pub enum Ending {
    Refused,
    /// Its key was known.
    Repeated(Fate),
    Queued {
        has_replaced: bool,
    },
    Ran {
        has_replaced: bool,
        account: Option<AccountId>,
        effect: Effect,
    },
}

/// Some entries in a row, once they are decided.
#[derive(Default)]
pub struct Piece {
    pub deeds: Vec<Deed>,
    pub endings: Vec<Ending>,
    pub moves: Moves,
}

impl AsRef<Moves> for Piece {
    fn as_ref(&self) -> &Moves {
        &self.moves
    }
}

impl Piece {
    /// Empties it, and makes room for so many entries.
    pub fn begin(&mut self, entries: usize) {
        self.deeds.clear();
        self.deeds.reserve(entries);
        self.endings.clear();
        self.moves.begin(entries);
    }

    pub fn len(&self) -> usize {
        self.deeds.len()
    }

    /// Its entries are the first of `entries`, and are taken off.
    #[inline(never)]
    pub fn write(
        &self,
        entries: &mut &[Vetted],
        block: &mut OpenBlock,
        notify: &mut impl FnMut(GatewayId, Notice),
    ) {
        let (own, height) = (entries.split_off(..self.len()).expect("a deed has an entry"), block.height());
        let (mut left, mut endings) = (self.moves.left().iter(), self.endings.iter());
        left.clone().for_each(|order| prefetch(order));
        for (entry @ &Vetted { ref plain, content, .. }, deed) in own.iter().zip(&self.deeds) {
            let ahead = std::ptr::from_ref(entry).wrapping_add(LOADED_AHEAD);
            [ahead, ahead.wrapping_byte_add(64)].into_iter().for_each(prefetch);
            let mut old = || left.next().expect("the entry has removed an order");
            let (order, replaced) = (plain.order(), Removal::Replaced { by: plain.key() });
            let placed = Effect::Placed { market: order.market, filled: Size(0), resting: order.size };
            let ran = |effect| Fate::Ran { content, outcome: Outcome { height, effect } };
            let mut tell =
                |fate| notify(plain.gateway(), Notice { sender: plain.sender(), key: plain.key(), fate });
            match deed {
                Deed::Placed => {
                    block.ran_plain((plain, Place), Some(order.account), placed);
                    tell(ran(placed));
                }
                Deed::Cancelled => {
                    let old = old();
                    block.ran_plain((plain, Cancel), Some(old.account), cancelled(old));
                    tell(ran(cancelled(old)));
                }
                Deed::Replaced => {
                    old().record_removal(block, replaced);
                    block.ran_plain((plain, Replace), Some(order.account), placed);
                    tell(ran(placed));
                }
                Deed::Other => match *endings.next().expect("the deed has an ending") {
                    Ending::Refused => {}
                    Ending::Repeated(fate) => {
                        block.duplicate(entry.name());
                        tell(fate);
                    }
                    Ending::Queued { has_replaced } => {
                        has_replaced.then(|| old().record_removal(block, replaced));
                        tell(Fate::Committed { content });
                    }
                    Ending::Ran { has_replaced, account, effect } => {
                        has_replaced.then(|| old().record_removal(block, replaced));
                        block.ran_plain((plain, plain.kind), account, effect);
                        tell(ran(effect));
                    }
                },
            }
        }
        block.catch_up();
    }
}

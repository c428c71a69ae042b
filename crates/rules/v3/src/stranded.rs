//! Takes that rules 2 left waiting while they retired their keys.
//!
//! Such a take stays as it is until rules 3 reject it as late. The archive has by then filed its key as committed, for
//! good, so its outcome is kept here. Rules 3 strand nothing, so these are the takes of a few blocks at most.

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::action::Fingerprint;
use tidewater_types::block::OrderRef;
use tidewater_types::peer::Notice;
use tidewater_types::seal::Rules;
use tidewater_types::{Effect, Entry, Fate, GatewayId, Height, Outcome, Rejection};

use crate::Engine;
use crate::open_block::Claim;
use crate::placement::name_of;
use crate::store::{Keyed, Row};

const EFFECT: Effect = Effect::Rejected(Rejection::Late);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Stranded {
    pub take: OrderRef,
    pub content: Fingerprint,
    pub rejected_in: Height,
}

impl Keyed for Stranded {
    type Id = OrderRef;

    fn id(&self) -> OrderRef {
        self.take
    }
}

impl Row for Stranded {}

impl Stranded {
    pub fn fate(&self) -> Fate {
        Fate::Ran { content: self.content, outcome: Outcome { height: self.rejected_in, effect: EFFECT } }
    }
}

impl Engine {
    /// Takes the stranded out of `takes`, and returns those that must go on waiting. Their tickets are void.
    pub(crate) fn end_stranded(
        &mut self,
        takes: &mut Vec<(Entry, Claim)>,
        notify: &mut impl FnMut(GatewayId, Notice),
    ) -> Vec<(Entry, Claim)> {
        let stranded: Vec<_> = takes
            .extract_if(.., |(entry, claim)| claim.has_waited && !self.is_queued(entry.sender, entry.key))
            .collect();
        if self.rules < Rules::V3 {
            return stranded;
        }
        for (entry, claim) in stranded {
            let row =
                Stranded { take: name_of(&entry), content: claim.content, rejected_in: self.open_height() };
            let account = entry.action.order().map(|order| order.account);
            self.notes.take(row.take);
            self.conclude_label(&entry, account);
            self.block.ran(&entry, account, EFFECT);
            self.stranded.insert(row);
            notify(claim.gateway, Notice { sender: entry.sender, key: entry.key, fate: row.fate() });
        }
        Vec::new()
    }
}

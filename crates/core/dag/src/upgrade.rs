//! How anchors change the rules: at a start, up to [`Rules::CURRENT`], and beyond those while the venue trades.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::dag::Anchor;
use tidewater_types::seal::Rules;

/// How far an anchor has got with an upgrade while trading. One anchor announces the rules, and a later one has them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RulesStage {
    pub rules: Rules,
    pub next: Option<Rules>,
}

impl RulesStage {
    pub fn of(anchor: &Anchor) -> Self {
        Self { rules: anchor.rules, next: anchor.next_rules }
    }

    /// Takes `anchor` to this stage, if that is the next. An announcement is never taken back.
    pub(crate) fn enter(self, anchor: &mut Anchor) {
        match anchor.next_rules {
            None => anchor.next_rules = self.next.filter(|next| next.0 == anchor.rules.0 + 1),
            Some(next) if next == self.rules => (anchor.rules, anchor.next_rules) = (next, None),
            Some(_) => {}
        }
    }
}

/// It is stored with the DAG, so that the terms of every release can be worked out again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Upgrade {
    /// The oldest rules under which the leader's release trades.
    goal: Rules,
    /// Whether this term has sealed the block that was open under older ones.
    has_begun: bool,
}

impl Default for Upgrade {
    fn default() -> Self {
        Self::to(Rules::CURRENT)
    }
}

impl Upgrade {
    pub fn to(goal: Rules) -> Self {
        Self { goal, has_begun: false }
    }

    pub fn has_begun(self) -> bool {
        self.has_begun
    }

    /// The rules of the anchor after `parent`, and whether it must seal their last block.
    ///
    /// From rules 3 on, an engine takes over only from a block of the rules just before its own. So each of those
    /// that lie on the way gets one empty block.
    pub fn next(&mut self, parent: &Anchor) -> (Rules, bool) {
        // A genesis has opened no block, and names the rules of whichever release made it.
        if parent.id.index == 0 {
            return (self.goal, false);
        } else if parent.rules >= self.goal {
            return (parent.rules, false);
        }
        let rules = match std::mem::replace(&mut self.has_begun, true) {
            false => parent.rules,
            true => Rules(parent.rules.0 + 1).max(Rules::V3).min(self.goal),
        };
        (rules, rules < self.goal)
    }
}

/// One byte: 0 and 1 for rules 2, 2 and 3 for rules 3, and so on.
impl BorshSerialize for Upgrade {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (2 * (self.goal.0 - Rules::V2.0) as u8 + u8::from(self.has_begun)).serialize(writer)
    }
}

impl BorshDeserialize for Upgrade {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let byte = u8::deserialize_reader(reader)?;
        Ok(Self { goal: Rules(Rules::V2.0 + u16::from(byte / 2)), has_begun: byte % 2 == 1 })
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::codec;

    use super::*;

    /// The rules of a term's first anchors, each negated if it must seal.
    fn term(byte: u8, from: u16, index: u64) -> [i32; 4] {
        let mut upgrade = Upgrade::try_from_slice(&[byte]).unwrap();
        assert_eq!(codec::encode(&upgrade), [byte]);
        let mut parent = Anchor { rules: Rules(from), ..Anchor::genesis(1) };
        parent.id.index = index;
        [(); 4].map(|()| {
            let (rules, seals) = upgrade.next(&parent);
            (parent.rules, parent.id.index) = (rules, parent.id.index + 1);
            i32::from(rules.0) * if seals { -1 } else { 1 }
        })
    }

    #[test]
    fn the_terms_of_earlier_releases_are_worked_out_as_they_were() {
        assert_eq!([term(0, 1, 9), term(1, 1, 9)], [[-1, 2, 2, 2], [2; 4]]);
        assert_eq!([term(2, 1, 9), term(2, 2, 9), term(3, 2, 9)], [[-1, 3, 3, 3], [-2, 3, 3, 3], [3; 4]]);
    }

    #[test]
    fn later_rules_are_announced_first_and_no_term_takes_them_back() {
        let mut anchor = Anchor { rules: Rules::V4, ..Anchor::genesis(1) };
        let asked = [(5, None), (4, Some(6)), (4, Some(5)), (4, None), (5, None), (4, Some(4))];
        let stages = asked.map(|(rules, next)| {
            RulesStage { rules: Rules(rules), next: next.map(Rules) }.enter(&mut anchor);
            (anchor.rules.0, anchor.required_rules().0)
        });
        assert_eq!(stages, [(4, 4), (4, 4), (4, 5), (4, 5), (5, 5), (5, 5)]);
        assert_eq!(term(4, 5, 9), [5; 4]);
    }

    #[test]
    fn rules_4_follow_a_sealed_block_of_rules_3_wherever_a_term_begins() {
        assert_eq!([1, 2].map(|from| term(4, from, 9)), [[-1, -3, 4, 4], [-2, -3, 4, 4]]);
        assert_eq!([term(4, 3, 9), term(4, 4, 9), term(4, 3, 0)], [[-3, 4, 4, 4], [4; 4], [4; 4]]);
    }
}

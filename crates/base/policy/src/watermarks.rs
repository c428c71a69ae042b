//! Waiting for the slowest of several watermarks, with bounded patience.
//!
//! A watermark says that all that arrived before some block was published has been passed on. A worker
//! waits for its gateways' watermarks, and a seal for the workers'.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};

use tidewater_types::seal::Rules;
use tidewater_types::{Height, Micros};

/// A fault excuses lateness for one second, and most of that may pass before a member keeps up again.
const LONGEST_PROBATION_US: Micros = 300_000;

/// For how long one that was given up on must keep up, before it is waited for again.
fn probation_us(patience_us: Micros, rules: Rules) -> Micros {
    (2 * patience_us).min(if rules >= Rules::V3 { LONGEST_PROBATION_US } else { Micros::MAX })
}

fn late_us(reached: &VecDeque<(Height, Micros)>, now_us: Micros, height: Height) -> Micros {
    reached.iter().find(|&&(reached, _)| reached > height).map_or(0, |&(_, at_us)| now_us - at_us)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Member {
    height: Height,
    /// Set once it has been given up on: when it last trailed by most of the patience.
    last_late_us: Option<Micros>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct WatermarkTracker<K: Ord> {
    members: BTreeMap<K, Member>,
    /// When the front of the field reached each watermark, as far back as the patience and one more.
    reached: VecDeque<(Height, Micros)>,
}

impl<K: Ord> WatermarkTracker<K> {
    /// Records a member's watermark. `None` takes it out.
    pub fn set(&mut self, member: K, height: Option<Height>) {
        match height {
            Some(height) => {
                self.members.entry(member).or_insert(Member { height, last_late_us: None }).height = height
            }
            None => _ = self.members.remove(&member),
        }
    }

    /// The lowest watermark still waited for. Lateness counts from when the leading half passed a member,
    /// so nobody is given up on for a delay that all of them share.
    pub fn lowest(&mut self, now_us: Micros, patience_us: Micros, rules: Rules) -> Option<Height> {
        let mut heights: Vec<Height> = self.members.values().map(|member| member.height).collect();
        let middle = heights.len() / 2;
        heights.sort_unstable();
        let front = *heights.get(middle)?;
        if self.reached.back().is_none_or(|&(height, _)| height < front) {
            self.reached.push_back((front, now_us));
        }
        while self.reached.get(1).is_some_and(|&(_, at_us)| at_us + patience_us < now_us) {
            self.reached.pop_front();
        }
        for member in self.members.values_mut() {
            let late_us = late_us(&self.reached, now_us, member.height);
            member.last_late_us = match member.last_late_us {
                None => (late_us > patience_us).then_some(now_us),
                Some(_) if late_us > patience_us * 3 / 4 => Some(now_us),
                Some(at_us) => (now_us < at_us + probation_us(patience_us, rules)).then_some(at_us),
            };
        }
        self.members.values().filter(|member| member.last_late_us.is_none()).map(|member| member.height).min()
    }

    /// How long ago the leading half passed `height`, as of the last [`Self::lowest`].
    pub fn late_us(&self, now_us: Micros, height: Height) -> Micros {
        late_us(&self.reached, now_us, height)
    }

    pub fn waits_for(&self, member: &K) -> bool {
        self.members.get(member).is_some_and(|member| member.last_late_us.is_none())
    }

    /// How many members have been given up on.
    pub fn late(&self) -> usize {
        self.members.values().filter(|member| member.last_late_us.is_some()).count()
    }
}

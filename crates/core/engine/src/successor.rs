//! The other end of a [`Watch`](crate::Watch): an engine of later rules that is being given the state, row by row.

use std::io::{BufReader, Read};

use tidewater_types::block::BlockHeader;
use tidewater_types::seal::Rules;

use crate::block::OpenBlock;
use crate::clock::Clock;
use crate::store::Section;
use crate::{Changes, Engine, Snapshot};

/// It holds only sections. All else is derived from the final rows, so the result cannot depend on when the copy began.
pub struct Successor(Engine);

impl Successor {
    pub fn of(snapshot: Snapshot) -> Self {
        let mut bytes = Vec::new();
        snapshot.write_to(&mut bytes).expect("writing to memory cannot fail");
        Self(Engine::read_sections(&mut bytes.as_slice()).expect("the snapshot has just been written"))
    }

    /// # Panics
    /// If a section has not listed all its changes.
    pub fn follow(&mut self, Changes { header, sections }: Changes) {
        self.move_to(header);
        let mut changes = sections.into_iter().peekable();
        self.0.sections(&mut |name, section| {
            if let Some((_, change)) = changes.next_if(|(changed, _)| *changed == name) {
                section.follow(change).unwrap_or_else(|error| panic!("{name} cannot be copied: {error}"));
            }
        });
        assert_eq!(self.0.state_hash(), header.state, "the copy has every row of block {}", header.height);
    }

    /// The header's state hash is still by the rules before, so the next snapshot must wait for a seal.
    pub fn finish(mut self, rules: Rules) -> Engine {
        self.0.later_rules = Some(rules).filter(|&it| it != Rules::CURRENT);
        self.0.derive().expect("every take that waits has its key")
    }

    /// Two owners are made from the header.
    fn move_to(&mut self, header: BlockHeader) {
        let mut kept = Vec::new();
        let keep = &mut |name: &'static str, section: &mut dyn Section| kept.push((name, section.encode()));
        std::mem::replace(&mut self.0.clock, Clock::at(header.time)).sections(keep);
        std::mem::replace(&mut self.0.block, OpenBlock::after(header)).sections(keep);
        for (name, bytes) in kept {
            let mut bytes = bytes.as_slice();
            let reader = &mut BufReader::new(&mut bytes as &mut dyn Read);
            self.0.read_section(name.as_bytes(), reader).expect("the section has just been written");
        }
    }
}

impl Engine {
    pub fn rules(&self) -> Rules {
        self.later_rules.unwrap_or(Rules::CURRENT)
    }
}

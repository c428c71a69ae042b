//! The other end of a [`Watch`](crate::Watch): an engine of later rules that is being given the state, row by row.
//!
//! Only its books are kept up. All else is derived from the final rows, as in a restore.

use std::io::{BufReader, Read};
use std::mem;

use tidewater_types::SenderId;
use tidewater_types::block::BlockHeader;
use tidewater_types::seal::Rules;

use crate::accounts::Accounts;
use crate::block::OpenBlock;
use crate::books::Trading;
use crate::clock::Clock;
use crate::markets::Markets;
use crate::store::Visit;
use crate::{Changes, Engine, Snapshot};

pub struct Successor {
    engine: Engine,
    /// Empty accounts, whose blank positions count the lots that rest.
    exposed: Accounts,
}

impl Successor {
    pub fn of(snapshot: Snapshot) -> Self {
        let mut bytes = Vec::new();
        snapshot.write_to(&mut bytes).expect("writing to memory cannot fail");
        let engine =
            Engine::read_sections(&mut { bytes }.as_slice()).expect("the snapshot has just been written");
        let mut successor = Self { engine, exposed: Accounts::default() };
        successor.place_orders();
        successor
    }

    /// # Panics
    /// If a section has not listed all its changes.
    pub fn follow(&mut self, Changes { header, sections }: Changes) {
        self.move_to(header);
        let mut changes = sections.into_iter().peekable();
        self.engine.sections(&mut |name, section| {
            if let Some((_, change)) = changes.next_if(|(changed, _)| *changed == name) {
                section.follow(change).unwrap_or_else(|error| panic!("{name} cannot be copied: {error}"));
            }
        });
        self.place_orders();
        assert_eq!(
            self.engine.state_hash(),
            header.state,
            "the copy has every row of block {}",
            header.height
        );
    }

    /// The header's state hash is still by the rules before, so the next snapshot must wait for a seal.
    pub fn finish(mut self, rules: Rules) -> Engine {
        self.engine.block.set_rules(rules);
        let mut engine = self.engine.derive_with(self.exposed).expect("every take that waits has its key");
        engine.adopt(rules);
        engine
    }

    /// Two owners are made from the header.
    fn move_to(&mut self, header: BlockHeader) {
        let Engine { clock, block, .. } = &mut self.engine;
        copy_sections(&mut mem::replace(clock, Clock::at(header.time)), clock, Clock::sections);
        copy_sections(&mut mem::replace(block, OpenBlock::after(header)), block, OpenBlock::sections);
    }

    fn place_orders(&mut self) {
        let (mut markets, accounts) = (Markets::default(), &mut self.exposed);
        copy_sections(&mut self.engine.markets, &mut markets, Markets::sections);
        markets.derive();
        (accounts.len()..self.engine.accounts.len()).for_each(|_| _ = accounts.open(SenderId::OPERATOR));
        Trading { markets: &markets, accounts, ..self.engine.trading() }.place_ahead();
    }
}

fn copy_sections<Owner>(from: &mut Owner, to: &mut Owner, sections: fn(&mut Owner, &mut Visit)) {
    let mut bytes = Vec::new();
    sections(from, &mut |_, section| bytes.extend(section.encode()));
    let mut bytes = bytes.as_slice();
    let reader = &mut BufReader::new(&mut bytes as &mut dyn Read);
    sections(to, &mut |_, section| section.read(reader).expect("the section has just been written"));
}

impl Engine {
    pub fn rules(&self) -> Rules {
        self.block.rules()
    }

    /// Changes to other rules of this engine between two blocks, with no copy. It reads only markets and the positions that may
    /// be in a tier. The header's state hash is still by the rules before, so the next snapshot must wait for a seal.
    pub fn adopt(&mut self, rules: Rules) {
        self.assert_between_blocks();
        self.block.set_rules(rules);
        self.markets.follow(&self.block);
        self.books.follow_rules(&self.block);
        self.trading().note_overdue_expiries();
        // Rules 4 leave positions in tiers that have been eased.
        self.markets.ids().for_each(|market| self.accounts.ease_tiers(&self.markets, market));
    }
}

//! Runs each block under the rules that its anchors name.
//!
//! Release 0.1.0's have an engine of their own, which then hands its state to today's. Until then the node
//! answers nothing and takes no snapshot, and `Runner::engine` is only the genesis.

use std::io::{self, Read};
use std::sync::Arc;

use tidewater_engine::Engine;
use tidewater_types::dag::Anchor;
use tidewater_types::machine::Halt;
use tidewater_types::seal::Rules;
use tidewater_types::venue::Genesis;

use crate::runner::Runner;

/// Reads a released snapshot, from after its magic.
pub fn load(file: impl Read) -> io::Result<(Genesis, Runner)> {
    let ([operator, oracle], anchor, released) = tidewater_released::Engine::restore(file)?;
    let genesis = Genesis { operator, oracle };
    let mut runner = Runner::at_genesis(&genesis, anchor);
    // Which rules begin a venue is up to its first anchor, on every replica alike.
    runner.released = (released.header().height.0 > 0).then(|| Box::new(released));
    Ok((genesis, runner))
}

impl Runner {
    /// A genesis is always under rules 2, so that it has one hash whichever build makes it again. The first anchor
    /// then names the rules of the first block.
    pub fn at_genesis(genesis: &Genesis, anchor: Anchor) -> Self {
        Self::new(Engine::under(Rules::V2, genesis), Arc::new(anchor))
    }

    pub fn is_upgrading(&self) -> bool {
        self.released.is_some()
    }

    /// Where the fates end that the blocks so far have settled.
    pub fn retired_until(&self) -> u64 {
        let own = self.draft.as_ref().map_or(self.engine.retired_until(), |draft| draft.retired_until);
        self.released.as_ref().map_or(own, |released| released.retired_until())
    }

    /// Changes to the engine that has `rules`, if the blocks so far allow that.
    pub fn follow_rules(&mut self, rules: Rules) {
        match &self.released {
            None if rules == tidewater_released::RULES => {
                self.released = self.engine.released_genesis().map(Box::new);
            }
            Some(released) if (Rules::V2..=Rules::CURRENT).contains(&rules) => {
                let Some(state) = released.sealed_state() else { return };
                tracing::info!(height = state.header.height.0, "taking over the state of release 0.1.0");
                (self.engine, self.released) = (Engine::import(state), None);
            }
            _ => {}
        }
        if !self.is_upgrading() {
            self.engine.adopt(rules);
        }
    }

    pub fn check_rules(&self, rules: Rules) -> Result<(), Halt> {
        let here = if self.is_upgrading() { tidewater_released::RULES } else { self.engine.rules() };
        let cause =
            || format!("the next block has rules {}, but it has run under rules {} here", rules.0, here.0);
        if rules == here { Ok(()) } else { Err(Halt::Unsafe(cause())) }
    }
}

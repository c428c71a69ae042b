//! How a state passes from one engine to the next.

use tidewater_engine::Engine;
use tidewater_rules_v1 as v1;
use tidewater_rules_v3 as v3;
use tidewater_rules_v3_types as old;
use tidewater_rules_v5 as v5;
use tidewater_types::release;
use tidewater_types::seal::Rules;
use tidewater_types::venue::Genesis;

use crate::engine::Kind;
use crate::{AnyEngine, RetiredKeys, transcode};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SwitchError {
    #[error("it has rules {}, and this program is too old: it knows those up to {}", .0.0, release::newest_rules())]
    TooNew(Rules),
    #[error("it has rules {}, which cannot follow rules {} at this point", .to.0, .from.0)]
    OutOfTurn { from: Rules, to: Rules },
}

fn begin(genesis: &Genesis, rules: Rules) -> Option<Kind> {
    let old @ old::venue::Genesis { operator, oracle } = transcode(&(genesis.operator, genesis.oracle));
    match rules {
        Rules::V1 => Some(Kind::V1(Box::new(v1::Engine::new([operator, oracle])))),
        // Release 0.3.0 also made its genesis under rules 2.
        Rules::V2 | Rules::V3 => Some(Kind::V3(Box::new(v3::Engine::under(old::seal::Rules::V2, &old)))),
        Rules::V4 => Some(Kind::V5(Box::new(v5::Engine::under(
            transcode(&rules),
            &transcode(&(genesis.operator, genesis.oracle)),
        )))),
        _ => None,
    }
}

impl AnyEngine {
    /// Changes to the `rules` of the next anchor. They may change only if the anchor before `has_sealed` a block, and
    /// from rules 3 on none are skipped.
    ///
    /// The header's state hash is then still by the rules before, so the next snapshot must wait for a seal.
    pub fn follow(&mut self, rules: Rules, has_sealed: bool) -> Result<(), SwitchError> {
        if rules > release::newest_rules() {
            return Err(SwitchError::TooNew(rules));
        } else if let Some(kind) = self.genesis.take().and_then(|genesis| begin(&genesis, rules)) {
            self.kind = kind;
        }
        let from = self.rules();
        match (&mut self.kind, from, rules) {
            _ if from == rules => return Ok(()),
            (Kind::V1(engine), _, Rules::V2 | Rules::V3) if has_sealed => {
                let mut next = v3::Engine::import(engine.sealed_state().expect("a block has been sealed"));
                next.adopt(transcode(&rules));
                self.kind = Kind::V3(Box::new(next));
            }
            (Kind::V3(engine), Rules::V2, Rules::V3) if has_sealed => engine.adopt(transcode(&rules)),
            (Kind::V3(engine), Rules::V3, Rules::V4) if has_sealed => {
                self.kind = Kind::V5(Box::new(v5::Engine::import(&engine.export())));
            }
            (Kind::V5(engine), Rules::V4, Rules::V5) if has_sealed => engine.adopt(transcode(&rules)),
            // The live engine has rules 4 only before block 1.
            (Kind::Live(engine), ..)
                if has_sealed && (rules.0 == from.0 + 1 || from == Rules::V4 && rules > from) =>
            {
                engine.adopt(rules)
            }
            _ => return Err(SwitchError::OutOfTurn { from, to: rules }),
        }
        tracing::info!(
            height = self.header().height.0,
            from = from.0,
            to = rules.0,
            "the rules have changed"
        );
        Ok(())
    }

    /// Call after each seal of the frozen engine. Its first snapshot under rules 5 is one that the live engine reads.
    pub(crate) fn hand_over_under_rules_5(&mut self) {
        if self.rules() == Rules::V5
            && let Kind::V5(frozen) = &mut self.kind
        {
            let mut bytes = Vec::new();
            frozen.snapshot().write_to(&mut bytes).expect("writing to memory cannot fail");
            self.retired.extend(frozen.take_retired().into_iter().map(RetiredKeys::V5));
            self.kind = Kind::Live(Box::new(
                Engine::restore(&mut bytes.as_slice()).expect("the snapshot has just been written"),
            ));
        }
    }
}

//! All wall clocks step by a few seconds, one way and then the other, and the venue's is steered after them. The oracle
//! and the traders take their time from a gateway, as the SDKs do, and must go on trading.

use rand::SeedableRng;
use tidewater_types::{Action, Effect, Entry, Key, MarketId, Price, SenderId};

use super::Story;
use crate::clients::{Kind, Traders};
use crate::nemesis::Nemesis;
use crate::node::EPOCH_MS;
use crate::scenario::{Profile, Scenario};
use crate::world::{Failure, World};
use crate::{MS, Random};

const STEP_MS: i64 = 2_000;
/// Steering takes twenty times as long as the step.
const SECONDS_PER_STEP: u64 = 42;
const TOLERANCE_MS: u64 = 250;

pub fn run(seed: u64) -> Result<(), Failure> {
    let mut random = Random::seed_from_u64(seed);
    let scenario = Scenario::draw(seed, Profile::Calm, &mut random);
    let world = World::new(&scenario, random);
    let mut story = Story { nemesis: Nemesis::new(&world), world, measured: 0..1, faults: Vec::new() };
    story.found()?;
    story.world.witness.clock_may_lead = true;
    let mut traders = Traders::new(0, &scenario, &mut story.world.random);
    for error_ms in [-STEP_MS, 0] {
        story.world.nodes.iter_mut().for_each(|node| node.clock_error_ms = error_ms);
        let end_us = story.world.now_us() + SECONDS_PER_STEP * 1_000 * MS;
        while story.world.now_us() < end_us {
            story.trade_by_a_gateways_time(&mut traders)?;
            story.world.run_for(2_000 * MS)?;
        }
        let told = story.ask_the_time()?;
        let wall = (EPOCH_MS + story.world.now_us() / MS).strict_add_signed(error_ms);
        if told.abs_diff(wall) > TOLERANCE_MS {
            return Err(format!("a gateway tells {told} where the wall clocks read {wall}"));
        }
    }
    Ok(())
}

impl Story<'_> {
    fn ask_the_time(&mut self) -> Result<u64, Failure> {
        self.world.clients.ping();
        self.wait_for("a pong", |world, _| world.clients.told.is_some())?;
        Ok(self.world.clients.told.take().expect("just waited for"))
    }

    fn trade_by_a_gateways_time(&mut self, traders: &mut Traders) -> Result<(), Failure> {
        let time = self.ask_the_time()?;
        let key = Key::new(time, 0);
        let prices = Action::Prices([0, 1].map(|market| (MarketId(market), Price(1_000))).into());
        for (sender, action) in [(SenderId::ORACLE, prices), traders.harmless(Kind::Take, key)] {
            let ticket =
                self.world.clients.submit(self.world.now_us(), Entry { sender, key, action }, None, 0);
            self.wait_for("an outcome", |world, _| world.clients.intents[ticket].effect.is_some())?;
            if let Some(Effect::Rejected(rejection)) = self.world.clients.intents[ticket].effect {
                return Err(format!("sender {sender} was rejected at {time}: {rejection}"));
            }
        }
        Ok(())
    }
}

//! Stories in which all wall clocks go wrong together. The oracle and the traders take their time from a gateway, as the
//! SDKs do, and must go on trading.

use rand::SeedableRng;
use tidewater_types::query::past::PastQuery;
use tidewater_types::query::{Answer, Query};
use tidewater_types::{Action, Effect, Entry, Height, Key, MarketId, NodeId, Price, SenderId};

use super::Story;
use crate::clients::{Kind, Traders};
use crate::node::EPOCH_MS;
use crate::scenario::{Profile, Scenario};
use crate::world::Failure;
use crate::{MS, Random};

const STEP_MS: i64 = 2_000;
/// Steering takes twenty times as long as the step.
const SECONDS_PER_STEP: u64 = 42;
const TOLERANCE_MS: u64 = 250;

fn tell(seed: u64, play: fn(&mut Story, &mut Traders) -> Result<(), Failure>) -> Result<(), Failure> {
    let mut random = Random::seed_from_u64(seed);
    let scenario = Scenario::draw(seed, Profile::Calm, &mut random);
    let mut story = Story::new(&scenario, random);
    story.found()?;
    story.world.witness.clock_may_lead = true;
    let mut traders = Traders::new(0, &scenario, &mut story.world.random);
    play(&mut story, &mut traders)
}

/// The clocks step by a few seconds, one way and then the other, and the venue's is steered after them.
pub fn step_clocks(seed: u64) -> Result<(), Failure> {
    tell(seed, step)
}

/// The primaries start again after some seconds, on clocks that cannot tell them so. The gateways have counted them.
pub fn restart_on_slow_clocks(seed: u64) -> Result<(), Failure> {
    tell(seed, |story, traders| restart(story, traders, -30_000))
}

/// The same, on clocks that are behind by a little less than the outage, so that they show a short one and seem right.
pub fn restart_on_clocks_that_hide_it(seed: u64) -> Result<(), Failure> {
    tell(seed, |story, traders| restart(story, traders, -3_700))
}

/// The same on right clocks, while the venue's is ahead on purpose: it was set back, and has skipped the times that it used.
pub fn restart_while_easing(seed: u64) -> Result<(), Failure> {
    tell(seed, |story, traders| {
        story.world.run_for(8_000 * MS)?;
        story.world.nodes.iter_mut().for_each(|node| node.clock_error_ms = -10_000);
        story.set_clock()?;
        story.world.run_for(6_000 * MS)?;
        story.end_the_reopening()?;
        restart(story, traders, -10_000)
    })
}

/// The operator has the venue follow its clocks forward, and back twice, so that its times come round again. The clocks
/// then step, and the venue's is steered.
pub fn page_through_clock_steps(seed: u64) -> Result<(), Failure> {
    tell(seed, |story, _| {
        for (error_ms, is_followed) in
            [(0, false), (60_000, true), (56_000, true), (-30_000, true), (-28_000, false)]
        {
            story.world.nodes.iter_mut().for_each(|node| node.clock_error_ms = error_ms);
            if is_followed {
                story.set_clock()?;
                story.end_the_reopening()?;
            }
            let before = story.world.witness.fills.len();
            story.start_trading();
            story
                .world
                .run_until("ten fills", 10_000 * MS, |world| world.witness.fills.len() > before + 10)?;
            story.stop_trading();
        }
        story.world.run_for(1_000 * MS)?;
        story.check_pages()?;
        certify_across_a_set_back(story)
    })
}

/// A take that waits as the clock goes back gets its outcome in a block that is older than its key.
fn certify_across_a_set_back(story: &mut Story) -> Result<(), Failure> {
    let first = story.world.clients.intents.len();
    story.world.nodes.iter_mut().for_each(|node| node.clock_error_ms -= 60_000);
    story.start_trading();
    story.set_clock()?;
    story.stop_trading();
    for ticket in first..story.world.clients.intents.len() {
        let Entry { sender, key, .. } = story.world.clients.intents[ticket].entry;
        let query = Query::Past(PastQuery::Certificate { sender: Some(sender), key });
        if story.world.clients.intents[ticket].effect.is_some()
            && let Answer::Error(error) = story.ask(query)?
        {
            return Err(format!("key {key} ran, and its certificate is {error}"));
        }
    }
    Ok(())
}

fn restart(story: &mut Story, traders: &mut Traders, error_ms: i64) -> Result<(), Failure> {
    story.trade_by_a_gateways_time(traders)?;
    let world = &mut story.world;
    let back_us = world.now_us() + 4_000 * MS;
    for index in 0..world.nodes.len() {
        world.nodes[index].clock_error_ms = error_ms;
        if matches!(world.nodes[index].id, NodeId::Primary(_) | NodeId::Executor(_)) {
            world.stop(index, false);
            world.start_at(back_us, index);
        }
    }
    world.run_for(4_000 * MS)?;
    story.wait_until_ready()?;
    let new = Height(story.world.witness.newest.height.0 + 1);
    story.wait_for("a new block at each gateway", |world, _| world.clients.have_seen(new))?;
    let time = story.ask_the_time()?;
    let cancel_all = Action::CancelAll { account: None, market: None, agent: None };
    story.expect(Traders::senders()[0].id, Key::new(time, 1), cancel_all)?;
    if !matches!(story.ask(Query::Status)?, Answer::Status(status) if status.reopening_until.is_some()) {
        return Err("no reopening follows the outage".into());
    }
    story.world.run_for(4_000 * MS)?;
    story.trade_by_a_gateways_time(traders)
}

fn step(story: &mut Story, traders: &mut Traders) -> Result<(), Failure> {
    for error_ms in [-STEP_MS, 0] {
        story.world.nodes.iter_mut().for_each(|node| node.clock_error_ms = error_ms);
        let end_us = story.world.now_us() + SECONDS_PER_STEP * 1_000 * MS;
        while story.world.now_us() < end_us {
            story.trade_by_a_gateways_time(traders)?;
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
            self.expect(sender, key, action)?;
        }
        Ok(())
    }

    /// Sends one copy, which must run.
    fn expect(&mut self, sender: SenderId, key: Key, action: Action) -> Result<(), Failure> {
        let ticket = self.world.clients.submit(self.world.now_us(), Entry { sender, key, action }, None, 0);
        self.wait_for("an outcome", |world, _| world.clients.intents[ticket].effect.is_some())?;
        match self.world.clients.intents[ticket].effect {
            Some(Effect::Rejected(cause)) => {
                Err(format!("sender {sender} was rejected at {}: {cause}", key.created()))
            }
            _ => Ok(()),
        }
    }
}

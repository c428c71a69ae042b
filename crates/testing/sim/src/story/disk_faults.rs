//! Rows of disk faults that pass. After each the venue must trade with no person's help, and every archive must be whole.

use tidewater_types::{Action, Effect, NodeId};

use super::{Story, draw};
use crate::outcome::{Coverage, Outcome};
use crate::scenario::Profile;
use crate::world::{Failure, World};
use crate::{MS, run_many_of};

const SEEDS: u64 = 96;
/// These once left the venue down for good.
const NO_SNAPSHOT_IS_READABLE: [u64; 3] = [340, 423, 610];
const FAULTS: usize = 3;
/// Repairs rest for seconds between their rounds, whatever the topology.
const REPAIR_US: u64 = 30_000 * MS;

#[test]
fn the_venue_trades_and_keeps_its_past_after_disks_have_failed_hung_and_nearly_filled() {
    let (mut coverage, mut failures) = (Coverage::default(), Vec::new());
    run_many_of(tell, (0..SEEDS).chain(NO_SNAPSHOT_IS_READABLE), |outcome| {
        coverage.merge(&outcome.coverage);
        failures.extend(outcome.failure.is_some().then(|| outcome.to_string()));
        true
    });
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
    for drawn in ["disk errors", "stops for disk errors", "hung disks", "nearly full disks"] {
        assert!(coverage.0.contains_key(drawn), "no {drawn}");
    }
}

fn tell(seed: u64) -> Outcome {
    let (mut scenario, random) = draw(seed, Profile::Ambush);
    scenario.workers_watch_space = true;
    if seed.is_multiple_of(3) {
        scenario.add_a_store();
    }
    let mut story = Story::new(&scenario, random);
    let failure = story.outlast_disk_faults().err();
    story.judge(failure)
}

impl Story<'_> {
    fn outlast_disk_faults(&mut self) -> Result<(), Failure> {
        self.found()?;
        for _ in 0..FAULTS {
            self.trade_until_an_order_is_placed()?;
            self.nemesis.trouble_disks(&mut self.world)?;
            self.stop_trading();
            self.demand_progress()?;
        }
        self.trade_until_an_order_is_placed()?;
        self.stop_trading();
        self.settle_old_keys()?;
        self.close_books()?;
        self.world.heal_store();
        self.world.run_until("every archive to be whole", REPAIR_US, are_archives_whole)?;
        self.check_pages(1)?;
        self.check_stored_past()
    }

    fn trade_until_an_order_is_placed(&mut self) -> Result<(), Failure> {
        let earlier = self.world.clients.intents.len();
        self.start_trading();
        self.world.run_for(3 * self.world.scenario.beat_us())?;
        let effects = |world: &World| -> Vec<Effect> {
            let intents = world.clients.intents[earlier..].iter();
            intents
                .filter(|it| matches!(it.entry.action, Action::Place(_)))
                .filter_map(|it| it.effect)
                .collect()
        };
        self.wait_for("an order to be placed", |world, _| {
            effects(world).iter().any(|effect| !matches!(effect, Effect::Rejected(_)))
        })
        .map_err(|failure| format!("{failure}; orders got {:?}", effects(&self.world)))
    }
}

fn are_archives_whole(world: &mut World) -> bool {
    let now_us = world.now_us();
    let keepers =
        world.nodes.iter_mut().filter(|it| matches!(it.id, NodeId::Executor(_) | NodeId::Follower(_)));
    keepers.map(|node| node.status(now_us)).all(|status| {
        let is_a_lack = |name: &str| ["archive_gaps", "archive_damaged_pieces"].contains(&name);
        status.is_some_and(|status| status.metrics.iter().all(|it| !is_a_lack(&it.name) || it.value == 0.0))
    })
}

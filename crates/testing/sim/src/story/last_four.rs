//! Stories in which just four replicas are sound.

use rand::Rng;
use rand::seq::IndexedRandom;

use super::empty_replicas::{assert_all_pass, tell};
use crate::probes::Probes;

#[test]
fn two_of_the_last_four_lose_power_together_and_the_venue_trades_again_even_if_their_disks_are_old() {
    assert_all_pass(|seed| {
        tell(seed, |story, order| {
            let (lost, four) = order.split_at(3);
            story.start_trading();
            story.stop(&story.nodes_of(lost));
            story.wait_beats(10)?;
            for _ in 0..3 {
                let two = Vec::from_iter(four.choose_multiple(&mut story.world.random, 2).copied());
                let nodes = story.nodes_of(&two);
                let old =
                    Vec::from_iter(nodes.iter().map(|&index| (index, story.world.nodes[index].disk.copy())));
                story.run_beats(3)?;
                story.world.note(format_args!("replicas {two:?} lose power"));
                nodes.iter().for_each(|&index| story.world.stop(index, true));
                if story.world.random.random_ratio(1, 3) {
                    story.world.note("their disks go back");
                    old.into_iter().for_each(|(index, disk)| story.world.nodes[index].disk = disk);
                }
                story.run_beats(15)?;
                story.start(&nodes);
                story.await_replicas(four)?;
                let probes = Probes::send(&mut story.world, &[]);
                story.wait_for("the four to serve", |world, _| probes.are_answered(world))?;
                probes.verdict(&mut story.world)?;
            }
            story.stop_trading();
            story.start(&story.nodes_of(lost));
            story.demand_progress()?;
            story.settle_old_keys()?;
            story.close_books()
        })
    });
}

//! Open bugs of the venues that host lists make, which `docs/known-issues.md` describes. Each test is expected to fail.

#[expect(dead_code, reason = "the other tests use the rest")]
mod support;

use support::{EXAMPLE, venue};
use tidewater_types::NodeId;
use tidewater_types::epoch::{Epoch, Lineage, Plan};

#[test]
#[should_panic(expected = "followers [10] stay in the old epoch")]
fn known_issue_every_follower_of_a_region_enters_the_epoch_of_a_forced_start() {
    let followers =
        String::from_iter((0..11).map(|it| format!("{{ number = {it}, region = 1, host = '10.0.1.40' }},")));
    let only_follower = r#"{ number = 0, region = 0, host = "10.0.0.40", archive = true },"#;
    let (_folder, cluster) = venue(&EXAMPLE.replace(only_follower, &followers));
    let plan = Plan { epoch: Epoch(1), id: 7, is_exact: true, ..Plan::default() };
    let [old, new] = [Plan::default(), plan].map(|it| Lineage { begun: true, ..it.lineage() });
    let left_behind = cluster.followers.iter().filter(|follower| {
        let me = NodeId::Follower(follower.number.unwrap());
        !follower.upstreams.iter().any(|upstream| old.after_hearing(plan, me, upstream.0, new).is_with(new))
    });
    let left_behind = Vec::from_iter(left_behind.map(|it| it.number.unwrap().0));
    assert!(left_behind.is_empty(), "followers {left_behind:?} stay in the old epoch");
}

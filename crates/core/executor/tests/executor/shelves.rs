//! A start lists only the newest pieces.

use tidewater_executor::Role;
use tidewater_types::query::{Answer, Query};
use tidewater_types::{FollowerId, Height, NodeId, SenderId};

use crate::history::remove;
use crate::venue::frequent;
use crate::world::{World, executor};

const NODE: NodeId = executor(0);
const FOLLOWER: NodeId = NodeId::Follower(FollowerId(0));

#[test]
fn a_replica_trades_before_its_old_pieces_are_listed_also_after_a_restore() {
    for is_restored in [false, true] {
        let mut world = World::with_venue(1, frequent());
        world.start(FOLLOWER, Role::Follower { upstreams: vec![NODE] }, frequent(), Default::default());
        if is_restored {
            world.begin_epoch(world.next.id.index, 10);
        }
        world.trade_ms(20_000, 1);
        let (disk, followers) = (world.kill(NODE), world.kill(FOLLOWER));
        remove(&followers, "input-0000000000000001");
        disk.hold_tasks(true);
        let listings = disk.listings();
        world.start_replica(0, frequent(), disk.clone());
        world.trade_ms(500, 1);
        world.assert_agreed();
        assert_eq!(disk.listings(), listings);
        assert_eq!(world.metric(NODE, "archive_fetching"), 1.0);

        world.start(FOLLOWER, Role::Follower { upstreams: vec![NODE] }, frequent(), followers);
        world.trade_ms(8_000, 1);
        assert_eq!(
            world.metric(FOLLOWER, "archive_fetching"),
            1.0,
            "nobody has said that the blocks are gone"
        );
        disk.hold_tasks(false);
        world.trade_ms(8_000, 1);
        assert_eq!(world.metric(NODE, "archive_fetched_pieces_total"), 0.0);
        for node in [NODE, FOLLOWER] {
            assert_eq!(world.metric(node, "archive_gaps") + world.metric(node, "archive_fetching"), 0.0);
            let first = world.query(node, SenderId::OPERATOR, Query::Block { height: Height(1) });
            assert!(matches!(first, Answer::Block(_)), "{first:?}");
        }
    }
}

use tidewater_types::epoch::{Lineage, Plan};
use tidewater_types::{Epoch, FollowerId, GatewayId, Height, NodeId, ReplicaId, Shard};

#[test]
fn numbers_run_on_through_an_epoch_and_heights_are_never_used_again() {
    let first = Height(501).in_epoch(Epoch(10));
    assert_eq!((first.0, first.epoch(), first.number()), (10_000_000_000_501, Epoch(10), 501));
    assert!(first.follows(Height(500)) && !first.follows(Height(501)));
    assert!(!Height(502).follows(first));
    assert!(Height(999_999_999_999).in_epoch(Epoch::LAST).0 < 1 << 53);
}

#[test]
fn a_restore_passes_the_forced_starts_that_it_has_not_heard_of() {
    let forced = (0..9).fold(Epoch(10), |epoch, _| epoch.next());
    assert!(Epoch(10).after_restore() > forced);
    assert!(forced.next().after_restore() > forced.next());
}

#[test]
fn a_distance_spans_epochs() {
    let earlier = Height(7_000).in_epoch(Epoch(1));
    for later in [earlier, Height(earlier.0 + 90_000), Height(7_003).in_epoch(Epoch(30))] {
        assert_eq!(earlier.plus(later.since(earlier)), later);
    }
}

const PRIMARY: NodeId = NodeId::Primary(ReplicaId(0));
const PEER: NodeId = NodeId::Primary(ReplicaId(1));
const GATEWAY: NodeId = NodeId::Gateway(GatewayId(0));
const FOLLOWER: NodeId = NodeId::Follower(FollowerId(0));

fn forced(epoch: u16, id: u32) -> Plan {
    Plan { epoch: Epoch(epoch), id, is_exact: true, ..Plan::default() }
}

fn trading(epoch: u16, plan: u32) -> Lineage {
    Lineage { epoch: Epoch(epoch), plan, begun: true, is_live: true, ..Lineage::default() }
}

fn follows(me: NodeId, mine: Lineage, plan: Plan, theirs: Lineage) -> bool {
    mine.after_hearing(plan, me, PEER, theirs).is_with(theirs)
}

#[test]
fn a_node_enters_the_history_of_its_cluster_file_once_that_has_begun_and_no_other() {
    let (plan, venue) = (forced(2, 7), trading(2, 7));
    for (me, mine) in [PRIMARY, GATEWAY, FOLLOWER]
        .into_iter()
        .flat_map(|me| [(me, trading(0, 0)), (me, Lineage::default())])
    {
        assert!(follows(me, mine, plan, Lineage { is_live: false, ..venue }), "{me}");
        assert!(!follows(me, mine, plan, Lineage { begun: false, ..venue }), "{me}");
        for stray in [trading(1, 6), trading(2, 8), trading(3, 7), trading(10, 9)] {
            assert!(!follows(me, mine, plan, stray), "{me} follows {stray:?}");
        }
        assert_eq!(mine.after_hearing(plan, me, GATEWAY, venue), mine);
    }
}

#[test]
fn an_old_cluster_file_takes_no_node_back() {
    for me in [PRIMARY, GATEWAY, FOLLOWER] {
        assert!(!follows(me, trading(2, 7), forced(1, 6), trading(1, 6)));
        assert_eq!(trading(2, 7).under(forced(1, 6), me, false), trading(2, 7));
    }
}

#[test]
fn a_start_that_an_earlier_release_forced_is_entered_only_once_the_cluster_file_names_it() {
    for mine in [Lineage::default(), trading(0, 0)] {
        assert!(!follows(PRIMARY, mine, Plan::default(), trading(1, 0)));
        assert!(follows(PRIMARY, mine, forced(1, 0), trading(1, 0)));
    }
}

#[test]
fn a_plan_moves_at_once_only_the_nodes_that_have_nothing_to_lose() {
    let (plan, old) = (forced(1, 7), trading(0, 0));
    assert_eq!(old.under(plan, GATEWAY, false), plan.lineage());
    assert_eq!(Lineage::default().under(plan, PRIMARY, false), plan.lineage());
    for me in [PRIMARY, FOLLOWER] {
        assert_eq!(old.under(plan, me, false), old);
        assert_eq!(Lineage::default().under(plan, me, true), Lineage::default());
    }
}

#[test]
fn a_worker_keeps_its_data_only_if_its_own_primary_survives() {
    let (plan, worker, old) = (forced(3, 7), NodeId::Worker(ReplicaId(0), Shard(0)), trading(2, 6));
    let since = |primary, theirs| old.after_hearing(plan, worker, primary, theirs).since;
    assert!(since(PRIMARY, old.surviving_into(plan)) <= old.epoch);
    assert_eq!(since(PRIMARY, plan.lineage()), plan.epoch);
    assert_eq!(old.after_hearing(plan, worker, PEER, trading(3, 7)), old);
}

#[test]
fn a_survivor_of_a_plan_that_never_began_has_the_data_that_it_had_before() {
    let once = trading(2, 6).surviving_into(forced(3, 7));
    assert_eq!(once.surviving_into(forced(4, 8)).since, Epoch(2));
    assert_eq!(Lineage { begun: true, ..once }.surviving_into(forced(4, 8)).since, Epoch(3));
}

//! Ways in which one holder's traffic, its weight or the venue's own delay could take from another's share.

use tidewater_admission::Offer;
use tidewater_types::orders::Ladder;
use tidewater_types::venue::Policy;
use tidewater_types::{AccountId, Action, Class, Entry, HolderId, Key, MarketId, ReplicaId, SenderId, Shard};

use crate::cluster::{CONTINENTAL, Cluster, TOPOLOGIES, Worker};
use crate::load::*;

const HOME: Worker = (ReplicaId(0), Shard(0));

fn cancel(holder: u32, cost: u32) -> Offer {
    Offer::new(HolderId(holder), SenderId(holder), Class::Cancel, cost)
}

fn pull(holder: u32) -> Offer {
    let ladder =
        Ladder { account: AccountId(0), market: MarketId(0), bids: vec![], asks: vec![], cancels_only: true };
    let entry = Entry { sender: SenderId(holder), key: Key::default(), action: Action::Quote(ladder.into()) };
    Offer::of(HolderId(holder), &entry, Class::Cancel)
}

#[test]
fn a_flood_of_mass_quotes_leaves_cancels_their_budget_and_wastes_no_capacity() {
    for (cost, cancels_per_s) in [(1, 1_200.0), (2, 1_200.0), (2, 3_000.0), (20, 100.0)] {
        let mut cluster = Cluster::new(CONTINENTAL, 2_000, &[Load::new([20], cancels_per_s, CANCELS)]);
        let (mut quoted, mut pulled) = (0, 0);
        for ms in (0..8_000).step_by(3) {
            cluster.run_until(ms);
            (quoted, pulled) = if ms < 3_000 { (0, 0) } else { (quoted, pulled) };
            for maker in (30..50).step_by(2) {
                match cluster.admit(HOME, Offer { class: Class::Make, ..cancel(maker, cost) }) {
                    true => quoted += cost,
                    false => pulled += u32::from(cluster.admit(HOME, pull(maker))),
                }
            }
        }
        let cancelled_per_s = cluster.record.admitted_per_s(20..21, Class::Cancel, 3_000..8_000);
        assert!(
            cancelled_per_s > 0.9 * f64::min(cancels_per_s, 1_286.0),
            "{cancelled_per_s} cancels a second"
        );
        let in_all_per_s = cancelled_per_s + f64::from(quoted) / 5.0;
        assert!((1_900.0..2_100.0).contains(&in_all_per_s), "{in_all_per_s} a second, at a cost of {cost}");
        assert!((1_000..5_000).contains(&pulled), "{pulled} pulls in 5 s");
    }
}

#[test]
fn an_agents_large_messages_shut_out_no_other_key() {
    for (flood_cost, sender, cost, every_ms) in
        [(64, 20, 64, 1_100), (200, 20, 200, 2_100), (200, MINTED + 1, 1, 100), (200, MINTED + 1, 30, 700)]
    {
        let mut cluster = Cluster::new(CONTINENTAL, 2_000, &[Load::new(2..9, 3_500.0, CANCELS)]);
        let mut spent = 0;
        for ms in (0..20_000).step_by(20) {
            cluster.run_until(ms);
            let flood = Offer { sender: SenderId(MINTED), ..cancel(20, flood_cost) };
            spent += flood_cost * u32::from(cluster.admit(HOME, flood) && ms >= 4_000);
            if ms >= 4_000 && ms % every_ms == 0 {
                let quiet = Offer { sender: SenderId(sender), ..cancel(20, cost) };
                assert!(cluster.admit(HOME, quiet), "{sender}'s {cost} was throttled at {ms} ms");
                spent += cost;
            }
        }
        assert!((3_600..4_400).contains(&spent), "the holder got {spent}, where its share is 4,000");
    }
}

#[test]
fn a_sender_of_large_messages_gets_its_whole_share() {
    let mut cluster = Cluster::new(CONTINENTAL, 3_000, &[Load::new(2..13, 6_600.0, CANCELS)]);
    let mut spent = 0;
    for ms in (0..23_000).step_by(100) {
        cluster.run_until(ms);
        spent += 200 * u32::from(cluster.admit(HOME, cancel(20, 200)) && ms >= 3_000);
    }
    assert!((4_600..=5_400).contains(&spent), "it got {spent}, where its share is 5,000");
}

#[test]
fn pulls_of_throttled_quotes_take_nothing_from_the_floor_of_cancels() {
    // The two that cancel have a floor of 450 each, and the second is one of the makers.
    let mut cluster = Cluster::new(CONTINENTAL, 2_000, &[Load::new(30..40, 20_000.0, QUOTES)]);
    let mut pulled = 0;
    for ms in 1_000..5_000 {
        cluster.run_until(ms);
        for maker in (30..40).step_by(2) {
            pulled += u32::from(cluster.admit(HOME, pull(maker)));
        }
        for holder in [20, 30].into_iter().filter(|_| ms % 5 < 2) {
            assert!(cluster.admit(HOME, cancel(holder, 1)), "holder {holder} was throttled at {ms} ms");
        }
    }
    assert!((400..4_000).contains(&pulled), "{pulled} pulls were admitted in 4 s");
}

#[test]
fn the_largest_weights_split_the_capacity_like_small_ones() {
    for (heavy, light) in [(2, 1), (200_000, 100_000), (1_000_000, 500_000)] {
        let mut cluster = Cluster::new(CONTINENTAL, 2_000, &[Load::new(2..4, 10_000.0, CANCELS)]);
        let weights = vec![(HolderId(2), heavy), (HolderId(3), light)];
        cluster.set_policy(Policy { capacity: 2_000, weights, ..Policy::default() });
        cluster.run_until(6_500);
        cluster.record.assert_promises();
        let per_s = cluster.record.admitted_per_s(2..3, Class::Cancel, 2_000..6_000);
        assert!((1_250.0..1_420.0).contains(&per_s), "weight {heavy} got {per_s} a second");
    }
}

#[test]
fn large_messages_sent_to_each_replica_in_turn_get_one_share() {
    let mut cluster = Cluster::new(CONTINENTAL, 500, &[Load::new(2..11, 1_800.0, CANCELS)]);
    let mut admitted = 0;
    for second in 2..42 {
        cluster.run_until(1_000 * second);
        admitted += u32::from(cluster.admit((ReplicaId((second % 7) as u8), HOME.1), cancel(20, 200)));
    }
    assert!((8..=12).contains(&admitted), "{admitted} were admitted, where a share pays for 10");
}

#[test]
fn copies_that_the_venue_kept_waiting_are_no_burst_and_buy_no_more_than_the_floor() {
    let mut cluster = Cluster::new(CONTINENTAL, 2_000, &[Load::new(2..3, 4_000.0, CANCELS)]);
    let late = |holder| Offer { waited_us: 1_500_000, ..cancel(holder, 1) };
    for ms in (1_000..2_000).chain(3_500..5_000) {
        cluster.run_until(ms);
        if ms == 3_500 {
            assert!((0..600).all(|_| cluster.admit(HOME, late(20))));
        }
        // It goes on at another replica, which has been told of the backlog.
        let to = (ReplicaId(u8::from(ms > 3_500)), HOME.1);
        assert!(ms % 5 >= 2 || cluster.admit(to, cancel(20, 1)), "throttled at {ms} ms");
    }
    let greedy = (0..5_000).filter(|_| cluster.admit(HOME, late(22))).count();
    assert!(greedy < 1_000, "{greedy} were admitted at once");
}

#[test]
fn a_gateways_repeats_use_no_share_and_buy_a_flooder_none() {
    let loads = [Load::new(2..3, 4_000.0, CANCELS), Load::new(4..10, 6_000.0, CANCELS)];
    let mut cluster = Cluster::new(CONTINENTAL, 2_000, &loads);
    let mut repeated = 0;
    for ms in (1_000..6_000).step_by(10) {
        cluster.run_until(ms);
        assert!(cluster.admit(HOME, cancel(20, 1)), "throttled at {ms} ms");
        for spare in [1, 3, 5].map(|replica| (ReplicaId(replica), HOME.1)) {
            assert!(cluster.pass(spare, Offer { is_repeat: true, ..cancel(20, 1) }).is_some());
            repeated +=
                u32::from(cluster.admit(spare, Offer { is_repeat: true, ..cancel(2, 1) }) && ms >= 2_000);
        }
    }
    let [flooder, other] =
        [2..3, 4..5].map(|it| cluster.record.admitted_per_s(it, Class::Cancel, 2_000..6_000));
    let flooder = flooder + f64::from(repeated) / 4.0;
    assert!(flooder < 1.1 * other, "{flooder} a second against {other}");
}

/// Each message also goes to a spare, before or after that has heard of it. The first worker may never judge it.
#[test]
fn repeats_of_large_messages_buy_no_second_share() {
    for (is_judged_at_home, repeat_ms) in [(true, 0), (true, 80), (false, 80)] {
        let mut cluster = Cluster::new(CONTINENTAL, 500, &[Load::new(2..11, 1_800.0, CANCELS)]);
        let repeat = Offer { is_repeat: true, waited_us: 1_000 * repeat_ms, ..cancel(20, 200) };
        let mut admitted = 0;
        for turn in 2..22 {
            cluster.run_until(1_000 * turn);
            let at_home = is_judged_at_home && cluster.admit(HOME, cancel(20, 200));
            cluster.run_until(1_000 * turn + u64::from(repeat_ms));
            // The engine does not judge a duplicate.
            let at_spare = !at_home && cluster.admit((ReplicaId(1 + (turn % 6) as u8), HOME.1), repeat);
            admitted += u32::from(at_home || at_spare);
        }
        assert!(
            (3..=6).contains(&admitted),
            "{admitted} were admitted, where a share pays for 5: {is_judged_at_home}, {repeat_ms} ms"
        );
    }
}

/// Two workers pass it and fail. The share is 55 a second, so the largest leaves a debt of over 3 s.
#[test]
fn a_message_of_any_size_that_one_worker_admitted_is_taken_by_the_next() {
    for topology in TOPOLOGIES {
        let mut cluster = Cluster::new(topology, 500, &[Load::new(2..11, 1_800.0, CANCELS)]);
        let cases = [1, 3, 20, 60, 200].into_iter().flat_map(|cost| [0, 30, 300, 1_500].map(|ms| (cost, ms)));
        cluster.run_until(3_000);
        for (holder, (cost, after_ms)) in (20..).step_by(2).zip(cases) {
            assert!(cluster.pass(HOME, cancel(holder, cost)).is_some());
            cluster.run_until(cluster.now_ms + u64::from(after_ms));
            let repeat = Offer { is_repeat: true, waited_us: 1_000 * after_ms, ..cancel(holder, cost) };
            let [second, third] = [1, 5].map(|replica| (ReplicaId(replica), HOME.1));
            let is_taken = cluster.pass(second, repeat).is_some() && cluster.admit(third, repeat);
            assert!(is_taken, "{cost} after {after_ms} ms on {topology:?}");
        }
    }
}

/// A refused copy counts at its list price, so a second after its last costly one such a holder is within its floor again.
#[test]
fn a_holder_of_few_but_very_costly_takes_gets_one_share() {
    let mut cluster = Cluster::new(CONTINENTAL, 2_000, &[Load::new(2..4, 3_000.0, TAKES)]);
    let mut spent = 0;
    for ms in (2_000..26_000).step_by(50) {
        cluster.run_until(ms);
        spent += cluster.take(HOME, Offer { class: Class::Take, ..cancel(20, 1) }, 15_999);
    }
    assert!((14_400..=17_600).contains(&spent), "very costly messages got {spent} where a share is 16,000");
}

/// As after a change in the number of shards.
#[test]
fn a_holder_that_moves_to_a_flooding_neighbours_worker_does_not_owe_its_debt() {
    let mut cluster = Cluster::new(CONTINENTAL, 2_000, &[Load::new([8], 6_000.0, CANCELS)]);
    for ms in (2_000..3_000).step_by(10) {
        cluster.run_until(ms);
        assert!(cluster.admit(HOME, cancel(9, 1)), "throttled at {ms} ms");
    }
}

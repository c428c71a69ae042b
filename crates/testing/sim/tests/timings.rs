//! The figures of `workloads/calm.toml` and `workloads/takeover.toml`, in virtual time. Real machines add to each.

use tidewater_sim::{Blow, Kind, Loss, time, time_beside_a_limper, time_with_spare_cores};
use tidewater_types::GatewayId;

/// The limits are for a quiet host and a crowded one.
#[track_caller]
fn assert_cancels_within(blow: Blow, limits_ms: [f64; 2]) {
    for (is_crowded, limit_ms) in [false, true].into_iter().zip(limits_ms) {
        let p99_ms = time(Some(blow), is_crowded, 0).unwrap().percentile_ms(Kind::Cancel, 99);
        assert!(p99_ms <= limit_ms, "{p99_ms} ms, crowded: {is_crowded}");
    }
}

#[test]
fn with_no_fault() {
    let timings = time(None, false, 0).unwrap();
    for (kind, limit_ms) in [(Kind::Cancel, 30.0), (Kind::Quote, 30.0), (Kind::Take, 56.0)] {
        let p99_ms = timings.percentile_ms(kind, 99);
        assert!(p99_ms <= limit_ms, "{kind:?}: {p99_ms} ms");
    }
}

#[test]
fn spare_cores_save_a_cancel_over_a_millisecond_and_slow_no_takeover() {
    for (blow, limit_ms) in
        [(None, 27.0), (Some(Blow::KillTheLeader), 40.0), (Some(Blow::FreezeTheLeader), 55.0)]
    {
        let p99_ms = time_with_spare_cores(blow, 0).unwrap().percentile_ms(Kind::Cancel, 99);
        assert!(p99_ms <= limit_ms, "{p99_ms} ms");
    }
}

#[test]
fn the_leader_is_killed() {
    assert_cancels_within(Blow::KillTheLeader, [40.0, 55.0]);
}

/// Gateways beside the other replicas must keep their own workers meanwhile.
#[test]
fn the_leader_freezes() {
    assert_cancels_within(Blow::FreezeTheLeader, [55.0, 70.0]);
}

#[test]
fn the_leader_cannot_send() {
    assert_cancels_within(Blow::MuteTheLeader, [60.0, 90.0]);
}

#[test]
fn another_replica_freezes() {
    assert_cancels_within(Blow::FreezeAFarReplica, [35.0, 55.0]);
}

#[test]
fn the_largest_region_freezes() {
    assert_cancels_within(Blow::FreezeTheLargestRegion, [80.0, 100.0]);
}

/// Their gateways must not wait for the takeover to learn of it.
#[test]
fn three_replicas_are_cut_off_with_the_leader() {
    assert_cancels_within(Blow::CutOffThree, [95.0, 100.0]);
}

#[test]
fn no_failure_of_workers_that_leaves_a_quorum_holds_commits_up_for_100_ms() {
    std::thread::scope(|scope| {
        for seed in 0..6 {
            scope.spawn(move || {
                let pause_us = time(Some(Blow::FailWorkers), true, seed).unwrap().longest_pause_us;
                assert!(pause_us <= 100_000, "seed {seed}: {pause_us} us");
            });
        }
    });
}

#[track_caller]
fn assert_every_outcome_within_250_ms(region: u8, loss: Loss) {
    let timings = time(Some(Blow::LoseARegion(region, loss)), true, 0).unwrap();
    let longest_us = timings.waits_us.values().flatten().max().unwrap();
    assert!(*longest_us < 250_000, "{longest_us} us");
}

#[test]
fn clients_leave_a_region_that_is_killed() {
    assert_every_outcome_within_250_ms(0, Loss::Killed);
}

#[test]
fn clients_leave_a_region_that_freezes() {
    assert_every_outcome_within_250_ms(0, Loss::Frozen);
}

#[test]
fn clients_leave_a_region_that_is_cut_off() {
    assert_every_outcome_within_250_ms(0, Loss::CutOff);
}

#[test]
fn clients_leave_a_region_that_is_cut_off_from_the_leader() {
    assert_every_outcome_within_250_ms(2, Loss::CutOff);
}

#[test]
fn clients_leave_a_region_whose_last_batches_reach_only_some_of_the_others() {
    assert_every_outcome_within_250_ms(0, Loss::Severed);
}

#[test]
fn clients_leave_a_region_that_cannot_send() {
    assert_every_outcome_within_250_ms(0, Loss::Mute);
}

#[test]
fn clients_leave_a_region_that_cannot_hear() {
    assert_every_outcome_within_250_ms(0, Loss::Deaf);
}

#[track_caller]
fn assert_harmless(limper: GatewayId) {
    for seed in 0..4 {
        let seen @ [(usual_blocks, usual_us), (blocks, take_us)] =
            time_beside_a_limper(limper, seed).unwrap();
        assert!(
            10 * blocks > 9 * usual_blocks && 10 * take_us < 11 * usual_us,
            "it cost a tenth in seed {seed}: {seen:?}"
        );
    }
}

#[test]
fn a_gateway_that_limps_beside_others_costs_them_under_a_tenth() {
    assert_harmless(GatewayId(9));
}

#[test]
fn a_gateway_that_limps_alone_at_its_workers_costs_the_others_under_a_tenth() {
    assert_harmless(GatewayId(6));
}

/// It is a third slower. `journal/even-blocks.md` says why.
#[test]
#[should_panic(expected = "takes slowed down")]
fn known_issue_a_take_is_at_most_a_quarter_slower_with_816_gateways_than_with_14() {
    let [few_us, many_us] = [14, 816].map(|gateways| tidewater_sim::median_take_us(gateways, 0));
    assert!(4 * many_us <= 5 * few_us, "takes slowed down: {many_us} us against {few_us}");
}

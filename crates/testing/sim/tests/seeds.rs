use tidewater_check::Promise;
use tidewater_policy::planted::{refuse_at_random, refuse_copies_at_random};
use tidewater_sim::{
    Ambush, Coverage, Outcome, run, run_ambush, run_forced_start, run_history, run_many, run_many_of,
};

#[test]
fn three_hundred_seeds_keep_every_promise_and_reach_every_kind_of_fault() {
    let (mut coverage, mut failures) = (Coverage::default(), Vec::new());
    // Few seeds judge the service promises, and only some of those need the watermarks to keep them.
    let mild = (303..3000).step_by(50);
    let sick = (321..1000).step_by(50);
    run_many((0..300).chain(mild).chain(sick), |outcome| {
        coverage.merge(&outcome.coverage);
        failures.extend(outcome.failure.is_some().then(|| outcome.to_string()));
        failures.is_empty()
    });
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
    for reached in [
        "batches found on four disks",
        "batches repaired",
        "capped disks",
        "unsteady hosts",
        "capped links",
        "changes of leader",
        "cold starts",
        "dead-man switches fired",
        "clients' switches fired",
        "disks damaged",
        "disks rolled back",
        "disks wiped",
        "full disks",
        "holes in logs",
        "isolated positions closed",
        "late workers",
        "limps",
        "loss limits breached",
        "lossy links",
        "one-way cuts",
        "messages that a copy brought first",
        "orders overlapped",
        "outages of the store",
        "payments approved",
        "positions closed after a breach",
        "power cuts",
        "random refusals",
        "reads checked",
        "reads of the store",
        "reads refused",
        "replicas destroyed",
        "replicas struck",
        "runs with usual loss",
        "sieges",
        "slow venues",
        "snapshots lent",
        "steps back",
        "stops fired",
        "upgrades",
        "workers added",
        "workers removed",
        "wrong clocks",
    ] {
        assert!(coverage.0.get(reached).is_some_and(|&count| count > 0), "no {reached} in {coverage:?}");
    }
}

#[test]
fn restores_forced_starts_and_duplicate_replicas_leave_one_history() {
    let (mut coverage, mut failures) = (Coverage::default(), Vec::new());
    // In 73 and 247 a replica that was missing comes back before those that forced the start have seen it commit.
    // In 679 a better placed replica catches up before the forced start is over.
    run_many_of(run_history, (0..90).chain([247, 679]), |outcome| {
        coverage.merge(&outcome.coverage);
        failures.extend(outcome.failure.is_some().then(|| outcome.to_string()));
        true
    });
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
    for reached in [
        "restores",
        "forced starts",
        "forced starts that give up batches",
        "rival restores",
        "rivals in a higher epoch",
        "rival forced starts",
        "duplicate replicas",
        "disks set aside",
        "reads of the store",
    ] {
        assert!(coverage.0.get(reached).is_some_and(|&count| count > 0), "no {reached} in {coverage:?}");
    }
}

#[test]
fn forced_starts_amid_faults_keep_what_the_survivors_held_and_no_stray_takes_a_node() {
    let (mut coverage, mut failures) = (Coverage::default(), Vec::new());
    run_many_of(run_forced_start, 0..60, |outcome| {
        coverage.merge(&outcome.coverage);
        failures.extend(outcome.failure.is_some().then(|| outcome.to_string()));
        true
    });
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
    for reached in
        ["forced starts that are given up", "forced starts that are planned again", "strays that return"]
    {
        assert!(coverage.0.get(reached).is_some_and(|&count| count > 0), "no {reached} in {coverage:?}");
    }
}

#[test]
fn a_venue_whose_links_or_disks_all_slow_down_keeps_its_leader_and_every_promise() {
    assert_all_pass(0..24, |seed| {
        run_ambush(if seed < 12 { Ambush::SlowTheLinks } else { Ambush::SlowTheDisks }, seed)
    });
}

#[test]
fn a_hole_in_one_log_costs_no_other_replica_its_batches() {
    assert_all_pass(0..24, |seed| run_ambush(Ambush::HoleALogWithWorkersDown, seed));
}

#[test]
fn a_hole_in_one_log_does_not_stop_a_cold_start() {
    assert_all_pass(0..24, |seed| run_ambush(Ambush::HoleALogWithARegionDown, seed));
}

#[test]
fn a_cold_start_by_six_waits_for_no_seal() {
    assert_all_pass(0..24, |seed| run_ambush(Ambush::StartSixWithLateWorkers, seed));
}

#[test]
fn a_venue_whose_workers_start_late_answers_nothing_from_the_past_and_sees_the_outage() {
    assert_all_pass(0..12, |seed| run_ambush(Ambush::StartEveryWorkerLate, seed));
}

#[test]
fn seals_that_commit_late_do_not_hide_an_outage() {
    assert_all_pass(0..12, |seed| run_ambush(Ambush::FreezeFourFollowers, seed));
}

#[test]
fn a_stall_of_every_executor_is_an_outage() {
    assert_all_pass(0..12, |seed| run_ambush(Ambush::FreezeEveryExecutor, seed));
}

#[test]
fn a_venue_that_eases_a_lead_of_an_hour_trades_on_and_closes_its_books() {
    assert_all_pass(0..12, |seed| run_ambush(Ambush::SetFourClocksBack, seed));
}

#[test]
fn a_quorum_that_meets_only_at_a_hub_serves() {
    assert_all_pass(0..12, |seed| run_ambush(Ambush::LeaveOnlyAHub, seed));
}

#[test]
fn reads_are_served_by_a_hub_and_by_the_last_four() {
    assert_all_pass(0..12, |seed| {
        let ambush = if seed < 8 { Ambush::LeaveOnlyAHub } else { Ambush::RestartAmongFour };
        tidewater_sim::run_ambush_with_readers(ambush, seed)
    });
}

#[test]
fn a_takeover_on_slow_disks_keeps_every_promise() {
    assert_all_pass(0..100, |seed| run_ambush(Ambush::SlowTheDisksAndKill, seed));
}

#[test]
fn slow_links_that_deliver_in_lumps_depose_no_leader_and_never_stop_the_venue_for_five_seconds() {
    assert_all_pass(0..100, |seed| run_ambush(Ambush::SlowTheLinksIntoLumps, seed));
}

#[test]
fn a_replica_that_hears_late_makes_nothing_late() {
    assert_all_pass(0..24, |seed| run_ambush(Ambush::HearLate, seed));
}

#[test]
fn a_deaf_leader_that_limps_is_replaced() {
    assert_all_pass(0..24, |seed| run_ambush(Ambush::DeafenALimpingLeader, seed));
}

#[test]
fn three_that_were_left_behind_undo_nothing_with_three_that_forgot() {
    assert_all_pass(0..24, |seed| run_ambush(Ambush::FreezeAfterAColdStart, seed));
    assert_all_pass(0..24, |seed| run_ambush(Ambush::LeaveACandidateBehind, seed));
}

#[test]
fn a_cold_start_ends_though_an_uncommitted_anchors_batches_were_only_on_two_damaged_disks() {
    assert_all_pass(0..24, |seed| run_ambush(Ambush::StrandACancelOnDamagedDisks, seed));
}

#[test]
fn the_four_that_are_left_restart_one_at_a_time_with_any_disk() {
    assert_all_pass(0..16, |seed| run_ambush(Ambush::RestartAmongFour, seed));
}

#[test]
fn a_fourth_worker_that_returns_only_to_open_its_lanes_ends_no_outage() {
    assert_all_pass(703_115..703_116, run);
}

#[test]
fn a_change_of_the_number_of_workers_keeps_every_promise_with_no_excuse() {
    assert_all_pass(0..24, |seed| run_ambush(Ambush::ChangeShards, seed));
}

#[test]
fn an_upgrade_goes_forward_back_and_forward_again_with_kills_at_each_stage() {
    assert_all_pass(0..48, |seed| run_ambush(Ambush::KillThroughoutAnUpgrade, seed));
}

#[test]
fn blocks_come_soon_after_a_long_outage() {
    assert_all_pass(0..48, |seed| run_ambush(Ambush::OutlastEveryTimer, seed));
}

/// Of each 1,000 keys, so many may be late. Nothing else may break. Returns how many were late.
fn late_within(per_1000: u64, outcome: &Outcome) -> u64 {
    let violations = &outcome.report.as_ref().unwrap().violations;
    let is_bounded = violations.iter().all(|(promise, &count)| match promise {
        Promise::Late => 1_000 * count <= per_1000 * outcome.coverage.0["keys"],
        _ => count == 0,
    });
    let has_ended = outcome.failure.as_ref().is_none_or(|it| it.starts_with("broken: "));
    assert!(is_bounded && has_ended, "it has got worse: {outcome}");
    violations[&Promise::Late]
}

#[test]
fn the_engines_refusals_make_hardly_anything_late_on_quick_links() {
    let calm_or_mild = (0..200).filter(|seed| (1..=4).contains(&(seed % 50)));
    run_many_of(tidewater_sim::run_with_refusals, calm_or_mild, |outcome| {
        assert!(outcome.coverage.0["random refusals"] > 0);
        late_within(10, &outcome);
        true
    });
}

/// A few seem late, since a copy that was refused while in doubt is given a later copy's outcome.
#[test]
fn hardly_any_retry_behind_an_order_that_is_then_refused_is_late_on_slow_links() {
    let (mut late, story) = (0, |seed| {
        refuse_copies_at_random(2);
        run_ambush(Ambush::SlowTheLinks, seed)
    });
    run_many_of(story, 0..4, |outcome| {
        late += late_within(150, &outcome);
        true
    });
    assert!(late <= 12, "{late} were late");
}

/// A retry waits for two commits until its holder's first refusal is known. So does a cancel that is sent again, since
/// its refusal came too late to be told.
#[test]
#[should_panic(expected = "retries were late")]
fn known_issue_a_retry_behind_a_copy_that_is_then_refused_is_in_time_on_slow_links() {
    let (mut late, story) = (0, |seed| {
        refuse_at_random(2);
        run_ambush(Ambush::SlowTheLinks, seed)
    });
    run_many_of(story, 0..12, |outcome| {
        late += late_within(150, &outcome);
        true
    });
    assert_eq!(late, 0, "retries were late");
}

#[test]
fn a_change_of_workers_in_an_overload_between_continents_is_fair() {
    assert_all_pass(50..56, tidewater_sim::change_shards_in_an_overload_between_continents);
}

/// A look-up leaves a slow executor and comes back to it, whose answer to the first try is then still on its way.
#[test]
fn a_late_answer_from_before_a_confirmation_is_not_taken_for_fresh() {
    assert_all_pass(7_000_690..7_000_691, tidewater_sim::run_with_no_preferred_region);
}

#[test]
fn a_loss_of_up_to_one_percent_excuses_nothing() {
    let (mut failures, judged) = (Vec::new(), (0..300).filter(|seed| matches!(seed % 50, 0..=4 | 21 | 22)));
    run_many_of(tidewater_sim::run_with_usual_loss, judged, |outcome| {
        failures.extend(outcome.failure.map(|failure| (outcome.seed, failure)));
        true
    });
    assert!(failures.is_empty(), "loss broke promises: {failures:?}");
}

#[test]
fn a_seed_replays_exactly() {
    for seed in [0, 2, 5, 11, 12, 13] {
        let (first, second) = (run(seed), run(seed));
        assert_eq!((first.last_block, first.coverage), (second.last_block, second.coverage), "seed {seed}");
    }
}

fn assert_all_pass(seeds: std::ops::Range<u64>, story: fn(u64) -> Outcome) {
    let mut failures = Vec::new();
    run_many_of(story, seeds, |outcome| {
        failures.extend(outcome.failure.is_some().then(|| outcome.to_string()));
        true
    });
    assert!(failures.is_empty(), "{}", failures.join("\n\n"));
}

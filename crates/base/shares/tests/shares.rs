//! The ledger alone, with no worker before it, in virtual time.

use std::ops::Range;

use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus as Random;
use tidewater_shares::{Offer, Shares, Terms};
use tidewater_types::venue::Policy;
use tidewater_types::{Class, HolderId, SenderId, codec};

const START_MS: u64 = 1_800_000_000_000;
const COMMIT_MS: u64 = 2;
/// What is admitted is counted in this time, which is when a run ends.
const STEADY_MS: Range<u64> = 2_000..6_000;

fn terms(capacity: u32) -> Terms {
    Terms {
        capacity,
        budgets: Policy::default().budgets,
        stall_ms: 250,
        flood_leaves_no_room: true,
        waits_a_message: true,
    }
}

fn cancel(holder: u32) -> Offer {
    Offer {
        holder: HolderId(holder),
        sender: SenderId(holder),
        weight: 1,
        class: Class::Cancel,
        cost: 1,
        stamp_ms: START_MS,
        waited_ms: 0,
        is_repeat: false,
        is_heavy: false,
        is_pull: false,
    }
}

fn quote(holder: u32) -> Offer {
    Offer { class: Class::Make, ..cancel(holder) }
}

fn by_agent(offer: Offer, agent: u32) -> Offer {
    Offer { sender: SenderId(agent), ..offer }
}

/// Copies at an even rate.
#[derive(Clone)]
struct Flow {
    offer: Offer,
    per_s: u64,
    /// It uses so many senders in turn.
    keys: u32,
    from_ms: u64,
    delay_ms: u64,
    /// What is sent in this time is committed at its end.
    stall_ms: Range<u64>,
    /// The stall comes before the stamp.
    is_unread: bool,
}

fn flow(offer: Offer, per_s: u64) -> Flow {
    Flow { offer, per_s, keys: 1, from_ms: 0, delay_ms: 10, stall_ms: 0..0, is_unread: false }
}

#[derive(Clone, Copy, Default, Debug)]
struct Got {
    per_s: f64,
    refused: u32,
}

fn run(capacity: u32, flows: &[Flow]) -> Vec<Got> {
    let mut commits = vec![Vec::new(); (2 * STEADY_MS.end / COMMIT_MS) as usize];
    for (place, flow) in flows.iter().enumerate() {
        for number in 0..(STEADY_MS.end - flow.from_ms) * flow.per_s / 1_000 {
            let sent_ms = flow.from_ms + number * 1_000 / flow.per_s;
            let released_ms = if flow.stall_ms.contains(&sent_ms) { flow.stall_ms.end } else { sent_ms };
            let stamp_ms = if flow.is_unread { released_ms } else { sent_ms };
            let offer = Offer {
                sender: SenderId(flow.offer.sender.0 + number as u32 % flow.keys),
                stamp_ms: START_MS + stamp_ms,
                waited_ms: (stamp_ms - sent_ms) as u32,
                ..flow.offer
            };
            commits[(released_ms + flow.delay_ms).div_ceil(COMMIT_MS) as usize].push((place, sent_ms, offer));
        }
    }
    let (mut shares, mut got) = (Shares::default(), vec![Got::default(); flows.len()]);
    let random = &mut Random::seed_from_u64(0);
    for (number, mut commit) in (0..).zip(commits) {
        shares.advance(START_MS + number * COMMIT_MS, terms(capacity));
        commit.shuffle(random);
        for (place, sent_ms, offer) in commit {
            match shares.judge(offer) {
                Ok(()) if STEADY_MS.contains(&sent_ms) => {
                    got[place].per_s += 1e3 * f64::from(offer.cost) / (STEADY_MS.end - STEADY_MS.start) as f64
                }
                Ok(()) => {}
                Err(_) => got[place].refused += 1,
            }
        }
    }
    got
}

#[track_caller]
fn assert_rates(got: &[Got], wanted: &[u32]) {
    for (got, &wanted) in got.iter().zip(wanted) {
        assert!((got.per_s / f64::from(wanted) - 1.0).abs() < 0.03, "{got:?}, where {wanted} were due");
    }
}

#[test]
fn shares_are_max_min_by_weight() {
    let flows =
        [flow(cancel(2), 10_000), flow(cancel(3), 100_000), flow(Offer { weight: 2, ..cancel(4) }, 90_000)];
    let got = run(100_000, &flows);
    assert_rates(&got, &[10_000, 30_000, 60_000]);
    assert_eq!(got[0].refused, 0);
}

#[test]
fn overloaded_classes_split_what_the_others_leave_by_their_guarantees() {
    let takes = flow(Offer { class: Class::Take, ..cancel(4) }, 2_300);
    assert_rates(
        &run(10_000, &[flow(cancel(2), 20_000), flow(quote(3), 20_000), takes]),
        &[4_950, 2_750, 2_300],
    );
}

#[test]
fn large_messages_get_the_same_share_as_small_ones() {
    let flows = [flow(Offer { cost: 100, ..cancel(2) }, 100), flow(cancel(3), 2_000), flow(cancel(4), 2_000)];
    assert_rates(&run(1_500, &flows), &[500; 3]);
}

#[test]
fn a_crowd_that_joins_does_not_get_the_old_level() {
    let crowd = (10..210).map(|holder| Flow { from_ms: 2_000, ..flow(cancel(holder), 1_000) });
    let got = run(20_000, &Vec::from_iter(crowd.chain([flow(cancel(2), 40_000)])));
    let per_s: f64 = got.iter().map(|it| it.per_s).sum();
    assert!((19_000.0..21_500.0).contains(&per_s), "{per_s}");
}

#[test]
fn other_classes_make_room_for_a_crowd_whose_floors_exceed_its_guarantee() {
    let exit = |holder: u32| Flow {
        from_ms: holder.into(),
        ..flow(Offer { class: Class::Exit, ..cancel(holder) }, 1)
    };
    let got = run(1_000, &Vec::from_iter((10..910).step_by(3).map(exit).chain([flow(cancel(2), 3_000)])));
    let per_s: f64 = got.iter().map(|it| it.per_s).sum();
    assert!((950.0..1_050.0).contains(&per_s), "{per_s}");
}

#[test]
fn quiet_holders_have_no_rows_in_an_overload_and_still_use_capacity() {
    let (mut shares, mut quiet, mut flooded) = (Shares::default(), (10..600_000).cycle(), 0);
    for ms in (0..4_000).step_by(COMMIT_MS as usize) {
        shares.advance(START_MS + ms, terms(500_000));
        let mut runs = |holder| shares.judge(Offer { stamp_ms: START_MS + ms, ..cancel(holder) }).is_ok();
        assert!(quiet.by_ref().take(600).all(&mut runs));
        flooded += (0..1_000).filter(|_| runs(2) && ms >= 2_000).count();
    }
    assert_eq!(shares.rows(), 1);
    assert!((396_000..404_000).contains(&flooded), "{flooded}");
    assert!(shares.figures()[Class::Cancel as usize].crowd >= 150_000);
}

#[test]
fn arrears_of_other_classes_cut_no_quiet_holders_take() {
    let mut shares = Shares::default();
    for ms in (0..2_000).step_by(COMMIT_MS as usize) {
        shares.advance(START_MS + ms, terms(100_000));
        (0..400).for_each(|_| _ = shares.judge(Offer { stamp_ms: START_MS + ms, ..cancel(2) }));
    }
    (0..15_000).for_each(|_| _ = shares.judge(Offer { stamp_ms: START_MS + 1_200, ..quote(3) }));
    let take = Offer { class: Class::Take, stamp_ms: START_MS + 1_990, ..cancel(4) };
    (4..1_000).for_each(|it| _ = shares.judge(Offer { holder: HolderId(it), sender: SenderId(it), ..take }));
    assert!(shares.room(take) > 1_000, "{}", shares.room(take));
}

#[test]
fn pulls_take_nothing_from_any_share() {
    let pulls = flow(Offer { is_pull: true, ..cancel(2) }, 20_000);
    let got = run(10_000, &[flow(cancel(2), 2_200), pulls, flow(cancel(3), 20_000)]);
    assert_rates(&got, &[2_200, 20_000, 7_800]);
    assert_eq!(got[0].refused, 0);
}

#[test]
fn a_stall_in_the_venue_throttles_no_holder_that_is_under_the_level() {
    for is_unread in [false, true] {
        let maker = Flow { stall_ms: 3_000..3_600, is_unread, ..flow(quote(2), 1_500) };
        let flooders = (3..13).map(|holder| flow(quote(holder), 4_000));
        let got = run(22_000, &Vec::from_iter([maker].into_iter().chain(flooders)));
        assert_eq!(got[0].refused, 0);
        assert_rates(&got[1..], &[2_050; 10]);
    }
}

#[test]
fn a_path_that_is_always_slow_gains_nothing() {
    for delay_ms in [100, 400, 1_000] {
        let slow = (2..7).map(|holder| Flow { delay_ms, ..flow(quote(holder), 2_400) });
        let flows = Vec::from_iter(slow.chain((7..12).map(|holder| flow(quote(holder), 8_000))));
        let got = run(20_000, &flows);
        // The others have stopped by the time that its last copies come.
        let most = 2_000.0 + 400.0 * (delay_ms + 200) as f64 / 4_000.0;
        assert!(got[..5].iter().all(|it| it.per_s < most), "{delay_ms} ms: {got:?}");
    }
}

#[test]
fn what_quiet_holders_send_by_a_slow_path_still_uses_capacity() {
    let quiet = (10..20).map(|holder| Flow { delay_ms: 300, ..flow(quote(holder), 800) });
    let got = run(20_000, &Vec::from_iter([flow(quote(2), 40_000)].into_iter().chain(quiet)));
    assert_rates(&got, &[12_000, 800]);
}

#[test]
fn a_cancel_is_refused_only_while_that_can_be_told_in_time() {
    let refused = |offer, delay_ms| run(1_000, &[Flow { delay_ms, ..flow(offer, 3_000) }])[0].refused;
    assert!(refused(cancel(2), 120) > 0 && refused(quote(2), 130) > 0);
    assert_eq!(refused(cancel(2), 130), 0);
    assert_eq!(refused(Offer { class: Class::Exit, ..cancel(2) }, 130), 0);
}

#[test]
fn a_runaway_agent_starves_neither_its_owner_nor_another_agent() {
    for (capacity, cost) in [(20_000, 1), (400, 1), (400, 200)] {
        let runaway = flow(by_agent(Offer { cost, ..cancel(2) }, 100), 40_000);
        let quiet = [cancel(2), by_agent(cancel(2), 101)].map(|it| Flow { from_ms: 1_001, ..flow(it, 3) });
        let got = run(capacity, &[&quiet[..], &[runaway, flow(cancel(3), 40_000)]].concat());
        assert_eq!([got[0].refused, got[1].refused], [0, 0], "at {capacity} a second, and a cost of {cost}");
    }
}

/// Eight holders have 250 a second each.
#[test]
fn a_key_within_its_part_waits_for_no_flood_of_any_size_and_its_holder_gains_nothing() {
    let others = Vec::from_iter((3..10).map(|holder| flow(cancel(holder), 500)));
    let agent = by_agent(cancel(2), 101);
    for (floods, flood_cost) in [1, 2].into_iter().flat_map(|it| [1, 10, 64, 200].map(|cost| (it, cost))) {
        for (key, cost, per_s) in [(cancel(2), 64, 1), (cancel(2), 10, 10), (agent, 1, 10), (agent, 50, 1)] {
            let flood =
                Flow { keys: floods, ..flow(by_agent(Offer { cost: flood_cost, ..cancel(2) }, 200), 500) };
            let quiet = Flow { from_ms: 1_001, ..flow(Offer { cost, ..key }, per_s) };
            let got = run(2_000, &[&[quiet, flood], &others[..]].concat());
            let case = format!("{cost} beside {floods} of {flood_cost}: {got:?}");
            assert_eq!(got[0].refused, 0, "{case}");
            let beyond = 4.0 * (got[0].per_s + got[1].per_s - 250.0);
            assert!(beyond.abs() < f64::from(50 + flood_cost.max(cost)), "{case}");
        }
    }
}

#[test]
fn an_owners_bursts_ahead_of_its_agents_gain_nothing() {
    for (share_per_s, keys) in [(40, 1), (40, 5_000), (1_000, 1), (1_000, 5_000)] {
        let (mut shares, mut ran) = (Shares::default(), 0);
        for ms in 0..12_000 {
            let at = |offer| Offer { stamp_ms: START_MS + ms, ..offer };
            shares.advance(START_MS + ms, terms(5 * share_per_s));
            ran = if ms < 2_000 { 0 } else { ran };
            for holder in (2..7).chain(2..7) {
                let agent = by_agent(cancel(holder), 10_000 * holder + ms as u32 % keys);
                ran += u32::from(shares.judge(at(agent)).is_ok() && holder == 2);
            }
            for _ in (0..share_per_s / 20).filter(|_| ms > 1_000 && ms % 105 == 0) {
                assert_eq!(shares.judge(at(cancel(2))), Ok(()), "at {ms} ms");
                ran += 1;
            }
        }
        assert!(
            ran.abs_diff(10 * share_per_s) < share_per_s / 4,
            "{ran} at {share_per_s} a second, with {keys} keys"
        );
    }
}

/// Each message takes 10 s of its share, which is longer than the ledger keeps an idle key.
#[test]
fn an_owner_that_pauses_between_large_messages_gains_nothing() {
    let (mut shares, mut ran) = (Shares::default(), 0);
    for ms in (0..100_000).step_by(10) {
        let at = |offer| Offer { stamp_ms: START_MS + ms, ..offer };
        shares.advance(START_MS + ms, terms(200));
        (2..12).for_each(|holder| _ = shares.judge(at(by_agent(cancel(holder), 100 + holder))));
        ran += u32::from(ms % 4_500 == 4_000 && shares.judge(at(Offer { cost: 200, ..cancel(2) })).is_ok());
    }
    assert!((4..=6).contains(&ran), "{ran} ran, where half of its share pays for 5");
}

/// The agent's debt can run up while the venue still has room, far beyond the allowance that follows.
#[test]
fn an_owner_can_revoke_at_any_moment_after_its_agents_burst() {
    let exit = |holder, ms| Offer { class: Class::Exit, stamp_ms: START_MS + ms, ..cancel(holder) };
    for (capacity, burst) in [(100, 4), (100, 16), (1_000, 40), (1_000, 200)] {
        let mut shares = Shares::default();
        for ms in (0..1_400).step_by(COMMIT_MS as usize) {
            shares.advance(START_MS + ms, terms(capacity));
            if ms == 1_000 {
                (0..burst).for_each(|_| _ = shares.judge(by_agent(exit(2, ms), 100)));
            }
            if ms >= 1_000 {
                _ = shares.judge(Offer { class: Class::Cancel, ..exit(3, ms) });
            }
            assert_eq!(
                shares.clone().judge(exit(2, ms)),
                Ok(()),
                "{burst} at {capacity} a second, at {ms} ms"
            );
        }
    }
}

#[test]
fn an_owner_can_have_half_of_its_share_and_its_agents_split_the_rest() {
    let agents = [(100, 80_000), (101, 4_000)].map(|(agent, per_s)| flow(by_agent(cancel(2), agent), per_s));
    let flows = [&[flow(cancel(2), 8_000), flow(cancel(3), 40_000)], &agents[..]].concat();
    assert_rates(&run(20_000, &flows), &[5_000, 10_000, 2_500, 2_500]);
}

#[test]
fn more_keys_buy_nothing() {
    for cheats in [1, 9] {
        let flows = (0..10).map(|holder| match holder < cheats {
            true => Flow { keys: 50_000, ..flow(by_agent(cancel(holder), 100_000 * (holder + 1)), 8_000) },
            false => flow(cancel(holder), 8_000),
        });
        assert_rates(&run(20_000, &Vec::from_iter(flows)), &[2_000; 10]);
    }
}

#[test]
fn it_keeps_no_rows_far_from_the_capacity_and_forgets_them_after_an_overload() {
    let (mut shares, mut holders) = (Shares::default(), (0..600_000).cycle());
    let mut most_rows = |during_ms: Range<u64>, per_commit| {
        let commit = |ms| {
            shares.advance(START_MS + ms, terms(2_000_000));
            for holder in holders.by_ref().take(per_commit) {
                _ = shares.judge(Offer { stamp_ms: START_MS + ms, ..cancel(holder) });
            }
            shares.rows()
        };
        during_ms.step_by(COMMIT_MS as usize).map(commit).max()
    };
    assert_eq!(most_rows(0..500, 3_900), Some(0));
    assert_eq!(most_rows(500..700, 10_000), Some(600_000));
    most_rows(700..4_000, 100);
    assert_eq!(most_rows(4_000..4_100, 3_900), Some(0));
}

/// This also drives every amount to its limits, where a sum that overflowed would stop every replica.
#[test]
fn one_that_is_read_back_agrees_with_the_original_whatever_it_is_given() {
    for seed in 0..400 {
        let random = &mut Random::seed_from_u64(seed);
        let mut pick = |values: &[u32]| *values.choose(random).unwrap();
        let (mut shares, mut sibling, mut now_ms) =
            (Shares::default(), Shares::default(), seed % 2 * START_MS);
        let mut terms = terms(1_000);
        for _ in 0..300 {
            now_ms += u64::from(pick(&[0, 1, 1, 2, 2, 2, 7, 30, 30, 100, 400, 2_500, u32::MAX]));
            if pick(&[0, 0, 0, 0, 0, 0, 0, 1]) == 1 {
                terms.capacity = pick(&[0, 1, 50, 1_000, 1_000, 2_000_000, u32::MAX]);
                terms.stall_ms = pick(&[0, 880, u32::MAX]);
            }
            [&mut shares, &mut sibling].into_iter().for_each(|it| it.advance(now_ms, terms));
            for _ in 0..pick(&[0, 3, 40]) {
                let holder = pick(&[2, 2, 2, 3, 4, 5, 6]);
                let offer = Offer {
                    sender: SenderId(holder + pick(&[0, 0, 10, 20])),
                    weight: if holder == 3 { pick(&[1, 7, 1_000_000]) } else { holder / 2 },
                    class: Class::ALL[pick(&[0, 1, 2, 3, 3, 3]) as usize],
                    cost: pick(&[1, 1, 1, 64, 8_000]),
                    stamp_ms: (now_ms + 5).saturating_sub(pick(&[0, 10, 10, 90, 700, 60_000]).into()),
                    waited_ms: pick(&[0, 0, 0, 200, 65_535]),
                    is_repeat: pick(&[0, 0, 1]) == 1,
                    is_heavy: pick(&[0, 1]) == 1,
                    is_pull: pick(&[0, 0, 0, 1]) == 1,
                    ..cancel(holder)
                };
                let extra = pick(&[0, 0, 0, 9, 32_767, if terms.capacity == u32::MAX { 1 << 26 } else { 0 }]);
                let [said, siblings] = [&mut shares, &mut sibling].map(|it| {
                    let said = (it.judge(offer), it.room(offer), it.figures());
                    it.charge(offer, extra);
                    if offer.class == Class::Take && said.1 < extra {
                        it.note_cut(offer);
                    }
                    said
                });
                assert_eq!(said, siblings, "seed {seed}");
            }
            if pick(&[0, 0, 1]) == 1 {
                sibling = borsh::from_slice(&codec::encode(&sibling)).unwrap();
                assert_eq!(shares.checksum(), sibling.checksum(), "seed {seed}");
            }
        }
    }
}

#[test]
fn the_checksum_covers_every_byte() {
    let mut shares = Shares::default();
    for ms in 0..200 {
        shares.advance(START_MS + ms, terms(100));
        _ = shares.judge(Offer { stamp_ms: START_MS + ms, ..by_agent(cancel(2), 10 + ms as u32 % 2) });
        let take = Offer { stamp_ms: START_MS + ms, class: Class::Take, ..cancel(3) };
        shares.charge(take, 1);
        shares.note_cut(take);
    }
    let (bytes, checksum) = (codec::encode(&shares), shares.checksum());
    for place in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[place] ^= 1;
        let read = borsh::from_slice::<Shares>(&damaged).map(|mut it| it.checksum());
        assert!(read.ok() != Some(checksum), "byte {place}");
    }
}

/// Its gateway was paused, so what its holder sent afterwards, through another, has earlier stamps.
#[test]
fn a_copy_that_lay_unread_is_not_refused_for_those_that_overtook_it() {
    let mut shares = Shares::default();
    for ms in 0..3_400 {
        let at = |offer| Offer { stamp_ms: START_MS + ms, ..offer };
        shares.advance(START_MS + ms, terms(1_000));
        (0..10).for_each(|each| _ = shares.judge(at(quote(10 + (10 * ms as u32 + each) % 2_000))));
        if ms >= 3_200 && ms % 20 == 0 {
            _ = shares.judge(at(quote(2)));
        }
    }
    let unread = Offer { stamp_ms: START_MS + 3_399, waited_ms: 390, ..quote(2) };
    assert_eq!([unread; 3].map(|it| shares.judge(it).is_ok()), [true, false, false]);
}

#[test]
fn a_lower_capacity_holds_for_takes_that_arrive_300_ms_later() {
    for lowered_ms in (1_000..1_100).step_by(14) {
        let mut shares = Shares::default();
        for ms in (0..=lowered_ms + 300).step_by(COMMIT_MS as usize) {
            shares.advance(START_MS + ms, terms(if ms < lowered_ms { 2_000_000 } else { 200 }));
        }
        let room =
            shares.room(Offer { class: Class::Take, stamp_ms: START_MS + lowered_ms + 300, ..cancel(2) });
        assert!(room <= 25, "a take may spend {room}");
    }
}

#[test]
fn an_agent_whose_takes_are_cut_starves_neither_its_owner_nor_another_agent() {
    let mut shares = Shares::default();
    for ms in (0..4_000).step_by(COMMIT_MS as usize) {
        shares.advance(START_MS + ms, terms(20_000));
        let take = |holder| Offer { class: Class::Take, stamp_ms: START_MS + ms - 300, ..cancel(holder) };
        for flood in [by_agent(take(2), 100), take(3)] {
            let steps = shares.room(flood);
            shares.charge(flood, steps);
            shares.note_cut(flood);
            (0..5).for_each(|_| _ = shares.judge(flood));
        }
        if ms > 1_000 && ms % 100 == 0 {
            assert_eq!(
                [by_agent(take(2), 101), take(2)].map(|it| shares.judge(it)),
                [Ok(()); 2],
                "at {ms} ms"
            );
        }
    }
}

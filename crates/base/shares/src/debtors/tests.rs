use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_types::venue::Policy;
use tidewater_types::{Class, HolderId, SenderId};

use crate::{Offer, Shares, Terms};

const START_MS: u64 = 1_800_000_000_000;

fn terms(capacity: u32) -> Terms {
    Terms {
        capacity,
        budgets: Policy::default().budgets,
        stall_ms: 250,
        flood_leaves_no_room: true,
        waits_a_message: true,
    }
}

fn offer(holder: u32, stamp_ms: u64) -> Offer {
    Offer {
        holder: HolderId(holder),
        sender: SenderId(holder),
        weight: 1,
        class: Class::Make,
        cost: 1,
        stamp_ms,
        waited_ms: 0,
        is_repeat: false,
        is_heavy: false,
        is_pull: false,
    }
}

/// How many debtors the next payment reads, and how many are parked.
fn debtors(shares: &Shares) -> (usize, usize) {
    let all = shares.ledger.iter().flat_map(|ledger| &ledger.debtors);
    all.fold((0, 0), |sum, it| (sum.0 + it.listed.len(), sum.1 + it.parked.count))
}

#[test]
fn a_payment_reads_few_of_a_crowd_that_a_low_capacity_has_put_in_debt() {
    let mut shares = Shares::default();
    for ms in 0..10_000 {
        shares.advance(START_MS + u64::from(ms), terms(1_000));
        for holder in 10 * ms..10 * (ms + 1) {
            shares.judge(offer(10 + holder, START_MS + u64::from(ms))).unwrap();
        }
    }
    let (listed, parked) = debtors(&shares);
    assert!(listed + parked > 90_000 && listed < 2_000, "{listed} are read, and {parked} are not");
}

/// A ledger that has just been decoded has parked nobody.
#[test]
fn parking_changes_no_result() {
    for seed in 0..20 {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut shares, mut now_ms, mut capacity, mut most_parked) = (Shares::default(), START_MS, 20, 0);
        for _ in 0..600 {
            let mut plain: Shares = borsh::from_slice(&borsh::to_vec(&shares).unwrap()).unwrap();
            now_ms += if random.random_ratio(1, 50) { 1_500 } else { random.random_range(0..80) };
            capacity = if random.random_ratio(1, 40) { 1 << random.random_range(0..13) } else { capacity };
            shares.advance(now_ms, terms(capacity));
            plain.advance(now_ms, terms(capacity));
            most_parked = debtors(&shares).1.max(most_parked);
            for _ in 0..20 {
                let holder = random.random_range(10..400);
                let offer = Offer {
                    weight: if random.random_ratio(1, 50) { 1_000 } else { 1 + holder % 3 },
                    class: Class::ALL[random.random_range(0..4)],
                    cost: if random.random_ratio(1, 20) { random.random_range(1..100) } else { 1 },
                    ..offer(holder, now_ms - random.random_range(0..100))
                };
                assert_eq!(shares.judge(offer), plain.judge(offer), "seed {seed}");
                if offer.class == Class::Take && seed % 4 == 0 {
                    [&mut shares, &mut plain].into_iter().for_each(|it| it.note_cut(offer));
                }
            }
            assert_eq!(shares.checksum(), plain.checksum(), "seed {seed}");
        }
        assert!(most_parked > 200, "seed {seed} parked only {most_parked}");
    }
}

#[test]
fn a_class_with_no_debtor_is_not_limiting_though_nothing_is_left_to_pay_out() {
    let mut shares = Shares::default();
    for ms in 0..1_500 {
        shares.advance(START_MS + ms, terms(if ms < 1_000 { 100_000 } else { 100 }));
        for holder in 10..if ms < 1_000 { 100 } else { 0 } {
            shares.judge(offer(100 * ms as u32 + holder, START_MS + ms)).unwrap();
        }
    }
    let figures = shares.ledger.as_ref().unwrap().figures()[Class::Make as usize];
    assert_eq!((debtors(&shares), figures.allowance, figures.is_limiting), ((0, 0), 0, false));
}

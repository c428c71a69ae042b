use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_types::venue::Policy;
use tidewater_types::{Class, HolderId, SenderId};

use crate::{Offer, Shares, Terms};

#[test]
fn neither_the_shortcut_nor_a_remembered_credit_changes_a_result() {
    let (mut shortcuts, mut refusals) = (0, 0);
    for seed in 0..60 {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut shares, mut now_ms, mut capacity) = (Shares::default(), 1_800_000_000_000, 100_000);
        let (holders, budgets) = (1 << (seed % 10), Policy::default().budgets);
        for _ in 0..300 {
            now_ms += if random.random_ratio(1, 50) { 700 } else { random.random_range(0..8) };
            capacity = if random.random_ratio(1, 40) { 1 << random.random_range(3..20) } else { capacity };
            shares.advance(
                now_ms,
                Terms { capacity, budgets, stall_ms: 250, flood_leaves_no_room: true, waits_a_message: true },
            );
            let Some(quick) = shares.ledger.as_deref_mut() else { continue };
            let (mut full, age_ms) = (quick.clone(), [0, 40, 120, 880][random.random_range(0..4)]);
            for _ in 0..100 {
                let holder = 10 + random.random_range(0..holders);
                let offer = Offer {
                    holder: HolderId(holder),
                    sender: SenderId(holder + 1_000 * random.random_range(0..3)),
                    weight: if random.random_ratio(1, 200) { 50 } else { 1 + holder % 3 },
                    class: Class::ALL[random.random_range(0..4)],
                    cost: if random.random_ratio(1, 100) { random.random_range(0..300) } else { 1 },
                    stamp_ms: now_ms - age_ms - 20 * random.random_range(0..3),
                    waited_ms: if random.random_ratio(1, 10) { 30 } else { 0 },
                    is_repeat: random.random_ratio(1, 20),
                    is_heavy: random.random(),
                    is_pull: random.random_ratio(1, 30),
                };
                assert_eq!(quick.venue.credit_again(&offer), full.venue.credit(&offer), "seed {seed}");
                let is_shortcut = quick.charge_if_shallow(&offer);
                let verdict = if is_shortcut { Ok(()) } else { quick.judge_in_full(&offer) };
                assert_eq!(verdict, full.judge_in_full(&offer), "seed {seed}");
                (shortcuts, refusals) =
                    (shortcuts + u32::from(is_shortcut), refusals + u32::from(verdict.is_err()));
                if offer.class == Class::Take && seed % 4 == 0 && random.random_ratio(1, 20) {
                    [&mut *quick, &mut full].into_iter().for_each(|it| it.note_cut(&offer));
                }
            }
            assert_eq!(quick.checksum(), full.checksum(), "seed {seed}");
            assert!(quick.debtors.iter().zip(&full.debtors).all(|(one, other)| one.listed == other.listed));
        }
    }
    assert!(shortcuts > 100_000 && refusals > 100_000, "{shortcuts} shortcuts and {refusals} refusals");
}

//! Makes one price of several readings, or none.

use crate::decimal::Decimal;

/// The median of the readings that lie within `bps` of the middle one, if at least `needed` do.
///
/// `needed` is over half of all the market's sources. So while fewer than half are wrong, those that agree include a sound one,
/// and the result is within `2 × bps` of it. Both middle readings of an even number are tried, and no mean of the two, which would
/// be far from both if one were wrong.
pub fn agree(readings: &mut [Decimal], needed: usize, bps: u16) -> Option<Decimal> {
    readings.sort_unstable();
    let middles = [readings.len().checked_sub(1)? / 2, readings.len() / 2].map(|place| readings[place]);
    let near = |middle| Vec::from_iter(readings.iter().copied().filter(|it| it.is_near(middle, bps)));
    let agreed = middles.into_iter().map(near).max_by_key(Vec::len).filter(|it| it.len() >= needed)?;
    Some(agreed[(agreed.len() - 1) / 2].midpoint(agreed[agreed.len() / 2]))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn price(whole: u64) -> Decimal {
        Decimal::parse(&whole.to_string(), 0).unwrap()
    }

    #[test]
    fn it_is_the_median_of_those_that_agree() {
        for (readings, needed, agreed) in [
            (&[50_020, 50_000, 50_100][..], 2, Some(50_020)),
            (&[50_020, 50_000, 50_000_000], 2, Some(50_010)),
            (&[50_020, 50_000, 50], 2, Some(50_010)),
            (&[50_000, 50_000_000], 2, None),
            (&[50_000, 50_501], 2, None),
            (&[50_000, 50_500], 2, Some(50_250)),
            (&[50_000], 2, None),
            (&[50, 50, 50_000, 50_000], 3, None),
            (&[], 1, None),
        ] {
            let mut prices = Vec::from_iter(readings.iter().copied().map(price));
            assert_eq!(agree(&mut prices, needed, 100), agreed.map(price), "{readings:?}");
        }
    }

    proptest! {
        /// The wrong ones may agree with each other, and any of the sound ones may be missing.
        #[test]
        fn no_minority_moves_the_price_far_or_silences_the_rest(
            sound in prop::collection::vec((50_000..50_100u64, any::<bool>()), 1..6),
            wrong in prop::collection::vec(prop_oneof![Just(50u64), Just(50_000_000), 48_000..52_000u64], 0..5),
        ) {
            let wrong = &wrong[..wrong.len().min(sound.len() - 1)];
            let present = Vec::from_iter(sound.iter().filter(|it| it.1).map(|it| it.0));
            let mut readings = Vec::from_iter(present.iter().chain(wrong).copied().map(price));
            let agreed = agree(&mut readings, (sound.len() + wrong.len()) / 2 + 1, 100);
            prop_assert!(agreed.is_none_or(|it| present.iter().any(|&sound| it.is_near(price(sound), 201))));
            if present.len() == sound.len() {
                prop_assert!(agreed.is_some_and(|it| (price(50_000)..price(50_100)).contains(&it)));
            }
        }
    }
}

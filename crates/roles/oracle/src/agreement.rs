//! Makes one price of several readings, or none.

use crate::decimal::Decimal;

/// The median of the readings, if at least `needed` lie within `bps` of the middle one. Each comes with its date, and the result
/// has the latest date since which so many of those were read.
///
/// `needed` is over half of all the market's sources. So while fewer than half are wrong, those that agree include a sound one,
/// and the result is within `2 × bps` of it. Both middle readings of an even number are tried, and those that agree include both.
/// The far ones stay in the median, since they may be the sound ones.
pub fn agree<T: Copy + Ord>(readings: &mut [(Decimal, T)], needed: usize, bps: u16) -> Option<(Decimal, T)> {
    readings.sort_unstable();
    let middles = [readings.len().checked_sub(1)? / 2, readings.len() / 2].map(|place| readings[place].0);
    let date = |middle| {
        let mut dates = Vec::from_iter(readings.iter().filter(|it| it.0.is_near(middle, bps)).map(|it| it.1));
        dates.sort_unstable();
        dates.into_iter().nth_back(needed - 1)
    };
    Some((middles[0].midpoint(middles[1]), middles.into_iter().filter_map(date).max()?))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn price(whole: u64) -> Decimal {
        Decimal::parse(&whole.to_string(), 0).unwrap()
    }

    fn median(readings: &[u64], needed: usize) -> Option<Decimal> {
        agree(&mut Vec::from_iter(readings.iter().map(|&it| (price(it), ()))), needed, 100).map(|it| it.0)
    }

    #[test]
    fn it_is_the_median_if_enough_agree() {
        for (readings, needed, agreed) in [
            (&[50_020, 50_000, 50_100][..], 2, Some(50_020)),
            (&[50_020, 50_000, 50_000_000], 2, Some(50_020)),
            (&[50_020, 50_000, 50], 2, Some(50_000)),
            (&[50_000, 50_550, 51_050], 2, Some(50_550)),
            (&[50_000, 50_000_000], 2, None),
            (&[50_000, 50_501], 2, None),
            (&[50_000, 50_500], 2, Some(50_250)),
            (&[50_000], 2, None),
            (&[50, 50, 50_000, 50_000], 3, None),
            (&[], 1, None),
        ] {
            assert_eq!(median(readings, needed), agreed.map(price), "{readings:?}");
        }
    }

    #[test]
    fn it_is_as_old_as_the_readings_that_agree_on_it() {
        for (readings, date) in [
            ([(50_000, 7), (50_010, 1), (50_020, 9)], 7),
            ([(46_000, 2), (46_000, 1), (50_000, 9)], 1),
            ([(46_000, 8), (46_000, 1), (50_000, 9)], 1),
        ] {
            let mut readings = readings.map(|(whole, date)| (price(whole), date));
            assert_eq!(agree(&mut readings, 2, 100).unwrap().1, date, "{readings:?}");
        }
    }

    proptest! {
        #[test]
        fn the_price_lies_between_the_sound_sources_however_far_apart_they_are(
            sound in prop::collection::vec(49_400..50_600u64, 1..6),
            wrong in prop::collection::vec(48_500..51_500u64, 0..5),
        ) {
            let all = [&sound, &wrong[..wrong.len().min(sound.len() - 1)]].concat();
            let between = price(*sound.iter().min().unwrap())..=price(*sound.iter().max().unwrap());
            prop_assert!(median(&all, all.len() / 2 + 1).is_none_or(|it| between.contains(&it)));
        }

        /// The wrong ones may agree with each other, and any of the sound ones may be missing.
        #[test]
        fn no_minority_moves_the_price_far_or_silences_the_rest(
            sound in prop::collection::vec((50_000..50_100u64, any::<bool>()), 1..6),
            wrong in prop::collection::vec(prop_oneof![Just(50u64), Just(50_000_000), 48_000..52_000u64], 0..5),
        ) {
            let wrong = &wrong[..wrong.len().min(sound.len() - 1)];
            let present = Vec::from_iter(sound.iter().filter(|it| it.1).map(|it| it.0));
            let agreed = median(&[&present, wrong].concat(), (sound.len() + wrong.len()) / 2 + 1);
            prop_assert!(agreed.is_none_or(|it| present.iter().any(|&sound| it.is_near(price(sound), 201))));
            if present.len() == sound.len() {
                prop_assert!(agreed.is_some_and(|it| (price(50_000)..price(50_100)).contains(&it)));
            }
        }
    }
}

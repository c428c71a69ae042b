//! The bounds of `unfair` on what the venue or a holder gets, in one window or in several laid end to end.

use std::ops::RangeInclusive;

use super::usage::Cost;

#[derive(Clone, Copy)]
pub(super) struct Due {
    pub offered: f64,
    pub admitted: f64,
    least: f64,
    most: f64,
    /// The cost of the copies that a venue cannot tell from those under their floor.
    near_floor: f64,
    /// The largest list price, less 1. A message is admitted whole or not at all.
    widening: f64,
    tolerance: Tolerance,
}

/// In order of width.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Tolerance {
    Tenth,
    TenthOrFive,
    TenthAndFive,
}

impl Due {
    pub fn of_venue(costs: &[Cost], due: RangeInclusive<f64>) -> Self {
        Self::new(costs, due, Tolerance::Tenth)
    }

    pub fn of_holder(costs: &[Cost], part: f64, sliced_part: Option<f64>) -> Self {
        match sliced_part {
            None => Self::new(costs, part..=part, Tolerance::TenthOrFive),
            Some(sliced) => Self::new(costs, part.min(sliced)..=part.max(sliced), Tolerance::TenthAndFive),
        }
    }

    fn new(costs: &[Cost], due: RangeInclusive<f64>, tolerance: Tolerance) -> Self {
        let sum = |amount: fn(&Cost) -> u32| costs.iter().map(|cost| f64::from(amount(cost))).sum();
        Self {
            offered: sum(|it| it.offered),
            admitted: sum(|it| it.admitted),
            least: *due.start(),
            most: *due.end(),
            near_floor: sum(|it| it.near_floor),
            widening: f64::from(costs.iter().map(|it| it.largest_list_price).fold(1, u16::max) - 1),
            tolerance,
        }
    }

    /// With that of the next window. The sum is widened only once.
    pub fn and(self, next: Self) -> Self {
        Self {
            offered: self.offered + next.offered,
            admitted: self.admitted + next.admitted,
            least: self.least + next.least,
            most: self.most + next.most,
            near_floor: self.near_floor + next.near_floor,
            widening: self.widening.max(next.widening),
            tolerance: self.tolerance.max(next.tolerance),
        }
    }

    pub fn lawful(&self) -> RangeInclusive<f64> {
        let (least, most) = match self.tolerance {
            Tolerance::Tenth => (0.9 * self.least, 1.1 * self.most),
            Tolerance::TenthOrFive => {
                (f64::min(0.9 * self.least, self.least - 5.0), f64::max(1.1 * self.most, self.most + 5.0))
            }
            Tolerance::TenthAndFive => (0.9 * self.least - 5.0, 1.1 * self.most + 5.0),
        };
        least - self.widening..=(most + self.widening).max(self.near_floor)
    }

    pub fn is_met(&self) -> bool {
        self.lawful().contains(&self.admitted)
    }
}

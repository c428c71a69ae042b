//! Demand as a curve: how much a class would admit at each level. Curves of different shards add up.

use borsh::{BorshDeserialize, BorshSerialize};

/// Steps of a [`Scale`]: four to an octave.
pub const STEPS: usize = 196;

/// A logarithmic scale, read straight from the exponent and the top two mantissa bits of a float.
#[derive(Clone, Copy)]
pub struct Scale {
    first: u32,
}

impl Scale {
    const SHIFT: u32 = 21;

    pub const fn from(lowest: f32) -> Self {
        Self { first: lowest.to_bits() >> Self::SHIFT }
    }

    #[inline]
    pub fn step(self, value: f32) -> usize {
        ((value.to_bits() >> Self::SHIFT).saturating_sub(self.first) as usize).min(STEPS - 1)
    }

    pub fn value(self, step: usize) -> f64 {
        f64::from(f32::from_bits((self.first + step as u32) << Self::SHIFT))
    }
}

/// The levels at which a curve is known, in messages a second for each unit of weight. The lowest gives the
/// greatest weight, a million, a message in 17 s.
pub const LEVELS: Scale = Scale::from(1.0 / (1 << 24) as f32);

/// At each of [`LEVELS`], the sum over holders of the lesser of its demand and its weight times the
/// level, in messages a second.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Curve(pub [f32; STEPS]);

impl Curve {
    pub fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, other)| *own += other);
    }

    pub fn total_per_s(&self) -> f64 {
        f64::from(self.0[STEPS - 1])
    }

    /// The level at which the class admits `budget_per_s`. If all demand fits, it is the rate that the
    /// busiest holder could rise to.
    pub fn level_per_s(&self, budget_per_s: f64) -> f64 {
        let filled_per_s = budget_per_s.min(self.total_per_s());
        let (mut level_below, mut admitted_below) = (0.0, 0.0);
        for (step, &admitted) in self.0.iter().enumerate() {
            let (level, admitted) = (LEVELS.value(step), f64::from(admitted));
            if admitted >= filled_per_s && admitted > admitted_below {
                let part = (filled_per_s - admitted_below) / (admitted - admitted_below);
                return level_below + part * (level - level_below) + (budget_per_s - filled_per_s);
            }
            (level_below, admitted_below) = (level, admitted);
        }
        budget_per_s
    }
}

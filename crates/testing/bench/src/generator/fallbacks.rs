//! Where a generator's connections go when their own gateway is lost.

use rand::seq::SliceRandom;
use tidewater_types::GatewayId;

/// How many gateways a process prefers, for each that is its own.
const SPREAD: usize = 8;

/// A process follows the blocks of every gateway that it has used. If all processes scattered their
/// connections over all gateways, that would cost the square of the machine count, so each prefers a few.
pub(super) struct Fallbacks {
    gateways: Vec<GatewayId>,
    preferred: usize,
}

impl Fallbacks {
    pub fn new(mut gateways: Vec<GatewayId>, slices: usize) -> Self {
        gateways.shuffle(&mut rand::rng());
        Self { preferred: gateways.len().min(SPREAD * gateways.len().div_ceil(slices)), gateways }
    }

    /// Every gateway, in the order for one connection to try. With one order for all, a lost region's
    /// connections would crowd onto the first that is alive.
    pub fn draw(&self) -> Vec<GatewayId> {
        let mut order = self.gateways.clone();
        order[..self.preferred].shuffle(&mut rand::rng());
        order
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_slice_spreads_its_connections_over_a_number_of_gateways_that_the_venues_size_does_not_raise() {
        for (gateways, slices, used) in [(7, 1, 7), (27, 6, 27), (90, 90, 8), (900, 900, 8), (900, 450, 16)] {
            let fallbacks = Fallbacks::new((0..gateways).map(GatewayId).collect(), slices);
            let firsts: BTreeSet<GatewayId> = (0..2000).map(|_| fallbacks.draw()[0]).collect();
            assert_eq!(firsts.len(), used);
            assert_eq!(BTreeSet::from_iter(fallbacks.draw()).len(), usize::from(gateways));
        }
    }
}

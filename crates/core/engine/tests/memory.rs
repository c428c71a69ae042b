//! An engine's memory follows what it holds, and not how long it has run. These count every allocation, so they have a
//! program of their own.

#[expect(dead_code, reason = "the other tests use the rest")]
#[path = "engine/venue.rs"]
mod venue;

use rand::prelude::*;
use rand_xoshiro::Xoshiro256PlusPlus;
use tidewater_types::*;
use venue::{DOLLAR, Venue, fills, order, post_only};

/// The bytes that `work` leaves allocated or mapped.
fn growth(work: impl FnOnce()) -> i64 {
    let before = tidewater_flat::mapped_bytes();
    allocation_counter::measure(work).bytes_current + (tidewater_flat::mapped_bytes() - before) as i64
}

/// Returns the block's fills.
fn seal(venue: &mut Venue, markets: u16) -> usize {
    venue.send(
        SenderId::ORACLE,
        Action::Prices((0..markets).map(|it| (MarketId(it), Price(10_000))).collect()),
    );
    let fills = fills(&venue.seal()).len();
    venue.engine.take_retired();
    venue.engine.take_bills();
    venue.wait(100);
    fills
}

/// Of each 32 orders that join a level one stays for long, which is the worst case for its queue.
#[test]
fn a_book_of_a_steady_size_stops_growing_once_its_orders_have_turned_over() {
    const RESTING: usize = 10_000;
    let (mut venue, rng) = (Venue::new(), &mut Xoshiro256PlusPlus::seed_from_u64(0));
    let (maker, account) = venue.open(1_000_000_000 * DOLLAR);
    seal(&mut venue, 1);
    let quote =
        |venue: &mut Venue, cents| venue.send(maker, Action::Place(post_only(account, Side::Buy, 1, cents)));
    let mut resting = Vec::from_iter((0..RESTING).map(|_| quote(&mut venue, 9_900)));
    let turnovers = [(); 6].map(|()| {
        growth(|| {
            for block in resting.chunks_mut(50) {
                for old in block {
                    let cents = rng.random_range(9_900..10_000);
                    let [others @ .., stays] = [(); 32].map(|()| quote(&mut venue, cents));
                    for order in others.into_iter().chain([std::mem::replace(old, stays)]) {
                        venue.send(maker, Action::Cancel { order });
                    }
                }
                seal(&mut venue, 1);
            }
        })
    });
    assert_eq!(venue::open_orders(&venue, account).len(), RESTING);
    assert!(turnovers[3..].iter().sum::<i64>() < 10 * RESTING as i64, "{turnovers:?}");
}

/// The first half fills the tables of idle order groups and positions to their bounds.
#[test]
fn a_crowd_that_moves_from_market_to_market_leaves_only_its_open_positions_behind() {
    const MARKETS: u16 = 240;
    const PAIRS: usize = 4_000;
    const STAYING_ONE_IN: usize = 16;
    let mut venue = Venue::new();
    (1..MARKETS).for_each(|number| venue.list(&format!("M{number}")));
    let pairs = Vec::from_iter((0..PAIRS).map(|_| [(); 2].map(|()| venue.open(1_000_000 * DOLLAR))));
    seal(&mut venue, MARKETS);
    let mut visit = |market| {
        for side in [Side::Buy, Side::Sell] {
            let traders =
                pairs.iter().enumerate().filter(|(n, _)| side == Side::Buy || n % STAYING_ONE_IN != 0);
            for (_, &[(maker, one), (taker, other)]) in traders.clone() {
                venue.send(maker, Action::Place(Order { market, ..post_only(one, side, 1, 10_000) }));
                venue
                    .send(taker, Action::Place(Order { market, ..order(other, side.opposite(), 1, 10_000) }));
            }
            assert_eq!(seal(&mut venue, MARKETS), traders.count());
        }
    };
    let halves =
        [0..MARKETS / 2, MARKETS / 2..MARKETS].map(|half| growth(|| half.map(MarketId).for_each(&mut visit)));
    let each = halves[1] / (usize::from(MARKETS) * PAIRS / STAYING_ONE_IN) as i64;
    assert!(each < 400, "{each} bytes for each position that stayed open");
}

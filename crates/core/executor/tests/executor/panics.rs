//! No read ends a node.

use std::hash::{DefaultHasher, Hasher};
use std::sync::atomic::Ordering::Relaxed;

use borsh::BorshDeserialize;
use tidewater_types::query::past::{PastAnswer, PastQuery, Span};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{AccountId, SenderId, panics};

use crate::lasting_index::Lasting;
use crate::venue::{ALICE, frequent};
use crate::world::{World, executor};

const FAILED: Answer = Answer::Error(QueryError::FAILED_BETWEEN_NODES);

fn restart(world: &mut World, index: &Lasting) {
    world.index = Some(index.clone());
    let disk = world.kill(executor(0));
    world.start_replica(0, frequent(), disk);
    world.run_ms(2_000);
    world.trade_ms(500, 1);
}

fn fills(world: &mut World) -> Answer {
    let query = PastQuery::Fills { account: AccountId(0), span: Span { limit: 10, ..Span::default() } };
    world.query(executor(0), ALICE, Query::Past(query))
}

fn has_fills(answer: Answer) -> bool {
    matches!(answer, Answer::Past(PastAnswer::Fills(page)) if page.rows.len() == 10)
}

#[test]
fn a_panic_in_a_read_fails_that_read_alone() {
    panics::contain_reads();
    let (world, index) = (&mut World::with_venue(1, frequent()), Lasting::default());
    restart(world, &index);
    // By now some rows have been written.
    world.run_ms(21_000);
    index.has_a_bug.store(true, Relaxed);
    assert_eq!(fills(world), FAILED);
    index.has_a_bug.store(false, Relaxed);
    assert!(has_fills(fills(world)));
}

#[test]
fn a_panic_in_filing_stops_the_index_until_a_restart_and_blocks_go_on() {
    panics::contain_reads();
    let (world, index) = (&mut World::with_venue(1, frequent()), Lasting::default());
    index.has_a_bug.store(true, Relaxed);
    restart(world, &index);
    index.has_a_bug.store(false, Relaxed);
    let before = world.header(executor(0)).height;
    world.trade_ms(500, 1);
    assert!(world.header(executor(0)).height > before);
    assert_eq!(fills(world), Answer::Error(QueryError::Unavailable));
    restart(world, &index);
    assert!(has_fills(fills(world)));
}

/// Tags, and runs of the bytes that make a number small or as large as can be.
fn extreme_query(random: &mut DefaultHasher) -> Option<Query> {
    let mut draw = |below: u64| {
        random.write_u8(0);
        (random.finish() % below) as usize
    };
    let mut bytes = vec![draw(32) as u8, draw(20) as u8];
    bytes.truncate(1 + draw(2));
    while bytes.len() < 96 {
        bytes.extend(vec![[0, 0, 0, 1, 1, 2, 0x7f, 0xff, 0xff][draw(9)]; [1, 1, 1, 2, 3, 4, 8, 16][draw(8)]]);
    }
    Query::deserialize(&mut &bytes[..]).ok()
}

#[test]
fn no_extreme_field_of_any_query_makes_it_fail() {
    let (world, random) = (&mut World::with_venue(1, frequent()), &mut DefaultHasher::new());
    world.trade_ms(2_500, 1);
    let mut pages = 0;
    for round in 0..600_000 {
        let Some(query) = extreme_query(random) else { continue };
        // Few draws make a query that has many fields.
        if matches!(query, Query::Past(_) | Query::Market(_) | Query::Admin(_)) || round % 40 == 0 {
            let answer = world.query(executor(0), [ALICE, SenderId::OPERATOR][round / 40 % 2], query.clone());
            assert_ne!(answer, FAILED, "{query:?}");
            pages += usize::from(matches!(answer, Answer::Past(_)));
            world.run_ms(10);
        }
    }
    assert!(pages > 1_000, "{pages}");
}

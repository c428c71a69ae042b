//! The gateway's open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::query::past::{PastQuery, Span};
use tidewater_types::query::{Answer, Query};
use tidewater_types::*;

use crate::rig::*;

#[test]
#[should_panic(expected = "with a frozen neighbour the read got Error(Unavailable)")]
fn known_issue_a_read_of_the_past_passes_over_a_frozen_replica() {
    let read = |frozen: Option<NodeId>| {
        let mut rig = Rig::new();
        rig.run_ms(100);
        rig.repairing.insert(executor(0));
        rig.faults.extend(frozen.map(|node| (node, Fault::Silent)));
        rig.run_ms(2_000);
        let query = Query::Past(PastQuery::Fills { account: AccountId(0), span: Span::default() });
        rig.send(CLIENT, Request::Query { id: 1, asker: ALICE, query });
        rig.run_ms(10_000);
        let Some(Reply::Answer { answer, .. }) = rig.take_replies().pop() else { panic!("no answer") };
        answer
    };
    let [sound, frozen] = [None, Some(executor(1))].map(read);
    assert!(matches!(sound, Answer::Past(_)), "{sound:?}");
    assert!(frozen == sound, "with a frozen neighbour the read got {frozen:?}");
}

/// The key ran by way of another gateway, and nothing tells it from the next of the flood.
#[test]
#[should_panic(expected = "the retry was throttled")]
fn known_issue_a_retry_that_fits_its_connections_flood_gets_the_first_outcome() {
    let mut rig = Rig::new();
    rig.run_ms(2_000);
    let entry = Entry { key: Key::new(rig.venue_ms() + 10, 0), ..rig.cancel() };
    rig.fates.insert((ALICE, entry.key), ran(&entry));
    rig.submit_cancel(1);
    let flood = rig.submission();
    rig.decline(&flood, throttled(125));
    rig.take_replies();
    rig.submit(2, &entry);
    assert!(!matches!(rig.verdicts()[..], [(2, Verdict::Refused(_))]), "the retry was throttled");
}

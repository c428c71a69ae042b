//! The gateway's open bugs, which `docs/known-issues.md` describes. Each test is expected to fail.

use tidewater_types::client::{Reply, Request};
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

//! Folders that release 0.6.0 wrote, under rules 6.

use tidewater_types::action::Operation;
use tidewater_types::admin::Admin;
use tidewater_types::orders::ClientSwitch;
use tidewater_types::{AccountId, Action, Effect, Epoch, Fate, Money, Price, Rejection, SenderId};

use crate::given::Given;
use crate::rules_4::{await_rules, opens_whole_after_a_kill, opens_whole_and_is_finalized};
use crate::venue::{Venue, eventually};
use crate::{ALICE, folder, succeed, verify_from_genesis};

const ALICES: AccountId = AccountId(0);

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_that_0_6_0_stopped() {
    opens_whole_and_is_finalized(folder!("rules-6-stopped.tar.xz"), 6.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_venue_of_0_6_0_that_was_killed_under_load() {
    opens_whole_after_a_kill(folder!("rules-6-killed.tar.xz")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_forced_start_that_0_6_0_planned_is_carried_out_and_keeps_what_it_recalled() {
    let folder = folder!("rules-6-planned.tar.xz");
    let dir = folder.path();
    let venue = Venue::start_nodes(dir).await;
    await_rules(&venue, 6.0).await;
    venue.await_agreement().await;
    assert_eq!(venue.sender(ALICE).header(None).await.unwrap().height.epoch(), Epoch(1));
    let given = Vec::from_iter(Given::verdicts(dir).into_iter().filter_map(|(entry, it)| Some((entry, it?))));
    assert!(!given.is_empty());
    for (entry, outcome) in given {
        assert_eq!(venue.fate(&entry).await, Fate::Ran { content: entry.action.fingerprint(), outcome });
    }

    // This comes before `finalize`, which would recall both again.
    let credit = Admin::Credit { account: ALICES, amount: Money(100_000_000), reference: "wire42".into() };
    let again = venue.execute(SenderId::OPERATOR, Action::Operate(Operation::Admin(credit).into())).await;
    assert_eq!(again.effect, Effect::Rejected(Rejection::ReferenceUsed));
    venue.execute(ALICE, ClientSwitch { client: 7, at: Some(0) }.into()).await;
    let left = eventually("the switch", async || {
        venue.sender(ALICE).open_orders(ALICES).await.ok().filter(|it| it.len() < 2)
    });
    assert_eq!(Vec::from_iter(left.await.iter().map(|it| it.price)), [Price(9_950)]);

    succeed(dir, "finalize");
    await_rules(&venue, 7.0).await;
    venue.await_agreement().await;
    venue.await_archived(&["executor-0"]).await;
    drop(venue);
    verify_from_genesis(dir, "executor-0");
}

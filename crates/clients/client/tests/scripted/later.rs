//! The client against a gateway of a later release. All is said on one connection, which must last.

use tidewater_client::Failure;
use tidewater_types::block::Record;
use tidewater_types::client::{Request, Topic, Update, Verdict};
use tidewater_types::later::{Delimited, Skipped};
use tidewater_types::query::QueryError;
use tidewater_types::{AccountId, Effect, Fate, Height, Money, Outcome, Refusal};

use crate::gateway::{HEIGHT, Venue};
use crate::{CANCEL, DONE, answer_look_up, subscribed};

const NEW: (u8, Delimited<u64>) = (200, Delimited(1));

#[tokio::test]
async fn what_is_new_ends_its_own_request_truthfully_and_spoils_no_other() {
    let (sender, mut peer) = Venue::of(1, 0).await.login().await;
    let copy = |id| (3u8, id, HEIGHT);

    let pending = sender.submit(CANCEL).await;
    let (id, _) = peer.copy().await;
    peer.reply(NEW);
    peer.reply((9u8, id, NEW));
    peer.reply((copy(id), 1u8, DONE.height, NEW, false));
    assert_eq!(pending.await, Ok(Outcome { effect: Effect::Unknown(Skipped), ..DONE }));

    let pending = sender.submit(CANCEL).await;
    let (id, _) = peer.copy().await;
    peer.reply((copy(id), 2u8, NEW));
    assert_eq!(pending.await, Err(Failure::Refused(Refusal::Unknown(Skipped))));

    // After a verdict that it does not know, a refusal settles nothing.
    let pending = sender.submit(CANCEL).await;
    let (id, _) = peer.copy().await;
    peer.reply((copy(id), NEW));
    peer.judge(Verdict::Refused(Refusal::Invalid("no".into()))).await;
    answer_look_up(&mut peer, Fate::Ran { content: CANCEL.fingerprint(), outcome: DONE }).await;
    assert_eq!(pending.await, Ok(DONE));

    let answering = async {
        let Request::Query { id, .. } = peer.request().await else { panic!("no query") };
        peer.reply((4u8, id, NEW));
    };
    assert_eq!(tokio::join!(sender.status(), answering).0, Err(QueryError::Unknown.into()));

    let mut account = sender.subscribe(Topic::Account(AccountId(0)), Some(HEIGHT)).await.unwrap();
    let (id, _) = subscribed(&mut peer).await;
    let known = Record::Insurance { account: AccountId(0), amount: Money(1) };
    peer.reply((5u8, id, HEIGHT, NEW));
    peer.reply((5u8, id, Height(101), 5u8, 2u32, NEW, &known));
    assert_eq!(account.next().await, Ok((Height(101), Update::Account(vec![known]))));
}

//! Which order a cloid stands for, when several have had it.

use tidewater_types::{Fate, Rejection};

use super::*;
use crate::trading::{Foreign, cancel, cancel_by_cloid};

const STOPPED: OrderStatus = OrderStatus::Rejected(Rejection::CancelledFirst);

/// What cloid 1 shows, if its records are these, newest first and one to a page. Each has its key's age in ms.
async fn status_of(records: &'static [(u64, OrderStatus)]) -> Value {
    let account = account(answering(Arc::new(START.into()), move |query| {
        let Query::Past(PastQuery::OrderStates { span, .. }) = query else {
            return without_past(None, false, query);
        };
        let at = span.after.map_or(0, |cursor| cursor.place + 1);
        let (age_ms, status) = records[at as usize];
        let name = OrderRef { sender: LINK, key: Key::new(START - age_ms, 0) };
        let mut page = page(Some(state(name, status, None)), at as usize + 1 < records.len());
        page.rows[0].cursor.place = at;
        Answer::Past(PastAnswer::OrderStates(page))
    }))
    .await;
    account.order_status(OrderName::Cloid(cloid(1))).await.unwrap()["order"]["status"].take()
}

#[tokio::test(start_paused = true)]
async fn a_rejected_order_hides_only_those_that_were_signed_before_it() {
    assert_eq!(status_of(&[(30, STOPPED), (20, STOPPED), (10, OrderStatus::Filled)]).await, "filled");
    assert_eq!(status_of(&[(10, STOPPED), (20, OrderStatus::Cancelled)]).await, "rejected");
    assert_eq!(status_of(&[(20, OrderStatus::Filled), (10, OrderStatus::Cancelled)]).await, "filled");
}

#[tokio::test(start_paused = true)]
async fn while_older_history_cannot_be_read_a_cloid_shows_a_recent_order_and_is_never_called_unknown() {
    let name = OrderRef { sender: LINK, key: Key::new(START - 1_000, 0) };
    for (recent, shown) in
        [(Some(OrderStatus::Filled), Ok("filled")), (Some(STOPPED), Err(503)), (None, Err(503))]
    {
        let account = account(answering(Arc::new(START.into()), move |query| match query {
            Query::Past(PastQuery::OrderStates { span, .. }) if span.since > Some(START - 20_000) => {
                Answer::Past(PastAnswer::OrderStates(page(recent.map(|it| state(name, it, None)), false)))
            }
            Query::Past(_) => Answer::Error(QueryError::Unavailable),
            query => without_past(None, false, query),
        }))
        .await;
        let answer = account.order_status(OrderName::Cloid(cloid(1))).await;
        let status = answer.as_ref().map(|it| it["order"]["status"].as_str().unwrap());
        assert_eq!(status.map_err(|failure| failure.status.as_u16()), shown);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cloid_is_shown_only_by_a_block_from_after_the_question() {
    let name = OrderRef { sender: LINK, key: Key::new(START - 9_000, 0) };
    for was_open in [false, true] {
        let began = Instant::now();
        let account = account(answering(Arc::new(START.into()), move |query| {
            let is_behind = began.elapsed() < Duration::from_secs(1);
            let mut answer = match query {
                Query::Header { .. } if is_behind => {
                    Answer::Header(BlockHeader { time: START - 1, ..BlockHeader::default() })
                }
                Query::Past(_) => {
                    let status = if is_behind { OrderStatus::Cancelled } else { OrderStatus::Filled };
                    Answer::Past(PastAnswer::OrderStates(page(Some(state(name, status, None)), false)))
                }
                query => without_past((was_open && is_behind).then_some(name), false, query),
            };
            if let Answer::FullWorkingOrders { orders, .. } = &mut answer {
                orders.iter_mut().for_each(|it| it.label = Some(cloid(1).0));
            }
            answer
        }))
        .await;
        assert_eq!(
            account.order_status(OrderName::Cloid(cloid(1))).await.unwrap()["order"]["status"],
            "filled"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_modify_that_may_inherit_a_cloid_is_waited_for_like_an_order_that_has_one() {
    let (account, began) = (doubting(START, vec![Verdict::InDoubt]).await, Instant::now());
    let signed = signed(&account.link.channel, None);
    let after = Some(Predecessor::Replace(Key([1; 16])));
    let action = [Placement { order: order(), after, deadline: Some(signed.keys.tag()) }.into()];
    let (said, was_unknown) = tokio::join!(biased; signed.send([signed.keys.of_order(0, 0)], &action), is_unknown(&account, cloid(1)));
    assert!(said.is_err_and(|failure| failure.is_in_doubt()) && !was_unknown);
    assert_eq!(began.elapsed().as_secs(), 11);
}

/// What a cancel by oid and one by cloid are told, if they have these effects in block 2, and a cancel stopped their order
/// in block `stopped_in`.
async fn cancels(effects: [Effect; 2], stopped_in: u64) -> [Result<(), String>; 2] {
    let key = Keys::new(START, &[2; 32], Address::default()).unwrap().of_order(0, 0);
    let (name, mut effects, height) = (OrderRef { sender: LINK, key }, effects.into_iter(), Height(2));
    let answer = move |query| match query {
        Query::Fate { key: asked } if asked == key => {
            let outcome =
                Outcome { height: Height(stopped_in), effect: Effect::Rejected(Rejection::CancelledFirst) };
            Answer::Fate(Fate::Ran { content: Action::AddAccount.fingerprint(), outcome })
        }
        Query::Header { .. } => Answer::Header(BlockHeader { height, ..BlockHeader::default() }),
        // The cloid has been used again since.
        Query::Past(PastQuery::OrderStates { span, .. })
            if span.after.is_none_or(|it| it.height > height) =>
        {
            let later = OrderRef { key: Key::new(START + 5_000, 0), ..name };
            Answer::Past(PastAnswer::OrderStates(page(Some(state(later, OrderStatus::Open, None)), false)))
        }
        Query::Past(_) => {
            Answer::Past(PastAnswer::OrderStates(page(Some(state(name, STOPPED, None)), false)))
        }
        query => without_past(None, false, query),
    };
    let account = account(gateway(Arc::new(START.into()), move |request| match request {
        Request::Submit { id, .. } => {
            let outcome = Outcome { height, effect: effects.next().unwrap() };
            Reply::Copy { id, arrived: Height(1), verdict: Verdict::Outcome { outcome, duplicate: false } }
        }
        Request::Query { id, query, .. } => Reply::Answer { id, answer: answer(query) },
        _ => unreachable!(),
    }))
    .await;
    let signed = signed(&account.link.channel, None);
    let by_oid = cancel(&signed, &account, 0, oid(name, LINK)).await;
    let by_cloid = cancel_by_cloid(&signed, &Foreign::of(&account), 1, cloid(1)).await;
    [by_oid, by_cloid].map(|said| said.map(drop).map_err(|failure| failure.message))
}

#[tokio::test(start_paused = true)]
async fn a_cancel_succeeds_if_it_ends_an_order_that_awaits_its_seal() {
    let missed = [Effect::Cancelled { market: None, size: Size(0) }, Effect::Swept { orders: 0 }];
    assert_eq!(cancels(missed, 2).await, [Ok(()), Ok(())]);
    assert!(cancels(missed, 1).await.into_iter().all(|said| said.unwrap_err().contains("already canceled")));
}

//! Modifies by cloid, and those with `"a": true`, at a gateway that is behind until it is asked to confirm.

use std::collections::BTreeMap;
use std::sync::Mutex;

use serde_json::json;
use tidewater_types::label::Label;
use tidewater_types::{Entry, Fate, Rejection};

use super::*;
use crate::actions::Modify;
use crate::lock;
use crate::names::key_of;
use crate::trading::Status;

/// It runs each key once, and keeps a link's labels as the engine does.
#[derive(Default)]
struct Venue {
    ran: BTreeMap<Key, (Action, Outcome)>,
    open: BTreeMap<Key, Option<Label>>,
    /// What a read shows that has not been confirmed.
    behind: BTreeMap<Key, Option<Label>>,
    cancelled: Vec<Label>,
    lacks_history: bool,
}

impl Venue {
    fn effect(&mut self, key: Key, action: &Action) -> Effect {
        let mut label = match action {
            Action::CancelLabelled(label) => {
                self.cancelled.push(**label);
                let orders = self.open.extract_if(.., |_, it| *it == Some(**label)).count() as u32;
                return Effect::Swept { orders };
            }
            Action::Cancel { .. } => return Effect::Rejected(Rejection::OrderGone),
            Action::PlaceLabelled(it) => Some(it.label),
            _ => None,
        };
        if let Some(old) = action.predecessor() {
            let Some(its) = self.open.remove(&old.key()) else {
                return Effect::Rejected(Rejection::OrderGone);
            };
            label = label.or(its);
        }
        match label {
            Some(label) if self.cancelled.contains(&label) => Effect::Rejected(Rejection::CancelledFirst),
            Some(_) if self.open.values().any(|it| *it == label) => {
                Effect::Rejected(Rejection::AlreadyExists)
            }
            _ => {
                self.open.insert(key, label);
                Effect::Placed { market: MarketId(0), filled: Size(0), resting: Size(1) }
            }
        }
    }

    fn run(&mut self, Entry { key, action, .. }: Entry) -> Verdict {
        match self.ran.get(&key) {
            Some(&(ref first, outcome)) if *first == action => Verdict::Outcome { outcome, duplicate: true },
            Some(_) => Verdict::KeyReused,
            None => {
                let outcome = Outcome { height: Height(0), effect: self.effect(key, &action) };
                self.ran.insert(key, (action, outcome));
                Verdict::Outcome { outcome, duplicate: false }
            }
        }
    }

    /// Any order that it is asked about had cloid 1, and has been cancelled.
    fn answer(&self, query: Query, is_confirmed: bool) -> Answer {
        let Order { market, side, price, size: remaining, reduce_only, .. } = order();
        match query {
            Query::Past(_) if self.lacks_history => Answer::Error(QueryError::Unavailable),
            Query::LabelledOrders { .. } => {
                let show = |(&key, &label)| {
                    let order = OrderRef { sender: LINK, key };
                    let open = OpenOrder { order, market, side, price, remaining, reduce_only };
                    LabelledOrder { open, label, filled: Size(0) }
                };
                let orders = if is_confirmed { &self.open } else { &self.behind }.iter().map(show).collect();
                Answer::LabelledOrders { height: Height(1), orders, more: false }
            }
            Query::Fate { key } => {
                let done = (Action::AddAccount, Outcome { height: Height(0), effect: Effect::Done });
                let (action, outcome) = self.ran.get(&key).unwrap_or(&done);
                Answer::Fate(Fate::Ran { content: action.fingerprint(), outcome: *outcome })
            }
            Query::Past(PastQuery::OrderStates { which: Which::Named(name), .. }) => {
                let state =
                    OrderState { label: Some(cloid(1).0), ..state(name, OrderStatus::Cancelled, None) };
                Answer::Past(PastAnswer::OrderStates(page(Some(state), false)))
            }
            query => without_past(None, false, query),
        }
    }
}

struct Rig {
    account: Account,
    venue: Arc<Mutex<Venue>>,
    rules: SharedRules,
}

impl Rig {
    async fn new(venue: Venue) -> Self {
        let shared = (Arc::new(Mutex::new(venue)), Arc::<AtomicU64>::default(), SharedRules::default());
        let ((venue, least, rules), confirmed) = (shared.clone(), shared.1.clone());
        let bridge = scripted(Arc::new(START.into()), least, rules, move |request| {
            Some(plainly(request, &mut |request| match request {
                Request::Submit { id, entry } => {
                    Reply::Copy { id, arrived: Height(1), verdict: lock(&venue).run(entry) }
                }
                Request::Query { id, query, .. } => Reply::Answer {
                    id,
                    answer: lock(&venue).answer(query, confirmed.load(Relaxed) == u64::MAX),
                },
                _ => unreachable!(),
            }))
        });
        let rig = Self { account: account(bridge).await, venue: shared.0, rules: shared.2 };
        rig.set_rules(Rules::NEWEST).await;
        rig
    }

    async fn set_rules(&self, rules: Rules) {
        *lock(&self.rules) = Some(rules);
        self.account.link.channel.read_clock().await.unwrap();
    }

    /// Sends a copy of a modify with `"a": true`. `meanwhile` happens between its read and its first message.
    async fn modify(
        &self,
        old: OrderName,
        new: Option<Cloid>,
        meanwhile: impl FnOnce(&mut Venue),
    ) -> Result<Status, Failure> {
        let order =
            json!({ "a": 0, "b": true, "p": "1", "s": "1", "r": false, "t": { "limit": { "tif": "Alo" } } });
        let order = crate::actions::Order { cloid: new, ..serde_json::from_value(order).unwrap() };
        let (modifies, signed) = ([Modify { oid: old, order }], signed(&self.account.link.channel, None));
        let trader = Trader::to_modify(&signed, &self.account, &modifies).await.unwrap();
        meanwhile(&mut lock(&self.venue));
        trader.always_placing(true).modify(0, &modifies[0]).await
    }

    fn open_cloids(&self) -> Vec<Option<Label>> {
        lock(&self.venue).open.values().copied().collect()
    }
}

fn only(oid: u64) -> BTreeMap<Key, Option<Label>> {
    [(key_of(oid).unwrap(), Some(cloid(1).0))].into()
}

#[tokio::test(start_paused = true)]
async fn a_modify_by_cloid_replaces_the_order_that_another_gateway_has_answered_for() {
    for new in [None, Some(cloid(1)), Some(cloid(2))] {
        let rig = Rig::new(Venue { behind: only(5), open: only(6), ..Venue::default() }).await;
        assert!(rig.modify(OrderName::Cloid(cloid(1)), new, |_| {}).await.is_ok());
        assert_eq!(rig.open_cloids(), [Some(new.unwrap_or(cloid(1)).0)]);
        assert_eq!(lock(&rig.venue).ran.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_loses_a_race_leaves_one_order_open() {
    for (rules, new) in [Rules::V6, Rules::NEWEST].map(|it| [(it, None), (it, Some(cloid(2)))]).concat() {
        let rig = Rig::new(Venue { behind: only(5), open: only(5), ..Venue::default() }).await;
        rig.set_rules(rules).await;
        let said = rig.modify(OrderName::Cloid(cloid(1)), new, |venue| venue.open = only(6)).await;
        let open = lock(&rig.venue).open.clone();
        assert_eq!((open.len(), open == only(6)), (1, said.is_err()));
    }
}

#[tokio::test(start_paused = true)]
async fn the_order_that_is_placed_instead_inherits_the_cloid_and_is_stopped_by_its_cancel() {
    for old in [OrderName::Cloid(cloid(1)), OrderName::Oid(5)] {
        for (cancelled, open) in [(vec![], vec![Some(cloid(1).0)]), (vec![cloid(1).0], vec![])] {
            let rig = Rig::new(Venue { cancelled, ..Venue::default() }).await;
            assert_eq!(rig.modify(old, None, |_| {}).await.is_ok(), !open.is_empty());
            assert_eq!(rig.open_cloids(), open);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_order_that_this_gateway_placed_passes_its_cloid_on_while_the_history_cannot_be_read() {
    for first in [None, Some(cloid(2))] {
        let rig = Rig::new(Venue { lacks_history: true, ..Venue::default() }).await;
        let order =
            json!({ "a": 0, "b": true, "p": "1", "s": "1", "r": false, "t": { "limit": { "tif": "Alo" } } });
        let order = crate::actions::Order { cloid: first, ..serde_json::from_value(order).unwrap() };
        let keys = Keys::new(START - 1, &[2; 32], Address::default()).unwrap();
        let signed = Signed { keys, ..signed(&rig.account.link.channel, None) };
        let trader = Trader::to_place(&signed, &rig.account, [&order]).await.unwrap();
        let placed = trader.place_all(&[order], crate::actions::Grouping::Na).await;
        let [Ok(Status::Resting { oid, .. })] = placed[..] else { panic!("it does not rest") };
        lock(&rig.venue).open.clear();
        assert!(rig.modify(OrderName::Oid(oid), None, |_| {}).await.is_ok());
        assert_eq!(rig.open_cloids(), [first.map(|it| it.0)]);
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "nothing was placed")]
async fn known_issue_a_modify_of_another_gateways_order_needs_no_history() {
    let rig = Rig::new(Venue { lacks_history: true, ..Venue::default() }).await;
    assert!(rig.modify(OrderName::Oid(5), None, |_| {}).await.is_ok(), "nothing was placed");
}

#[tokio::test(start_paused = true)]
async fn copies_on_both_sides_of_finalize_place_it_once() {
    for (rules, cloid) in [([Rules::V6, Rules::V7], None), ([Rules::V7, Rules::V6], Some(cloid(1).0))] {
        let rig = Rig::new(Venue::default()).await;
        for rules in rules {
            rig.set_rules(rules).await;
            assert!(rig.modify(OrderName::Oid(5), None, |_| {}).await.is_ok());
            assert_eq!(rig.open_cloids(), [cloid]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_replace_that_missed_is_shown_as_no_order() {
    let name = OrderRef { sender: LINK, key: key_of(5).unwrap() };
    for (why, is_shown) in
        [(Rejection::OrderGone, false), (Rejection::UnknownOrder, false), (Rejection::Margin, true)]
    {
        let account = account(answering(Arc::new(START.into()), move |query| match query {
            Query::Past(PastQuery::OrderStates { .. }) => {
                let state = state(name, OrderStatus::Rejected(why), None);
                Answer::Past(PastAnswer::OrderStates(page(Some(state), false)))
            }
            query => without_past(None, false, query),
        }))
        .await;
        assert_eq!(account.past_orders().await.unwrap() != "[]", is_shown);

        let action = Action::Replace { old: key_of(4).unwrap(), order: order() };
        let entry = Entry { sender: LINK, key: name.key, action };
        let ran = tidewater_types::block::Record::Ran {
            entry,
            account: Some(AccountId(0)),
            effect: Effect::Rejected(why),
        };
        let mut follower =
            crate::account_feeds::Private::Orders.start(account, Height(0), 0..=0).await.unwrap();
        assert_eq!(follower.orders(Height(5), START, &[ran]).await.unwrap().is_some(), is_shown);
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_misses_does_not_cancel_the_cloid_that_another_of_its_batch_takes() {
    let second = BTreeMap::from([(key_of(5).unwrap(), Some(cloid(2).0))]);
    let rig = Rig::new(Venue { open: second, ..Venue::default() }).await;
    let modifies = [(1, 3), (2, 1)].map(|(old, new)| {
        let order =
            json!({ "a": 0, "b": true, "p": "1", "s": "1", "r": false, "t": { "limit": { "tif": "Alo" } } });
        let order =
            crate::actions::Order { cloid: Some(cloid(new)), ..serde_json::from_value(order).unwrap() };
        Modify { oid: OrderName::Cloid(cloid(old)), order }
    });
    let signed = signed(&rig.account.link.channel, None);
    let trader = Trader::to_modify(&signed, &rig.account, &modifies).await.unwrap().always_placing(true);
    for (item, modify) in modifies.iter().enumerate() {
        assert!(trader.modify(item, modify).await.is_ok());
    }
    assert_eq!(rig.open_cloids().len(), 2);
}

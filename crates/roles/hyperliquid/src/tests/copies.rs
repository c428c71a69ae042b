//! Several copies of one signed request, against a venue that runs each key once.

use std::collections::BTreeMap;
use std::sync::Mutex;

use serde_json::json;
use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::{Class, Entry, Fate};

use super::*;
use crate::actions::{self, Grouping};
use crate::lock;
use crate::trading::Status;

const THROTTLED: Verdict =
    Verdict::Refused(Refusal::Throttled { class: Class::Take, rate_per_s: 1, retry_after_ms: 400 });

#[derive(Default)]
struct Venue {
    ran: BTreeMap<Key, Action>,
    waiting: BTreeMap<Key, WaitingStop>,
}

const RAN: Outcome = Outcome { height: Height(0), effect: Effect::Done };

impl Venue {
    fn run(&mut self, key: Key, action: Action) -> Verdict {
        match self.ran.get(&key) {
            Some(first) if *first == action => return Verdict::Outcome { outcome: RAN, duplicate: true },
            Some(_) => return Verdict::KeyReused,
            None => {}
        }
        if let Some(stop) = action.stop() {
            self.waiting.insert(key, waiting(key, stop.trigger));
        } else if let Action::Cancel { order } = &action {
            self.waiting.remove(order);
        }
        self.ran.insert(key, action);
        Verdict::Outcome { outcome: RAN, duplicate: false }
    }
}

struct Rig {
    account: Account,
    venue: Arc<Mutex<Venue>>,
    rules: SharedRules,
}

impl Rig {
    /// `bar` may answer a copy before it reaches the venue. It is also given the venue's clock.
    async fn new(mut bar: impl FnMut(&Action, &AtomicU64) -> Option<Verdict> + Send + 'static) -> Self {
        let shared =
            (Arc::<Mutex<Venue>>::default(), Arc::new(AtomicU64::new(START)), SharedRules::default());
        let (venue, time, rules) = shared.clone();
        let clock = time.clone();
        let bridge = scripted(time, Arc::default(), rules, move |request| {
            let mut venue = lock(&venue);
            Some(match request {
                Request::Submit { id, entry: Entry { key, action, .. } } => {
                    let verdict = match key.created() > clock.load(Relaxed) + KEY_FUTURE_MS {
                        true => Verdict::Refused(Refusal::KeyInFuture),
                        false => bar(&action, &clock).unwrap_or_else(|| venue.run(key, action)),
                    };
                    Reply::Copy { id, arrived: Height(1), verdict }
                }
                Request::Query { id, query: Query::Stops { .. }, .. } => {
                    let stops = venue.waiting.values().copied().collect();
                    Reply::Answer { id, answer: Answer::Stops { height: Height(1), stops, more: false } }
                }
                Request::Query { id, query: Query::Fate { key }, .. } => {
                    let ran = |it: &Action| Fate::Ran { content: it.fingerprint(), outcome: RAN };
                    Reply::Answer { id, answer: Answer::Fate(venue.ran.get(&key).map_or(Fate::Unseen, ran)) }
                }
                request => idly(request),
            })
        });
        let (venue, _, rules) = shared;
        Self { account: account(bridge).await, venue, rules }
    }

    async fn set_rules(&self, rules: Rules) {
        *lock(&self.rules) = Some(rules);
        self.account.link.channel.read_clock().await.unwrap();
    }

    /// Sends a copy of a market stop to sell, with its trigger at 49,900.
    async fn send_market_stop(&self, price: &str) -> Result<Status, Failure> {
        let kind = json!({ "trigger": { "isMarket": true, "triggerPx": "49900", "tpsl": "sl" } });
        let order = json!({ "a": 0, "b": false, "p": price, "s": "1", "r": false, "t": kind });
        let (orders, signed) =
            ([serde_json::from_value(order).unwrap()], signed(&self.account.link.channel, None));
        let trader = Trader::to_place(&signed, &self.account, &orders).await.unwrap();
        trader.place_all(&orders, Grouping::Na).await.remove(0)
    }

    /// Likewise. Gives the slippage of each stop that then waits.
    async fn sell_down_to(&self, price: &str) -> Vec<u32> {
        assert!(self.send_market_stop(price).await.is_ok());
        lock(&self.venue).ran.values().map(|it| it.stop().unwrap().order.price.0).collect()
    }

    /// Sends a copy of a take-profit and a stop-loss, after their entry if they are a bracket.
    async fn place(
        &self,
        grouping: Grouping,
        expires_after: Option<UnixMillis>,
    ) -> Vec<Result<Status, Failure>> {
        let entry = json!({ "a": 0, "b": true, "p": "1000", "s": "1", "r": false, "t": { "limit": { "tif": "Gtc" } } });
        let exits = [("tp", "1100"), ("sl", "900")].map(|(tpsl, price)| {
            let trigger = json!({ "isMarket": true, "triggerPx": price, "tpsl": tpsl });
            json!({ "a": 0, "b": false, "p": price, "s": "1", "r": true, "t": { "trigger": trigger } })
        });
        let orders = matches!(grouping, Grouping::NormalTpsl).then_some(entry).into_iter().chain(exits);
        let orders: Vec<actions::Order> = serde_json::from_value(orders.collect()).unwrap();
        let signed = signed(&self.account.link.channel, expires_after);
        Trader::to_place(&signed, &self.account, &orders).await.unwrap().place_all(&orders, grouping).await
    }

    /// How many entries have run, and how many stops wait.
    fn counts(&self) -> (usize, usize) {
        let venue = lock(&self.venue);
        (venue.ran.values().filter(|it| it.order().is_some()).count(), venue.waiting.len())
    }
}

fn is_turned_down(said: &[Result<Status, Failure>]) -> bool {
    said.iter().all(|it| it.as_ref().is_err_and(Failure::is_final))
}

#[tokio::test(start_paused = true)]
async fn an_exit_is_not_placed_while_its_pair_is_only_refused() {
    for refusal in [Refusal::KeyInFuture, Refusal::Invalid("the venue takes only cancels".into())] {
        let mut first = Some(Verdict::Refused(refusal));
        let rig = Rig::new(move |_, _| first.take()).await;
        for stops in [0, 2, 2] {
            rig.place(Grouping::PositionTpsl, None).await;
            assert_eq!(rig.counts(), (0, stops));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_exit_that_0_4_0_placed_alone_is_not_placed_again() {
    let rig = Rig::new(|_, _| None).await;
    rig.place(Grouping::PositionTpsl, None).await;
    let key = signed(&rig.account.link.channel, None).keys.of_order(1, 0);
    let mut alone = *std::mem::take(&mut *lock(&rig.venue)).ran[&key].stop().unwrap();
    alone.trigger.pair = None;
    lock(&rig.venue).run(key, alone.into());
    assert!(rig.place(Grouping::PositionTpsl, None).await.iter().all(Result::is_ok));
    assert_eq!(rig.counts(), (0, 2));
}

#[tokio::test(start_paused = true)]
async fn a_bracket_that_is_throttled_halfway_is_placed_whole_or_withdrawn_for_good() {
    for (throttles, counts) in [(2, (1, 2)), (3, (0, 0))] {
        let mut verdicts = std::iter::repeat_n(THROTTLED, throttles);
        let rig = Rig::new(move |action, _| action.order().and_then(|_| verdicts.next())).await;
        for _ in 0..2 {
            let said = rig.place(Grouping::NormalTpsl, None).await;
            assert_eq!((rig.counts(), is_turned_down(&said)), (counts, counts == (0, 0)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_bracket_that_expires_halfway_leaves_no_exit() {
    let mut is_first = true;
    let rig = Rig::new(move |action, clock| {
        action.order().filter(|_| std::mem::take(&mut is_first))?;
        clock.store(START + 400, Relaxed);
        Some(THROTTLED)
    })
    .await;
    assert!(is_turned_down(&rig.place(Grouping::NormalTpsl, Some(START + 100)).await));
    assert_eq!(rig.counts(), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn a_resent_bracket_gets_no_entry_once_an_exit_has_ended() {
    for has_entry_run in [false, true] {
        // Otherwise neither the entry nor its withdrawal gets through.
        let mut verdicts = std::iter::repeat_n(Refusal::Unavailable, if has_entry_run { 0 } else { 2 });
        let bar = move |action: &Action, _: &_| {
            action.stop().is_none().then(|| verdicts.next().map(Verdict::Refused))?
        };
        let rig = Rig::new(bar).await;
        let said = rig.place(Grouping::NormalTpsl, None).await;
        assert_eq!(said[0].as_ref().is_err_and(Failure::is_in_doubt), !has_entry_run);
        lock(&rig.venue).waiting.pop_last();
        assert_eq!(is_turned_down(&rig.place(Grouping::NormalTpsl, None).await), !has_entry_run);
        assert_eq!(rig.counts(), if has_entry_run { (1, 1) } else { (0, 0) });
    }
}

#[tokio::test(start_paused = true)]
async fn the_cancel_of_a_modify_is_called_in_doubt_only_once_it_can_no_longer_run() {
    let (account, began) = (doubting(START, vec![Verdict::InDoubt]).await, Instant::now());
    let signed = Signed { is_modify: true, ..signed(&account.link.channel, None) };
    assert!(signed.effect(0, Action::Cancel { order: Key([1; 16]) }).await.unwrap_err().is_in_doubt());
    assert_eq!(began.elapsed().as_secs(), 11);
}

#[tokio::test(start_paused = true)]
async fn a_market_stop_trades_no_further_than_its_price() {
    for (price, bps) in [("49650", 50), ("49401", 100), ("49899", 0), ("49900", 1_000)] {
        let rig = Rig::new(|_, _| None).await;
        assert_eq!(rig.sell_down_to(price).await, [bps]);
    }
}

/// The engine counts slippage in whole basis points. Whichever gateway a copy reaches first decides for all.
#[tokio::test(start_paused = true)]
async fn a_market_stop_within_a_basis_point_of_its_trigger_is_rejected_from_rules_6_on() {
    for (rules, is_placed) in [([Rules::V6, Rules::V5], false), ([Rules::V5, Rules::V6], true)] {
        let rig = Rig::new(|_, _| None).await;
        for rules in rules {
            rig.set_rules(rules).await;
            match rig.send_market_stop("49896").await {
                Ok(_) => assert!(is_placed),
                Err(it) => assert!(!is_placed && it.is_final() && it.message.contains("a basis point")),
            }
            assert_eq!(rig.counts(), (0, usize::from(is_placed)));
        }
    }
    for (price, bps) in [("49895", 1), ("49900", 1_000)] {
        let rig = Rig::new(|_, _| None).await;
        rig.set_rules(Rules::V6).await;
        assert_eq!(rig.sell_down_to(price).await, [bps]);
    }
}

fn exits_of_one_cloid() -> [actions::Order; 2] {
    [("tp", "1100"), ("sl", "900")].map(|(tpsl, price)| {
        let kind = json!({ "trigger": { "isMarket": true, "triggerPx": price, "tpsl": tpsl } });
        let exit = json!({ "a": 0, "b": false, "p": price, "s": "1", "r": true, "t": kind, "c": cloid(1).0.to_string() });
        serde_json::from_value::<actions::Order>(exit).unwrap()
    })
}

#[tokio::test(start_paused = true)]
async fn a_shared_cloid_is_left_out_of_every_copy_and_the_reply_says_so() {
    let (rig, exits) = (Rig::new(|_, _| None).await, exits_of_one_cloid());
    let signed = signed(&rig.account.link.channel, None);
    for _ in 0..2 {
        let trader = Trader::to_place(&signed, &rig.account, &exits).await.unwrap();
        let said = trader.place_all(&exits, Grouping::PositionTpsl).await;
        assert!(
            said.iter().map(|it| matches!(it, Ok(Status::Resting { cloid: Some(_), .. }))).eq([true, false])
        );
        let has_it = |it: &Action| it.stop().unwrap().label == Some(cloid(1).0);
        assert!(lock(&rig.venue).ran.values().map(has_it).eq([true, false]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_market_stops_slippage_is_rounded_down_and_a_copy_places_no_second() {
    let rig = Rig::new(|_, _| None).await;
    assert_eq!([rig.sell_down_to("49650").await, rig.sell_down_to("49650").await], [[50]; 2]);
}

#[tokio::test(start_paused = true)]
async fn a_modify_that_has_ended_its_old_order_is_not_told_later_that_it_never_ran() {
    let barred = Verdict::Refused(Refusal::Invalid("the venue takes only cancels".into()));
    for (first, has_cancelled) in [(barred, true), (THROTTLED, false)] {
        let mut verdicts = [first, Verdict::Expired].into_iter();
        let rig = Rig::new(move |action, _| action.order().and_then(|_| verdicts.next())).await;
        let oid = crate::names::oid(
            OrderRef { sender: LINK, key: signed(&rig.account.link.channel, None).keys.of_order(1, 0) },
            LINK,
        );
        let order =
            json!({ "a": 0, "b": true, "p": "1", "s": "1", "r": false, "t": { "limit": { "tif": "Gtc" } } });
        let modifies = [serde_json::from_value(json!({ "oid": oid, "order": order })).unwrap()];
        let signed = signed(&rig.account.link.channel, None);
        let trader = Trader::to_modify(&signed, &rig.account, &modifies).await.unwrap();
        assert!(trader.modify(0, &modifies[0]).await.is_err());
        assert_eq!(lock(&rig.venue).ran.len(), usize::from(has_cancelled));
        let said = trader.modify(0, &modifies[0]).await.err().unwrap().message;
        let says = ["may have ended the old one", "never ran"].map(|words| said.contains(words));
        assert_eq!(says, [has_cancelled, !has_cancelled], "{said}");
    }
}

#[tokio::test(start_paused = true)]
async fn nor_is_one_that_has_ended_half_of_a_pair_told_that_it_changed_nothing() {
    for has_cancelled in [false, true] {
        let (rig, exits) = (Rig::new(|_, _| None).await, exits_of_one_cloid());
        let (signed, second) = (signed(&rig.account.link.channel, None), Key([2; 16]));
        let stop = waiting(second, tidewater_types::stops::Trigger::stop(Price(900)));
        lock(&rig.venue).waiting.insert(second, WaitingStop { label: cloid(1).0.companion(), ..stop });
        if has_cancelled {
            lock(&rig.venue).run(signed.keys.of_other(0), Action::Cancel { order: Key([1; 16]) });
        }
        let [order, _] = exits;
        let modifies = [actions::Modify { oid: crate::names::OrderName::Cloid(cloid(1)), order }];
        let trader = Trader::to_modify(&signed, &rig.account, &modifies).await.unwrap();
        let said = trader.modify(0, &modifies[0]).await.err().unwrap().message;
        let says = ["may have ended its old order", "changed nothing"].map(|words| said.contains(words));
        assert_eq!(says, [has_cancelled, !has_cancelled], "{said}");
    }
}

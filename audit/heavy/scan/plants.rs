//! Shows that the checks can fail: each plant spoils the real record wherever it can, and its check must object.
//!
//! A plant gives `None` where it finds nothing to spoil. One that never finds anything is missed.

use std::path::Path;
use std::thread;

use crate::chain::Chain;
use crate::files::{self, Event, Terms};
use crate::findings::Findings;
use crate::money::Ledgers;
use crate::replies::{self, Copy};
use crate::wire::*;

const AT_ONCE: usize = 4;

pub struct Plant<F> {
    pub check: &'static str,
    what: &'static str,
    pub spoil: F,
}

type InBlocks = Plant<fn(&mut Vec<Record>, &mut BlockHeader, &Chain) -> Option<()>>;
pub type InReplies = Plant<fn(&mut Event, &Copy) -> Option<()>>;

/// Evaluates `$then` for the first record that matches.
macro_rules! first {
    ($records:expr, $pattern:pat $(if $guard:expr)? => $then:expr) => {
        $records.iter_mut().find_map(|record| match record {
            $pattern $(if $guard)? => Some($then),
            _ => None,
        })
    };
}

/// Begins the block with a message that was never sent.
fn forge(records: &mut Vec<Record>, sender: SenderId, action: Action, effect: Effect) -> Option<()> {
    records
        .insert(0, Record::Ran { entry: Entry { sender, key: [0xfe; 16], action }, account: None, effect });
    Some(())
}

fn leave_out(records: &mut Vec<Record>, is_it: impl Fn(&Record) -> bool) -> Option<()> {
    records.iter().position(is_it).map(|place| drop(records.remove(place)))
}

fn old_stop_that_fires(records: &mut [Record], chain: &Chain) -> Option<Fired> {
    first!(records, Record::Fired(it) if chain.stops.has(it.name.name()) => it.clone())
}

fn has_a_price(records: &mut [Record]) -> bool {
    first!(records, Record::Ran { entry: Entry { action: Action::Prices(_), .. }, .. } => ()).is_some()
}

/// Turns a fill into the liquidation of an account whose market stop is due.
fn pass_over_a_stop(
    records: &mut Vec<Record>,
    is_it: impl Fn(&Fill) -> bool,
    slippage_bps: Price,
    penalty: Money,
) -> Option<()> {
    let Fill { market, taker_side: side, taker: Party { account, .. }, .. } =
        first!(records, Record::Fill(it) if is_it(it) => { it.taker.order = None; it.clone() })?;
    let price = if side == Side::Sell { Price::MAX } else { 1 };
    let trigger = Trigger { kind: TriggerKind::Stop, price, entry: None, pair: None, whole_position: true };
    let (time_in_force, self_trade, price) = (TimeInForce::Market, SelfTrade::CancelResting, slippage_bps);
    let order = Order { account, market, side, time_in_force, reduce_only: true, self_trade, price, size: 0 };
    let stop = Stop { order, trigger, replaces: None, deadline: None, label: None, expires: None };
    let paid = BalanceChange { account, amount: -penalty, balance: 0, cause: Cause::Penalty };
    records.push(Record::Balance(paid));
    forge(records, 0, Action::PlaceStop(stop), Effect::Done)
}

const IN_BLOCKS: &[InBlocks] = &[
    Plant {
        check: "clock",
        what: "the clock goes back",
        spoil: |_, header, chain| (chain.now > 0).then(|| header.time = chain.now - 1),
    },
    Plant {
        check: "executed_twice",
        what: "a key runs again",
        spoil: |records, _, _| {
            first!(records, it @ Record::Ran { .. } => it.clone()).map(|it| records.push(it))
        },
    },
    Plant {
        check: "deadline",
        what: "an old key runs",
        spoil: |records, _, chain| first!(records, Record::Ran { entry, .. } if chain.now > 0 => entry.key[0] = 0),
    },
    Plant {
        check: "block_order",
        what: "a cancel follows a take",
        spoil: |records, _, _| {
            first!(records, Record::Fill(_) => ())?;
            let is_cancel = |it: &Record| matches!(it, Record::Ran { effect: Effect::Cancelled { .. }, .. });
            records.iter().position(is_cancel).map(|place| records[place..].rotate_left(1))
        },
    },
    Plant {
        check: "block_order",
        what: "a liquidation comes before a stop",
        spoil: |records, _, _| {
            let place = records.iter().position(|it| matches!(it, Record::Fired(_)))?;
            let mut forced = first!(records, Record::Fill(it) => it.clone())?;
            forced.taker.order = None;
            records.insert(place, Record::Fill(forced));
            Some(())
        },
    },
    Plant {
        check: "matching",
        what: "a fill is a tick off",
        spoil: |records, _, _| first!(records, Record::Fill(it) => it.price += 1),
    },
    Plant {
        check: "matching",
        what: "an outcome hides a fill",
        spoil: |records, _, _| first!(records, Record::Ran { effect: Effect::Placed { filled: filled @ 1.., .. }, .. } => *filled -= 1),
    },
    Plant {
        check: "levels",
        what: "a level is a lot off",
        spoil: |records, _, _| first!(records, Record::Level { size, .. } => *size += 1),
    },
    Plant {
        check: "cancel_missed",
        what: "a resting order is called gone",
        spoil: |records, _, chain| {
            first!(records, Record::Ran { entry: Entry { sender, action: Action::Cancel { order }, .. }, effect, .. }
            if chain.books.living.contains_key(&(*sender, *order)) && matches!(effect, Effect::Cancelled { .. })
            => *effect = Effect::Rejected(Rejection::OrderGone))
        },
    },
    Plant {
        check: "cancel_missed",
        what: "a cancelled stop fires",
        spoil: |records, _, chain| {
            let OrderRef { sender, key } = old_stop_that_fires(records, chain)?.name;
            forge(records, sender, Action::Cancel { order: key }, Effect::Cancelled { market: None, size: 0 })
        },
    },
    Plant {
        check: "cancel_missed",
        what: "a stop outlives a cancel-all",
        spoil: |records, _, chain| {
            let sender = old_stop_that_fires(records, chain)?.name.sender;
            forge(
                records,
                sender,
                Action::CancelAll { account: None, market: None, agent: None },
                Effect::Done,
            )
        },
    },
    Plant {
        check: "revocation",
        what: "a revoked agent's stop fires",
        spoil: |records, _, chain| {
            let Fired { name, order, .. } = old_stop_that_fires(records, chain)?;
            forge(records, 0, Action::Revoke { account: order.account, agent: name.sender }, Effect::Done)
        },
    },
    Plant {
        check: "stops",
        what: "a stop fires before its price",
        spoil: |records, _, chain| {
            let (name, Stop { order, trigger, .. }) = first!(records,
            Record::Ran { entry: Entry { sender, key, action: Action::PlaceStop(it) }, effect: Effect::Done, .. }
            if !chain.marks[usize::from(it.order.market)].reaches(&it.order.side, &it.trigger).0
            => (OrderRef { sender: *sender, key: *key }, it.clone()))?;
            let effect = Effect::Placed { market: order.market, filled: 0, resting: 0 };
            let fired = Fired { name, order, trigger, label: None, effect, waits_again: false, withheld: 0 };
            (!has_a_price(records)).then(|| records.push(Record::Fired(fired)))
        },
    },
    Plant {
        check: "stop_missed",
        what: "a position is liquidated while its stop waits",
        spoil: |records, _, _| pass_over_a_stop(records, |_| true, 1, 1),
    },
    Plant {
        check: "stop_missed",
        what: "a position is liquidated beyond the mark, at a price that its stop could afford",
        spoil: |records, _, chain| {
            let is_beyond = |fill: &Fill| {
                let mark = chain.marks.get(usize::from(fill.market));
                fill.taker_side == Side::Sell && mark.is_some_and(|it| fill.price < it.least)
            };
            (!has_a_price(records)).then(|| pass_over_a_stop(records, is_beyond, 500, 1 << 60))?
        },
    },
    Plant {
        check: "stop_missed",
        what: "stops do not fire",
        spoil: |records, _, chain| {
            let is_it = |it: &Record| {
                matches!(it, Record::Fired(Fired { name, order, effect: Effect::Placed { filled: 0, resting: 0, .. }, .. })
                if chain.stops.has(name.name()) && !order.reduce_only)
            };
            leave_out(records, is_it)
        },
    },
    Plant {
        check: "marks",
        what: "a liquidation's mark is none that the oracle allows",
        spoil: |records, _, _| first!(records, Record::Mark(it) => it.price /= 2),
    },
    Plant {
        check: "isolated",
        what: "a position is topped up unasked",
        spoil: |records, _, _| {
            first!(records, Record::IsolatedMargin(it) if it.moved < 0 && it.margin > 0
            => (it.moved, it.margin) = (1, it.margin - it.moved + 1))
        },
    },
    Plant {
        check: "isolated",
        what: "cross margin bears an isolated loss",
        spoil: |records, _, _| {
            leave_out(records, |it| matches!(it, Record::IsolatedMargin(MarginChange { margin: 0, .. })))
        },
    },
    Plant {
        check: "ledger",
        what: "a balance jumps",
        spoil: |records, _, _| first!(records, Record::Balance(it) => it.balance += 1),
    },
    Plant {
        check: "cost",
        what: "a take is overcharged",
        spoil: |records, _, _| {
            let place = records.windows(2).position(|pair| {
                matches!(
                    pair,
                    [
                        Record::Detail { detail: Detail::Cost(_), .. },
                        Record::Ran { effect: Effect::Placed { .. }, .. }
                    ]
                )
            })?;
            first!(records[place..], Record::Detail { detail: Detail::Cost(cost), .. } => *cost += 40_000)
        },
    },
    Plant {
        check: "silent_cut",
        what: "a take is cut, and does not say so",
        spoil: |records, _, _| {
            let place = records.windows(3).position(|three| match three {
                [
                    Record::Detail { detail: Detail::Cost(0), .. },
                    _,
                    Record::Ran { entry, effect: Effect::Placed { .. }, .. },
                ] => {
                    matches!(&entry.action, Action::Place(it) if it.self_trade == SelfTrade::CancelResting)
                }
                _ => false,
            })?;
            records.remove(place);
            Some(())
        },
    },
];

fn verdict(event: &mut Event) -> Option<&mut Verdict> {
    match event {
        Event::Replied { verdict, .. } if *verdict != Verdict::Ack => Some(verdict),
        _ => None,
    }
}

const THROTTLED: Verdict =
    Verdict::Refused(Refusal::Throttled { class: Class::Take, rate_per_s: 1, retry_after_ms: 1 });

const IN_REPLIES: &[InReplies] = &[
    Plant {
        check: "lost",
        what: "an outcome changes",
        spoil: |event, _| first!([verdict(event)?], Verdict::Outcome { outcome, .. } => outcome.height += 1),
    },
    Plant {
        check: "lost",
        what: "a throttled copy is acknowledged",
        spoil: |event, copy| verdict(event).filter(|_| !copy.truth.has_run).map(|it| *it = Verdict::Ack),
    },
    Plant {
        check: "refused_but_executed",
        what: "a throttled copy runs",
        spoil: |event, copy| verdict(event).filter(|_| copy.truth.is_cut).map(|it| *it = THROTTLED),
    },
    Plant {
        check: "refused_but_executed",
        what: "an expired key runs",
        spoil: |event, copy| verdict(event).filter(|_| copy.truth.has_run).map(|it| *it = Verdict::Expired),
    },
    Plant {
        check: "unanswered",
        what: "a verdict goes to an earlier copy",
        spoil: |event, _| first!([event], Event::Replied { copy: copy @ 100_000.., .. } => *copy = 0),
    },
    Plant {
        check: "forgotten",
        what: "a key is too old",
        spoil: |event, _| verdict(event).map(|it| *it = Verdict::TooOld),
    },
    Plant {
        check: "diverged",
        what: "a gateway shows another block",
        spoil: |event, _| {
            let header = BlockHeader::read(&mut &[0; 120][..]);
            *event = Event::Header(BlockHeader { height: 1, ..header });
            Some(())
        },
    },
    Plant {
        check: "wrongly_throttled",
        what: "a quiet sender is throttled",
        spoil: |event, copy| {
            first!([event], Event::Replied { verdict, .. } if copy.is_within_share
                && *verdict != Verdict::Ack => *verdict = THROTTLED)
        },
    },
    Plant {
        check: "unserved",
        what: "a sound venue is unavailable",
        spoil: |event, copy| {
            let is_owed = copy.is_within_share && !copy.is_excused;
            verdict(event).filter(|_| is_owed).map(|it| *it = Verdict::Refused(Refusal::Unavailable))
        },
    },
    Plant {
        check: "late",
        what: "a message takes four blocks",
        spoil: |event, copy| {
            first!([event], Event::Replied { arrived, verdict: Verdict::Outcome { outcome, duplicate: false }, .. }
            if copy.is_within_share && !copy.is_excused => *arrived = outcome.height - 4)
        },
    },
];

const IN_THE_AUDIT: &[Plant<fn(&mut Audit)>] = &[
    Plant { check: "money", what: "a millionth appears", spoil: |audit| audit.fees += 1 },
    Plant {
        check: "money",
        what: "a position is a lot off",
        spoil: |audit| audit.accounts.iter_mut().flat_map(|it| &mut it.1).take(1).for_each(|it| it.size += 1),
    },
    Plant {
        check: "negative_equity",
        what: "a short ends bankrupt",
        spoil: |audit| audit.markets.iter_mut().for_each(|it| it.mark = Price::MAX),
    },
];

fn try_each<F: Sync>(plants: &[Plant<F>], is_caught: impl Fn(&Plant<F>) -> bool + Sync) {
    let is_caught = &is_caught;
    thread::scope(|scope| {
        for first in 0..AT_ONCE {
            scope.spawn(move || {
                for plant in plants.iter().skip(first).step_by(AT_ONCE) {
                    println!("{}\t{}", if is_caught(plant) { "caught" } else { "missed" }, plant.what);
                }
            });
        }
    });
}

pub fn in_blocks(folder: &Path, before: &Findings) {
    try_each(IN_BLOCKS, |plant| {
        let mut chain = Chain::default();
        files::blocks(folder).any(|mut block| {
            let (mut records, _) = files::records(&block.body);
            (plant.spoil)(&mut records, &mut block.header, &chain);
            chain.block(&block.header, &records);
            chain.found.breaches(plant.check) > before.breaches(plant.check)
        })
    });
}

pub fn in_replies(folder: &Path, terms: &Terms, chain: &Chain, before: &Findings) {
    try_each(IN_REPLIES, |plant| {
        let before = before.breaches(plant.check);
        replies::judge(folder, terms, chain, Some((plant, before))).breaches(plant.check) > before
    });
}

pub fn in_the_audit(audited: Option<(Ledgers, &Audit)>) {
    try_each(IN_THE_AUDIT, |plant| {
        let Some((money, audit)) = &audited else { return false };
        let (mut before, mut after, mut spoilt) =
            (Findings::default(), Findings::default(), Audit::clone(audit));
        (plant.spoil)(&mut spoilt);
        money.compare(audit, &mut before);
        money.compare(&spoilt, &mut after);
        after.breaches(plant.check) > before.breaches(plant.check)
    });
}

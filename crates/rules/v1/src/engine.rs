//! The life of a block: cancels and exits run as they are committed, and the rest at the seal.

use std::collections::BTreeSet;
use std::mem;

use tidewater_types::action::{Fingerprint, Operation};
use tidewater_types::block::{Block, BlockHeader, OrderRef, Record, Removal};
use tidewater_types::replay::Step;
use tidewater_types::{
    AccountId, Action, Digest, Effect, Entry, Epoch, GatewayId, Height, Order, Outcome, PublicKey, Rejection,
    SenderId, Size, TimeInForce, UnixMillis, codec,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::State;
use crate::rules::{Books, Watch};
use crate::timers::Timers;

/// The parts of a seal in which messages run, in order.
#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Prices,
    Deposits,
    Makes,
    Takes,
    Last,
}

/// `None` for an action that runs as soon as it is committed.
fn phase(action: &Action) -> Option<Phase> {
    use Operation::{Deposit, FundInsurance, OpenAccount};
    match action {
        Action::Prices(_) => Some(Phase::Prices),
        Action::Operate(it) if matches!(**it, OpenAccount { .. } | Deposit { .. } | FundInsurance { .. }) => {
            Some(Phase::Deposits)
        }
        Action::Grant { .. } | Action::MintAgent { .. } | Action::Withdraw { .. } => Some(Phase::Last),
        _ => order(action)
            .map(|it| if it.time_in_force == TimeInForce::PostOnly { Phase::Makes } else { Phase::Takes }),
    }
}

fn order(action: &Action) -> Option<Order> {
    if let Action::Place(order) | Action::Replace { order, .. } = *action { Some(order) } else { None }
}

/// A message, and how its cancel half failed if it is a replace.
type Queued = (Entry, Option<Rejection>);

#[derive(Default)]
struct OpenBlock {
    body: Vec<u8>,
    executed: u32,
    duplicates: u32,
    queues: [Vec<Queued>; 5],
    /// Post-only orders that took their place at their commit, by priority. `None` once released.
    held: Vec<Option<(Entry, Effect)>>,
}

/// Call [`run`](Self::run) with each step of a block, and then [`seal`](Self::seal).
#[derive(Default)]
pub struct Engine {
    pub(crate) state: State,
    pub(crate) now: UnixMillis,
    epoch: Epoch,
    block: OpenBlock,
    // The rest is derived from the state.
    pub(crate) books: Books,
    pub(crate) watch: Watch,
    pub(crate) public_keys: BTreeSet<PublicKey>,
    pub(crate) switches: Timers<SenderId>,
    pub(crate) expiries: Timers<(AccountId, SenderId)>,
}

impl Engine {
    pub(crate) fn with(mut state: State) -> Self {
        let (senders, grants) = (mem::take(&mut state.senders), mem::take(&mut state.grants));
        let (positions, orders) = (mem::take(&mut state.positions), mem::take(&mut state.orders));
        let mut engine = Self { now: state.header.time, state, ..Self::default() };
        senders.values().for_each(|sender| engine.put_sender(sender.clone()));
        grants.values().for_each(|grant| engine.put_grant(grant.clone()));
        positions.values().for_each(|&position| engine.put_position(position));
        orders.values().for_each(|&order| engine.rest(order));
        engine
            .watch
            .distressed
            .extend(engine.state.accounts.values().filter(|it| it.distressed).map(|it| it.id));
        engine.switches.advance(engine.now);
        engine.expiries.advance(engine.now);
        engine.books.take_changes().for_each(drop);
        engine
    }

    pub fn header(&self) -> BlockHeader {
        self.state.header
    }

    /// `None` if anything has been applied since the last seal.
    pub fn sealed_state(&self) -> Option<&State> {
        let OpenBlock { body, queues, held, .. } = &self.block;
        (body.is_empty() && held.is_empty() && queues.iter().all(Vec::is_empty)).then_some(&self.state)
    }

    /// Returns the number of entries that ran. They have no stamps, and a batch ends at any that is malformed.
    pub fn run(&mut self, step: &Step) -> usize {
        let body = match step {
            Step::Apply(body) => body,
            Step::Advance(time) => {
                self.now = self.now.max(*time);
                return 0;
            }
        };
        let entries = codec::sequence::<(GatewayId, Entry)>(body).map_while(Result::ok);
        entries.map(|(_, entry)| self.commit(entry)).count()
    }

    fn commit(&mut self, entry: Entry) {
        let Entry { sender, key, .. } = entry;
        if self.state.keys.is_claimed(sender, key, self.state.header.time) {
            self.block.duplicates += 1;
            return self.record(&Record::Duplicate { sender, key });
        }
        if key.deadline() < self.now {
            return self.record(&Record::Expired { sender, key });
        }
        let (content, height) =
            (Fingerprint(xxh3_64(&codec::encode(&entry.action)) as u32), self.open_height());
        self.state.keys.claim(sender, key, content, height);
        if let Action::Cancel { order } = entry.action
            && let Some(order) = self.unrest(OrderRef { sender, key: order })
        {
            let effect = Effect::Cancelled { market: Some(order.market), size: order.remaining };
            return self.conclude(entry, Some(order.account), effect);
        }
        let Some(phase) = phase(&entry.action) else { return self.answer((entry, None)) };
        let mut veto = None;
        if let Action::Replace { old, .. } = entry.action
            && !self.remove(OrderRef { sender, key: old }, Removal::Replaced { by: key })
        {
            veto = self.cancel_early(sender, key, old).err();
        }
        let may_hold = phase == Phase::Makes && !self.state.keys.is_cancelled(sender, key);
        match order(&entry.action).filter(|_| may_hold).map(|order| self.place(sender, key, &order, veto)) {
            Some(Ok(effect)) => self.block.held.push(Some((entry, effect))),
            _ => self.block.queues[phase as usize].push((entry, veto)),
        }
    }

    /// Queues an order that has just left the book for the seal, if it was only held.
    pub(crate) fn release(&mut self, priority: u64) -> bool {
        let first = self.state.totals.next_priority - self.block.held.len() as u64;
        let Some(place) = priority.checked_sub(first) else { return false };
        let (entry, _) = self.block.held[place as usize].take().expect("an order leaves the book once");
        self.block.queues[Phase::Makes as usize].push((entry, None));
        true
    }

    fn answer(&mut self, (entry, veto): Queued) {
        let (account, result) = match self.check_sender(entry.sender) {
            Ok(()) => self.execute(&entry, veto),
            Err(rejection) => (None, Err(rejection)),
        };
        let is_stranger = matches!(result, Err(Rejection::NotAuthorised | Rejection::UnknownAccount));
        self.conclude(entry, account.filter(|_| !is_stranger), result.unwrap_or_else(Effect::Rejected));
    }

    fn conclude(&mut self, entry: Entry, account: Option<AccountId>, effect: Effect) {
        let outcome = Outcome { height: self.open_height(), effect };
        self.state.keys.settle(entry.sender, entry.key, outcome);
        self.block.executed += 1;
        self.record(&Record::Ran { entry, account, effect });
    }

    /// The account that the action concerns, and what it did.
    fn execute(
        &mut self,
        entry: &Entry,
        veto: Option<Rejection>,
    ) -> (Option<AccountId>, Result<Effect, Rejection>) {
        let Entry { sender, key, ref action } = *entry;
        match *action {
            Action::Place(ref order) | Action::Replace { ref order, .. } => {
                let is_cancelled = self.state.keys.is_cancelled(sender, key)
                    || self.overdue_switch(sender).is_some_and(|at| key.created() < at);
                let veto = veto.or(is_cancelled.then_some(Rejection::CancelledFirst));
                (Some(order.account), self.place(sender, key, order, veto))
            }
            Action::Cancel { order } => {
                let effect = Effect::Cancelled { market: None, size: Size(0) };
                (None, self.cancel_early(sender, key, order).and(Ok(effect)))
            }
            Action::CancelAll { account, market, agent } => {
                let readable = account.filter(|&account| self.may_read(sender, account));
                (readable, self.cancel_all(sender, key, account, market, agent))
            }
            Action::DeadMan { at } => (None, self.set_dead_man(sender, key, at)),
            Action::Grant { account, agent, ref markets, expires } => {
                (Some(account), self.grant(sender, key, (account, agent), markets, expires))
            }
            Action::Revoke { account, agent } => (Some(account), self.revoke(sender, key, (account, agent))),
            Action::MintAgent { public_key, .. } => (None, self.mint(sender, public_key)),
            Action::Withdraw { account, amount } => (Some(account), self.withdraw(sender, account, amount.0)),
            Action::Prices(ref prices) if sender == SenderId::ORACLE => (None, self.set_marks(prices, key)),
            Action::Operate(ref operation) if sender == SenderId::OPERATOR => {
                match (&**operation, self.operate(operation)) {
                    (&Operation::Deposit { account, .. }, result)
                    | (_, result @ Ok(Effect::Opened { account })) => (Some(account), result),
                    (_, result) => (None, result),
                }
            }
            _ => (None, Err(Rejection::NotAuthorised)),
        }
    }

    /// `epoch` is 0, unless a forced start seals the last block of these rules.
    pub fn seal(&mut self, epoch: Epoch) -> Block {
        self.epoch = epoch;
        self.fire_timers();
        self.run_phase(Phase::Prices);
        self.fund();
        self.run_phase(Phase::Deposits);
        self.confirm_held();
        self.run_phase(Phase::Makes);
        self.liquidate();
        self.run_phase(Phase::Takes);
        self.run_phase(Phase::Last);
        self.books.take_changes().for_each(|level| codec::append(&mut self.block.body, &level));

        let now = self.now;
        self.state.fences.remove_if(|fence| fence.key.deadline() < now);
        self.state.grants.remove_if(|grant| grant.terms.is_none() && grant.latest.deadline() < now);
        let OpenBlock { body, executed, duplicates, .. } = mem::take(&mut self.block);
        let (height, parent, state) = (self.open_height(), self.state.header.digest(), Digest::default());
        self.state.header =
            BlockHeader { height, time: now, parent, body: Digest::of(&body), state, executed, duplicates };
        self.state.header.state = self.state.hash();
        Block { header: self.state.header, body: body.into() }
    }

    fn run_phase(&mut self, phase: Phase) {
        mem::take(&mut self.block.queues[phase as usize]).into_iter().for_each(|queued| self.answer(queued));
    }

    /// Gives the held orders their outcomes, unless the block's prices, a halt or a timer now bar them.
    fn confirm_held(&mut self) {
        for (entry, effect) in mem::take(&mut self.block.held).into_iter().flatten() {
            let order = order(&entry.action).expect("only orders are held");
            if self.check_price(&order).is_ok() && self.overdue(order.account, entry.sender).is_none() {
                self.conclude(entry, Some(order.account), effect);
            } else {
                self.unrest(OrderRef { sender: entry.sender, key: entry.key });
                self.block.queues[Phase::Makes as usize].push((entry, None));
            }
        }
    }

    pub(crate) fn record(&mut self, record: &Record) {
        codec::append(&mut self.block.body, record);
    }

    pub(crate) fn open_height(&self) -> Height {
        Height(self.state.header.height.0 + 1).in_epoch(self.epoch)
    }
}

//! Writes the history of a small venue that keeps its promises, for a test to spoil.
//!
//! It runs for 10 s, with a block every 10 ms. What is sent in one block's time runs in the next.

use std::collections::BTreeMap;

use tidewater_check::history::{
    BlockRecorder, ConnectionId, CopyId, Event, Expect, Facts, Fault, Gateway, Group, Recorder, Sender, Sent,
};
use tidewater_check::{History, Promise, Report, check};
use tidewater_types::action::{Operation, SelfTrade};
use tidewater_types::balance::{BalanceChange, Cause, FillKind};
use tidewater_types::block::{Block, BlockHeader, Fill, OrderRef, Party, Record, Removal};
use tidewater_types::client::Verdict;
use tidewater_types::query::{Audit, MarketView, PositionView};
use tidewater_types::venue::MarketSpec;
use tidewater_types::*;

pub const MS: Micros = 1000;
pub const BLOCKS: u64 = 1010;
pub const MAKER: SenderId = SenderId(2);
pub const TAKER: SenderId = SenderId(3);
/// Trades the maker's account.
pub const AGENT: SenderId = SenderId(4);
/// The only sender of the group that is marked as served.
pub const QUIET: SenderId = SenderId(5);
pub const ACCOUNTS: [AccountId; 2] = [AccountId(0), AccountId(1)];
pub const RESTS: Effect = Effect::Placed { market: MarketId(0), filled: Size(0), resting: Size(1) };
pub const DONE: Effect = Effect::Cancelled { market: None, size: Size(0) };
pub const THROTTLED: Verdict =
    Verdict::Refused(Refusal::Throttled { class: Class::Cancel, rate_per_s: 1, retry_after_ms: 1 });
const DEPOSIT: i128 = 1_000_000;
const PRICE: Price = Price(100);

pub struct Script {
    pub facts: Facts,
    pub events: Vec<Event>,
    pub records: BTreeMap<Height, Vec<Record>>,
    pub audit: Audit,
    /// Blocks due in this time arrive at its end.
    pub stall_us: std::ops::Range<Micros>,
    /// The venue's clock leaps by this many milliseconds before this block.
    pub outage: (Height, u64),
    balances: [i128; 2],
    copies: u32,
    keys: u128,
}

pub fn height(at_us: Micros) -> Height {
    Height(at_us / (10 * MS))
}

/// Where a message sent at this time runs.
pub fn next(at_us: Micros) -> Height {
    Height(height(at_us).0 + 1)
}

pub fn order(account: AccountId, side: Side, time_in_force: TimeInForce) -> Action {
    let (market, self_trade) = (MarketId(0), SelfTrade::default());
    Action::Place(Order {
        account,
        market,
        side,
        time_in_force,
        reduce_only: false,
        self_trade,
        price: PRICE,
        size: Size(1),
    })
}

pub fn quote() -> Action {
    order(ACCOUNTS[0], Side::Sell, TimeInForce::PostOnly)
}

pub fn junk_cancel() -> Action {
    Action::Cancel { order: Key::default() }
}

pub fn outcome(height: Height, effect: Effect) -> Verdict {
    Verdict::Outcome { outcome: Outcome { height, effect }, duplicate: false }
}

pub fn grant() -> Action {
    Action::Grant { account: ACCOUNTS[0], agent: AGENT, markets: Vec::new(), expires: None }
}

/// A fault from 4 s to 8 s.
pub fn fault(primaries: &[u8]) -> Fault {
    let primaries = primaries.iter().copied().map(ReplicaId).collect();
    Fault {
        label: "pause".into(),
        start_us: 4000 * MS,
        end_us: Some(8000 * MS),
        primaries,
        ..Fault::default()
    }
}

impl Script {
    /// The capacity is 1,000 a second, so cancels are guaranteed 450.
    pub fn new() -> Self {
        let group = |name: &str, expect| Group { name: name.into(), expect, reads: true, failover: false };
        let sender = |id: SenderId| Sender { id, holder: HolderId(id.0), group: Some((id == QUIET).into()) };
        let facts = Facts {
            name: "script".into(),
            end_us: 10_000 * MS,
            capacity: 1000,
            budgets: [5, 45, 25, 25],
            groups: vec![group("busy", Expect::Any), group("quiet", Expect::Served)],
            senders: [MAKER, TAKER, AGENT, QUIET].map(sender).into(),
            gateways: vec![Gateway { id: GatewayId(0), region: 0 }],
            ..Facts::default()
        };
        let accounts = vec![(Money(0), Vec::new()); 2];
        let audit = Audit {
            height: Height(BLOCKS),
            fees: Money(0),
            insurance: Money(0),
            markets: Vec::new(),
            accounts,
        };
        let mut script = Self {
            facts,
            events: Vec::new(),
            records: BTreeMap::new(),
            audit,
            stall_us: 0..0,
            outage: (Height(0), 0),
            balances: [0; 2],
            copies: 0,
            keys: 0,
        };
        script.set_up();
        script
    }

    fn set_up(&mut self) {
        let spec = MarketSpec {
            symbol: "X".into(),
            tick_micros: 2,
            lot_micros: 1_000_000,
            min_size: Size(1),
            band_bps: 1000,
            max_leverage: 10,
            maker_fee_ppm: 0,
            taker_fee_ppm: 0,
            price: PRICE,
        };
        let (id, mark) = (MarketId(0), PRICE);
        self.audit.markets =
            vec![MarketView { id, spec: spec.clone(), mark, halted: false, stale: false, open_interest: 0 }];
        let open = |owner, account| {
            (Operation::OpenAccount { owner, deposit: Money(DEPOSIT) }, Effect::Opened { account })
        };
        let list = (Operation::ListMarket(spec), Effect::Listed { market: MarketId(0) });
        for (operation, effect) in [list, open(MAKER, ACCOUNTS[0]), open(TAKER, ACCOUNTS[1])] {
            self.run(0, SenderId::OPERATOR, Action::Operate(Box::new(operation)), effect);
        }
        ACCOUNTS.into_iter().for_each(|account| self.credit(0, account, DEPOSIT, Cause::Deposit));
        self.run(0, MAKER, grant(), Effect::Done);
    }

    pub fn entry(&mut self, at_us: Micros, sender: SenderId, action: Action) -> Entry {
        self.keys += 1;
        Entry { sender, key: Key::new(at_us / MS, self.keys), action }
    }

    pub fn send(&mut self, at_us: Micros, entry: &Entry) -> CopyId {
        let (gateway, connection, seen) = (GatewayId(0), ConnectionId(0), height(at_us));
        self.events.push(Event::Sent(Sent {
            due_us: at_us,
            sent_us: at_us,
            gateway,
            connection,
            seen,
            entry: entry.clone(),
        }));
        self.copies += 1;
        CopyId(self.copies - 1)
    }

    /// Sends a copy, and gets this reply after 20 ms.
    pub fn answer(&mut self, at_us: Micros, entry: &Entry, verdict: Verdict) {
        let copy = self.send(at_us, entry);
        self.events.push(Event::Replied { copy, at_us: at_us + 20 * MS, arrived: height(at_us), verdict });
    }

    /// Sends a new key, which gets this reply and never runs.
    pub fn refuse(&mut self, at_us: Micros, sender: SenderId, verdict: Verdict) -> Entry {
        let entry = self.entry(at_us, sender, junk_cancel());
        self.answer(at_us, &entry, verdict);
        entry
    }

    pub fn record(&mut self, height: Height, record: Record) {
        self.records.entry(height).or_default().push(record);
    }

    pub fn execute(&mut self, height: Height, entry: &Entry, effect: Effect) {
        self.record(height, Record::Ran { entry: entry.clone(), account: None, effect });
    }

    pub fn run_in(&mut self, height: Height, at_us: Micros, entry: &Entry, effect: Effect) {
        self.answer(at_us, entry, outcome(height, effect));
        self.execute(height, entry, effect);
    }

    /// Sends a new key, which runs in the next block.
    pub fn run(&mut self, at_us: Micros, sender: SenderId, action: Action, effect: Effect) -> Entry {
        let entry = self.entry(at_us, sender, action);
        self.run_in(next(at_us), at_us, &entry, effect);
        entry
    }

    pub fn operate(&mut self, at_us: Micros, operation: Operation) {
        self.run(at_us, SenderId::OPERATOR, Action::Operate(Box::new(operation)), Effect::Done);
    }

    /// Writes a line of the account's ledger, and brings the audit up to date.
    pub fn credit(&mut self, at_us: Micros, account: AccountId, amount: i128, cause: Cause) {
        let place = account.0 as usize;
        self.balances[place] += amount;
        self.audit.accounts[place].0.0 += amount;
        let change =
            BalanceChange { account, amount: Money(amount), balance: Money(self.balances[place]), cause };
        self.record(next(at_us), Record::Balance(change));
    }

    pub fn remove(&mut self, at_us: Micros, order: &Entry, cause: Removal) {
        let (order, account, market) = (name(order), ACCOUNTS[0], MarketId(0));
        self.record(next(at_us), Record::Removed { order, account, market, size: Size(1), cause });
    }

    pub fn commit_capacity(&mut self, at_us: Micros, per_second: u32) {
        self.operate(at_us, Operation::SetCapacity { per_second });
    }

    /// The taker buys one lot from this quote, for 200 and a fee of 3.
    pub fn take(&mut self, at_us: Micros, maker: &Entry) {
        let taker = self.entry(at_us, TAKER, order(ACCOUNTS[1], Side::Buy, TimeInForce::ImmediateOrCancel));
        let party =
            |account, entry: &Entry, fee| Party { account, order: Some(name(entry)), fee: Money(fee) };
        let (maker, taking) = (party(ACCOUNTS[0], maker, 0), party(ACCOUNTS[1], &taker, 3));
        let fill = Fill {
            market: MarketId(0),
            price: PRICE,
            size: Size(1),
            taker_side: Side::Buy,
            maker,
            taker: taking,
        };
        self.record(next(at_us), Record::Fill(fill));
        let cause = Cause::Fill { market: MarketId(0), kind: FillKind::Trade, profit: Money(0) };
        self.credit(at_us, ACCOUNTS[1], -3, cause);
        self.run_in(
            next(at_us),
            at_us,
            &taker,
            Effect::Placed { market: MarketId(0), filled: Size(1), resting: Size(0) },
        );
        self.audit.fees.0 += 3;
        for ((_, positions), lots) in self.audit.accounts.iter_mut().zip([-1, 1]) {
            let size = positions.pop().map_or(0, |position| position.size) + lots;
            positions.push(PositionView { market: MarketId(0), size, cost: Money(i128::from(size) * 200) });
        }
    }

    pub fn blocks(&self) -> Vec<Block> {
        let mut parent = Digest::default();
        let block = |height| {
            let mut body = Vec::new();
            self.records
                .get(&height)
                .into_iter()
                .flatten()
                .for_each(|record| codec::append(&mut body, record));
            let header = BlockHeader {
                height,
                time: height.0 * 10 + if height >= self.outage.0 { self.outage.1 } else { 0 },
                parent,
                body: Digest::of(&body),
                ..Default::default()
            };
            parent = header.digest();
            Block { header, body: body.into() }
        };
        (1..=BLOCKS.max(self.facts.end_us / (10 * MS) + 10)).map(Height).map(block).collect()
    }

    pub fn write(&self, blocks: &[Block], mut events: Recorder, mut chain: BlockRecorder) -> History {
        self.events.iter().for_each(|event| events.record(event));
        for block in blocks {
            let due_us = block.header.height.0 * 10 * MS;
            let at_us = if self.stall_us.contains(&due_us) { self.stall_us.end } else { due_us };
            let source = NodeId::Executor(ReplicaId(0));
            events.record(&Event::Header {
                at_us,
                gateway: Some(GatewayId(0)),
                source,
                header: block.header,
            });
            chain.record(block);
        }
        events.record(&Event::Audited(Box::new(self.audit.clone())));
        History {
            facts: self.facts.clone(),
            events: vec![events.finish().unwrap()],
            blocks: vec![chain.finish().unwrap()],
        }
    }

    pub fn report_on(&self, blocks: &[Block]) -> Report {
        check(&self.write(blocks, Recorder::in_memory(), BlockRecorder::in_memory())).unwrap()
    }

    pub fn report(&self) -> Report {
        self.report_on(&self.blocks())
    }

    #[track_caller]
    pub fn holds(&self) {
        let report = self.report();
        assert!(report.ok, "{report}");
    }

    #[track_caller]
    pub fn breaks(&self, promise: Promise) {
        assert_breaks_only(&self.report(), promise);
    }
}

pub fn burst(script: &mut Script, at_us: Micros, sender: SenderId, copies: u64) {
    for _ in 0..copies {
        script.run(at_us, sender, junk_cancel(), DONE);
    }
}

pub fn name(entry: &Entry) -> OrderRef {
    OrderRef { sender: entry.sender, key: entry.key }
}

#[track_caller]
pub fn assert_breaks_only(report: &Report, promise: Promise) {
    let broken: Vec<_> =
        report.violations.iter().filter(|&(_, &count)| count > 0).map(|(&broken, _)| broken).collect();
    assert_eq!(broken, [promise], "{report}");
    assert!(!report.ok && report.to_string().contains(promise.name()));
}

/// Another class offers more than half the capacity for a moment.
pub fn busy_at(script: &mut Script, at_us: Micros) {
    for _ in 0..51 {
        script.run(at_us, MAKER, quote(), RESTS);
    }
}

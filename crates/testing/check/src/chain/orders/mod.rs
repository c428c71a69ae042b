//! Follows every resting order through the blocks, for `cancel_missed` and `revocation`.

mod cancels;
mod stops;
mod sweeps;

use std::io;

use foldhash::{HashMap, HashSet};
use tidewater_types::block::{BlockHeader, OrderRef, Record, Removal};
use tidewater_types::orders::{Quoted, Sweep};
use tidewater_types::{
    AccountId, Effect, Entry, Height, Key, MarketId, Order, Rejection, SenderId, Size, UnixMillis,
};

use self::sweeps::{Kill, Sweeps};
use super::authority::Authority;
use super::{name, replay};
use crate::findings::{Findings, Promise};
use crate::history::Stream;
use crate::records::{Evidence, KeyRecord, Position};
use crate::run::LONGEST_GAP_US;
use crate::spill::{Spill, SpillWriter};

/// The orders that one record stands for get their own within this long of making blocks.
const CLEARING_MS: u64 = 2_000;
/// An order that outlives more cancel-alls than this is held to the newest.
const MOST_OUTLIVED: usize = 16;

#[derive(Clone, Copy)]
struct Resting {
    account: AccountId,
    market: MarketId,
    size: u32,
    placed: Position,
    /// The key of the message that placed it, which for a mass quote is not the order's own.
    message: Key,
    /// It waits for its trigger. No record of a large sweep stands for it.
    is_stop: bool,
    /// It is a reduce-only stop, whether or not it has fired.
    is_exit: bool,
}

struct Orders<'a> {
    height: Height,
    position: Position,
    time: UnixMillis,
    /// The venue's clock, less the time in which it made no blocks.
    working_ms: u64,
    /// With those that are dead, and have yet to get their own record.
    resting: HashMap<OrderRef, Resting>,
    last_removed: Option<OrderRef>,
    /// The keys that owners cancelled before any order had them.
    cancelled_by_owner: HashSet<(SenderId, Key)>,
    /// As of this record, unlike `authority`.
    supervisors: HashSet<(SenderId, AccountId)>,
    sweeps: Sweeps,
    authority: Authority,
    by_key: SpillWriter<'a, KeyRecord>,
    findings: Findings,
}

pub(crate) fn replay_orders(stream: &Stream, by_key: &Spill<KeyRecord>) -> io::Result<Findings> {
    let mut orders = Orders {
        height: Height(0),
        position: 0,
        time: 0,
        working_ms: 0,
        resting: HashMap::default(),
        last_removed: None,
        cancelled_by_owner: HashSet::default(),
        supervisors: HashSet::default(),
        sweeps: Sweeps::default(),
        authority: Authority::default(),
        by_key: by_key.writer(),
        findings: Findings::default(),
    };
    replay(stream, |block, records, first| orders.apply(&block.header, records, first))?;
    let mut left: Vec<_> = std::mem::take(&mut orders.resting).into_iter().collect();
    left.sort_unstable_by_key(|&(order, _)| order);
    orders.position = Position::MAX;
    left.into_iter().try_for_each(|(order, resting)| orders.check_life(order, resting))?;
    orders.by_key.finish()?;
    Ok(orders.findings)
}

impl Orders<'_> {
    fn apply(&mut self, header: &BlockHeader, records: &[Record], first: Position) -> io::Result<()> {
        self.working_ms += header.time.saturating_sub(self.time).min(LONGEST_GAP_US / 1000);
        (self.height, self.time) = (header.height, header.time);
        let revoked = self.authority.apply(self.height, records, first);
        for (place, record) in records.iter().enumerate() {
            self.position = first + place as Position;
            match *record {
                Record::Ran { ref entry, effect, .. } => self.ran(entry, effect)?,
                Record::Fill(fill) => {
                    if let Some(order) = fill.maker.order {
                        self.filled(order, fill.maker.account, fill.size)?;
                    }
                }
                Record::Removed { order, .. } => {
                    self.remove(order)?;
                    self.last_removed = Some(order);
                }
                Record::Fired(ref fired) => self.stop_fired(&fired.0)?,
                Record::Reduced { order, size, .. } => {
                    self.resting.entry(order).and_modify(|it| it.size = it.size.saturating_sub(size.0));
                }
                Record::Quoted(Quoted { name, order, rejection: None }) => {
                    let message = records[place..].iter().find_map(|record| match record {
                        Record::Ran { entry, .. } => Some(entry.key),
                        _ => None,
                    });
                    self.placed(name, message.unwrap_or_default(), &order, Size(0), order.size)?;
                }
                Record::Sweep(Sweep { sender, account, market, cause, pending: 1.. }) => {
                    let promise =
                        if cause == Removal::Revoked { Promise::Revocation } else { Promise::CancelMissed };
                    let spares_exits =
                        [Removal::DeadMan, Removal::Protection, Removal::Liquidation].contains(&cause);
                    let kill =
                        Kill { position: self.position, working_ms: self.working_ms, promise, spares_exits };
                    self.sweeps.kill((sender, account, market), kill);
                }
                _ => {}
            }
        }
        if revoked {
            self.check_revoked_orders_are_dead();
        }
        Ok(())
    }

    fn check_revoked_orders_are_dead(&mut self) {
        for (&order, &resting) in &self.resting {
            if self.authority.revoked_in(order.sender, resting.account) == Some(self.height)
                && self.killer(order, resting).is_none()
            {
                self.findings.add(Promise::Revocation, || {
                    format!(
                        "{} still rests after its agent was revoked in block {}",
                        show(order),
                        self.height
                    )
                });
            }
        }
    }

    fn ran(&mut self, entry: &Entry, effect: Effect) -> io::Result<()> {
        self.check_cancel(entry, effect)?;
        self.last_removed = None;
        match (entry.action.order_or_stop(), effect) {
            (Some(order), Effect::Done) => self.stop_placed(name(entry), order)?,
            (Some(order), Effect::Placed { filled, resting, .. }) => {
                self.placed(name(entry), entry.key, order, filled, resting)?
            }
            (Some(order), Effect::Rejected(Rejection::NotAuthorised))
                if self.authority.is_owed_access(entry.sender, order.account, self.height) =>
            {
                self.findings.add(Promise::Revocation, || {
                    format!(
                        "block {} rejects {}, though its agent holds a grant",
                        self.height,
                        show(name(entry))
                    )
                });
            }
            _ => {}
        }
        Ok(())
    }

    fn placed(
        &mut self,
        name: OrderRef,
        message: Key,
        order: &Order,
        filled: Size,
        size: Size,
    ) -> io::Result<()> {
        let Order { account, market, .. } = *order;
        if filled.0 > 0 || !self.authority.ends_after(name.sender, account, self.height, self.position) {
            self.check_authority(name, account);
        }
        if filled.0 == 0 && size.0 == 0 {
            return Ok(());
        }
        self.check_not_cancelled_by_owner(name, account);
        let resting = Resting {
            account,
            market,
            size: size.0,
            placed: self.position,
            message,
            is_stop: false,
            is_exit: false,
        };
        if size.0 == 0 {
            return self.check_life(name, resting);
        }
        self.resting.insert(name, resting);
        Ok(())
    }

    fn check_not_cancelled_by_owner(&mut self, name: OrderRef, account: AccountId) {
        let has_cancelled = |it| it != name.sender && self.cancelled_by_owner.contains(&(it, name.key));
        let supervisors = self.supervisors.iter().filter(|it| it.1 == account).map(|it| it.0);
        if !self.cancelled_by_owner.is_empty()
            && supervisors.chain(self.authority.owner(account)).any(has_cancelled)
        {
            self.findings.add(Promise::CancelMissed, || {
                format!(
                    "{} is live in block {}, after its account's owner cancelled it",
                    show(name),
                    self.height
                )
            });
        }
    }

    fn filled(&mut self, order: OrderRef, account: AccountId, size: Size) -> io::Result<()> {
        self.check_authority(order, account);
        let Some(resting) = self.resting.get_mut(&order).filter(|resting| resting.size >= size.0) else {
            self.findings.add(Promise::CancelMissed, || {
                format!("block {} fills {size} lots of {} that are not on the book", self.height, show(order))
            });
            return Ok(());
        };
        resting.size -= size.0;
        let resting = *resting;
        if let Some(kill) = self.killer(order, resting) {
            let height = self.height;
            self.findings
                .add(kill.promise, || format!("block {height} fills {}, which was swept", show(order)));
        }
        if resting.size == 0 {
            self.remove(order)?;
        }
        Ok(())
    }

    fn killer(&self, order: OrderRef, resting: Resting) -> Option<Kill> {
        self.sweeps
            .killer((order.sender, resting.account, resting.market), resting.placed, resting.is_exit)
            .filter(|_| !resting.is_stop)
    }

    fn remove(&mut self, order: OrderRef) -> io::Result<Option<Resting>> {
        let Some(resting) = self.resting.remove(&order) else { return Ok(None) };
        self.check_life(order, resting).map(|()| Some(resting))
    }

    /// Judges an order's whole time on the book, which ends here.
    fn check_life(&mut self, order: OrderRef, resting: Resting) -> io::Result<()> {
        let (kill, height) = (self.killer(order, resting), self.height);
        if let Some(kill) = kill.filter(|kill| self.working_ms > kill.working_ms + CLEARING_MS) {
            self.findings.add(kill.promise, || {
                format!("{} was swept, and over 2 s later, in block {height}, it had no record", show(order))
            });
        }
        let died = kill.map_or(self.position, |kill| kill.position);
        for cancel_alls in self.sweeps.before((order.sender, resting.account, resting.market), died) {
            if let Some((key, swept)) =
                cancel_alls.last().and_then(|it| it.fence).filter(|it| it.0 > resting.message)
            {
                self.findings.add(Promise::CancelMissed, || {
                    format!(
                        "{} is live in block {height}, after cancel-all {key} in block {swept}",
                        show(order)
                    )
                });
                break;
            }
            // Only the clients' record shows whether it had been answered when these were sent.
            for outlived in
                cancel_alls.iter().rev().take_while(|it| it.position > resting.placed).take(MOST_OUTLIVED)
            {
                let message = OrderRef { key: resting.message, ..order };
                self.by_key.file(message, Evidence::Outlived { cancel_all: outlived.name })?;
            }
        }
        Ok(())
    }

    fn check_authority(&mut self, order: OrderRef, account: AccountId) {
        if !self.authority.may_trade(order.sender, account, self.height) {
            self.findings.add(Promise::Revocation, || {
                let cause = match self.authority.revoked_in(order.sender, account) {
                    Some(height) => format!("after a revocation in block {height}"),
                    None => "before a grant took effect".into(),
                };
                format!("{} trades account {account} in block {}, {cause}", show(order), self.height)
            });
        }
    }
}

fn show(order: OrderRef) -> String {
    format!("order {} of sender {}", order.key, order.sender)
}

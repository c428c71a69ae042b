//! The ledger of fair shares. The engine decides by it, so it is a pure function of its calls, in integers.
//!
//! What runs adds its cost to its holder's *debt* in that class. As time passes the capacity pays the debts off: the classes
//! by their guarantees, and a class's debtors evenly, by weight. What a debtor is paid a second is the *level*. So a busy
//! holder gets the level, and the venue admits its capacity, give or take the change in the debts. Those are bounded.
//!
//! | a copy runs if | so that | see |
//! |---|---|---|
//! | Its holder owes less than its *allowance*: one message and 100 ms of the level | Shares are max-min fair | `payment`, `tiny` |
//! | It would have, had it been judged in time | The venue's own delay is no burst | `history` |
//! | Its holder floods with takes, and had share left as it arrived | A stall moves no share | `floods` |
//! | Its holder keeps to the *floor*, going by stamps | The contract's first test holds whatever the debts are | `counts` |
//! | Its key has had less than its part of the holder's share | No key starves another | `keys` |
//! | It is a cancel or an exit, and too old for a refusal to help | A maker learns in time that it must cancel again | `ledger` |
//! | It is a pull, or a cancel or an exit of the operator's | Stale quotes go, and the operator can always clear an account | `ledger` |
//!
//! A verdict reads its holder's rows, the [`Figures`], which change only in [`Shares::advance`], and whether two common sums have
//! run out: that of `quiet` holders, who have no rows, and the capacity that went unused. While the venue is far from its capacity
//! the ledger *sleeps*, and keeps one sum.

mod census;
mod counts;
mod debtors;
mod floods;
mod history;
mod keys;
mod ledger;
mod payment;
mod quiet;
mod shallow;
mod table;
mod tiny;

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::venue::Budgets;
use tidewater_types::{Class, HolderId, SenderId, codec};
use xxhash_rust::xxh3::xxh3_128;

pub use self::counts::Counts;
pub use self::keys::overdraft;
use self::ledger::Ledger;
use self::table::Id;

/// Cost, in [`UNIT`]s for each message.
pub type Amount = i64;
pub const UNIT: Amount = 1 << 24;

/// No message costs more.
const LARGEST_COST: u64 = 32_768;
/// The ledger wakes unless this much of the capacity covers all that is owed, and the costliest message besides. So until then no
/// holder can be near its allowance.
const WAKING_MS: u64 = 40;
/// A longer block is a stall, for which there is credit.
const LONGEST_BLOCK_MS: u64 = 200;
/// It sleeps again after so long with no cause to wake.
const WAKEFUL_MS: u64 = 2_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// The cost to admit a second.
    pub capacity: u32,
    pub budgets: Budgets,
    /// The longest gap between blocks that the venue allows itself. Times that depend on distances are parts of it.
    pub stall_ms: u32,
    /// See [`Fix::FloodLeavesNoRoom`](tidewater_types::fixes::Fix). Only [`Shares::advance`] reads it, so it is not stored.
    #[borsh(skip)]
    pub flood_leaves_no_room: bool,
    /// A throttle asks for at least one message's time at the share, as it does from rules 7 on. Each commit says so afresh.
    #[borsh(skip)]
    pub waits_a_message: bool,
}

impl Terms {
    fn capacity_per_ms(&self) -> Amount {
        Amount::from(self.capacity.max(1)) * UNIT / 1_000
    }

    fn guarantee_of(&self, class: Class, capacity: Amount) -> Amount {
        capacity / 100 * Amount::from(self.budgets.0[class as usize])
    }

    #[inline]
    fn stall_ms(&self) -> u64 {
        self.stall_ms.clamp(250, 1_000).into()
    }

    fn is_cause_to_wake(&self, owed: u64) -> bool {
        owed + LARGEST_COST > u64::from(self.capacity) * WAKING_MS / 1_000
    }
}

/// One copy of a message.
#[derive(Clone, Copy, Debug)]
pub struct Offer {
    pub holder: HolderId,
    pub sender: SenderId,
    /// Its holder's. It is at least 1.
    pub weight: u32,
    pub class: Class,
    /// Its list price.
    pub cost: u32,
    /// When it reached its gateway.
    pub stamp_ms: u64,
    /// How long the venue may have left it unread before that.
    pub waited_ms: u32,
    /// The gateway has sent it before. Its holder sent it once, so it counts against the floor only if it runs.
    pub is_repeat: bool,
    /// It went by a heavy lane, where it may have waited behind its holder's own excess.
    pub is_heavy: bool,
    /// It is what is left of a throttled mass quote, and only removes quotes. Placing those paid for that, so it uses no share.
    pub is_pull: bool,
}

/// Whether such a message is never throttled, though it has a class.
#[inline]
pub fn is_exempt(sender: SenderId, class: Class) -> bool {
    sender == SenderId::OPERATOR && matches!(class, Class::Exit | Class::Cancel)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Throttle {
    /// The holder's share of the class.
    pub rate_per_s: u32,
    pub retry_after_ms: u32,
}

/// How a class stood at the last payment. The first four are for each unit of weight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Figures {
    pub level_per_ms: Amount,
    pub floor_per_ms: Amount,
    pub allowance: Amount,
    /// All that a holder would have been paid, had it always been in debt. It wraps, and starts again after a sleep.
    pub paid: Amount,
    /// What the class can have: its guarantee, and its part of what the others leave.
    pub budget_per_ms: Amount,
    pub owed: Amount,
    /// The weight of the holders that sent in the last 0.5 to 1 s.
    pub crowd: u64,
    /// Some holder had used up its allowance.
    pub is_limiting: bool,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Shares {
    now_ms: u64,
    terms: Option<Terms>,
    /// In whole messages, while it sleeps.
    owed: u64,
    #[borsh(serialize_with = "write_ledger", deserialize_with = "read_ledger")]
    ledger: Option<Box<Ledger>>,
}

/// It follows an option's 0 and 1, which are all that rules 4 write.
const WITH_ADDITIONS: u8 = 2;

fn write_ledger<W: io::Write>(ledger: &Option<Box<Ledger>>, writer: &mut W) -> io::Result<()> {
    match ledger {
        Some(ledger) if let Some(additions) = ledger.venue.additions() => {
            (WITH_ADDITIONS, ledger, additions).serialize(writer)
        }
        _ => ledger.serialize(writer),
    }
}

fn read_ledger<R: io::Read>(reader: &mut R) -> io::Result<Option<Box<Ledger>>> {
    match u8::deserialize_reader(reader)? {
        WITH_ADDITIONS => {
            let mut ledger = Box::<Ledger>::deserialize_reader(reader)?;
            let venue = &mut ledger.venue;
            (venue.are_tiny, venue.lead, venue.floods) = BorshDeserialize::deserialize_reader(reader)?;
            Ok(Some(ledger))
        }
        tag => Option::deserialize_reader(&mut io::Read::chain(&[tag][..], reader)),
    }
}

impl Shares {
    /// Pays for the time that has passed, and sets the figures for the verdicts that follow.
    pub fn advance(&mut self, now_ms: u64, terms: Terms) {
        let span_ms = now_ms.saturating_sub(self.now_ms);
        if !self.is_awake() && terms.is_cause_to_wake(self.owed) {
            self.wake(self.terms.unwrap_or(terms));
        }
        (self.now_ms, self.terms) = (self.now_ms + span_ms, Some(terms));
        self.owed = self.owed.saturating_sub(u64::from(terms.capacity).saturating_mul(span_ms) / 1_000);
        self.ledger.take_if(|ledger| {
            ledger.advance(self.now_ms, terms);
            ledger.calm_ms() > WAKEFUL_MS
        });
    }

    /// Takes spend only at seals, so the ledger must know how far apart those are.
    pub fn note_seal(&mut self) {
        if let Some(Ledger { venue, .. }) = self.ledger.as_deref_mut() {
            let block_ms = venue.sealed_ms.replace(venue.now_ms).map_or(0, |last_ms| venue.now_ms - last_ms);
            // It falls slowly, since holders must pay back what their allowance falls by.
            venue.block_ms = block_ms.min(LONGEST_BLOCK_MS).max(venue.block_ms.saturating_sub(1));
            venue.floods.iter_mut().for_each(|floods| floods.note_seal());
        }
        self.ledger.iter_mut().for_each(|ledger| ledger.review_floods(true));
    }

    /// What was owed until now is forgiven, since nobody knows by whom.
    #[cold]
    fn wake(&mut self, terms: Terms) {
        (self.ledger, self.owed) = (Some(Box::new(Ledger::new(self.now_ms, terms))), 0);
    }

    #[inline(always)]
    pub fn is_awake(&self) -> bool {
        self.ledger.is_some()
    }

    /// Counts a cost if it makes no difference whose it is. False, with nothing done, if it does.
    #[inline(always)]
    pub fn charge_anyone(&mut self, cost: u32) -> bool {
        let is_asleep = !self.is_awake();
        if is_asleep {
            self.owed += u64::from(cost);
        }
        is_asleep
    }

    /// Starts loading where a holder's row is. It changes no result.
    #[inline]
    pub fn prefetch_place(&self, holder: HolderId, class: Class) {
        self.ledger.iter().for_each(|ledger| ledger.holders.prefetch_place(Id::new(holder.0, class)));
    }

    /// Starts loading the row itself, some time after [`prefetch_place`](Self::prefetch_place).
    #[inline]
    pub fn prefetch_row(&self, holder: HolderId, class: Class) {
        self.ledger.iter().for_each(|ledger| ledger.holders.prefetch_row(Id::new(holder.0, class)));
    }

    /// Counts a copy, and charges its list price if it may run.
    #[inline]
    pub fn judge(&mut self, offer: Offer) -> Result<(), Throttle> {
        self.charge_anyone(offer.cost);
        self.ledger.as_mut().map_or(Ok(()), |ledger| ledger.judge(&offer))
    }

    /// Counts and charges a cost that cannot be refused, as one that has been spent.
    pub fn charge(&mut self, offer: Offer, cost: u32) {
        self.charge_anyone(cost);
        self.ledger.iter_mut().for_each(|ledger| ledger.charge(&offer, cost));
    }

    /// A take has been cut for want of [`room`](Self::room), and charged.
    pub fn note_cut(&mut self, offer: Offer) {
        self.ledger.iter_mut().for_each(|ledger| ledger.note_cut(&offer));
    }

    /// Charges for work that no copy asked for, such as a stop's firing. It does not count as sent, so it leaves the
    /// holder's floor alone.
    pub fn charge_unsent(&mut self, offer: Offer, cost: u32) {
        self.charge_anyone(cost);
        self.ledger.iter_mut().for_each(|ledger| ledger.charge_unsent(&offer, cost));
    }

    /// Whether any take could now be short of [`room`](Self::room).
    #[inline]
    pub fn may_cut(&mut self) -> bool {
        if let Some(terms) = self.terms.filter(|it| !self.is_awake() && it.is_cause_to_wake(self.owed)) {
            self.wake(terms);
        }
        self.is_awake()
    }

    /// What a take may still spend beyond its list price. Unlike a verdict, this reads what all holders have just spent.
    pub fn room(&mut self, offer: Offer) -> u32 {
        self.may_cut();
        self.ledger.as_mut().map_or(u32::MAX, |ledger| ledger.room(&offer))
    }

    /// Whether the holder has share left for [work that no copy asked for](Self::charge_unsent).
    pub fn has_share(&mut self, offer: Offer) -> bool {
        self.may_cut();
        self.ledger.as_mut().is_none_or(|ledger| ledger.has_share(&offer))
    }

    /// By class.
    pub fn figures(&self) -> [Figures; 4] {
        match (&self.ledger, &self.terms) {
            (Some(ledger), _) => ledger.figures(),
            (None, terms) => terms.as_ref().map(payment::idle_figures).unwrap_or_default(),
        }
    }

    /// Covers all that is encoded. It reads only the rows that have changed since the last call.
    pub fn checksum(&mut self) -> u128 {
        let ledger = self.ledger.as_mut().map(|ledger| ledger.checksum());
        codec::with_encoding(&(self.now_ms, self.terms, self.owed, ledger), xxh3_128)
    }

    /// How many holders' and keys' rows it keeps.
    pub fn rows(&self) -> usize {
        self.ledger.as_ref().map_or(0, |ledger| ledger.rows())
    }
}

/// What a cost adds to a debt, which is kept for each unit of weight.
#[inline]
fn price(cost: u32, weight: u32) -> Amount {
    let amount = u64::from(cost) * UNIT as u64;
    (if weight == 1 { amount } else { amount.div_ceil(weight.into()) }) as Amount
}

//! The state hash, and snapshots of the state that it covers.
//!
//! A snapshot is, in Borsh: the magic `TWSN`, a `u32` version, the newest header, the totals, the policy,
//! the tables of senders, the registry, grants, fences, markets, accounts, positions and orders (each a `u32` count and
//! its rows), the takes that wait, the [`SideTables`], the key buckets, the [`AddedState`], and last the digest of the
//! header. The order of rows may differ between replicas, so compare snapshots by their headers and not by their bytes.

use std::io::{self, BufReader, BufWriter, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::BlockHeader;
use tidewater_types::key::shift;
use tidewater_types::venue::Policy;
use tidewater_types::{Digest, codec};

use crate::Engine;
use crate::account::{Account, Position};
use crate::added_state::{AddedState, FrozenAddedState};
use crate::engine::Totals;
use crate::fences::{Fence, Fences};
use crate::grants::{Grant, Grants};
use crate::keys::{FrozenBucket, Keys};
use crate::ledger::Ledger;
use crate::limits::sized;
use crate::market::{Market, Markets};
use crate::order::{Location, Resting};
use crate::prefetch::Guesses;
use crate::registry::{Fact, Registry};
use crate::senders::{Sender, Senders};
use crate::side_tables::{FrozenSideTables, SideTables};
use crate::store::{FrozenTable, Row, Sum, Table};
use crate::takes::Waiting;

const MAGIC: [u8; 4] = *b"TWSN";
const VERSION: u32 = 6;

const BUFFER_BYTES: usize = 1 << 16;
/// Orders are gathered in runs that fit the cache, so that their misses overlap.
const RESTORED_AT_ONCE: usize = sized(1024, 4);

/// The state after one block. It shares memory with the engine, which copies a row before changing
/// it, so write it soon.
#[derive(Clone)]
pub struct Snapshot {
    header: BlockHeader,
    totals: Totals,
    policy: Policy,
    senders: FrozenTable<Sender>,
    registry: FrozenTable<Fact>,
    grants: FrozenTable<Grant>,
    fences: FrozenTable<Fence>,
    markets: FrozenTable<Market>,
    accounts: FrozenTable<Account>,
    positions: FrozenTable<Position>,
    orders: FrozenTable<Resting>,
    waiting: Vec<Waiting>,
    side_tables: FrozenSideTables,
    keys: Vec<FrozenBucket>,
    added: FrozenAddedState,
}

/// A [`Snapshot`] as it is read back.
#[derive(BorshDeserialize)]
pub(crate) struct Saved {
    pub header: BlockHeader,
    pub totals: Totals,
    pub policy: Policy,
    pub senders: Table<Sender>,
    pub registry: Table<Fact>,
    pub grants: Table<Grant>,
    pub fences: Table<Fence>,
    pub markets: Table<Market>,
    pub accounts: Table<Account>,
    pub positions: Table<Position>,
    /// They get their index as they go back on the books. A row that is repeated changes the hash.
    pub orders: Vec<Resting>,
    pub waiting: Vec<Waiting>,
    pub side_tables: SideTables,
    pub keys: Keys,
    pub added: AddedState,
}

impl Snapshot {
    pub fn header(&self) -> BlockHeader {
        self.header
    }

    /// Each part is dropped as soon as it is written. The keys come last: they take longest, and unlike
    /// the tables they seldom change, so sharing them costs the engine little.
    pub fn write_to(self, writer: &mut dyn Write) -> io::Result<()> {
        let writer = &mut BufWriter::with_capacity(BUFFER_BYTES, writer);
        (MAGIC, VERSION, self.header, self.totals, self.policy, self.senders, self.registry, self.grants)
            .serialize(writer)?;
        (self.fences, self.markets, self.accounts, self.positions).serialize(writer)?;
        (self.orders, self.waiting, self.side_tables).serialize(writer)?;
        self.keys.serialize(writer)?;
        self.added.serialize(writer)?;
        self.header.digest().serialize(writer)?;
        writer.flush()
    }
}

/// `sums` are those of the policy, the tables and the keys, in the order of a snapshot.
fn state_hash(header: &BlockHeader, totals: &Totals, sums: [Sum; 12], added: Sum) -> Digest {
    Digest::of(&codec::encode(&(header.height, header.time, totals, sums, added)))
}

fn invalid(reason: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, reason)
}

impl Engine {
    pub(crate) fn state_hash(&mut self) -> Digest {
        let policy = match self.policy_sum {
            Some((version, sum)) if version == self.policy_version => sum,
            _ => self.policy_sum.insert((self.policy_version, Sum::of(&self.policy))).1,
        };
        let sums = [
            policy,
            self.senders.table.sum(),
            self.registry.table.sum(),
            self.grants.table.sum(),
            self.fences.table.sum(),
            self.markets.table.sum(),
            self.ledger.accounts.sum(),
            self.ledger.positions.sum(),
            self.orders.sum(),
            Sum::of(&self.waiting()),
            self.side_tables_sum(),
            self.keys.sum(),
        ];
        state_hash(&self.header, &self.totals, sums, self.added_state_sum())
    }

    /// Costs a pointer for each page of state, and copies nothing.
    ///
    /// # Panics
    /// If anything has been applied since the last seal.
    pub fn snapshot(&mut self) -> Snapshot {
        assert!(self.block.is_empty(), "a snapshot is taken between blocks");
        Snapshot {
            header: self.header,
            totals: self.totals.clone(),
            policy: self.policy.clone(),
            senders: self.senders.table.freeze(),
            registry: self.registry.table.freeze(),
            grants: self.grants.table.freeze(),
            fences: self.fences.table.freeze(),
            markets: self.markets.table.freeze(),
            accounts: self.ledger.accounts.freeze(),
            positions: self.ledger.positions.freeze(),
            orders: self.orders.freeze(),
            waiting: self.waiting(),
            side_tables: self.freeze_side_tables(),
            keys: self.keys.freeze(),
            added: self.freeze_added_state(),
        }
    }

    /// Reads a snapshot, and refuses it unless its content has the state hash in its header. It may
    /// read past the snapshot's end.
    pub fn restore(reader: &mut dyn Read) -> io::Result<Self> {
        let reader = &mut BufReader::with_capacity(BUFFER_BYTES, reader);
        match BorshDeserialize::deserialize_reader(reader)? {
            (MAGIC, VERSION) => {}
            (MAGIC, version) => {
                return Err(invalid(format!(
                    "the snapshot has version {version}; this build reads  {VERSION}"
                )));
            }
            _ => return Err(invalid("the data is not a snapshot".into())),
        }
        let saved = Saved::deserialize_reader(reader)?;
        let digest = Digest::deserialize_reader(reader)?;
        // Checked before anything is derived, since rows of a damaged snapshot may name rows that are missing.
        if digest != saved.header.digest() || saved.state_hash() != saved.header.state {
            return Err(invalid("the snapshot is damaged: its content does not match its hash".into()));
        }
        saved
            .into_engine()
            .ok_or_else(|| invalid("the snapshot is damaged: an order that waits has lost its key".into()))
    }
}

impl Saved {
    fn state_hash(&self) -> Digest {
        let mut orders = Sum::default();
        self.orders.iter().for_each(|order| orders.add(order.sum()));
        let sums = [
            Sum::of(&self.policy),
            self.senders.sum(),
            self.registry.sum(),
            self.grants.sum(),
            self.fences.sum(),
            self.markets.sum(),
            self.accounts.sum(),
            self.positions.sum(),
            orders,
            Sum::of(&self.waiting),
            self.side_tables.sum(),
            self.keys.sum(),
        ];
        state_hash(&self.header, &self.totals, sums, self.added.sum())
    }

    pub(crate) fn into_engine(self) -> Option<Engine> {
        let markets = Markets::restore(self.markets);
        let mut engine = Engine {
            now: self.header.time,
            header: self.header,
            totals: self.totals,
            policy: self.policy,
            keys: self.keys,
            senders: Senders::restore(self.senders),
            registry: Registry::restore(&self.registry, self.accounts.iter().map(|it| (it.owner, it.id))),
            grants: Grants::restore(&self.grants, |account| self.accounts[account.0].owner),
            fences: Fences::restore(&self.fences),
            ledger: Ledger::restore(&markets, self.accounts, &self.positions),
            markets,
            ..Engine::empty()
        };
        engine.restore_added_state(self.added);
        // This sets the horizon. What lies before it was retired before the snapshot.
        engine.keys.shift = shift(engine.totals.times.set_backs);
        engine.keys.retire(engine.now);
        engine.keys.take_retired();
        engine.senders.switches.advance(engine.now);
        engine.grants.lapse(engine.now);
        engine.fit_tables();
        engine.markets.ids().for_each(|_| engine.books.add_market());
        let mut by_priority: Vec<_> =
            self.orders.iter().enumerate().map(|(place, order)| (order.priority, place)).collect();
        by_priority.sort_unstable();
        for run in by_priority.chunks(RESTORED_AT_ONCE) {
            let orders: Vec<Resting> = run.iter().map(|&(_, place)| self.orders[place]).collect();
            engine.pipeline(&orders, |engine, _, &order, notes| {
                let list = engine.order_list(order.account, order.sender, order.market);
                engine.rest(Resting { location: Location::in_list(list), ..order }, Guesses::of(notes).level);
            });
        }
        engine.restore_side_tables(self.side_tables);
        engine.books.take_changes().for_each(drop);
        engine.note_overdue();
        engine.restore_waiting(self.waiting).then_some(engine)
    }
}

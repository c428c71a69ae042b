//! The state between two blocks, its hash, and its encoding in a snapshot.

use std::io::{self, Read, Write};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::block::BlockHeader;
use tidewater_types::peer::Notice;
use tidewater_types::venue::{Budgets, Policy};
use tidewater_types::{AccountId, Digest, MarketId, PublicKey, UnixMillis, codec};

use crate::table::hash;
use crate::{Account, Engine, Fence, Grant, Keys, Market, Position, Resting, Sender, Table, Totals, keys};

const STATE_MAGIC: ([u8; 4], u32) = (*b"TWSN", 3);

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct State {
    pub header: BlockHeader,
    pub totals: Totals,
    pub policy: Policy,
    pub senders: Table<Sender>,
    pub grants: Table<Grant>,
    pub fences: Table<Fence>,
    pub markets: Table<Market>,
    pub accounts: Table<Account>,
    pub positions: Table<Position>,
    pub orders: Table<Resting>,
    pub keys: Keys,
}

impl State {
    /// Deposits less withdrawals, with realised profit, fees and funding.
    pub fn balance(&self, account: AccountId) -> i128 {
        let funding =
            self.positions_of(account).map(|it| i128::from(it.lots) * self.markets[&it.market].funding);
        self.accounts[&account].cash - funding.sum::<i128>()
    }

    pub(crate) fn positions_of(&self, account: AccountId) -> impl Iterator<Item = &Position> {
        self.positions.range((account, MarketId(0))..=(account, MarketId(u16::MAX))).map(|(_, it)| it)
    }

    pub(crate) fn hash(&self) -> Digest {
        let tables = [self.senders.sum, self.grants.sum, self.fences.sum, self.markets.sum];
        let ledger = [self.accounts.sum, self.positions.sum, self.orders.sum];
        let sums = (hash(&self.policy), tables, ledger, self.keys.sum(self.header.time));
        Digest::of(&codec::encode(&(self.header.height, self.header.time, &self.totals, sums)))
    }
}

impl Engine {
    /// The state before block 1, from the operator's key and the oracle's.
    pub fn new(genesis: [PublicKey; 2]) -> Self {
        let policy = Policy { capacity: 2_000_000, budgets: Budgets([5, 45, 25, 25]), weights: Vec::new() };
        let mut engine = Self::with(State { policy, ..State::default() });
        for public_key in genesis {
            engine.register(public_key, None).expect("the operator's and the oracle's keys differ");
        }
        engine.state.header.state = engine.state.hash();
        engine
    }

    /// Keys created before this have retired.
    pub fn retired_until(&self) -> UnixMillis {
        keys::horizon(self.state.header.time)
    }

    /// The keys that have retired since this engine began, which a snapshot leaves to the archive: the span of their
    /// creation times, and those that ran.
    pub fn take_retired(&mut self) -> (Range<UnixMillis>, Vec<Notice>) {
        self.state.keys.take_retired(self.state.header.time)
    }

    /// Call it after a seal and [`Self::take_retired`].
    pub fn write(&self, file: &mut impl Write) -> io::Result<()> {
        (STATE_MAGIC, &self.state, self.state.header.digest()).serialize(file)
    }

    pub fn restore(mut file: impl Read) -> io::Result<Self> {
        let magic = <([u8; 4], u32)>::deserialize_reader(&mut file)?;
        if magic != STATE_MAGIC {
            return Err(io::Error::other(format!(
                "its state has version {}, which no release wrote",
                magic.1
            )));
        }
        let (mut state, digest) = <(State, Digest)>::deserialize_reader(&mut file)?;
        if digest != state.header.digest() || state.hash() != state.header.state {
            return Err(io::Error::other("its content does not match its hash"));
        }
        state.keys.oldest = keys::horizon(state.header.time);
        Ok(Self::with(state))
    }
}

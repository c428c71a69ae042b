//! Takes over the state of rules 3. This is the only place where the live engine knows of older rules.
//!
//! It reads nothing but the [`Export`], so every replica makes the same state of it, whichever snapshot it ran from.
//! A section whose layout has not changed is copied by its bytes. **If you change a stored row, convert it here,** from
//! the frozen row's fields.

use std::any::type_name;
use std::io::{BufReader, Read};
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_rules_v3::export::Export;
use tidewater_types::codec::encode;
use tidewater_types::{AccountId, MarketId, Price, SenderId, UnixMillis};

use crate::Engine;
use crate::accounts::{Pool, Position};
use crate::markets::{Basis, Market, Prices, Vote};
use crate::messages::Arrival;

type Times = Vec<Range<UnixMillis>>;

/// The live value that has the bytes of a frozen one.
fn same<New: BorshDeserialize>(old: &impl BorshSerialize) -> New {
    New::try_from_slice(&encode(old))
        .unwrap_or_else(|error| panic!("{} is not laid out as under rules 3: {error}", type_name::<New>()))
}

impl Engine {
    /// Its header is the last of rules 3, whose state hash is by those rules. So it can be snapshotted only after its
    /// next seal.
    pub fn import(old: &Export) -> Self {
        let mut engine = Self::empty(same(&old.header));
        engine.take_sections(old);
        engine.derive().expect("every take that waits has its key")
    }

    /// A section that rules 3 lacked starts as in a new venue.
    fn take_sections(&mut self, old: &Export) {
        let totals = &old.totals;
        // The first two were for working out the next set-back.
        let (_, _, spent, set_backs): (UnixMillis, Times, Times, u32) = same(&totals.times);
        self.take_section("spent", &(spent, set_backs));
        self.take_section("controls", &(&totals.controls, false));
        self.take_section("markets", &markets(old));
        self.take_section(
            "treasury",
            &(totals.deposits, totals.fees, totals.insurance, totals.withdrawals, &totals.cover),
        );
        self.take_section("collection", &totals.collection);
        self.take_section("timer_turns", &(totals.next_to_fire, totals.next_to_expire));
        let (market, ranks): (MarketId, [Option<(i32, AccountId)>; 2]) = same(&totals.turns);
        let ranks = ranks.map(|rank| rank.map(|(ratio, account)| (ratio, Pool::from(account))));
        self.take_section("liquidation_turns", &(market, ranks));
        self.take_section("ticks", &totals.ticks);
        self.take_section("protectors", &old.guards);
        self.take_section("sweeps", &(&old.sweeps, &old.passed));
        self.take_section("epoch_ends", &old.epoch_ends);
        self.take_section("policy", &old.policy);
        self.take_section("accounts", &old.accounts);
        self.take_section("positions", &positions(old));
        self.take_section("senders", &old.senders);
        self.take_section("links", &old.links);
        // No agent was a supervisor.
        let grants =
            old.grants.iter().map(|it| (it.account, it.agent, it.latest, it.terms.as_ref().zip(Some(false))));
        self.take_section("grants", &Vec::from_iter(grants));
        self.take_section("registry", &old.registry);
        self.take_section("fences", &old.fences);
        self.take_section("label_fences", &old.label_fences);
        self.take_section("early_cancels", &old.early_cancels);
        self.take_section("ladders", &old.ladders);
        self.take_section("orders", &old.orders);
        self.take_section("notes", &old.notes);
        self.take_section("labels", &old.labels);
        self.take_section("pledges", &old.pledges);
        self.take_section("settling", &old.settling);
        // A take that waited across the upgrade meets the reopening, and costs nothing.
        let waiting = old.waiting.iter().map(|it| (it.gateway, it.priority, Arrival::default(), &it.entry));
        self.take_section("waiting", &Vec::from_iter(waiting));
        self.take_section("kept_places", &old.kept_places);
        self.take_section("stranded", &old.stranded);
        self.take_section("keys", &old.keys);
    }

    fn take_section(&mut self, name: &str, content: &impl BorshSerialize) {
        let bytes = encode(content);
        let mut bytes = bytes.as_slice();
        let reader = &mut BufReader::new(&mut bytes as &mut dyn Read);
        let is_whole = self.read_section(name.as_bytes(), reader).is_ok() && reader.bytes().next().is_none();
        assert!(is_whole, "the section {name} is gone, or is not laid out as the import has it");
    }
}

fn positions(old: &Export) -> Vec<Position> {
    let positions = old.positions.iter().map(|old| Position {
        account: AccountId(old.account.0),
        market: MarketId(old.market.0),
        lots: old.lots,
        cost: old.cost,
        liquidation_price: old.trigger.try_into().expect("it is at most 2^12 times a lot's value"),
        guard: same(&old.guard),
        funding_round: old.funding_round,
        ..Position::default()
    });
    positions.collect()
}

fn markets(old: &Export) -> Vec<Market> {
    let markets = old.markets.iter().map(|old| Market {
        id: same(&old.id),
        spec: same(&old.spec),
        tick_value: old.tick_value,
        mark: same(&old.mark),
        initial: old.initial,
        maintenance: old.maintenance,
        halted: old.halted,
        delisted: old.delisted,
        reduce_only: false,
        tiers: Vec::new(),
        max_open_interest: old.max_open_interest,
        old_leverages: same(&notices(&encode(&old.old_leverages))),
        was_closed: old.was_closed,
        liquidates_from: old.liquidates_from,
        is_unsettled: old.is_unsettled,
        basis: match same(&old.basis) {
            (2u8, value) => Basis::Settled(value),
            (3, value) => Basis::Frozen(value),
            _ => unreachable!("a seal of rules 3 gives every market a settled value"),
        },
        prices: prices(&encode(&old.prices), same(&old.mark)),
        funding: same(&old.funding),
    });
    markets.collect()
}

/// A run of far prices had its start and its last two. A range of marks followed, which only rules 2 read.
fn prices(mut bytes: &[u8], mark: Price) -> Prices {
    let (marked_at, key, run): (_, _, Option<(UnixMillis, Price, Option<Price>)>) =
        BorshDeserialize::deserialize(&mut bytes).expect("rules 3 wrote it");
    let mut prices = Prices::new(marked_at);
    let (ran, price) = run.map_or((marked_at, mark), |(since, latest, _)| (since, latest));
    prices.votes.push(Vote { oracle: SenderId::ORACLE, price, key, ran });
    run.into_iter().for_each(|(since, latest, _)| prices.set_pending(latest, mark, since));
    prices
}

/// Their count was one byte.
fn notices(bytes: &[u8]) -> Vec<(u16, UnixMillis)> {
    let (count, mut rest) = (bytes[0], &bytes[1..]);
    (0..count).map(|_| BorshDeserialize::deserialize(&mut rest).expect("they were counted")).collect()
}

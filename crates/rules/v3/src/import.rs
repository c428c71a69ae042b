//! Takes over the state of release 0.1.0, after the last block under its rules. Every replica must make the
//! same state of it, whichever snapshot it ran from. State that the release lacked starts as in a new venue.

use tidewater_released as released;
use tidewater_types::balance::Cause;
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::{AccountId, SenderId};

use crate::Engine;
use crate::account::{Account, Position};
use crate::engine::Totals;
use crate::fences::{Fence, Scope};
use crate::grants::{Grant, Terms};
use crate::keys::{BUCKET_MS, Keys};
use crate::limits::KEY_GRACE_MS;
use crate::market::{Market, Markets};
use crate::oracle::Prices;
use crate::order::Resting;
use crate::senders::Sender;
use crate::snapshot::Saved;
use crate::store::{Row, Table};
use crate::ticks::{Priority, Ticks};

const KEYS_KEPT_MS: u64 = KEY_LIFETIME_MS + KEY_GRACE_MS;
// Replicas hold different keys from before the release's horizon, so none of those may stay in the state.
const _: () = assert!(KEYS_KEPT_MS == 12_000 && BUCKET_MS == 32);

fn table<Old: released::Row, New: Row>(
    old: &released::Table<Old>,
    convert: impl Fn(&Old) -> New,
) -> Table<New> {
    let mut table = Table::default();
    old.values().map(convert).filter(|row| !row.is_blank()).for_each(|row| _ = table.insert(row));
    table
}

impl Engine {
    /// It is under rules 2, until it [adopts](Self::adopt) newer ones. Its header is the release's last, whose state hash
    /// is by the old rules. So it can be snapshotted only after its next seal.
    pub fn import(old: &released::State) -> Self {
        let saved = Saved {
            header: old.header,
            totals: totals(old),
            policy: old.policy.clone(),
            senders: table(&old.senders, sender),
            registry: Table::default(),
            grants: table(&old.grants, grant),
            fences: table(&old.fences, fence),
            markets: markets(old),
            accounts: table(&old.accounts, |it| Account {
                id: it.id,
                owner: it.owner,
                balance: old.balance(it.id),
                distress: None,
            }),
            positions: table(&old.positions, position),
            orders: old.orders.values().map(order).collect(),
            side_tables: Default::default(),
            waiting: Vec::new(),
            keys: Keys::default(),
            added: None,
        };
        let mut engine = saved.into_engine().expect("no order waits");
        engine.keys = keys(old);
        engine.add_to_fund(old.totals.insurance);
        for market in engine.markets.ids() {
            // The whole fund stood behind every market, and an open interest had no limit.
            engine.totals.cover.add_market();
            engine.totals.cover[market] = old.totals.insurance;
            let open =
                i128::from(engine.ledger.risk_index.open_interest(market)) * engine.markets[market].worth();
            engine.markets.change(market, |it| it.max_open_interest = it.max_open_interest.max(2 * open));
        }
        for account in (0..old.accounts.len() as u32).map(AccountId) {
            engine.ledger.review(&engine.markets, account);
            engine.record_balance(account, engine.ledger.balance(account), Cause::Opening);
        }
        engine
    }

    /// The release's engine for the same genesis, if this one has yet to seal a block.
    pub fn released_genesis(&self) -> Option<released::Engine> {
        let [operator, oracle] = [SenderId::OPERATOR, SenderId::ORACLE].map(|it| self.senders.first_key(it));
        (self.header.height.0 == 0).then_some(released::Engine::new([operator?, oracle?]))
    }
}

fn totals(old: &released::State) -> Totals {
    let released::Totals { deposits, fees, next_priority, next_to_fire, next_to_expire, .. } = old.totals;
    let ticks = Ticks::after(Priority(next_priority));
    let mut totals = Totals { deposits, fees, ticks, next_to_fire, next_to_expire, ..Totals::default() };
    // The upgrade is an outage, so the venue reopens after it.
    totals.controls.traded_at = Some(old.header.time);
    totals
}

fn sender(old: &released::Sender) -> Sender {
    let released::Sender { public_key, identity, minted, dead_man, dead_man_key } = *old;
    Sender { public_key, identity, minted, dead_man, dead_man_key }
}

fn grant(old: &released::Grant) -> Grant {
    let terms = old.terms.clone().map(|it| Terms {
        markets: it.markets,
        expires: it.expires,
        grantor: it.grantor,
        limits: None,
    });
    Grant { account: old.account, agent: old.agent, latest: old.latest, terms, owner: Default::default() }
}

fn fence(old: &released::Fence) -> Fence {
    let released::Scope { sender, account, market } = old.scope;
    Fence { scope: Scope { sender, account, market }, key: old.key }
}

fn markets(old: &released::State) -> Table<Market> {
    let list = |it: &released::Market| Market::new(it.id, it.spec.clone(), it.priced_at);
    let mut markets =
        Markets::restore(table(&old.markets, |it| list(it).expect("the limits on terms have not narrowed")));
    for old in old.markets.values() {
        markets.change(old.id, |market| {
            (market.mark, market.halted, market.was_closed) = (old.mark, old.halted, old.halted);
            market.prices = Prices::new(old.mark, old.priced_at);
            market.prices.key = old.price_key;
            market.funding.premium_sum_ppb =
                old.premium_sum_ppm.min(i64::from(old.samples) * 1_000_000) * 1_000;
            market.funding.samples = old.samples;
        });
    }
    markets.table
}

/// Its trigger is set when its account is reviewed.
fn position(old: &released::Position) -> Position {
    Position {
        account: old.account,
        market: old.market,
        lots: old.lots,
        cost: old.cost,
        ..Position::default()
    }
}

fn order(old: &released::Resting) -> Resting {
    let released::Resting { key, priority, sender, account, price, remaining, market, side, reduce_only } =
        *old;
    let priority = Priority(priority);
    Resting {
        key,
        priority,
        sender,
        account,
        price,
        remaining,
        market,
        side,
        reduce_only,
        location: Default::default(),
    }
}

/// Those that retired while the old rules ran here retire again, and so reach the archive.
fn keys(old: &released::State) -> Keys {
    let mut keys = Keys::default();
    keys.retire(old.keys.oldest + KEYS_KEPT_MS);
    keys.take_retired();
    for released::KeyRow { sender, key, first_height, ran } in old.keys.iter() {
        if let Some((content, outcome)) = ran {
            let (ticket, _) = keys.claim(sender, key, content, 0, first_height).expect("a key has one row");
            keys.settle(ticket, outcome);
        } else {
            keys.cancel(sender, key, 0, first_height);
        }
    }
    keys.retire(old.header.time);
    keys
}

//! What makes the demo feel alive: its prices wander, a maker follows them, and a taker trades. Markets that somebody
//! else has listed only keep the price that they were last given.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use tidewater_client::Sender;
use tidewater_node::LogQueue;
use tidewater_types::action::SelfTrade;
use tidewater_types::balance::Transfer;
use tidewater_types::key::KEY_LIFETIME_MS;
use tidewater_types::query::MarketView;
use tidewater_types::{
    AccountId, Action, Effect, Key, MarketId, Money, Order, Price, Side, Size, TimeInForce, UnixMillis,
};

use super::crash::Crash;
use super::demo::{self, MAJORS, MAKERS_ACCOUNT};

const ROUND: Duration = Duration::from_secs(1);
/// The age of the key under which a still venue repeats its marks. A price that is posted by hand has this long to run,
/// and the repeat has the rest of a key's life.
const REPEATS_AGE_MS: u64 = KEY_LIFETIME_MS - 3_000;
/// The majors move in every round, and each other market in one of this many.
const ROUNDS_PER_TURN: usize = 10;
/// A price moves by at most this many ticks at a time, and stays within ten times that of where it began.
const STEP_TICKS: i32 = 4;
/// Between the maker's levels. It leaves room for the example makers to quote ahead.
const SPACING_TICKS: u32 = 8;
/// On each side, enough to fill the trading screen's book.
const LEVELS: u32 = 12;
/// The taker starts once every book has had a little time.
const FIRST_TAKE_ROUND: usize = 3;
const TAKERS_MONEY: Money = Money(2_000_000 * 1_000_000);

pub struct Life {
    oracle: Sender,
    began: UnixMillis,
    /// It owns the taker's account too.
    maker: Sender,
    takers_account: Option<AccountId>,
    /// How far each market that has moved is from where it began. So one that is priced by hand carries on from there.
    offsets: BTreeMap<MarketId, i32>,
    crash: Option<Crash>,
}

impl Life {
    pub fn new(oracle: Sender, maker: Sender, crash: Option<Crash>) -> Self {
        let began = oracle.client().fresh_key().created();
        Self { oracle, began, maker, takers_account: None, offsets: BTreeMap::new(), crash }
    }

    /// A still venue only has its prices repeated. Without that its markets would take only cancels.
    pub async fn run(mut self, is_still: bool) {
        for round in 0.. {
            let recent_key = self.oracle.client().fresh_key();
            tokio::time::sleep(ROUND).await;
            let played = match is_still {
                true => demo::repeat_prices(&self.oracle, self.old_key(round), recent_key).await,
                false => self.play(round).await,
            };
            if let Err(error) = played {
                LogQueue::push(format!("The demo missed a round: {error}\n"));
            }
        }
    }

    /// It is no older than this run, since the set-up's prices would overtake it.
    fn old_key(&self, round: usize) -> Key {
        let created = self.oracle.client().now().saturating_sub(REPEATS_AGE_MS);
        Key::new(created.max(self.began), round as u128)
    }

    async fn play(&mut self, round: usize) -> Result<()> {
        let mut fresh = Vec::new();
        let step = |market: &MarketView| {
            let number = demo::number_of(&market.spec).filter(|_| !market.halted)?;
            let is_due = number < MAJORS.len() || (number + round).is_multiple_of(ROUNDS_PER_TURN);
            let before = self.offsets.get(&market.id).copied();
            if !is_due && before.is_some() {
                return None;
            }
            fresh.extend(before.is_none().then_some(market.id));
            let offset = before.unwrap_or(0) + rand::random_range(-STEP_TICKS..=STEP_TICKS);
            let offset = offset.clamp(-10 * STEP_TICKS, 10 * STEP_TICKS);
            self.offsets.insert(market.id, offset);
            let drift = self.crash.as_ref().map_or(0, |crash| crash.drift(round, market));
            Some(Price(market.mark.0.saturating_add_signed(offset - before.unwrap_or(0) + drift).max(1)))
        };
        let moved = demo::post_prices(&self.oracle, step).await?;

        // A run of 0.1.0 left plain orders, which no ladder replaces.
        let clear =
            |market| Action::CancelAll { account: Some(MAKERS_ACCOUNT), market: Some(market), agent: None };
        self.maker.execute_all(fresh.into_iter().map(clear)).await;
        let ladder = |&(market, mark): &(MarketId, Price)| demo::ladder(market, mark, SPACING_TICKS, LEVELS);
        self.maker.execute_all(moved.iter().map(ladder)).await;
        if round >= FIRST_TAKE_ROUND {
            self.take(&moved).await?;
        }
        if let Some(crash) = &mut self.crash {
            crash.play(round, &self.maker).await?;
        }
        Ok(())
    }

    /// Each order reaches as far as the maker's best price, and leans towards closing the position.
    async fn take(&mut self, markets: &[(MarketId, Price)]) -> Result<()> {
        let account = match self.takers_account {
            Some(account) => account,
            None => *self.takers_account.insert(find_or_open_takers_account(&self.maker).await?),
        };
        let positions = self.maker.account(account).await?.positions;
        let order = |&(market, mark): &(MarketId, Price)| {
            let held = positions
                .iter()
                .find(|position| position.market == market)
                .map_or(0, |position| position.size);
            let side = if rand::random_range(-50..50) >= held { Side::Buy } else { Side::Sell };
            Action::Place(Order {
                account,
                market,
                side,
                time_in_force: TimeInForce::ImmediateOrCancel,
                reduce_only: false,
                self_trade: SelfTrade::default(),
                price: Price(mark.0.saturating_add_signed(side.sign() as i32 * SPACING_TICKS as i32)),
                size: Size(rand::random_range(1..=10)),
            })
        };
        self.maker.execute_all(markets.iter().map(order).collect::<Vec<_>>()).await;
        Ok(())
    }
}

/// An account cannot trade with itself, so the taker needs its own.
async fn find_or_open_takers_account(maker: &Sender) -> Result<AccountId> {
    let to = match maker.accounts().await?.into_iter().find(|account| account.id != MAKERS_ACCOUNT) {
        Some(account) if account.balance.0 > 0 => return Ok(account.id),
        Some(account) => account.id,
        None => match maker.execute(Action::AddAccount).await?.effect {
            Effect::Opened { account } => account,
            other => bail!("the taker got no account: {other:?}"),
        },
    };
    let transfer = Transfer { from: MAKERS_ACCOUNT, to, amount: TAKERS_MONEY };
    demo::execute(maker, [Action::Transfer(transfer.into())]).await.map(|()| to)
}

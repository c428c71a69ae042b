//! `up --scenario crash`: a signal, a fall and a recovery in the first market, over and over. It tells only what the
//! venue has answered.

use anyhow::{Context, Result, bail};
use tidewater_client::Sender;
use tidewater_config::{Folder, keys};
use tidewater_node::LogQueue;
use tidewater_types::action::{Operation, SelfTrade};
use tidewater_types::query::MarketView;
use tidewater_types::query::past::Span;
use tidewater_types::units::format_micros;
use tidewater_types::{AccountId, Action, Effect, MarketId, Money, Order, Price, Side, Size, TimeInForce};
use tokio::sync::watch;

use super::demo::{self, MAKERS_ACCOUNT};

/// She is liquidated.
pub const VICTIM: &str = "carol";
const SNIPERS_ACCOUNT: AccountId = AccountId(1);

/// When each step is taken. A round is about a second.
const BUY_ROUND: usize = 5;
const SIGNAL_ROUND: usize = 20;
const FALL: std::ops::Range<usize> = 21..31;
const RECOVERY: std::ops::Range<usize> = 40..60;
const ROUNDS: usize = 60;
/// In each round. A faster fall would be pending, and could leave a deficit.
const FALL_BPS: i64 = 50;

/// One bitcoin, which the maker's bids can take back.
const POSITION: Size = Size(1_000);
/// Of her position's value: its margin at a leverage of 20, and enough for fees and slippage.
const STAKE_BPS: i128 = 540;
const SNIPES: usize = 100;

pub struct Crash {
    operator: Sender,
    sniper: Sender,
    victim: Sender,
    account: AccountId,
    market: MarketId,
    is_holding: bool,
    story: watch::Sender<String>,
}

impl Crash {
    pub async fn prepare(folder: &Folder, operator: Sender, story: watch::Sender<String>) -> Result<Self> {
        let (client, path) = (operator.client(), folder.sender_key(VICTIM));
        let public_key = keys::public(&keys::read_or_generate(&path)?);
        demo::execute(&operator, [operate(Operation::Onboard { public_key, weight: 1 })]).await?;
        let victim = demo::log_in(client, &path).await?;
        let open = operate(Operation::OpenAccount { owner: victim.id(), deposit: Money(1_000_000) });
        let account = match victim.accounts().await?.first() {
            Some(account) => account.id,
            None => match operator.execute(open).await?.effect {
                Effect::Opened { account } => account,
                other => bail!("{VICTIM} got no account: {other:?}"),
            },
        };
        let first = operator.markets().await?.into_iter().find(|it| demo::number_of(&it.spec) == Some(0));
        let market = first.context("the demo's first market is not listed")?.id;
        let sniper = demo::log_in(client, &folder.sender_key(demo::OWNERS[1])).await?;
        story.send_replace(format!("A crash is about to begin. Watch {VICTIM}'s position."));
        Ok(Self { operator, sniper, victim, account, market, is_holding: false, story })
    }

    pub fn account(&self) -> AccountId {
        self.account
    }

    /// How many ticks the story moves this market in this round.
    pub fn drift(&self, round: usize, market: &MarketView) -> i32 {
        let bps = match round % ROUNDS {
            _ if market.id != self.market => 0,
            round if FALL.contains(&round) => -FALL_BPS,
            round if RECOVERY.contains(&round) => FALL_BPS * FALL.len() as i64 / RECOVERY.len() as i64,
            _ => 0,
        };
        (i64::from(market.mark.0) * bps / 10_000) as i32
    }

    /// Call it once the maker has quoted this round's prices.
    pub async fn play(&mut self, round: usize, maker: &Sender) -> Result<()> {
        let markets = self.victim.markets().await?;
        let market = markets.iter().find(|it| it.id == self.market).context("its market is gone")?;
        match round % ROUNDS {
            BUY_ROUND => self.buy(market).await,
            SIGNAL_ROUND => self.signal(market, maker).await,
            _ if self.is_holding => self.follow_the_victim(market).await,
            _ => Ok(()),
        }
    }

    async fn buy(&mut self, market: &MarketView) -> Result<()> {
        let (account, spec) = (self.account, &market.spec);
        if self.held().await? == 0 {
            let lot_value =
                i128::from(market.mark.0) * i128::from(spec.tick_micros * spec.lot_micros) / 1_000_000;
            let stake = lot_value * i128::from(POSITION.0) * STAKE_BPS / 10_000;
            let amount = Money(stake - self.victim.account(account).await?.balance.0);
            let deposit = (amount.0 > 0).then(|| operate(Operation::Deposit { account, amount }));
            demo::execute(&self.operator, deposit).await?;
            let limit = Price(market.mark.0 + market.mark.0 / 500);
            demo::execute(&self.victim, [self.take(account, Side::Buy, limit, POSITION)]).await?;
        }
        let margin = self.victim.margin(account).await?;
        let position = margin.positions.iter().find(|it| it.market == self.market && it.size > 0);
        let Some((size, price)) = position.and_then(|it| Some((it.size, it.liquidation_price?))) else {
            return Ok(());
        };
        self.is_holding = true;
        self.tell(format!(
            "{VICTIM} is long {} {} on {} of her own. She will be liquidated below {}.",
            spec.format_lots(size),
            spec.symbol,
            cents(margin.equity),
            spec.format_price(price),
        ));
        Ok(())
    }

    async fn signal(&self, market: &MarketView, maker: &Sender) -> Result<()> {
        let cancel =
            Action::CancelAll { account: Some(MAKERS_ACCOUNT), market: Some(self.market), agent: None };
        let limit = Price(market.mark.0 - market.mark.0 / 1_000);
        let snipes = vec![self.take(SNIPERS_ACCOUNT, Side::Sell, limit, Size(10)); SNIPES];
        let (cancelled, sniped) = tokio::join!(maker.execute(cancel), self.sniper.execute_all(snipes));
        let Effect::Swept { orders } = cancelled?.effect else { bail!("the maker could not cancel") };
        let has_filled = |effect| matches!(effect, Effect::Placed { filled, .. } if filled.0 > 0);
        let filled = sniped.into_iter().flatten().filter(|it| has_filled(it.effect)).count();
        self.tell(format!(
            "A signal says that {} will fall. At the same instant the maker cancelled {orders} quotes, and a sniper sent \
             {SNIPES} orders to hit them. Cancels run first: {filled} of those orders filled.",
            market.spec.symbol
        ));
        Ok(())
    }

    async fn follow_the_victim(&mut self, market: &MarketView) -> Result<()> {
        if self.held().await? != 0 {
            return Ok(());
        }
        self.is_holding = false;
        let newest = Span { newest_first: true, limit: 100, ..Span::default() };
        let fills = self.victim.fill_history(self.account, newest).await?;
        let last = fills.rows.first().context("her position went without a fill")?.item;
        let (mut turnover, mut lots, mut fees) = (0, 0, Money(0));
        for fill in fills.rows.iter().map(|row| row.item).take_while(|it| it.side == last.side) {
            turnover += u128::from(fill.price.0) * u128::from(fill.size.0);
            lots += u64::from(fill.size.0);
            fees.0 += fill.fee.0;
        }
        self.tell(format!(
            "{VICTIM}'s position was closed by {} at an average of {}, with {} in fees and penalties. {} of her money is \
             left. The story repeats in a moment.",
            last.kind.name(),
            market.spec.format_average(turnover, lots),
            cents(fees),
            cents(self.victim.account(self.account).await?.balance),
        ));
        Ok(())
    }

    async fn held(&self) -> Result<i64> {
        let positions = self.victim.account(self.account).await?.positions;
        Ok(positions.iter().find(|it| it.market == self.market).map_or(0, |it| it.size))
    }

    fn take(&self, account: AccountId, side: Side, price: Price, size: Size) -> Action {
        let (time_in_force, self_trade) = (TimeInForce::ImmediateOrCancel, SelfTrade::default());
        let market = self.market;
        Action::Place(Order {
            account,
            market,
            side,
            time_in_force,
            reduce_only: false,
            self_trade,
            price,
            size,
        })
    }

    fn tell(&self, line: String) {
        LogQueue::push(format!("{line}\n"));
        self.story.send_replace(line);
    }
}

fn operate(operation: Operation) -> Action {
    Action::Operate(Box::new(operation))
}

fn cents(money: Money) -> String {
    format_micros(money.0 / 10_000 * 10_000)
}

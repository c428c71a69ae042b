//! The messages that owners and agents send.

use std::ffi::OsStr;
use std::marker::PhantomData;
use std::process::ExitCode;

use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use serde::de::DeserializeOwned;
use tidewater_client::Error;
use tidewater_config::keys;
use tidewater_json::{self as json, Action, Decimal, SelfTrade, Side, TimeInForce};
use tidewater_types::label::Label;
use tidewater_types::units::Catalog;
use tidewater_types::{AccountId, Fate, Key, UnixMillis};

use super::grants::Budget;
use super::message::Keyed;
use super::session::{DEFAULT_TRADER, Session, Venue};
use super::stops::{Trigger, WHOLE_POSITION, check_no_fills_are_ignored};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Place an order, such as `place buy 0.1 BTC-PERP 49000`, or a stop, such as `place sell position BTC-PERP --stop 48000`
    Place {
        #[command(flatten)]
        order: Order,
        #[command(flatten)]
        sending: Sending,
    },
    /// Cancel orders by their keys: yours, or any on an account that you own
    Cancel {
        #[arg(required_unless_present = "label", value_name = "ORDER")]
        orders: Vec<Key>,
        /// Cancel your orders that have this label instead
        #[arg(long, conflicts_with_all = ["orders", "sender"])]
        label: Option<Label>,
        /// Whose orders they are: a sender's number, or the name of its key file
        #[arg(long)]
        sender: Option<String>,
        #[command(flatten)]
        sending: Sending,
    },
    /// Cancel an order and place another, as one event. The size includes what the old one has filled
    #[command(visible_alias = "amend")]
    Replace {
        old: Key,
        /// Place the whole size, whatever the old one has filled
        #[arg(long)]
        ignore_fills: bool,
        #[command(flatten)]
        order: Order,
        #[command(flatten)]
        sending: Sending,
    },
    /// Set all of your quotes in a market, such as `quote BTC-PERP --bids 1@49990,2@49980 --asks 1@50010`
    Quote {
        market: String,
        #[arg(long, value_delimiter = ',', value_name = "SIZE@PRICE", value_parser = quote)]
        bids: Vec<json::Quote>,
        #[arg(long, value_delimiter = ',', value_name = "SIZE@PRICE", value_parser = quote)]
        asks: Vec<json::Quote>,
        #[command(flatten)]
        on: OnAccount,
        #[command(flatten)]
        sending: Sending,
    },
    /// Pull all of your orders once they have filled for this much within a window
    Protect {
        #[arg(required_unless_present = "off")]
        limit: Option<String>,
        #[arg(long, default_value_t = 1000)]
        window_ms: u32,
        /// Turn the protection off
        #[arg(long, conflicts_with = "limit")]
        off: bool,
        #[command(flatten)]
        sending: Sending,
    },
    /// Cancel all of your orders
    CancelAll {
        /// Only on this account. If you own or supervise it, or are the operator, its agents' orders go too
        #[arg(long)]
        account: Option<u32>,
        /// Only in this market
        #[arg(long)]
        market: Option<String>,
        /// Only this agent's, on an account that you own or supervise
        #[arg(long, requires = "account")]
        agent: Option<String>,
        #[command(flatten)]
        sending: Sending,
    },
    /// Cancel all of your orders after a time, unless this is sent again
    DeadMan {
        #[arg(required_unless_present = "off")]
        seconds: Option<u32>,
        /// Disarm the switch
        #[arg(long, conflicts_with = "seconds")]
        off: bool,
        /// Cancel on disconnect: keep sending it until this program ends, or can no longer reach the venue
        #[arg(long, conflicts_with_all = ["off", "key"])]
        renew: bool,
        #[command(flatten)]
        sending: Sending,
    },
    /// Let an agent trade your account
    Grant {
        /// A sender's number, or the name of its key file
        agent: String,
        #[command(flatten)]
        on: OnAccount,
        /// Only these markets, separated by commas
        #[arg(long, value_delimiter = ',')]
        markets: Vec<String>,
        /// End the grant after this many seconds
        #[arg(long, value_name = "SECONDS")]
        expires_in: Option<u32>,
        /// The most that one of its orders may be worth
        #[arg(long, value_name = "AMOUNT")]
        max_order_value: Option<String>,
        /// The most that the account's position in any one market, with the open orders on its side, may be worth
        #[arg(long, value_name = "AMOUNT")]
        max_position_value: Option<String>,
        /// How far through the mark it may price an order
        #[arg(long, value_name = "BPS")]
        max_distance_bps: Option<u16>,
        #[command(flatten)]
        budget: Budget,
        /// Let it change the account's leverage and margin mode
        #[arg(long)]
        may_set_leverage: bool,
        /// Let it not trade, but cancel all of the account's orders, close its positions and revoke its other agents
        #[arg(long, conflicts_with_all = [
            "markets", "expires_in", "max_order_value", "max_position_value", "max_distance_bps", "max_total_value", "max_loss",
            "may_set_leverage",
        ])]
        supervisor: bool,
        #[command(flatten)]
        sending: Sending,
    },
    /// Let an agent that has reached its loss limit trade again, with its losses counted afresh
    LiftBreach {
        /// A sender's number, or the name of its key file
        agent: String,
        #[command(flatten)]
        on: OnAccount,
        #[command(flatten)]
        sending: Sending,
    },
    /// Have the venue close the positions of an account that you own or supervise
    Close {
        /// Only in these markets, separated by commas
        #[arg(long, value_delimiter = ',')]
        markets: Vec<String>,
        /// How far from the mark they may be closed. What is left is tried again [default: 100]
        #[arg(long, value_name = "BPS")]
        max_slippage_bps: Option<u16>,
        #[command(flatten)]
        on: OnAccount,
        #[command(flatten)]
        sending: Sending,
    },
    /// End an agent's grant, and cancel its orders and stops on your account. Positions stay, unless you add --close
    Revoke {
        /// A sender's number, or the name of its key file
        agent: String,
        /// Also have the venue close the account's positions in the grant's markets, whoever opened them
        #[arg(long)]
        close: bool,
        /// How far from the mark they may be closed. What is left is tried again [default: 100]
        #[arg(long, value_name = "BPS", requires = "close")]
        max_slippage_bps: Option<u16>,
        /// The key is lost or stolen, and you minted it: also end it for good, so that it cannot log in or use your share
        #[arg(long, conflicts_with = "key")]
        retire: bool,
        #[command(flatten)]
        on: OnAccount,
        #[command(flatten)]
        sending: Sending,
    },
    /// Register an agent key that draws on your own share
    MintAgent {
        /// The name of its key file, or a path that ends in .key
        agent: String,
        #[command(flatten)]
        sending: Sending,
    },
    /// End a key that you minted, for good: it loses its orders and can no longer log in
    RetireKey {
        /// A sender's number, or the name of its key file
        agent: String,
        #[command(flatten)]
        sending: Sending,
    },
    /// Open another account, with no money
    AddAccount(Sending),
    /// Keep all of your accounts from trading with each other
    PreventSelfTrades {
        /// Let them trade with each other again
        #[arg(long)]
        off: bool,
        #[command(flatten)]
        sending: Sending,
    },
    /// Move money from your account to another of yours
    Transfer {
        amount: String,
        /// The number of the account that gets it
        to: u32,
        #[command(flatten)]
        on: OnAccount,
        #[command(flatten)]
        sending: Sending,
    },
    /// Take money out of your account
    Withdraw {
        amount: String,
        #[command(flatten)]
        on: OnAccount,
        #[command(flatten)]
        sending: Sending,
    },
    /// Set an account's leverage in a market, such as `leverage BTC-PERP 5 --isolated`
    Leverage {
        market: String,
        /// [default: the market's greatest]
        leverage: Option<u16>,
        /// Give the position margin of its own, so that it can lose only that
        #[arg(long)]
        isolated: bool,
        /// Let it share the account's margin
        #[arg(long, conflicts_with = "isolated", required_unless_present = "isolated")]
        cross: bool,
        #[command(flatten)]
        on: OnAccount,
        #[command(flatten)]
        sending: Sending,
    },
    /// Add margin to an isolated position, or take some back with a negative amount
    MoveMargin {
        market: String,
        #[arg(allow_negative_numbers = true)]
        amount: String,
        #[command(flatten)]
        on: OnAccount,
        #[command(flatten)]
        sending: Sending,
    },
}

#[derive(clap::Args)]
pub struct Sending {
    /// Send under this key again. If it has run, you get that first outcome
    #[arg(long, global = true)]
    pub key: Option<Key>,
    #[command(flatten)]
    pub venue: Venue,
}

#[derive(clap::Args)]
pub struct OnAccount {
    /// The account's number
    #[arg(long, env = "TIDEWATER_ACCOUNT", default_value_t = 0)]
    pub account: u32,
}

#[derive(clap::Args)]
pub struct Order {
    #[arg(value_parser = word::<Side>(&["buy", "sell"]))]
    side: Side,
    /// A multiple of the market's lot. For a stop, `position` closes all that is there when it fires
    size: String,
    /// A symbol from `tidewater markets`
    market: String,
    /// A multiple of the market's tick. A stop that has none trades anywhere within the band
    #[arg(required_unless_present_any = ["max_slippage_bps", "trigger_price"])]
    price: Option<String>,
    #[command(flatten)]
    on: OnAccount,
    /// Time in force. Also gtc, alo, ioc and fok [default: good-till-cancelled]
    #[arg(long, value_parser = word::<TimeInForce>(&["good-till-cancelled", "post-only", "immediate-or-cancel", "fill-or-kill"]))]
    tif: Option<TimeInForce>,
    /// Make it a market order that trades at most this far from the mark
    #[arg(long, value_name = "BPS", conflicts_with_all = ["price", "tif"])]
    max_slippage_bps: Option<u32>,
    /// Never increase the position
    #[arg(long)]
    reduce_only: bool,
    /// What gives way when it meets an order of the same account [default: cancel-resting]
    #[arg(long, value_parser = word::<SelfTrade>(&["cancel-resting", "cancel-incoming", "cancel-both"]))]
    self_trade: Option<SelfTrade>,
    /// Reject it unless it runs within this many milliseconds
    #[arg(long, value_name = "MS")]
    within_ms: Option<u32>,
    /// Remove it after this many seconds
    #[arg(long, value_name = "SECONDS")]
    expires_in: Option<u32>,
    /// Your own name for it, which passes to the order that replaces it
    #[arg(long)]
    label: Option<Label>,
    #[command(flatten)]
    trigger: Trigger,
}

fn quote(text: &str) -> Result<json::Quote, &'static str> {
    let (size, price) = text.split_once('@').ok_or("a quote is SIZE@PRICE, such as 0.5@49990")?;
    Ok(json::Quote { price: Decimal(price.into()), size: Decimal(size.into()) })
}

/// One of the JSON API's words, in any spelling that it takes. Help and errors list these.
#[derive(Clone)]
pub struct Word<T>(PossibleValuesParser, PhantomData<T>);

pub fn word<T>(words: &'static [&str]) -> Word<T> {
    Word(PossibleValuesParser::new(words), PhantomData)
}

impl<T: DeserializeOwned + Clone + Send + Sync + 'static> TypedValueParser for Word<T> {
    type Value = T;

    fn parse_ref(
        &self,
        command: &clap::Command,
        arg: Option<&clap::Arg>,
        text: &OsStr,
    ) -> Result<T, clap::Error> {
        serde_json::from_value(text.to_string_lossy().into())
            .map_err(|_| self.0.parse_ref(command, arg, text).expect_err("the API takes every listed word"))
    }

    fn possible_values(&self) -> Option<Box<dyn Iterator<Item = PossibleValue> + '_>> {
        self.0.possible_values()
    }
}

impl Order {
    fn describe(self, made: UnixMillis) -> json::Order {
        let trigger = self.trigger.describe(self.size == WHOLE_POSITION);
        let is_whole = trigger.as_ref().is_some_and(|it| it.whole_position);
        let is_exit = is_whole || trigger.as_ref().is_some_and(|it| it.entry.is_some());
        let is_market = self.price.is_none() && self.tif.is_none();
        let max_slippage_bps = self.max_slippage_bps.or(is_market.then_some(10_000));
        json::Order {
            account: self.on.account,
            market: self.market,
            side: self.side,
            size: Decimal(if is_whole { "0".into() } else { self.size }),
            price: self.price.map(Decimal),
            max_slippage_bps,
            time_in_force: max_slippage_bps.map(|_| TimeInForce::Market).or(self.tif),
            reduce_only: self.reduce_only || is_exit,
            self_trade: self.self_trade,
            deadline_ms: self.within_ms.map(|ms| made + u64::from(ms)),
            label: self.label.map(json::Label),
            expires_ms: self.expires_in.map(|seconds| made + u64::from(seconds) * 1000),
            trigger,
        }
    }
}

impl Command {
    fn sending(&self) -> &Sending {
        match self {
            Self::Place { sending, .. }
            | Self::Cancel { sending, .. }
            | Self::Replace { sending, .. }
            | Self::Quote { sending, .. }
            | Self::Protect { sending, .. }
            | Self::CancelAll { sending, .. }
            | Self::DeadMan { sending, .. }
            | Self::Grant { sending, .. }
            | Self::Revoke { sending, .. }
            | Self::LiftBreach { sending, .. }
            | Self::Close { sending, .. }
            | Self::MintAgent { sending, .. }
            | Self::RetireKey { sending, .. }
            | Self::AddAccount(sending)
            | Self::PreventSelfTrades { sending, .. }
            | Self::Leverage { sending, .. }
            | Self::MoveMargin { sending, .. }
            | Self::Transfer { sending, .. }
            | Self::Withdraw { sending, .. } => sending,
        }
    }

    /// An order's deadline counts from its key, so its queries come before that is made.
    async fn read_for_order(&self, session: &Session) -> anyhow::Result<Catalog> {
        let (Self::Place { order, .. } | Self::Replace { order, .. }) = self else {
            return Ok(Catalog::default());
        };
        let catalog = session.catalog().await?;
        if let Self::Replace { old, ignore_fills: false, .. } = *self
            && order.trigger.is_given()
            && order.size != WHOLE_POSITION
        {
            check_no_fills_are_ignored(session, old, AccountId(order.on.account)).await?;
        }
        Ok(catalog)
    }
}

pub async fn run(command: Command) -> anyhow::Result<ExitCode> {
    let Sending { key, venue } = command.sending();
    let (key, session) = (*key, venue.clone().login(DEFAULT_TRADER).await?);
    let catalog = command.read_for_order(&session).await?;
    let key = key.map_or_else(|| Keyed::Fresh(session.sender.client().dated_key()), Keyed::Again);
    // Times count from the key's, so that the same line with `--key` is the same message.
    let made = key.key().created();
    let after = |seconds: u32| made + u64::from(seconds) * 1000;
    let action = match command {
        Command::Place { order, .. } => Action::Place { order: order.describe(made) },
        Command::Cancel { label: Some(label), .. } => Action::CancelLabel { label: json::Label(label) },
        Command::Cancel { orders, sender: None, .. } if orders.len() == 1 => {
            Action::Cancel { order: json::Key(orders[0]) }
        }
        Command::Cancel { orders, sender: None, .. } => return session.cancel_each(orders, key).await,
        Command::Cancel { orders, sender: Some(sender), .. } => {
            let sender = session.sender_number(&sender).await?;
            let name = |key| json::OrderName { sender, key: json::Key(key) };
            Action::CancelMany { orders: orders.into_iter().map(name).collect() }
        }
        Command::Replace { old, order, ignore_fills, .. } => match (json::Key(old), order.describe(made)) {
            (old, order) if ignore_fills || order.trigger.is_some() => Action::Replace { old, order },
            (old, order) => Action::Amend { old, order },
        },
        Command::Quote { market, bids, asks, on, .. } => {
            Action::Quote { ladder: json::Ladder { account: on.account, market, bids, asks } }
        }
        Command::Protect { limit, window_ms, .. } => Action::Protect {
            protection: limit.map(|limit| json::Protection { limit: Decimal(limit), window_ms }),
        },
        Command::CancelAll { account, market, agent: None, .. } => {
            Action::CancelAll { account, market, agent: None }
        }
        Command::CancelAll { account, market, agent: Some(agent), .. } => {
            Action::CancelAll { account, market, agent: Some(session.sender_number(&agent).await?) }
        }
        Command::DeadMan { seconds: Some(seconds), renew: true, .. } => {
            session.sender.cancel_on_disconnect(std::time::Duration::from_secs(seconds.into())).await?;
            crate::commands::table::remark(format_args!(
                "Your orders last until {seconds} s after this program ends."
            ));
            anyhow::bail!("the switch can no longer be renewed: {}", session.sender.renewal_refused().await);
        }
        Command::DeadMan { seconds, .. } => Action::DeadMan { at_ms: seconds.map(after), client: None },
        Command::Grant { agent, on, supervisor: true, .. } => {
            Action::GrantSupervisor { account: on.account, agent: session.sender_number(&agent).await? }
        }
        Command::Grant {
            agent,
            on,
            markets,
            expires_in,
            max_order_value,
            max_position_value,
            max_distance_bps,
            budget,
            may_set_leverage,
            ..
        } => {
            let [max_order_value, max_position_value] =
                [max_order_value, max_position_value].map(|it| it.map(Decimal));
            let limits = json::Limits { max_order_value, max_position_value, max_distance_bps };
            let limits = (limits != json::Limits::default()).then_some(limits);
            let agent = session.sender_number(&agent).await?;
            let (account, expires_ms, budget) = (on.account, expires_in.map(after), budget.describe());
            Action::Grant { account, agent, markets, expires_ms, limits, budget, may_set_leverage }
        }
        Command::Revoke { agent, on, close, max_slippage_bps, retire, .. } => {
            let (agent, close) =
                (session.sender_number(&agent).await?, close.then_some(json::Close { max_slippage_bps }));
            let code = session
                .send_under(Action::Revoke { account: on.account, agent, close }, key, &catalog)
                .await?;
            if !retire || code != ExitCode::SUCCESS {
                return Ok(code);
            }
            let key = Keyed::Fresh(session.sender.client().dated_key());
            return session.send_under(Action::RetireKey { agent }, key, &catalog).await;
        }
        Command::LiftBreach { agent, on, .. } => {
            Action::LiftBreach { account: on.account, agent: session.sender_number(&agent).await? }
        }
        Command::Close { markets, max_slippage_bps, on, .. } => {
            Action::ClosePositions { account: on.account, markets, max_slippage_bps }
        }
        Command::MintAgent { agent, .. } => {
            let mint = keys::mint(&keys::read(&session.venue.dir.key_file(&agent))?, session.sender.id());
            Action::describe(&mint, &Default::default())?
        }
        Command::RetireKey { agent, .. } => match (session.sender_number(&agent).await, key) {
            (Ok(agent), _) => Action::RetireKey { agent },
            // A key that has been retired can no longer be asked for its number.
            (Err(error), Keyed::Again(key)) if matches!(error.downcast_ref(), Some(Error::Login(_))) => {
                let Fate::Ran { outcome, .. } = session.sender.fate(key).await? else { return Err(error) };
                session.announce_key(key);
                return Ok(session.report(key, Ok((outcome, Vec::new())), &[]).await);
            }
            (Err(error), _) => return Err(error),
        },
        Command::Leverage { market, leverage, isolated, on, .. } => {
            Action::SetLeverage { account: on.account, market, leverage, isolated }
        }
        Command::MoveMargin { market, amount, on, .. } => {
            Action::MoveMargin { account: on.account, market, amount: Decimal(amount) }
        }
        Command::AddAccount(_) => Action::AddAccount {},
        Command::PreventSelfTrades { off, .. } => Action::PreventSelfTrades { across_accounts: !off },
        Command::Transfer { amount, to, on, .. } => {
            Action::Transfer { from: on.account, to, amount: Decimal(amount) }
        }
        Command::Withdraw { amount, on, .. } => {
            Action::Withdraw { account: on.account, amount: Decimal(amount) }
        }
    };
    session.send_under(action, key, &catalog).await
}

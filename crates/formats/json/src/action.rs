//! What a sender can ask the venue to do.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_types::action::Operation;
use tidewater_types::balance::Transfer;
use tidewater_types::fees::HolderFees;
use tidewater_types::grants::{Closure, Delegation, Dismissal, Lift};
use tidewater_types::label::Fence;
use tidewater_types::later::Delimited;
use tidewater_types::margin::{LeverageChoice, MarginMove, MarketTiers};
use tidewater_types::orders::{LimitedGrant, Predecessor};
use tidewater_types::risk::Control;
use tidewater_types::units::{Catalog, format_micros, parse_micros};
use tidewater_types::{self as wire, AccountId, HolderId, PublicKey, SenderId, venue};
use utoipa::ToSchema;

use crate::grants::slippage;
use crate::{
    Admin, Budget, Close, Decimal, Hex, Key, Label, Ladder, Limits, Order, OrderName, Protection, Result,
    Terms, Tier, each,
};

/// Unknown fields are errors: a misspelt `reduce_only` or `market` must not widen what a message does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// Places an order, which is named by this message's key.
    Place {
        order: Order,
    },
    /// Cancels the order with this key that is the sender's, or else on an account that it owns, even one that
    /// has not arrived yet.
    Cancel {
        order: Key,
    },
    /// Cancels `old` and places `order` under this message's key.
    Replace {
        old: Key,
        order: Order,
    },
    /// Like `replace`, but the new order's size includes all that `old` has filled.
    Amend {
        old: Key,
        order: Order,
    },
    /// Cancels each of these that is the sender's own, or on an account that it owns.
    CancelMany {
        orders: Vec<OrderName>,
    },
    /// Cancels the sender's orders that have this label. It also stops those on their way with smaller keys.
    CancelLabel {
        label: Label,
    },
    /// Stops the sender's orders with this label that have smaller keys and have not run. It cancels none that has.
    FenceLabel {
        account: u32,
        label: Label,
    },
    /// Sets all of the sender's quotes on one account in one market.
    Quote {
        ladder: Ladder,
    },
    /// Sets the sender's market-maker protection, and lets it quote again if that had tripped. Null turns it off.
    Protect {
        #[serde(deserialize_with = "Option::deserialize")]
        #[schema(required = true)]
        protection: Option<Protection>,
    },
    /// Cancels the sender's resting orders, and those on their way with smaller keys. With an `account` that
    /// the sender owns or supervises, it also covers that account's agents, or only `agent`.
    CancelAll {
        account: Option<u32>,
        market: Option<String>,
        agent: Option<u32>,
    },
    /// Cancels all of the sender's orders once the venue's clock passes `at_ms`. Null disarms it.
    DeadMan {
        // Left out by mistake, it would disarm the switch.
        #[serde(deserialize_with = "Option::deserialize")]
        #[schema(required)]
        at_ms: Option<u64>,
        /// A number that gives this client a switch of its own, which the sender's other clients do not move. Without it, a
        /// null `at_ms` disarms all of them.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        client: Option<u32>,
    },
    /// Lets `agent` trade `account` from the next block on. No `markets` means all of them.
    Grant {
        account: u32,
        agent: u32,
        #[serde(default)]
        markets: Vec<String>,
        expires_ms: Option<u64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        limits: Option<Limits>,
        #[serde(skip_serializing_if = "Option::is_none")]
        budget: Option<Budget>,
        /// Lets the agent change the account's leverage and margin mode.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        may_set_leverage: bool,
    },
    /// Ends an agent's breach, stops the closing that it began, and counts losses afresh.
    LiftBreach {
        account: u32,
        agent: u32,
    },
    /// Has the venue close the account's positions, for its owner or a supervisor. No `markets` means all of them.
    ClosePositions {
        account: u32,
        #[serde(default)]
        markets: Vec<String>,
        /// How far from the mark they may be closed. 100 if left out, and a supervisor may not allow more.
        max_slippage_bps: Option<u16>,
    },
    /// A grant under which `agent` cannot trade, but may read the account, cancel all of its orders, close its positions, and
    /// revoke its agents other than supervisors.
    GrantSupervisor {
        account: u32,
        agent: u32,
    },
    /// Ends a grant, and cancels the agent's orders on the account in the same block.
    Revoke {
        account: u32,
        agent: u32,
        #[serde(skip_serializing_if = "Option::is_none")]
        close: Option<Close>,
    },
    /// Registers an agent key that draws on the sender's own share.
    MintAgent {
        public_key: Hex,
        /// That key's signature of the bytes `tidewater mint v1` and the sender's number, in 4 bytes,
        /// little-endian.
        #[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
        proof: Hex<64>,
    },
    Withdraw {
        account: u32,
        amount: Decimal,
    },
    /// Opens another account, with no money, for a holder that owns one.
    AddAccount {},
    /// Says whether all of the sender's accounts count as one for self-trade prevention.
    PreventSelfTrades {
        across_accounts: bool,
    },
    /// A gateway sends it for a link, when the link's wallet approves an agent.
    SetSigner {
        signer: crate::link::Signer,
    },
    /// Moves money between two of the sender's accounts.
    Transfer {
        from: u32,
        to: u32,
        amount: Decimal,
    },
    /// Sets how an account trades a market. No `leverage` is the market's greatest. An `isolated` position has margin of its
    /// own, and can lose only that.
    SetLeverage {
        account: u32,
        market: String,
        leverage: Option<u16>,
        isolated: bool,
    },
    /// Adds margin to an isolated position from the rest of its account, or takes it back if `amount` is negative.
    MoveMargin {
        account: u32,
        market: String,
        amount: Decimal,
    },
    /// Ends a minted key for good: it loses its orders and its logins. For its minter and the operator.
    RetireKey {
        agent: u32,
    },
    /// Oracle only: a price for each symbol.
    Prices {
        prices: BTreeMap<String, Decimal>,
    },
    /// Operator only, as are all that follow. Registers a sender as a holder of its own.
    Onboard {
        public_key: Hex,
        weight: u32,
    },
    OpenAccount {
        owner: u32,
        deposit: Decimal,
    },
    Deposit {
        account: u32,
        amount: Decimal,
    },
    FundInsurance {
        amount: Decimal,
    },
    ListMarket {
        spec: MarketSpec,
    },
    Halt {
        market: String,
    },
    Resume {
        market: String,
    },
    /// Until `resume` or `halt`, the market takes only orders that close. It ends a halt.
    ReduceOnly {
        market: String,
    },
    /// Sizes must rise, and leverages fall from below the market's.
    SetTiers {
        market: String,
        tiers: Vec<Tier>,
    },
    /// Gives a holder's accounts fees of their own. Null leaves them with the markets'.
    SetFees {
        holder: u32,
        #[serde(deserialize_with = "Option::deserialize")]
        #[schema(required)]
        rates: Option<crate::FeeRates>,
    },
    SetWeight {
        holder: u32,
        weight: u32,
    },
    SetCapacity {
        per_second: u32,
    },
    SetBudgets {
        budgets: Budgets,
    },
    /// Stops all orders, liquidations and withdrawals. Cancels still run.
    StopTrading {},
    StartTrading {},
    /// Says that the replicas' wall clocks are right. The venue's leaps forward to them, or slows until they catch up.
    SetClock {},
    /// Rejects orders that would take liquidity for this long from now. 0 ends a reopening.
    Reopen {
        in_ms: u32,
    },
    SetTerms {
        market: String,
        terms: Terms,
    },
    /// Closes a market for good, and settles its positions at `price`, or else at the mark.
    Delist {
        market: String,
        price: Option<Decimal>,
    },
    Admin(Admin),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MarketSpec {
    pub symbol: String,
    pub tick: Decimal,
    pub lot: Decimal,
    pub min_size: Decimal,
    /// How far from the mark an order may trade.
    pub band_bps: u16,
    pub max_leverage: u16,
    /// In millionths of a fill's value. Negative is a rebate.
    pub maker_fee_ppm: i32,
    pub taker_fee_ppm: i32,
    /// The mark until the oracle's first price.
    pub first_price: Decimal,
}

/// Each class's guaranteed percentage of capacity. They sum to 100.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Budgets {
    pub exit: u8,
    pub cancel: u8,
    pub make: u8,
    pub take: u8,
}

impl From<venue::Budgets> for Budgets {
    fn from(venue::Budgets([exit, cancel, make, take]): venue::Budgets) -> Self {
        Self { exit, cancel, make, take }
    }
}

impl Action {
    pub fn resolve(&self, catalog: &Catalog) -> Result<wire::Action> {
        use wire::Action as A;
        let operate = |operation| A::Operate(Box::new(operation));
        let control = |control| operate(Operation::Control(control));
        Ok(match self {
            Self::Place { order } => order.placed(None, catalog)?,
            Self::Cancel { order } => A::Cancel { order: order.0 },
            Self::Replace { old, order } => order.placed(Some(Predecessor::Replace(old.0)), catalog)?,
            Self::Amend { old, order } => order.placed(Some(Predecessor::Amend(old.0)), catalog)?,
            Self::CancelMany { orders } => {
                A::CancelMany { orders: orders.iter().map(|&name| name.into()).collect() }
            }
            &Self::FenceLabel { account, label } => {
                Fence { account: AccountId(account), label: label.0 }.into()
            }
            Self::CancelLabel { label } => A::CancelLabelled(Box::new(label.0)),
            &Self::SetLeverage { account, ref market, leverage, isolated } => LeverageChoice {
                account: AccountId(account),
                market: catalog.id(market)?,
                leverage,
                isolated,
            }
            .into(),
            Self::MoveMargin { account, market, amount } => MarginMove {
                account: AccountId(*account),
                market: catalog.id(market)?,
                amount: amount.money()?,
            }
            .into(),
            Self::ReduceOnly { market } => operate(Operation::ReduceOnly(Delimited(catalog.id(market)?))),
            Self::SetTiers { market, tiers } => {
                let market = catalog.id(market)?;
                operate(
                    MarketTiers { market, tiers: each(tiers, |it| it.resolve(catalog.spec(market)?))? }
                        .into(),
                )
            }
            &Self::GrantSupervisor { account, agent } => {
                wire::orders::Supervisor { account: AccountId(account), agent: SenderId(agent) }.into()
            }
            &Self::SetFees { holder, rates } => {
                operate(HolderFees { holder: HolderId(holder), rates: rates.map(Into::into) }.into())
            }
            Self::AddAccount {} => A::AddAccount,
            &Self::PreventSelfTrades { across_accounts } => A::PreventSelfTrades(Delimited(across_accounts)),
            &Self::SetSigner { signer } => A::SetSigner(Box::new(signer.into())),
            &Self::Transfer { from, to, ref amount } => A::Transfer(Box::new(Transfer {
                from: AccountId(from),
                to: AccountId(to),
                amount: amount.money()?,
            })),
            Self::Quote { ladder } => A::Quote(ladder.resolve(catalog)?.into()),
            Self::Protect { protection } => {
                A::Protect(protection.as_ref().map(Protection::resolve).transpose()?.map(Box::new))
            }
            Self::CancelAll { account, market, agent } => A::CancelAll {
                account: account.map(AccountId),
                market: market.as_deref().map(|symbol| catalog.id(symbol)).transpose()?,
                agent: agent.map(SenderId),
            },
            &Self::DeadMan { at_ms, client: None } => A::DeadMan { at: at_ms },
            &Self::DeadMan { at_ms, client: Some(client) } => {
                wire::orders::ClientSwitch { client, at: at_ms }.into()
            }
            Self::Grant { account, agent, markets, expires_ms, limits, budget, may_set_leverage } => {
                let (account, agent, expires) = (AccountId(*account), SenderId(*agent), *expires_ms);
                let markets = each(markets, |symbol| catalog.id(symbol))?;
                let budget = budget.as_ref().map(Budget::resolve).transpose()?;
                match limits.as_ref().map(Limits::resolve).transpose()? {
                    limits if budget.is_some() || *may_set_leverage => {
                        let (limits, budget) = (limits.unwrap_or_default(), budget.unwrap_or_default());
                        let may_set_leverage = *may_set_leverage;
                        let it =
                            Delegation { account, agent, markets, expires, limits, budget, may_set_leverage };
                        A::Delegate(Delimited(it).into())
                    }
                    None => A::Grant { account, agent, markets, expires },
                    Some(limits) => {
                        A::GrantWithin(LimitedGrant { account, agent, markets, expires, limits }.into())
                    }
                }
            }
            &Self::LiftBreach { account, agent } => {
                Lift { account: AccountId(account), agent: SenderId(agent) }.into()
            }
            &Self::ClosePositions { account, ref markets, max_slippage_bps } => Closure {
                account: AccountId(account),
                markets: each(markets, |symbol| catalog.id(symbol))?,
                max_slippage_bps: slippage(max_slippage_bps),
            }
            .into(),
            &Self::Revoke { account, agent, close: Some(close) } => Dismissal {
                account: AccountId(account),
                agent: SenderId(agent),
                max_slippage_bps: slippage(close.max_slippage_bps),
            }
            .into(),
            &Self::Revoke { account, agent, close: None } => {
                A::Revoke { account: AccountId(account), agent: SenderId(agent) }
            }
            Self::MintAgent { public_key, proof } => {
                A::MintAgent { public_key: PublicKey(public_key.0), proof: Box::new(proof.0) }
            }
            Self::Withdraw { account, amount } => {
                A::Withdraw { account: AccountId(*account), amount: amount.money()? }
            }
            Self::Prices { prices } => A::Prices(crate::risk::resolve_prices(prices, catalog)?),
            &Self::Onboard { public_key, weight } => {
                operate(Operation::Onboard { public_key: PublicKey(public_key.0), weight })
            }
            Self::OpenAccount { owner, deposit } => {
                operate(Operation::OpenAccount { owner: SenderId(*owner), deposit: deposit.money()? })
            }
            Self::Deposit { account, amount } => {
                operate(Operation::Deposit { account: AccountId(*account), amount: amount.money()? })
            }
            Self::FundInsurance { amount } => operate(Operation::FundInsurance { amount: amount.money()? }),
            Self::ListMarket { spec } => operate(Operation::ListMarket(spec.resolve()?)),
            Self::Halt { market } => operate(Operation::Halt { market: catalog.id(market)? }),
            Self::Resume { market } => operate(Operation::Resume { market: catalog.id(market)? }),
            &Self::SetWeight { holder, weight } => {
                operate(Operation::SetWeight { holder: HolderId(holder), weight })
            }
            &Self::RetireKey { agent } => A::RetireKey { agent: SenderId(agent) },
            Self::Admin(admin) => operate(Operation::Admin(admin.resolve()?)),
            Self::StopTrading {} => control(Control::StopTrading),
            Self::SetClock {} => control(Control::SetClock),
            Self::StartTrading {} => control(Control::StartTrading),
            &Self::Reopen { in_ms } => control(Control::Reopen { in_ms }),
            Self::SetTerms { market, terms } => {
                let market = catalog.id(market)?;
                control(Control::SetTerms { market, terms: terms.resolve(catalog.spec(market)?)? })
            }
            Self::Delist { market, price } => {
                let market = catalog.id(market)?;
                let price = price.as_ref().map(|price| catalog.spec(market)?.parse_price(&price.0));
                control(Control::Delist { market, price: price.transpose()? })
            }
            &Self::SetCapacity { per_second } => operate(Operation::SetCapacity { per_second }),
            &Self::SetBudgets { budgets: Budgets { exit, cancel, make, take } } => {
                operate(Operation::SetBudgets(venue::Budgets([exit, cancel, make, take])))
            }
        })
    }

    pub fn describe(action: &wire::Action, catalog: &Catalog) -> Result<Self> {
        use wire::Action as A;
        Ok(match action {
            A::Place(order) => Self::Place { order: Order::describe(order, catalog)? },
            A::Cancel { order } => Self::Cancel { order: Key(*order) },
            A::Replace { old, order } => {
                Self::Replace { old: Key(*old), order: Order::describe(order, catalog)? }
            }
            A::CancelAll { account, market, agent } => Self::CancelAll {
                account: account.map(|account| account.0),
                market: market.map(|market| catalog.symbol(market)).transpose()?,
                agent: agent.map(|agent| agent.0),
            },
            A::DeadMan { at } => Self::DeadMan { at_ms: *at, client: None },
            A::ClientDeadMan(it) => Self::DeadMan { at_ms: it.0.at, client: Some(it.0.client) },
            A::Grant { .. } | A::GrantWithin(_) | A::Delegate(_) => {
                let it = action.delegation().expect("it is a grant");
                Self::Grant {
                    account: it.account.0,
                    agent: it.agent.0,
                    markets: each(&it.markets, |&market| catalog.symbol(market))?,
                    expires_ms: it.expires,
                    limits: (!matches!(action, A::Grant { .. })).then(|| it.limits.into()),
                    budget: matches!(action, A::Delegate(_)).then(|| it.budget.into()),
                    may_set_leverage: it.may_set_leverage,
                }
            }
            A::LiftBreach(it) => Self::LiftBreach { account: it.0.account.0, agent: it.0.agent.0 },
            A::RevokeAndClose(Delimited(it)) => Self::Revoke {
                account: it.account.0,
                agent: it.agent.0,
                close: Some(Close { max_slippage_bps: Some(it.max_slippage_bps) }),
            },
            A::ClosePositions(it) => Self::ClosePositions {
                account: it.0.account.0,
                markets: each(&it.0.markets, |&market| catalog.symbol(market))?,
                max_slippage_bps: Some(it.0.max_slippage_bps),
            },
            A::PlaceWith(placement) => Order::describe_placement(placement, None, None, catalog)?,
            A::PlaceLabelled(it) => {
                Order::describe_placement(&it.placement, Some(Label(it.label)), None, catalog)?
            }
            A::PlaceUntil(it) => Order::describe_placement(
                &it.0.placement,
                it.0.label.map(Label),
                Some(it.0.expires),
                catalog,
            )?,
            A::PreventSelfTrades(it) => Self::PreventSelfTrades { across_accounts: it.0 },
            A::PlaceStop(stop) => Self::describe_stop(&stop.0, catalog)?,
            A::FenceLabel(it) => Self::FenceLabel { account: it.0.account.0, label: Label(it.0.label) },
            A::CancelLabelled(label) => Self::CancelLabel { label: Label(**label) },
            A::SetLeverage(it) => {
                let LeverageChoice { account, market, leverage, isolated } = it.0;
                Self::SetLeverage { account: account.0, market: catalog.symbol(market)?, leverage, isolated }
            }
            A::MoveMargin(it) => Self::MoveMargin {
                account: it.0.account.0,
                market: catalog.symbol(it.0.market)?,
                amount: it.0.amount.into(),
            },
            A::GrantSupervisor(it) => Self::GrantSupervisor { account: it.0.account.0, agent: it.0.agent.0 },
            A::AddAccount => Self::AddAccount {},
            A::SetSigner(signer) => Self::SetSigner { signer: (**signer).into() },
            A::Transfer(it) => Self::Transfer { from: it.from.0, to: it.to.0, amount: it.amount.into() },
            A::CancelChains(it) => {
                Self::CancelMany { orders: it.0.names.iter().map(|&name| name.into()).collect() }
            }
            A::CancelMany { orders } => {
                Self::CancelMany { orders: orders.iter().map(|&name| name.into()).collect() }
            }
            A::Quote(ladder) => Self::Quote { ladder: Ladder::describe(ladder, catalog)? },
            A::Protect(protection) => {
                Self::Protect { protection: protection.as_deref().map(|&it| it.into()) }
            }
            A::Revoke { account, agent } => Self::Revoke { account: account.0, agent: agent.0, close: None },
            A::MintAgent { public_key, proof } => {
                Self::MintAgent { public_key: Hex(public_key.0), proof: Hex(**proof) }
            }
            A::RetireKey { agent } => Self::RetireKey { agent: agent.0 },
            A::Withdraw { account, amount } => {
                Self::Withdraw { account: account.0, amount: (*amount).into() }
            }
            A::Prices(prices) => {
                let prices = each(prices, |&(market, price)| {
                    catalog.spec(market).map(|spec| (spec.symbol.clone(), Decimal(spec.format_price(price))))
                })?;
                Self::Prices { prices: prices.into_iter().collect() }
            }
            A::Operate(operation) => Self::describe_operation(operation, catalog)?,
        })
    }

    pub(crate) fn describe_operation(operation: &Operation, catalog: &Catalog) -> Result<Self> {
        Ok(match *operation {
            Operation::Onboard { public_key, weight } => {
                Self::Onboard { public_key: Hex(public_key.0), weight }
            }
            Operation::OpenAccount { owner, deposit } => {
                Self::OpenAccount { owner: owner.0, deposit: deposit.into() }
            }
            Operation::Deposit { account, amount } => {
                Self::Deposit { account: account.0, amount: amount.into() }
            }
            Operation::FundInsurance { amount } => Self::FundInsurance { amount: amount.into() },
            Operation::ListMarket(ref spec) => Self::ListMarket { spec: MarketSpec::describe(spec) },
            Operation::Halt { market } => Self::Halt { market: catalog.symbol(market)? },
            Operation::Resume { market } => Self::Resume { market: catalog.symbol(market)? },
            Operation::ReduceOnly(market) => Self::ReduceOnly { market: catalog.symbol(market.0)? },
            Operation::SetTiers(ref it) => {
                let spec = catalog.spec(it.0.market)?;
                Self::SetTiers { market: spec.symbol.clone(), tiers: Tier::describe(&it.0.tiers, spec) }
            }
            Operation::SetFees(it) => {
                Self::SetFees { holder: it.0.holder.0, rates: it.0.rates.map(Into::into) }
            }
            Operation::SetWeight { holder, weight } => Self::SetWeight { holder: holder.0, weight },
            Operation::Admin(ref admin) => Self::Admin(admin.clone().into()),
            Operation::Control(Control::StopTrading) => Self::StopTrading {},
            Operation::Control(Control::SetClock) => Self::SetClock {},
            Operation::Control(Control::StartTrading) => Self::StartTrading {},
            Operation::Control(Control::Reopen { in_ms }) => Self::Reopen { in_ms },
            Operation::Control(Control::SetTerms { market, terms }) => {
                let spec = catalog.spec(market)?;
                Self::SetTerms { market: spec.symbol.clone(), terms: Terms::describe(terms, spec) }
            }
            Operation::Control(Control::Delist { market, price }) => {
                let spec = catalog.spec(market)?;
                Self::Delist {
                    market: spec.symbol.clone(),
                    price: price.map(|price| Decimal(spec.format_price(price))),
                }
            }
            Operation::SetCapacity { per_second } => Self::SetCapacity { per_second },
            Operation::SetBudgets(budgets) => Self::SetBudgets { budgets: budgets.into() },
        })
    }
}

impl MarketSpec {
    fn resolve(&self) -> Result<venue::MarketSpec> {
        let mut spec = venue::MarketSpec {
            symbol: self.symbol.clone(),
            tick_micros: venue::MarketSpec::parse_tick(&self.tick.0)?,
            lot_micros: parse_micros(&self.lot.0)?,
            min_size: Default::default(),
            band_bps: self.band_bps,
            max_leverage: self.max_leverage,
            maker_fee_ppm: self.maker_fee_ppm,
            taker_fee_ppm: self.taker_fee_ppm,
            price: Default::default(),
        };
        spec.min_size = spec.parse_size(&self.min_size.0)?;
        spec.price = spec.parse_price(&self.first_price.0)?;
        Ok(spec)
    }

    pub fn describe(spec: &venue::MarketSpec) -> Self {
        Self {
            symbol: spec.symbol.clone(),
            tick: Decimal(spec.format_price(tidewater_types::Price(1))),
            lot: Decimal(format_micros(spec.lot_micros)),
            min_size: Decimal(spec.format_lots(spec.min_size.0)),
            band_bps: spec.band_bps,
            max_leverage: spec.max_leverage,
            maker_fee_ppm: spec.maker_fee_ppm,
            taker_fee_ppm: spec.taker_fee_ppm,
            first_price: Decimal(spec.format_price(spec.price)),
        }
    }
}

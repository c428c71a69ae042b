//! The messages that only the operator's or the oracle's key may send.

mod amounts;
mod columns;
mod customers;
mod enrol;
mod keys;
mod log;
mod named_keys;
mod oracles;
mod order_trail;
pub mod past;
mod reach;
pub mod recall;
mod reference;
mod sheet;
mod signers;
mod timeline;
mod trace;

use std::process::ExitCode;

use tidewater_json::{Action, Admin, Budgets, Decimal, MarketSpec, Terms};
use tidewater_types::Key;

use super::actions::Sending;
use super::session::Session;
use crate::commands::clock;
use crate::commands::table::remark;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Register a key as a holder with a share of its own
    Onboard {
        /// 64 hex digits, or the name of a key file
        public_key: String,
        #[arg(long, default_value_t = 1)]
        weight: u32,
    },
    /// Open an account for a holder
    OpenAccount {
        /// A sender's number, or the name of its key file
        owner: String,
        /// Put this much in it
        #[arg(long, default_value = "0")]
        deposit: String,
        /// Your own name for the deposit, which is credited only once [default: from the owner and the amount]
        #[arg(long, value_parser = reference::parse)]
        reference: Option<String>,
    },
    /// Put money in an account
    Deposit {
        account: u32,
        amount: String,
        /// Your own name for it, such as the bank's. It is credited only once, and can be reversed
        #[arg(long, value_parser = reference::parse)]
        reference: String,
    },
    #[command(flatten)]
    Customers(customers::Command),
    #[command(flatten)]
    Oracles(oracles::Command),
    #[command(flatten)]
    NamedKeys(named_keys::Command),
    /// Put money in the insurance fund
    FundInsurance {
        amount: String,
        /// Your own name for it, such as the bank's. It is credited only once
        #[arg(long, value_parser = reference::parse)]
        reference: String,
    },
    /// Tell the venue what release 0.4.0 did not note of its payments and stops. Run it if `finalize` says so, and only on a venue that once ran 0.4.0 or older
    Recall,
    /// List a market
    ListMarket {
        symbol: String,
        /// The mark until the oracles' first price. The market takes no orders before that
        price: String,
        /// The step between prices
        #[arg(long)]
        tick: String,
        /// The step between sizes
        #[arg(long)]
        lot: String,
        /// [default: one lot]
        #[arg(long)]
        min_size: Option<String>,
        /// How far from the mark an order may trade
        #[arg(long, default_value_t = 1000)]
        band_bps: u16,
        #[arg(long, default_value_t = 20)]
        max_leverage: u16,
        /// In millionths of a fill's value. Negative is a rebate
        #[arg(long, default_value_t = 100, allow_negative_numbers = true)]
        maker_fee_ppm: i32,
        #[arg(long, default_value_t = 400)]
        taker_fee_ppm: i32,
    },
    /// Make a market take cancels only
    Halt { market: String },
    /// Make a market take only orders that close. Its mark and liquidation go on
    ReduceOnly { market: String },
    /// Let a halted or reduce-only market trade again
    Resume { market: String },
    /// Lower the leverage of large positions, such as `tiers BTC-PERP 100:10 500:5`
    Tiers {
        market: String,
        #[arg(value_name = "SIZE:LEVERAGE", value_parser = super::margin::tier, required_unless_present = "none")]
        tiers: Vec<tidewater_json::Tier>,
        /// Remove the market's tiers
        #[arg(long, conflicts_with = "tiers")]
        none: bool,
    },
    /// Stop all orders, liquidations and withdrawals. Cancels still run
    StopTrading,
    /// Undo stop-trading
    StartTrading,
    /// Say that the replicas' wall clocks are right. The venue's leaps forward to them, which cannot be undone, or runs
    /// at half speed until they have caught up
    SetClock,
    /// End a reopening, or set how long from now it lasts. Nothing matches meanwhile
    Reopen {
        #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=86_400))]
        in_seconds: u32,
    },
    /// Change a market's terms
    Terms {
        market: String,
        #[command(flatten)]
        terms: NewTerms,
    },
    /// Close a market for good, and settle its positions
    Delist {
        market: String,
        /// Within the market's band [default: the mark]
        #[arg(long)]
        price: Option<String>,
    },
    /// Give a holder's accounts fees of their own, which they pay where a market's are higher
    Fees {
        /// A holder's number, or the name of its key file
        holder: String,
        /// In millionths of a fill's value. Negative is a rebate, up to what the taker pays
        #[arg(long, allow_negative_numbers = true, required_unless_present = "none")]
        maker_fee_ppm: Option<i32>,
        #[arg(long, required_unless_present = "none")]
        taker_fee_ppm: Option<i32>,
        /// Leave it with the markets' fees
        #[arg(long, conflicts_with_all = ["maker_fee_ppm", "taker_fee_ppm"])]
        none: bool,
    },
    /// Set the weight of a holder's share
    Weight {
        /// A holder's number, or the name of its key file
        holder: String,
        weight: u32,
    },
    /// Set the ceiling on the cost that the whole venue admits a second
    Capacity { per_second: u32 },
    /// Set each class's guaranteed percentage of capacity. They must sum to 100
    Budgets { exit: u8, cancel: u8, make: u8, take: u8 },
    /// Publish a market's price, with the oracle's key
    Price { market: String, price: String },
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct NewTerms {
    #[arg(long)]
    min_size: Option<String>,
    #[arg(long)]
    band_bps: Option<u16>,
    /// If it falls, maintenance margin follows an hour later
    #[arg(long)]
    max_leverage: Option<u16>,
    #[arg(long, allow_negative_numbers = true)]
    maker_fee_ppm: Option<i32>,
    #[arg(long)]
    taker_fee_ppm: Option<i32>,
    /// The most that all long positions may be worth together
    #[arg(long)]
    max_open_interest: Option<String>,
    /// What the insurance fund may pay towards the market's deficits
    #[arg(long)]
    cover: Option<String>,
}

impl From<NewTerms> for Terms {
    fn from(new: NewTerms) -> Self {
        Self {
            min_size: new.min_size.map(Decimal),
            band_bps: new.band_bps,
            max_leverage: new.max_leverage,
            maker_fee_ppm: new.maker_fee_ppm,
            taker_fee_ppm: new.taker_fee_ppm,
            max_open_interest: new.max_open_interest.map(Decimal),
            cover: new.cover.map(Decimal),
        }
    }
}

pub async fn run(command: Command, Sending { key, mut venue }: Sending) -> anyhow::Result<ExitCode> {
    venue.replaces_a_key = matches!(command, Command::Customers(customers::Command::ReplaceKey { .. }));
    let session = match &command {
        Command::Price { .. } => venue.login("oracle").await?,
        Command::Customers(customers::Command::ReplaceKey { sender, new: Some(new) })
            if sender == "operator" =>
        {
            match venue.clone().login("operator").await {
                Ok(session) => session,
                // An interrupted run may have put the new key in place.
                Err(refusal) => venue.signed_by(new).login("operator").await.map_err(|_| refusal)?,
            }
        }
        _ => venue.login("operator").await?,
    };
    let action = match command {
        Command::Onboard { public_key, weight } => {
            Action::Onboard { public_key: session.venue.dir.public_key(&public_key)?, weight }
        }
        Command::OpenAccount { owner, deposit, reference } => {
            let (owner, deposit) = (session.sender_number(&owner).await?, Decimal(deposit));
            let amount = deposit.money()?;
            let reference =
                reference.unwrap_or_else(|| format!("open-account {owner} {}", amount.to_decimal()));
            Action::Admin(Admin::OpenAccount { owner, deposit, reference })
        }
        Command::Deposit { account, amount, reference } => {
            Action::Admin(Admin::Credit { account, amount: Decimal(amount), reference })
        }
        Command::NamedKeys(command) => return named_keys::run(command, &session, key).await,
        Command::Oracles(command) => return oracles::run(command, &session, key).await,
        Command::Customers(command) => return customers::run(command, &session, key).await,
        Command::FundInsurance { amount, reference } => {
            Action::Admin(Admin::FundInsurance { amount: Decimal(amount), reference })
        }
        Command::ListMarket {
            symbol,
            price,
            tick,
            lot,
            min_size,
            band_bps,
            max_leverage,
            maker_fee_ppm,
            taker_fee_ppm,
        } => {
            let spec = MarketSpec {
                symbol,
                tick: Decimal(tick),
                min_size: Decimal(min_size.unwrap_or_else(|| lot.clone())),
                lot: Decimal(lot),
                band_bps,
                max_leverage,
                maker_fee_ppm,
                taker_fee_ppm,
                first_price: Decimal(price),
            };
            Action::ListMarket { spec }
        }
        Command::Recall => return recall::run(&session, true).await.map(|()| ExitCode::SUCCESS),
        Command::Halt { market } => Action::Halt { market },
        Command::Resume { market } => Action::Resume { market },
        Command::ReduceOnly { market } => Action::ReduceOnly { market },
        Command::Tiers { market, tiers, .. } => Action::SetTiers { market, tiers },
        Command::StopTrading => Action::StopTrading {},
        Command::SetClock => return set_clock(&session, key).await,
        Command::StartTrading => Action::StartTrading {},
        Command::Reopen { in_seconds } => Action::Reopen { in_ms: in_seconds * 1000 },
        Command::Terms { market, terms } => Action::SetTerms { market, terms: terms.into() },
        Command::Delist { market, price } => Action::Delist { market, price: price.map(Decimal) },
        Command::Fees { holder, maker_fee_ppm, taker_fee_ppm, .. } => {
            let rates = maker_fee_ppm.zip(taker_fee_ppm).map(|(maker_fee_ppm, taker_fee_ppm)| {
                tidewater_json::FeeRates { maker_fee_ppm, taker_fee_ppm }
            });
            Action::SetFees { holder: session.sender_number(&holder).await?, rates }
        }
        Command::Weight { holder, weight } => {
            Action::SetWeight { holder: session.sender_number(&holder).await?, weight }
        }
        Command::Capacity { per_second } => Action::SetCapacity { per_second },
        Command::Budgets { exit, cancel, make, take } => {
            Action::SetBudgets { budgets: Budgets { exit, cancel, make, take } }
        }
        Command::Price { market, price } => Action::Prices { prices: [(market, Decimal(price))].into() },
    };
    session.send(action, key).await
}

async fn set_clock(session: &Session, key: Option<Key>) -> anyhow::Result<ExitCode> {
    let code = session.send(Action::SetClock {}, key).await?;
    if code == ExitCode::SUCCESS
        && let Some(lead_ms) = clock::lead_ms(clock::await_effect(&session.sender).await?)
    {
        remark(format_args!(
            "The venue's clock differs from this machine's by {:+} s. It never goes back: a lead over the replicas' \
             clocks takes twice as long to pass, and `tidewater status` shows what is left.",
            lead_ms / 1_000
        ));
    }
    Ok(code)
}

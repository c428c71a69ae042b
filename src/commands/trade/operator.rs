//! The messages that only the operator's or the oracle's key may send.

use std::process::ExitCode;

use tidewater_json::{Action, Budgets, Decimal, MarketSpec};

use super::actions::Sending;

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
        #[arg(long, default_value = "0")]
        deposit: String,
    },
    /// Put money in an account
    Deposit { account: u32, amount: String },
    /// Put money in the insurance fund
    FundInsurance { amount: String },
    /// List a market
    ListMarket {
        symbol: String,
        /// The mark until the oracle's first price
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
    /// Let a halted market trade again
    Resume { market: String },
    /// Set the weight of a holder's share
    Weight {
        /// A holder's number, or the name of its key file
        holder: String,
        weight: u32,
    },
    /// Set how many messages a second the whole venue admits
    Capacity { per_second: u32 },
    /// Set each class's guaranteed percentage of capacity. They must sum to 100
    Budgets { exit: u8, cancel: u8, make: u8, take: u8 },
    /// Publish a market's price, with the oracle's key
    Price { market: String, price: String },
}

pub async fn run(command: Command, Sending { key, venue }: Sending) -> anyhow::Result<ExitCode> {
    let session =
        venue.login(if matches!(command, Command::Price { .. }) { "oracle" } else { "operator" }).await?;
    let action = match command {
        Command::Onboard { public_key, weight } => {
            Action::Onboard { public_key: session.venue.dir.public_key(&public_key)?, weight }
        }
        Command::OpenAccount { owner, deposit } => {
            Action::OpenAccount { owner: session.sender_number(&owner).await?, deposit: Decimal(deposit) }
        }
        Command::Deposit { account, amount } => Action::Deposit { account, amount: Decimal(amount) },
        Command::FundInsurance { amount } => Action::FundInsurance { amount: Decimal(amount) },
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
        Command::Halt { market } => Action::Halt { market },
        Command::Resume { market } => Action::Resume { market },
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

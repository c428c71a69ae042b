//! The operator's dealings with customers.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use jiff::Timestamp;
use serde_json::json;
use tidewater_json::{self as json, Action, Admin, Decimal};
use tidewater_types::admin::{AdminAnswer, AdminQuery};
use tidewater_types::query::Answer;
use tidewater_types::{AccountId, Key, SenderId};

use super::{enrol, keys, log, sheet, trace};
use crate::commands::table::{facts, print};
use crate::commands::trade::history::parse_time;
use crate::commands::trade::session::Session;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Onboard each customer in a CSV file, open its account and credit it. Safe to run again
    Enrol {
        /// With the columns public_key and, if you like, deposit, weight and reference
        ///
        /// public_key is 64 hex digits, and a file of keys alone needs no header. By default the deposit is 0,
        /// the weight of the holder's share is 1, and the deposit's reference is the public key.
        ///
        /// The file is UTF-8, or UTF-16 with a byte-order mark, separated by commas, semicolons or tabs. Amounts may
        /// have a decimal point or comma, and marks between thousands. Other columns are ignored.
        file: PathBuf,
        #[command(flatten)]
        claims: sheet::Claims,
    },
    /// Show a sender's number, holder, key, accounts and limits
    Sender {
        /// A sender's number, a public key, or the name of a key file
        sender: String,
    },
    /// Give the operator, the oracle, the reader or a customer a new key. The old one never works again,
    /// unless a restore undoes this
    ReplaceKey {
        /// operator, oracle, reader, a sender's number, a public key, or the name of a key file
        sender: String,
        /// A public key, or the name of a key file [default: make one, and put it in the old file's place]
        new: Option<String>,
    },
    /// Cancel an account's orders, and stop its trading, grants and withdrawals
    Freeze { account: u32 },
    /// Undo freeze
    Unfreeze { account: u32 },
    /// Take back the deposit that has this reference
    Reverse { reference: String },
    /// Show the payment that has this reference
    Payment { reference: String },
    /// Pay collected fees out of the venue
    PayFees {
        amount: String,
        /// Your own name for the payment. It is made only once
        #[arg(long, value_parser = super::reference::parse)]
        reference: String,
        /// Move them to the insurance fund instead
        #[arg(long)]
        to_insurance: bool,
    },
    /// Hold a holder to so many messages a second, besides cancels and exits
    Restrict {
        /// A holder's number, a public key, or the name of a key file
        holder: String,
        #[arg(required_unless_present = "off")]
        per_second: Option<u32>,
        /// Lift the limit
        #[arg(long, conflicts_with = "per_second")]
        off: bool,
    },
    /// Close a holder's connections at every gateway
    Disconnect {
        /// A holder's number, a public key, or the name of a key file
        holder: String,
    },
    /// List the operator's actions, each with its time and, where that is certain, the key that made it
    Log {
        /// Such as 2027-01-06T09:00:00Z [default: the venue's birth]
        #[arg(long)]
        since: Option<Timestamp>,
        /// [default: now]
        #[arg(long)]
        until: Option<Timestamp>,
    },
    /// Show what became of anyone's messages: where and when each arrived, its block and its fills
    Trace {
        /// Such as a cancel's key, which also brings in its order and the takes that filled it
        #[arg(required_unless_present = "account", conflicts_with = "account", value_name = "KEY")]
        keys: Vec<Key>,
        /// Instead, list what ran on this account around a time, with each late cancel beside the take that beat it
        #[arg(long, requires = "at")]
        account: Option<u32>,
        /// That time, as 2027-01-31T09:00:00Z or in Unix milliseconds
        #[arg(long, value_name = "TIME", value_parser = parse_time, requires = "account")]
        at: Option<u64>,
        /// How far to look on each side of it
        #[arg(long, value_name = "SECONDS", default_value_t = 5, value_parser = clap::value_parser!(u64).range(1..=300))]
        within: u64,
    },
}

pub async fn run(command: Command, session: &Session, key: Option<Key>) -> anyhow::Result<ExitCode> {
    let done = |()| ExitCode::SUCCESS;
    let admin = match command {
        Command::Enrol { file, claims } => return enrol::run(session, &file, claims).await,
        Command::ReplaceKey { sender, new } => return keys::replace(session, &sender, new, key).await,
        Command::Log { since, until } => return log::run(session, since, until).await.map(done),
        Command::Trace { account: Some(account), at: Some(at), within, .. } => {
            let times = at.saturating_sub(1_000 * within)..=at.saturating_add(1_000 * within);
            return trace::races::run(session, AccountId(account), times).await.map(done);
        }
        Command::Trace { keys, .. } => return trace::run(session, keys).await.map(done),
        Command::Sender { sender } => {
            let query = AdminQuery::Sender { sender: SenderId(session.sender_number(&sender).await?) };
            return show(session, session.admin(query).await?.context("no such sender")?).map(done);
        }
        Command::Payment { reference } => {
            let payment = session.admin(AdminQuery::Payment { reference }).await?;
            return show(session, payment.context("no payment has that reference")?).map(done);
        }
        Command::Freeze { account } => Admin::Freeze { account, frozen: true },
        Command::Unfreeze { account } => Admin::Freeze { account, frozen: false },
        Command::Reverse { reference } => Admin::Reverse { reference },
        Command::PayFees { amount, reference, to_insurance } => {
            Admin::PayFees { amount: Decimal(amount), to_insurance, reference }
        }
        Command::Restrict { holder, per_second, .. } => {
            Admin::Restrict { holder: session.sender_number(&holder).await?, per_second }
        }
        Command::Disconnect { holder } => Admin::Disconnect { holder: session.sender_number(&holder).await? },
    };
    session.send(Action::Admin(admin), key).await
}

fn show(session: &Session, answer: AdminAnswer) -> anyhow::Result<()> {
    let list = |accounts: &[AccountId]| match accounts {
        [] => "none".to_owned(),
        _ => accounts.iter().map(AccountId::to_string).collect::<Vec<_>>().join(" "),
    };
    Ok(match answer {
        AdminAnswer::Sender(view) if !session.venue.json => facts(&[
            ("sender", &view.identity.sender),
            ("holder", &view.identity.holder),
            ("public key", &(hex::encode(view.public_key.0) + if view.retired { " (retired)" } else { "" })),
            ("accounts", &list(&view.accounts)),
            ("frozen", &list(&view.frozen)),
            ("orders a second", &view.restricted_per_s.map_or("its share".into(), |rate| rate.to_string())),
        ]),
        AdminAnswer::Payment(payment) if !session.venue.json => facts(&[
            (
                "what",
                &payment.account.map_or("fees paid, or insurance funded".into(), |account| {
                    format!("deposit to account {account}")
                }),
            ),
            ("amount", &payment.amount.to_decimal()),
            ("block", &payment.height),
            ("reversed", &payment.reversed.map_or("no".into(), |height| format!("in block {height}"))),
        ]),
        _ => print(json!(json::Answer::describe(&Answer::Admin(answer), &Default::default())?)),
    }?)
}

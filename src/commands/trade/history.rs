//! `tidewater history`: one page of the past.

use std::io;

use jiff::Timestamp;
use tidewater_client::Error;
use tidewater_json::{
    BalanceCause, Cursor, FillRow, KeyCertificate, LedgerRow, Lines, OrderRow, OrderState, Page, Query, Span,
};
use tidewater_types::SenderId;
use tidewater_types::query::past::{PastAnswer, PastQuery};
use tidewater_types::query::{self, past};

use super::actions::OnAccount;
use super::session::{DEFAULT_TRADER, Venue};
use super::show::word;
use super::views::present;
use crate::commands::table::{facts, remark, table};

#[derive(clap::Args)]
pub struct Args {
    what: What,
    /// From this time on, as 2027-01-31T09:00:00Z or in Unix milliseconds
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<u64>,
    /// Before this time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// The cursor of the last row of the page before
    #[arg(long, value_name = "CURSOR")]
    after: Option<past::TaggedCursor>,
    #[arg(long)]
    newest_first: bool,
    /// Only this sender's fills or orders: its number, or the name of its key file
    #[arg(long)]
    agent: Option<String>,
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=past::MOST_ROWS as i64))]
    limit: u32,
    /// Release 0.3.0's option. Any number above 1 is refused, with what to do instead
    #[arg(long, hide = true, default_value_t = 1)]
    from_number: u64,
    #[command(flatten)]
    on: OnAccount,
    #[command(flatten)]
    venue: Venue,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum What {
    /// Each with its trade id, fee and realised profit
    Fills,
    /// Each with its status now
    Orders,
    /// Every change of the balance
    Ledger,
    Funding,
    /// Deposits, withdrawals, and all else that is neither a fill nor funding
    Transfers,
    /// Every account's withdrawals, with the operator's key
    Payouts,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let span = Span {
        since_ms: args.since,
        until_ms: args.until,
        after: args.after.map(Cursor),
        newest_first: Some(args.newest_first),
        limit: Some(args.limit),
    };
    let account = args.on.account;
    let query = match args.what {
        What::Fills => Query::FillHistory { account, span },
        What::Orders => Query::OrderHistory { account, span },
        What::Ledger => Query::Ledger { account, lines: Lines::All, span },
        What::Funding => Query::Ledger { account, lines: Lines::Funding, span },
        What::Transfers => Query::Ledger { account, lines: Lines::Transfers, span },
        What::Payouts => Query::Withdrawals { from_number: args.from_number, span },
    };
    let session =
        args.venue.login(if args.what == What::Payouts { "operator" } else { DEFAULT_TRADER }).await?;
    let query = session.translate(|catalog| query.resolve(catalog)).await?;
    let agent = match &args.agent {
        Some(agent) => Some(SenderId(session.sender_number(agent).await?)),
        None => None,
    };
    let is_wanted = |sender: Option<SenderId>| agent.is_none() || sender == agent;
    let answer = match query {
        query::Query::Past(PastQuery::FullOrders { account, which, span }) => {
            let ask = async |span| match session
                .sender
                .query(query::Query::Past(PastQuery::FullOrders { account, which, span }))
                .await?
            {
                query::Answer::Past(PastAnswer::FullOrders(page)) => Ok(page),
                _ => Err(Error::WrongAnswer),
            };
            query::Answer::Past(PastAnswer::FullOrders(
                fill_page(span, ask, |it| is_wanted(Some(it.order.name.sender))).await?,
            ))
        }
        query::Query::Past(PastQuery::Fills { account, span }) if agent.is_some() => {
            let ask = async |span| match session
                .sender
                .query(query::Query::Past(PastQuery::Fills { account, span }))
                .await?
            {
                query::Answer::Past(PastAnswer::Fills(page)) => Ok(page),
                _ => Err(Error::WrongAnswer),
            };
            query::Answer::Past(PastAnswer::Fills(
                fill_page(span, ask, |it| is_wanted(it.order.map(|it| it.sender))).await?,
            ))
        }
        _ if agent.is_some() => {
            anyhow::bail!("only fills and orders have a sender, so --agent goes only with those")
        }
        query => session.sender.query(query).await?,
    };
    present(&session, answer).await
}

/// Reads pages until it has the span's limit of wanted rows. A page of orders reads only a few blocks, so even those take several.
async fn fill_page<T>(
    mut span: past::Span,
    ask: impl AsyncFn(past::Span) -> Result<past::Page<T>, Error>,
    is_wanted: impl Fn(&T) -> bool,
) -> Result<past::Page<T>, Error> {
    let (mut all, limit) =
        (past::Page { rows: Vec::new(), more: false, incomplete: false }, usize::from(span.limit));
    loop {
        let page = ask(span).await?;
        span.after = page.rows.last().map(|row| row.cursor);
        all.rows.extend(page.rows.into_iter().filter(|row| is_wanted(&row.item)));
        (all.more, all.incomplete) = (page.more || all.rows.len() > limit, all.incomplete || page.incomplete);
        if !page.more || span.after.is_none() || all.rows.len() >= limit {
            all.rows.truncate(limit);
            return Ok(all);
        }
    }
}

/// The first column must be the cursor.
fn show<const N: usize>(
    head: [&str; N],
    rows: Vec<[String; N]>,
    more: bool,
    incomplete: bool,
) -> io::Result<()> {
    let last = rows.last().filter(|_| more).map(|row| row[0].clone());
    table(head, rows)?;
    remark_if(incomplete);
    if let Some(last) = last {
        remark(format_args!("there is more: add --after {last}"));
    }
    Ok(())
}

pub fn remark_if(incomplete: bool) {
    if incomplete {
        remark("incomplete: some blocks of this span were not kept, so rows may be missing");
    }
}

pub fn utc(time_ms: u64) -> String {
    Timestamp::from_millisecond(time_ms.try_into().unwrap_or(i64::MAX))
        .map_or(time_ms.to_string(), |time| format!("{time:.3}"))
}

pub fn parse_time(text: &str) -> Result<u64, String> {
    match text.parse::<u64>() {
        // As milliseconds, a number of ten digits lies in 1970.
        Ok(1_000_000_000..10_000_000_000) => {
            Err(format!("that looks like Unix seconds. Give milliseconds, as {text}000"))
        }
        Ok(unix_ms) => Ok(unix_ms),
        Err(_) => match text.parse::<Timestamp>() {
            Ok(time) => Ok(time.as_millisecond().max(0) as u64),
            Err(error) => Err(format!(
                "{error}. Write a date and time with its zone, as 2027-01-31T09:00:00Z or 2027-01-31T10:00:00+01:00"
            )),
        },
    }
}

pub fn show_fills(Page { rows, more, incomplete }: Page<FillRow>) -> io::Result<()> {
    let row = |fill: FillRow| {
        let role = if fill.kind != "trade" {
            &fill.kind
        } else if fill.maker {
            "maker"
        } else {
            "taker"
        };
        let (id, side, role) = (fill.cursor.0.to_string(), word(fill.side), role.to_owned());
        let profit = fill.profit.map(|profit| profit.0).unwrap_or_default();
        [id, utc(fill.time_ms), fill.market, side, fill.price.0, fill.size.0, role, fill.fee.0, profit]
    };
    let head = ["trade", "time", "market", "side", "price", "size", "role", "fee", "profit"];
    show(head, rows.into_iter().map(row).collect(), more, incomplete)
}

/// The `type` of a tagged value.
fn tag(value: impl serde::Serialize) -> String {
    word(&serde_json::json!(value)["type"])
}

pub fn show_orders(Page { rows, more, incomplete }: Page<OrderRow>) -> io::Result<()> {
    let row = |placed: OrderRow| {
        let status = match placed.status {
            OrderState::Removed { cause } => format!("removed: {}", tag(cause)),
            OrderState::Rejected { reason } => format!("rejected: {}", word(reason)),
            status => tag(status),
        };
        let expires = placed.order.as_ref().and_then(|it| it.expires_ms).map(utc).unwrap_or_default();
        let [market, side, price, size] = placed.order.map_or_else(Default::default, super::stops::columns);
        let (cursor, key) = (placed.cursor.0.to_string(), placed.name.key.0.to_string());
        let sender = placed.name.sender.to_string();
        [
            cursor,
            utc(placed.time_ms),
            key,
            sender,
            market,
            side,
            price,
            size,
            placed.filled.0,
            status,
            expires,
        ]
    };
    let head =
        ["cursor", "time", "key", "sender", "market", "side", "price", "size", "filled", "status", "expires"];
    show(head, rows.into_iter().map(row).collect(), more, incomplete)
}

pub fn show_ledger(Page { rows, more, incomplete }: Page<LedgerRow>) -> io::Result<()> {
    let row = |line: LedgerRow| {
        let cause = match line.cause {
            BalanceCause::Withdrawal { number } => format!("withdrawal {number}"),
            cause => tag(cause),
        };
        [
            line.cursor.0.to_string(),
            utc(line.time_ms),
            line.account.to_string(),
            cause,
            line.amount.0,
            line.balance.0,
        ]
    };
    let head = ["cursor", "time", "account", "cause", "amount", "balance"];
    show(head, rows.into_iter().map(row).collect(), more, incomplete)
}

pub fn show_certificate(
    KeyCertificate { certificate: it, batch, gateway, stamp_ms }: KeyCertificate,
) -> io::Result<()> {
    facts(&[
        ("arrived", &format!("{} at gateway {gateway}", utc(stamp_ms))),
        ("batch", &format!("{batch} of {}'s lane {}", it.worker, it.lane)),
        ("digest", &format!("{} at batch {}", it.digest, it.last_batch)),
        ("on the disks of", &format!("replicas {:?}", it.replicas)),
        ("ordered by", &format!("anchor {}, in block {}", it.anchor, it.height)),
    ])
}

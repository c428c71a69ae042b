//! The commands that only read.

use serde_json::json;
use tidewater_client::Error;
use tidewater_json::{self as json, Answer, Query, Topic};
use tidewater_types::Fate;
use tidewater_types::query::QueryError;
use tidewater_types::{AccountId, Height, Key, query};

use super::actions::OnAccount;
use super::session::{DEFAULT_TRADER, Session, Venue};
use super::show::{show, show_status};
use crate::commands::table::{facts, print, print_while_read, remark};

/// A key belongs to its sender, and an owner sees its agents' keys in its accounts' orders.
const ONLY_OWN_KEYS: &str = "only your own keys were searched. An agent's order with this key may have run: \
    `tidewater history orders` shows every sender's orders on an account";

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the markets, with their ticks, lots and marks
    Markets(Venue),
    /// Show whether an order can run now, and if not, why
    Trading(Venue),
    /// Show each market's funding rate and limits
    Risk(Venue),
    /// Show a market's book
    Book {
        market: String,
        /// Levels on each side
        #[arg(long, default_value_t = 10)]
        depth: u16,
        #[command(flatten)]
        venue: Venue,
    },
    #[command(flatten)]
    Market(super::market::Command),
    /// Show an account's money, positions and grants
    Account(OfAccount),
    /// Show an account's margin, and each position's leverage and liquidation price
    Margin(OfAccount),
    /// Show an account's fees, if its owner has its own
    Fees(OfAccount),
    /// List an account's grants, with their limits and how much of them is used
    Grants {
        /// List those that you hold as an agent instead, on every account
        #[arg(long)]
        mine: bool,
        #[command(flatten)]
        of: OfAccount,
    },
    /// List the accounts that you own
    Accounts(Venue),
    /// List an account's open orders
    Orders(OfAccount),
    /// List an account's stops that have yet to fire
    Stops(OfAccount),
    /// List an account's fills
    Fills {
        /// The first block to look in
        #[arg(long, default_value_t = 1)]
        from: u64,
        #[command(flatten)]
        of: OfAccount,
    },
    /// List past fills, orders, funding, deposits or withdrawals, by time
    History(super::history::Args),
    /// Show a block's header and hashes
    Block {
        /// [default: the newest]
        height: Option<u64>,
        /// Also show all that happened in it, with the operator's key
        #[arg(long)]
        records: bool,
        #[command(flatten)]
        venue: Venue,
    },
    /// Show what became of one of your keys, or to the operator of anyone's
    Fate {
        key: Key,
        #[command(flatten)]
        venue: Venue,
    },
    /// Show the batch that held one of your keys, and the four replicas that had it on disk
    Certificate {
        key: Key,
        /// Another sender's key, with `--as operator`
        #[arg(long)]
        sender: Option<u32>,
        #[command(flatten)]
        venue: Venue,
    },
    /// Show your current share of each class
    Share(Venue),
    /// Show why you are throttled: your cost and share in each class, and the capacity in force
    Usage(Venue),
    /// Show the venue's capacity and budgets, and your weight, or to the operator everyone's
    Policy(Venue),
    /// Show your sender number, holder and public key
    Whoami(Venue),
    /// Follow a stream, as one line of JSON for each block
    Watch {
        #[command(subcommand)]
        topic: Watched,
        /// Resume from this block. `tickers`, `depth` and `margin` show only the present, and refuse it
        #[arg(long, global = true)]
        from: Option<u64>,
        #[command(flatten)]
        venue: Venue,
    },
}

#[derive(clap::Args)]
pub struct OfAccount {
    #[command(flatten)]
    on: OnAccount,
    #[command(flatten)]
    venue: Venue,
}

#[derive(clap::Subcommand)]
pub enum Watched {
    /// Every block's header
    Headers,
    /// A snapshot of a book, and then its changes
    Book { market: String },
    /// A book's best levels, as they change
    Depth {
        market: String,
        /// Of each side: 1, 5, 10, 20, 50 or 100 [default: 20]
        #[arg(long)]
        levels: Option<u16>,
        /// The least time between updates: 0, 100, 250 or 1000 [default: 100]
        #[arg(long)]
        interval_ms: Option<u16>,
    },
    /// A market's trades
    Trades { market: String },
    /// The mark, best prices, funding, open interest and halts of one market or of all, as they change
    Tickers { market: Option<String> },
    /// An account's orders, fills and changes of balance
    Account(OnAccount),
    /// An account's fills
    Fills(OnAccount),
    /// An account's positions and margin, as they change
    Margin(OnAccount),
}

pub async fn run(command: Command) -> anyhow::Result<()> {
    let (venue, query) = match command {
        Command::Markets(venue) => (venue, Query::Markets {}),
        Command::Book { market, depth, venue } => (venue, Query::Book { market, depth: Some(depth) }),
        Command::Account(OfAccount { on, venue }) => (venue, Query::Account { account: on.account }),
        Command::Fees(OfAccount { on, venue }) => (venue, Query::Fees { account: on.account }),
        Command::Margin(OfAccount { on, venue }) => (venue, Query::Margin { account: on.account }),
        Command::Block { height, records: false, venue } => (venue, Query::Header { height }),
        Command::Fate { key, venue } => return fate(venue.login(DEFAULT_TRADER).await?, key).await,
        Command::Certificate { key, sender, venue } => {
            return certificate(venue.login(DEFAULT_TRADER).await?, key, sender).await;
        }
        Command::Market(command) => command.into_query(),
        Command::Trading(venue) => (venue, Query::Status {}),
        Command::Risk(venue) => (venue, Query::Risk {}),
        Command::Usage(venue) => (venue, Query::Usage {}),
        Command::Share(venue) => (venue, Query::Share {}),
        Command::Policy(venue) => (venue, Query::Policy {}),
        Command::Block { height, records: true, venue } => {
            return block(venue.login("operator").await?, height).await;
        }
        Command::Orders(of) => {
            return orders(of.venue.login(DEFAULT_TRADER).await?, AccountId(of.on.account)).await;
        }
        Command::Stops(of) => {
            let session = of.venue.login(DEFAULT_TRADER).await?;
            let stops = session.sender.stops(AccountId(of.on.account)).await?;
            return present(&session, query::Answer::Stops { height: Height(0), stops, more: false }).await;
        }
        Command::Fills { from, of } => {
            return fills(of.venue.login(DEFAULT_TRADER).await?, AccountId(of.on.account), from).await;
        }
        Command::Grants { mine, of } => {
            let account = (!mine).then_some(AccountId(of.on.account));
            return super::grants::list(of.venue.login(DEFAULT_TRADER).await?, account).await;
        }
        Command::Accounts(venue) => return accounts(venue.login(DEFAULT_TRADER).await?).await,
        Command::History(args) => return super::history::run(args).await,
        Command::Whoami(venue) => return whoami(&venue.login(DEFAULT_TRADER).await?),
        Command::Watch { topic, from, venue } => {
            anyhow::ensure!(
                from.is_none()
                    || !matches!(topic, Watched::Tickers { .. } | Watched::Depth { .. } | Watched::Margin(_)),
                "this feed shows only the present, so it cannot start --from a block. For the past, follow `book`, \
                 `trades`, `fills` or `account`"
            );
            let is_public = !matches!(topic, Watched::Account(_));
            return watch(venue.visit(is_public).await?, topic, from).await;
        }
    };
    // Only what is public names a market.
    let is_public = query.resolve(&Default::default()).map_or(true, |query| query.is_public());
    let session = venue.visit(is_public).await?;
    let query = session.translate(|catalog| query.resolve(catalog)).await?;
    present(&session, session.sender.query(query).await?).await
}

pub async fn present(session: &Session, answer: query::Answer) -> anyhow::Result<()> {
    let answer = Answer::describe(&answer, &session.catalog().await?)?;
    Ok(match answer {
        _ if session.venue.json => print(json!(answer)),
        Answer::Status { status } => show_status(status, &session.sender.full_markets().await?),
        _ => show(answer),
    }?)
}

async fn fate(session: Session, key: Key) -> anyhow::Result<()> {
    // That refuses a quote's name.
    session.translate(|catalog| Query::Fate { key: json::Key(key) }.resolve(catalog)).await?;
    let fate = match session.sender.id().reads_all() {
        true => super::operator::past::fate(&session, key).await?,
        false => session.sender.fate(key).await?,
    };
    present(&session, query::Answer::Fate(fate)).await?;
    if !session.sender.id().reads_all() && matches!(fate, Fate::Unseen | Fate::NeverRan) {
        // JSON stays alone on the output.
        match session.venue.json {
            true => remark(ONLY_OWN_KEYS),
            false => print(ONLY_OWN_KEYS)?,
        }
    }
    Ok(())
}

async fn certificate(session: Session, key: Key, sender: Option<u32>) -> anyhow::Result<()> {
    let query = session
        .translate(|catalog| Query::Certificate { key: json::Key(key), sender }.resolve(catalog))
        .await?;
    match session.sender.query(query).await {
        Err(error @ Error::Query(QueryError::NotFound)) if sender.is_none() => {
            anyhow::bail!("{error}\n{ONLY_OWN_KEYS}")
        }
        answer => present(&session, answer?).await,
    }
}

async fn block(session: Session, height: Option<u64>) -> anyhow::Result<()> {
    let header = session.sender.header(height.map(Height)).await?;
    present(&session, query::Answer::Block(session.sender.block(header.height).await?)).await
}

async fn orders(session: Session, account: AccountId) -> anyhow::Result<()> {
    let orders = session.sender.full_open_orders(account).await?;
    present(&session, query::Answer::FullOpenOrders { height: Height(0), orders, more: false }).await
}

async fn accounts(session: Session) -> anyhow::Result<()> {
    let accounts = session.sender.accounts().await?;
    present(&session, query::Answer::Accounts { accounts, more: false }).await
}

async fn fills(session: Session, account: AccountId, from: u64) -> anyhow::Result<()> {
    let newest = session.sender.header(None).await?.height;
    let (mut fills, mut next) = (Vec::new(), Height(from.max(1)));
    while next <= newest {
        let page = session.sender.fills(account, next).await?;
        fills.extend(page.0);
        next = page.1;
    }
    present(&session, query::Answer::Fills { fills, next }).await
}

fn whoami(session: &Session) -> anyhow::Result<()> {
    let (identity, public_key) = (session.sender.identity(), hex::encode(session.public_key.0));
    Ok(if session.venue.json {
        print(json!({ "sender": identity.sender, "holder": identity.holder, "public_key": public_key }))
    } else {
        facts(&[("sender", &identity.sender), ("holder", &identity.holder), ("public key", &public_key)])
    }?)
}

async fn watch(session: Session, watched: Watched, from: Option<u64>) -> anyhow::Result<()> {
    let topic = match watched {
        Watched::Headers => Topic::Headers {},
        Watched::Book { market } => Topic::Book { market },
        Watched::Depth { market, levels, interval_ms } => Topic::Depth { market, levels, interval_ms },
        Watched::Trades { market } => Topic::Trades { market },
        Watched::Tickers { market } => Topic::Tickers { market },
        Watched::Fills(on) => Topic::Fills { account: on.account },
        Watched::Margin(on) => Topic::Margin { account: on.account },
        Watched::Account(on) => Topic::Account { account: on.account },
    };
    let mut catalog = session.catalog().await?;
    let topic = topic.resolve(&catalog)?;
    let mut subscription = session.sender.subscribe(topic, from.map(Height)).await?;
    loop {
        let (height, update) = subscription.next().await?;
        let describe = |catalog: &_| json::Update::describe(&update, Some(topic), catalog);
        // A market may have been listed since it was fetched.
        catalog.is_current = false;
        let mut described = describe(&catalog);
        if described.is_err() {
            catalog = session.catalog().await?;
            described = describe(&catalog);
        }
        if !print_while_read(json!({ "height": height, "update": described? }))? {
            return Ok(());
        }
    }
}

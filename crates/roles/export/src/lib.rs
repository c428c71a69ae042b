//! Writes the archive's fills and ledger lines as Parquet files, for analysts.

mod table;

use std::fs;
use std::path::Path;

use anyhow::Result;
use tidewater_past::{Event, events};
use tidewater_types::action::Operation;
use tidewater_types::balance::{BalanceChange, Cause};
use tidewater_types::block::{Block, Record};
use tidewater_types::query::past::{PastFill, Row};
use tidewater_types::units::Catalog;
use tidewater_types::{AccountId, Action, Effect, Money, Side};

use self::table::{Cell, Table, Type};

const FILL_COLUMNS: [(&str, Type); 14] = [
    ("time", Type::Time),
    ("height", Type::Integer),
    ("account", Type::Integer),
    ("trade_id", Type::Text),
    ("market", Type::Text),
    ("side", Type::Text),
    ("price", Type::Price),
    ("size", Type::Decimal),
    ("role", Type::Text),
    ("kind", Type::Text),
    ("fee", Type::Decimal),
    ("profit", Type::Decimal),
    ("order_sender", Type::Integer),
    ("order_key", Type::Text),
];

const LEDGER_COLUMNS: [(&str, Type); 9] = [
    ("time", Type::Time),
    ("height", Type::Integer),
    ("account", Type::Integer),
    ("cursor", Type::Text),
    ("cause", Type::Text),
    ("amount", Type::Decimal),
    ("balance", Type::Decimal),
    ("market", Type::Text),
    ("withdrawal", Type::Integer),
];

/// The markets that were listed before the next block.
pub struct Markets(pub Catalog);

impl Markets {
    /// Adds those that `block` lists.
    pub fn learn(&mut self, block: &Block) -> Result<()> {
        for record in block.records() {
            if let Record::Ran { entry, effect: Effect::Listed { market }, .. } = record?
                && let Action::Operate(operation) = entry.action
                && let Operation::ListMarket(spec) = *operation
                && self.0.spec(market).is_err()
            {
                self.0 = self.0.specs().iter().cloned().chain([spec]).collect();
            }
        }
        Ok(())
    }
}

/// Writes `fills.parquet` and `ledger.parquet` into `folder`, and returns their numbers of rows. After
/// a failure, earlier files of those names are as they were.
pub fn export(
    blocks: impl Iterator<Item = Result<Block>>,
    mut markets: Markets,
    folder: &Path,
) -> Result<[u64; 2]> {
    fs::create_dir_all(folder)?;
    let partial = |name| folder.join(format!("{name}.partial"));
    let mut fills = Table::create(&partial("fills"), &FILL_COLUMNS)?;
    let mut ledger = Table::create(&partial("ledger"), &LEDGER_COLUMNS)?;
    for block in blocks {
        let (block, mut rows) = (block?, Vec::new());
        markets.learn(&block)?;
        events(&block, |account, row| rows.push((account, row)))?;
        for (account, row) in rows {
            if let Event::Fill(fill) = row.item {
                fills.push(fill_row(start(account, &row), fill, &markets.0)?)?;
            }
            if let Some(line) = row.item.ledger_line(account) {
                ledger.push(ledger_row(start(account, &row), line, &markets.0)?)?;
            }
        }
    }
    let rows = [fills.finish()?, ledger.finish()?];
    for name in ["fills", "ledger"] {
        fs::File::open(partial(name))?.sync_all()?;
        fs::rename(partial(name), folder.join(format!("{name}.parquet")))?;
    }
    fs::File::open(folder)?.sync_all()?;
    Ok(rows)
}

fn text(value: impl ToString) -> Cell {
    Cell::Text(value.to_string())
}

fn money(value: Money) -> Cell {
    Cell::Decimal(value.0)
}

/// The columns that both tables begin with.
fn start(account: AccountId, row: &Row<Event>) -> [Cell; 4] {
    let [time, height] = [row.time, row.cursor.height.0].map(|number| Cell::Integer(number as i64));
    [time, height, Cell::Integer(account.0.into()), text(row.cursor)]
}

fn fill_row([time, height, account, id]: [Cell; 4], fill: PastFill, markets: &Catalog) -> Result<[Cell; 14]> {
    let spec = markets.spec(fill.market)?;
    Ok([
        time,
        height,
        account,
        id,
        text(&spec.symbol),
        text(if fill.side == Side::Buy { "buy" } else { "sell" }),
        Cell::Decimal(i128::from(fill.price.0) * spec.tick_picos()),
        Cell::Decimal(i128::from(fill.size.0) * i128::from(spec.lot_micros)),
        text(if fill.is_maker { "maker" } else { "taker" }),
        text(fill.kind.name()),
        money(fill.fee),
        fill.realised.map_or(Cell::Null, |realised| money(realised.profit)),
        fill.order.map_or(Cell::Null, |order| Cell::Integer(order.sender.0.into())),
        fill.order.map_or(Cell::Null, |order| text(order.key)),
    ])
}

fn ledger_row(
    [time, height, account, cursor]: [Cell; 4],
    line: BalanceChange,
    markets: &Catalog,
) -> Result<[Cell; 9]> {
    let (cause, market, withdrawal) = match line.cause {
        Cause::Deposit => ("deposit", None, Cell::Null),
        Cause::Withdrawal { number } => ("withdrawal", None, Cell::Integer(number as i64)),
        Cause::Fill { market, kind, .. } => (kind.name(), Some(market), Cell::Null),
        Cause::Funding { market, .. } => ("funding", Some(market), Cell::Null),
        Cause::Penalty => ("penalty", None, Cell::Null),
        Cause::Opening => ("opening", None, Cell::Null),
        Cause::Transfer { .. } => ("transfer", None, Cell::Null),
        Cause::Reversal => ("reversal", None, Cell::Null),
        Cause::Insurance => ("insurance", None, Cell::Null),
        Cause::Unknown(_) => ("unknown", None, Cell::Null),
    };
    let market = market.map(|market| markets.symbol(market)).transpose()?.map_or(Cell::Null, text);
    Ok([
        time,
        height,
        account,
        cursor,
        text(cause),
        money(line.amount),
        money(line.balance),
        market,
        withdrawal,
    ])
}

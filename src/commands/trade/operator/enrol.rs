//! Enrols the customers of a CSV file. The engine refuses a key that it knows, so nothing here has to remember
//! how far an earlier run got.

use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use indicatif::{ProgressBar, ProgressIterator};
use serde::Serialize;
use tidewater_client::Failure;
use tidewater_types::action::Operation;
use tidewater_types::admin::{Admin, AdminAnswer, AdminQuery};
use tidewater_types::venue::Policy;
use tidewater_types::{AccountId, Action, Effect, Outcome, Rejection, SenderId};

use super::sheet::{self, Claims, Customer};
use crate::commands::table::{print, remark};
use crate::commands::trade::session::Session;

/// No more than the client asks at once, so that none spends its patience waiting for a turn.
const LOOK_UPS_AT_ONCE: usize = 32;
const NEW: &str = "enrolled";
const REPEATED: &str = "enrolled before";

#[derive(Serialize)]
struct Row {
    public_key: String,
    sender: Option<SenderId>,
    account: Option<AccountId>,
    result: String,
}

/// Prints a row for each customer. Exits with 1 unless each now has what the file says.
pub async fn run(session: &Session, path: &Path, claims: Claims) -> Result<ExitCode> {
    let customers =
        sheet::read(path, claims).with_context(|| format!("{}: nothing was sent", path.display()))?;
    let actions = customers.iter().cloned().map(|Customer { public_key, weight, deposit, reference }| {
        let weight = weight.unwrap_or(1);
        Action::Operate(Box::new(Operation::Admin(Admin::Enrol { public_key, weight, deposit, reference })))
    });
    let fates =
        session.sender.execute_all(actions.progress_with(ProgressBar::new(customers.len() as u64))).await;
    let policy = session.sender.policy().await.context("it is safe to run this again")?;
    let rows = stream::iter(customers.iter().zip(fates))
        .map(|(customer, fate)| look_up(session, &policy, customer, fate));
    let rows: Vec<Row> =
        rows.buffered(LOOK_UPS_AT_ONCE).try_collect().await.context("it is safe to run this again")?;

    if session.venue.json {
        print(serde_json::to_string(&rows)?)?;
    } else {
        let mut table = csv::Writer::from_writer(Vec::new());
        rows.iter().try_for_each(|row| table.serialize(row))?;
        print(String::from_utf8(table.into_inner()?)?.trim_end())?;
    }
    let [new, repeated] =
        [NEW, REPEATED].map(|result| rows.iter().filter(|row| row.result == result).count());
    let failed = rows.len() - new - repeated;
    remark(format_args!("{new} enrolled, {repeated} enrolled before, {failed} not as the file says."));
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

async fn look_up(
    session: &Session,
    policy: &Policy,
    customer: &Customer,
    fate: Result<Outcome, Failure>,
) -> Result<Row> {
    let owner = session.key_owner(customer.public_key).await?;
    let weight = owner.as_ref().map(|owner| policy.weight(owner.identity.holder));
    let other_weight = weight.filter(|&weight| customer.weight.is_some_and(|wanted| wanted != weight));
    let (account, result) = match fate.map(|outcome| outcome.effect) {
        Ok(Effect::Opened { account }) => (Some(account), NEW.to_owned()),
        Ok(Effect::Rejected(Rejection::AlreadyExists)) => {
            let accounts = owner.as_ref().map_or(&[][..], |owner| &owner.accounts);
            match session.admin(AdminQuery::Payment { reference: customer.reference.clone() }).await? {
                Some(AdminAnswer::Payment(paid)) if paid.account.is_some_and(|it| accounts.contains(&it)) => {
                    let result = match paid.reversed {
                        Some(_) => format!("{REPEATED}, and its deposit was reversed"),
                        None if paid.amount != customer.deposit => {
                            format!("{REPEATED}, but with a deposit of {}", paid.amount.to_decimal())
                        }
                        None if let Some(weight) = other_weight => {
                            format!("{REPEATED}, but its weight is {weight}")
                        }
                        None => REPEATED.to_owned(),
                    };
                    (paid.account, result)
                }
                _ => (
                    accounts.first().copied(),
                    "the key was known already, so nothing was opened or credited".into(),
                ),
            }
        }
        Ok(Effect::Rejected(rejection)) => (None, format!("rejected: {rejection}")),
        Ok(effect) => (None, format!("unexpected outcome: {effect:?}")),
        Err(failure) => (None, format!("run this again: {failure}")),
    };
    let sender = owner.map(|owner| owner.identity.sender);
    Ok(Row { public_key: hex::encode(customer.public_key.0), sender, account, result })
}

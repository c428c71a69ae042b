//! `POST /exchange`: from a signed request to a status for each of its items.

use futures_util::future::join_all;
use serde::Serialize;
use serde_json::json;
use tidewater_types::link::{MAX_SIGNERS, Signer};
use tidewater_types::{Action, Effect, Rejection};
use tokio_util::sync::CancellationToken;

use crate::Address;
use crate::accounts::Account;
use crate::actions::{Approval, Grouping, Modify, Request};
use crate::envelope::{Checked, NO_BUILDER_FEE, authenticate, of_former_agent};
use crate::failure::{Failure, Result};
use crate::http::Caller;
use crate::links::AGENTS_FRESH_FOR;
use crate::names::MAX_ITEMS;
use crate::shapes::text;
use crate::submit::Signed;
use crate::trading::{Foreign, Status, Trader, cancel, cancel_by_cloid};
use crate::turns::network;

const DONE: &str = r#"{"status":"ok","response":{"type":"default"}}"#;

impl Caller {
    /// The JSON that answers `body`. A request may take several messages, so once its signature is checked it is carried out
    /// whole, even if its client hangs up.
    pub async fn exchange(&self, body: String) -> Result<String> {
        let (caller, hung_up) = (self.clone(), CancellationToken::new());
        let _waiting = hung_up.clone().drop_guard();
        let answer = tokio::spawn(async move { caller.carry_out(&body, &hung_up).await });
        answer.await.unwrap_or_else(|_| Err(Failure::in_doubt()))
    }

    async fn carry_out(&self, body: &str, hung_up: &CancellationToken) -> Result<String> {
        let link = hung_up.run_until_cancelled(self.link()).await.ok_or_else(Failure::unavailable)??;
        let (party, is_proven) =
            ((link.channel.identity.holder, network(self.address)), &self.connection().is_proven);
        let check =
            self.service.gates.pass(party, is_proven, body.len(), authenticate(&link, body, &self.stopping));
        let checked = hung_up.run_until_cancelled(check).await.ok_or_else(Failure::unavailable)?;
        let checked = match checked {
            Err(failure) if failure.is_final() => {
                let search = Box::pin(of_former_agent(&link, body, &self.stopping, link.channel.now()));
                let found = hung_up.run_until_cancelled(self.service.gates.search(party, search)).await;
                Some(found.ok_or_else(Failure::unavailable)??.ok_or(failure)?)
            }
            checked => checked?,
        };
        let Some(Checked { request, signed, as_mainnet }) = checked else { return Ok(DONE.into()) };
        let account = Account { service: self.service.clone(), link: link.clone() };
        match request {
            Request::Order { ref orders, .. } if request.asks_for_builder_fee() => {
                Box::pin(signed.check_none_ran((0..orders.len()).collect())).await?;
                Err(Failure::invalid(NO_BUILDER_FEE))
            }
            Request::Order { orders, grouping, .. } => {
                let trader = Trader::to_place(&signed, &account, &orders).await?;
                check_count(&orders)?;
                statuses("order", trader.place_all(&orders, grouping.unwrap_or(Grouping::Na)).await)
            }
            Request::BatchModify { modifies, always_places } => {
                let trader =
                    Trader::to_modify(&signed, &account, &modifies).await?.always_placing(always_places);
                each("order", &modifies, |at, it| trader.modify(at, it)).await
            }
            Request::Modify { oid, order, always_places } => {
                let modify = Modify { oid, order };
                let trader = Trader::to_modify(&signed, &account, std::slice::from_ref(&modify)).await?;
                Box::pin(trader.always_placing(always_places).modify(0, &modify)).await.map(|_| DONE.into())
            }
            Request::Cancel { cancels, .. } => {
                each("cancel", &cancels, |at, it| cancel(&signed, &account, at, it.oid)).await
            }
            Request::CancelByCloid { cancels, .. } => {
                let foreign = Foreign::of(&account);
                each("cancel", &cancels, |at, it| cancel_by_cloid(&signed, &foreign, at, it.cloid)).await
            }
            // ccxt sends the nonce itself to turn the switch off, and the SDK could to fire it now.
            Request::ScheduleCancel { time: Some(time) } if time == signed.keys.nonce && as_mainnet => {
                signed.other(0, Action::DeadMan { at: None }).await.map(|_| DONE.into())
            }
            Request::ScheduleCancel { time: Some(time) } if time <= signed.keys.nonce => {
                Err(Failure::declined("the time must be in the future. To turn the switch off, leave it out"))
            }
            Request::ScheduleCancel { time } => {
                signed.other(0, Action::DeadMan { at: time }).await.map(|_| DONE.into())
            }
            Request::UpdateLeverage { asset, is_cross, leverage } => {
                account.update_leverage(&signed, asset, is_cross, leverage).await.map(|()| DONE.into())
            }
            Request::UpdateIsolatedMargin { asset, ntli, .. } => {
                account.update_margin(&signed, asset, ntli).await.map(|()| DONE.into())
            }
            Request::ApproveAgent(approval) => approve(&signed, &approval).await.map(|()| DONE.into()),
            Request::ApproveBuilderFee(_) => Ok(DONE.into()),
        }
    }
}

/// An agent replaces the one that has its name, and the address 0 only removes that one.
async fn approve(signed: &Signed<'_>, approval: &Approval) -> Result<()> {
    let name = approval.agent_name.as_deref().unwrap_or_default();
    let (name, expires) = match name.split_once("valid_until") {
        Some((name, time)) => {
            let time =
                time.trim().parse().map_err(|_| Failure::declined("valid_until takes Unix milliseconds"))?;
            (name.trim_end(), Some(time))
        }
        None => (name, None),
    };
    let name = (!name.is_empty()).then(|| name.parse()).transpose();
    let name = name.map_err(|why| Failure::declined(format!("an agent's name is a label: {why}")))?;
    let expires = if approval.agent_address == Address::default() { Some(0) } else { expires };
    let signer = Box::new(Signer { name, address: approval.agent_address.0, expires });
    match signed.effect(0, Action::SetSigner(signer)).await? {
        Effect::Rejected(Rejection::OutOfRange) => {
            Err(Failure::declined(format!("a wallet may have {MAX_SIGNERS} agents. Reuse the name of one")))
        }
        Effect::Rejected(rejection) => Err(rejection.into()),
        _ => {
            tokio::time::sleep(AGENTS_FRESH_FOR).await;
            Ok(())
        }
    }
}

#[derive(Serialize)]
struct Statuses {
    statuses: Vec<Status>,
}

/// Runs the items side by side. They stand or fall one by one.
async fn each<'a, T, F: Future<Output = Result<Status>>>(
    kind: &str,
    items: &'a [T],
    run: impl Fn(usize, &'a T) -> F,
) -> Result<String> {
    check_count(items)?;
    statuses(kind, join_all(items.iter().enumerate().map(|(at, item)| run(at, item))).await)
}

fn check_count<T>(items: &[T]) -> Result<()> {
    match items.len() {
        1..=MAX_ITEMS => Ok(()),
        _ => Err(Failure::invalid(format!("a request has 1 to {MAX_ITEMS} items"))),
    }
}

fn statuses(kind: &str, results: Vec<Result<Status>>) -> Result<String> {
    let failures = || results.iter().filter_map(|result| result.as_ref().err());
    // A client takes an item's error as final, so one that is in doubt must fail the whole request.
    let whole = failures().find(|failure| failure.is_in_doubt()).or_else(|| {
        failures().next().filter(|_| failures().filter(|it| it.is_passing()).count() == results.len())
    });
    let whole = whole.cloned();
    let statuses =
        results.into_iter().map(|result| result.unwrap_or_else(|failure| Status::Error(failure.message)));
    let data = Statuses { statuses: statuses.collect() };
    match whole {
        Some(failure) => Err(failure.with_data(json!(data))),
        None => Ok(format!(r#"{{"status":"ok","response":{{"type":"{kind}","data":{}}}}}"#, text(&data))),
    }
}

//! Sends a command's message, prints its fate, and chooses the exit code.

use std::process::ExitCode;

use serde_json::json;
use tidewater_client::{Failure, Pending};
use tidewater_json as json;
use tidewater_types::block::OrderRef;
use tidewater_types::detail::Detail;
use tidewater_types::units::Catalog;
use tidewater_types::{Action, Effect, Height, Key, Outcome, Rejection, Side};

use super::session::{Session, UNKNOWN_FATE, explain};
use super::show::detail_lines;
use crate::commands::table::{announce, remark};

#[derive(Clone, Copy)]
pub enum Keyed {
    Fresh(Key),
    /// From `--key`, so it may have run.
    Again(Key),
}

impl Keyed {
    pub fn key(self) -> Key {
        let (Self::Fresh(key) | Self::Again(key)) = self;
        key
    }

    /// The key of a further message of the same command.
    fn plus(self, number: u128) -> Self {
        let key = Key(self.key().as_u128().wrapping_add(number).to_be_bytes());
        if matches!(self, Self::Fresh(_)) { Self::Fresh(key) } else { Self::Again(key) }
    }
}

/// The quotes that `action` asked for, and that do not rest.
fn missing_quotes(action: &Action, effect: Effect) -> Vec<String> {
    let (Action::Quote(ladder), Effect::Quoted { bids, asks }) = (action, effect) else { return Vec::new() };
    let missing = ladder.quotes().filter_map(|(slot, ..)| {
        let (name, resting) = if slot.side == Side::Buy { ("bid", bids) } else { ("ask", asks) };
        (resting >> slot.number & 1 == 0).then(|| format!("{name} {}", slot.number))
    });
    missing.collect()
}

impl Session {
    /// Sends a message and prints its fate. The exit code is 0 if it did what was asked.
    pub async fn send(&self, action: json::Action, key: Option<Key>) -> anyhow::Result<ExitCode> {
        let key = key.map_or_else(|| Keyed::Fresh(self.sender.client().dated_key()), Keyed::Again);
        self.send_under(action, key, &Catalog::default()).await
    }

    pub async fn send_under(
        &self,
        action: json::Action,
        key: Keyed,
        known: &Catalog,
    ) -> anyhow::Result<ExitCode> {
        let symbols = action.priced_symbols();
        let action = self.translate_with(known, |catalog| action.resolve(catalog)).await?;
        let pending = self.submit(key, action.clone()).await;
        self.announce_key(key.key());
        let fate = self.sender.explained(pending).await;
        let missing =
            fate.as_ref().map_or(Vec::new(), |(outcome, _)| missing_quotes(&action, outcome.effect));
        let code = self.report(key.key(), fate, &symbols).await;
        if missing.is_empty() {
            return Ok(code);
        }
        remark(format_args!(
            "rejected: the quotes in slots {}. The account's feed says why",
            missing.join(", ")
        ));
        Ok(ExitCode::FAILURE)
    }

    /// Cancels orders of the signer's, or on its accounts, and reports them as one sweep.
    pub async fn cancel_each(&self, mut orders: Vec<Key>, key: Keyed) -> anyhow::Result<ExitCode> {
        let names = orders.iter().map(|&key| OrderRef { sender: self.sender.id(), key });
        let pending = self.submit(key, Action::CancelMany { orders: names.collect() }).await;
        self.announce_key(key.key());
        orders.sort();
        orders.dedup();
        let fate = match pending.await {
            Ok(Outcome { height, effect: Effect::Swept { orders: own } })
                if (own as usize) < orders.len() =>
            {
                self.cancel_others(&orders, key, height, own).await
            }
            fate => fate,
        };
        Ok(self.report(key.key(), fate.map(|outcome| (outcome, Vec::new())), &[]).await)
    }

    /// A cancel-many must name each order's sender, and only a plain cancel searches an owner's agents.
    async fn cancel_others(
        &self,
        orders: &[Key],
        key: Keyed,
        mut height: Height,
        mut count: u32,
    ) -> Result<Outcome, Failure> {
        let (mut cancels, mut trouble) = (Vec::new(), None);
        for (&order, number) in orders.iter().zip(1..) {
            cancels.push((order, self.submit(key.plus(number), Action::Cancel { order }).await));
        }
        for (order, pending) in cancels {
            match pending.await {
                Ok(Outcome { height: at, effect: Effect::Cancelled { market: Some(_), .. } }) => {
                    (height, count) = (height.max(at), count + 1);
                }
                Ok(Outcome {
                    effect: Effect::Cancelled { .. } | Effect::Rejected(Rejection::OrderGone),
                    ..
                }) => {}
                failed => {
                    remark(format_args!("{order} may still rest"));
                    trouble = trouble.filter(|it| *it == Err(Failure::Unknown)).or(Some(failed));
                }
            }
        }
        trouble.unwrap_or(Ok(Outcome { height, effect: Effect::Swept { orders: count } }))
    }

    async fn submit(&self, key: Keyed, action: Action) -> Pending {
        match key {
            Keyed::Fresh(key) => self.sender.submit_under(key, action).await,
            Keyed::Again(key) => self.sender.resubmit(key, action).await,
        }
    }

    /// Before the wait, so that a user who gives up can still look the key up.
    pub fn announce_key(&self, key: Key) {
        if !self.venue.json {
            announce(format_args!("key {key}"));
        }
    }

    pub async fn report(
        &self,
        key: Key,
        fate: Result<(Outcome, Vec<Detail>), Failure>,
        symbols: &[String],
    ) -> ExitCode {
        let key = json::Key(key);
        match &fate {
            Ok((outcome, details)) => self.print_outcome(key, *outcome, details, symbols).await,
            Err(failure) if self.venue.json => {
                announce(json!({ "key": key, "failure": failure.to_string() }))
            }
            Err(failure) => announce(failure),
        }
        match fate {
            Ok((outcome, _)) if !matches!(outcome.effect, Effect::Rejected(_)) => ExitCode::SUCCESS,
            Err(Failure::Unknown) => ExitCode::from(UNKNOWN_FATE),
            _ => ExitCode::FAILURE,
        }
    }

    async fn print_outcome(&self, key: json::Key, outcome: Outcome, details: &[Detail], symbols: &[String]) {
        let describe = |catalog: &_| {
            let mut described = json::Outcome::describe(outcome, catalog)?;
            described.explain(details, symbols, catalog).map(|()| described)
        };
        match self.translate(describe).await {
            Ok(outcome) if self.venue.json => announce(json!({ "key": key, "outcome": outcome })),
            Ok(outcome) => {
                announce(format_args!("block {}: {}", outcome.height, explain(&outcome.effect)));
                outcome.details.into_iter().flat_map(|details| detail_lines(*details)).for_each(announce);
            }
            // Not an error, whose exit code would say that nothing was sent.
            Err(error) => remark(format_args!(
                "{} ran in block {}, and its sizes cannot be shown: {error}",
                key.0, outcome.height
            )),
        }
    }
}

//! The private channels that send a whole answer again whenever it has changed.

use std::convert::Infallible;
use std::time::Duration;

use serde_json::{Value, json};
use tidewater_types::MarketId;
use tidewater_types::client::Update;
use tokio::time::{sleep, timeout};

use crate::Address;
use crate::accounts::Account;
use crate::failure::{Failure, Result};
use crate::feed::Feed;
use crate::http::Caller;
use crate::outbox::Outbox;
use crate::socket::{message, outlast};

/// Between two reads. Marks move equity with no record on the account, so it is read again after the longest.
const LEAST_WAIT: Duration = Duration::from_millis(100);
const LONGEST_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum State {
    Positions,
    OpenOrders,
    Asset(MarketId),
}

impl State {
    pub async fn follow(self, first: Feed, caller: Caller, user: Address, out: Outbox) -> Failure {
        let mut first = Some(first);
        loop {
            let Err(failure) = self.pass_on(first.take(), &caller, user, &out).await;
            if let Err(failure) = outlast(failure, &out).await {
                return failure;
            }
        }
    }

    async fn pass_on(
        self,
        opened: Option<Feed>,
        caller: &Caller,
        user: Address,
        out: &Outbox,
    ) -> Result<Infallible> {
        let (channel, field) = match self {
            Self::Positions => ("clearinghouseState", Some("clearinghouseState")),
            Self::OpenOrders => ("openOrders", Some("orders")),
            Self::Asset(_) => ("activeAssetData", None),
        };
        let account = caller.account(user).await?;
        let mut feed = match opened {
            Some(feed) => feed,
            None => Feed::of_account(&account, None).await?,
        };
        let mut sent = None;
        loop {
            let state = self.read(&account, user).await?;
            let mut timeless = state.clone();
            timeless.get_mut("time").map(Value::take);
            if sent.as_ref() != Some(&timeless) {
                let data = match field {
                    Some(field) => json!({ "dex": "", "user": user, field: state }),
                    None => state,
                };
                out.send(message(channel, &data)).await;
                sent = Some(timeless);
            }
            sleep(LEAST_WAIT).await;
            timeout(LONGEST_WAIT - LEAST_WAIT, await_change(&mut feed, &account)).await.unwrap_or(Ok(()))?;
        }
    }

    async fn read(self, account: &Account, user: Address) -> Result<Value> {
        match self {
            Self::Positions => account.state().await,
            Self::Asset(market) => {
                account.asset_data(user, &account.coins([market].into_iter()).await?.of(market)?.name).await
            }
            Self::OpenOrders => Ok(serde_json::from_str(&account.open_orders().await?)?),
        }
    }
}

async fn await_change(feed: &mut Feed, account: &Account) -> Result<()> {
    let records = |update| usize::from(matches!(update, Update::Account(records) if !records.is_empty()));
    loop {
        if let (heights, 1..) = feed.next_run(records).await? {
            return account.link.channel.catch_up(*heights.end()).await;
        }
    }
}

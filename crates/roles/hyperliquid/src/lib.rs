//! Hyperliquid's API for perpetuals, on a gateway's JSON port, so that clients written for it can trade here.
//!
//! It only translates: every request goes on over the [`Bridge`], and meets the same admission as any other.
//! An account is reached through a *link*: a minted key that its owner has granted, and that a secret
//! [`Token`] in the URL stands for. The token alone reads. To trade also takes the signature of the token's wallet,
//! or of an agent that the wallet has approved. All of them act as the link's one sender.

mod account_feeds;
mod accounts;
mod actions;
mod authority;
mod channel;
mod coins;
mod envelope;
mod exchange;
mod failure;
mod feed;
mod fills;
mod funding;
mod funding_history;
mod history;
mod http;
mod info;
mod leverage;
mod links;
mod market_data;
mod market_feeds;
mod markets;
mod marks;
mod names;
mod open_orders;
mod outbox;
mod pages;
mod placed;
mod positions;
mod shapes;
mod signature;
mod socket;
mod state_feeds;
mod submit;
mod subscriptions;
#[cfg(test)]
mod tests;
mod token;
mod trading;
mod turns;
mod unsettled;
mod user_events;

use std::sync::{Arc, Mutex, MutexGuard};

use axum::Router;
use tidewater_bridge::Bridge;

use coins::Units;
pub use signature::{Address, Wallet};
pub use token::Token;

/// The part of a URL's path that comes before the token.
pub const PATH: &str = "/hyperliquid";

/// What all requests share.
struct Service {
    bridge: Bridge,
    links: links::Links,
    gates: authority::Gates,
    markets: [markets::Markets; 2],
    feeds: market_feeds::Hub,
    outboxes: Arc<outbox::Outboxes>,
}

impl Service {
    fn new(bridge: Bridge) -> Arc<Self> {
        let (links, gates, feeds, outboxes) = Default::default();
        let markets = [Units::Listed, Units::Fitted].map(markets::Markets::new);
        Arc::new(Self { bridge, links, gates, markets, feeds, outboxes })
    }

    fn markets(&self, units: Units) -> &markets::Markets {
        &self.markets[units as usize]
    }
}

/// The routes to give to [`tidewater_api::serve`].
pub fn router(bridge: Bridge) -> Router {
    http::router(Service::new(bridge))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of a lock panics")
}

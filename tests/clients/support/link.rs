//! A link to alice's account, for Hyperliquid's API.

use tidewater_client::Sender;
use tidewater_hyperliquid::{PATH, Token, Wallet};
use tidewater_types::Effect;

use super::ALICE;

/// The path of its URL, and its wallet.
pub async fn link(alice: &Sender) -> (String, Wallet) {
    let wallet = Wallet::generate();
    let token = Token::generate(ALICE, wallet.address());
    let Effect::Registered { sender: agent } = alice.execute(token.mint()).await.unwrap().effect else {
        panic!()
    };
    alice.grant_in_full(ALICE, agent).await.unwrap();
    (format!("{PATH}/{token}"), wallet)
}

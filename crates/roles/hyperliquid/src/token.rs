//! The secret in a link's URL.

use std::fmt;
use std::str::FromStr;

use tidewater_types::{AccountId, Action, PublicKey};

use crate::Address;
use crate::coins::Units;

/// Ends a token whose [`Units`] are fitted.
const FITTED: &str = "-k";

/// Written `ACCOUNT-WALLET-SECRET`, and then the mark of its units. The link's key is the hash of all four, so whoever
/// changes one of them names a key that nobody has minted.
///
/// Hyperliquid's signatures do not say which venue they are for. A token is of one venue only, and no signature
/// counts without it.
#[derive(Clone, Copy)]
pub struct Token {
    pub account: AccountId,
    pub wallet: Address,
    secret: [u8; 16],
    pub(crate) units: Units,
}

impl Token {
    pub fn generate(account: AccountId, wallet: Address) -> Self {
        Self { account, wallet, secret: rand::random(), units: Units::Fitted }
    }

    /// What the account's owner sends, before it grants the new sender.
    pub fn mint(&self) -> Action {
        Action::MintAgent { public_key: self.public_key(), proof: Box::new([0; 64]) }
    }

    pub fn public_key(&self) -> PublicKey {
        let account = self.account.0.to_le_bytes();
        PublicKey::of_link(&[&account, &self.wallet.0[..], &self.secret, self.mark().as_bytes()].concat())
    }

    fn mark(&self) -> &'static str {
        if self.units == Units::Fitted { FITTED } else { "" }
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}{}", self.account, self.wallet, hex::encode(self.secret), self.mark())
    }
}

impl FromStr for Token {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (text, units) =
            text.strip_suffix(FITTED).map_or((text, Units::Listed), |rest| (rest, Units::Fitted));
        let parse = || {
            let (account, rest) = text.split_once('-')?;
            let (wallet, secret) = rest.split_once('-')?;
            let secret = hex::FromHex::from_hex(secret).ok()?;
            Some(Self {
                account: AccountId(account.parse().ok()?),
                wallet: wallet.parse().ok()?,
                secret,
                units,
            })
        };
        parse().ok_or("the URL's token is malformed: use the whole URL that `tidewater link` printed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_part_of_a_token_decides_its_key() {
        let token = Token::generate(AccountId(7), Address([1; 20]));
        assert_eq!(token.to_string().parse::<Token>().unwrap().public_key(), token.public_key());
        assert!(token.public_key().is_link());
        for other in [
            Token { account: AccountId(8), ..token },
            Token { wallet: Address([2; 20]), ..token },
            Token { units: Units::Listed, ..token },
            Token::generate(token.account, token.wallet),
        ] {
            assert_ne!(other.public_key(), token.public_key());
        }
    }

    #[test]
    fn a_token_of_0_3_0_keeps_its_key_and_its_units() {
        let token: Token = format!("7-0x{}-{}", "01".repeat(20), "02".repeat(16)).parse().unwrap();
        let hashed = [[7, 0, 0, 0].as_slice(), &[1; 20], &[2; 16]].concat();
        assert!(token.units == Units::Listed && token.public_key() == PublicKey::of_link(&hashed));
    }
}

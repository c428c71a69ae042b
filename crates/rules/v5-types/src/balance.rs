//! The lines of an account's ledger.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{AccountId, MarketId, Money};

/// One change of a balance. An account's changes add up to its balance after every block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BalanceChange {
    pub account: AccountId,
    /// Negative if the account paid.
    pub amount: Money,
    /// The balance after the change.
    pub balance: Money,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
pub enum Cause {
    Deposit,
    /// The venue numbers its withdrawals from 1, without gaps.
    Withdrawal {
        number: u64,
    },
    /// Every fill is followed at once by one of these for its maker, and then one for its taker. The amount
    /// is the realised `profit` less the fee, and may be 0.
    Fill {
        market: MarketId,
        kind: FillKind,
        profit: Money,
    },
    /// A position of `size` lots, negative if short, paid `rate_ppb` billionths of its value.
    Funding {
        market: MarketId,
        size: i64,
        rate_ppb: i64,
    },
    /// A liquidation's charge, paid to the insurance fund.
    Penalty,
    /// The insurance fund paid towards a deficit, or passed on a pledge that was given back. If negative, it collected one.
    Insurance,
    /// The operator took a deposit back.
    Reversal,
    /// The balance that the account had when its venue was upgraded from 0.1.0, which kept no ledger.
    Opening,
    /// The owner moved money to or from this account of its own.
    Transfer {
        other: AccountId,
    },
    /// One that a [later release](crate::later) added.
    Unknown(crate::later::Skipped) = 255,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transfer {
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Money,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FillKind {
    /// The account's own order traded.
    Trade,
    /// The account was below its maintenance margin.
    Liquidation,
    /// The position was closed against a bankrupt account's.
    Deleveraging,
    /// The market was delisted.
    Settlement,
}

impl FillKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Trade => "trade",
            Self::Liquidation => "liquidation",
            Self::Deleveraging => "deleveraging",
            Self::Settlement => "settlement",
        }
    }
}

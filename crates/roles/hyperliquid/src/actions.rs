//! The actions that clients sign. A field that is not known here is an error, since its signer meant something by it.

use serde::Deserialize;
use serde::de::IgnoredAny;
use tidewater_types::UnixMillis;

use crate::Address;
use crate::names::{Cloid, OrderName};
use crate::signature::HexNumber;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", deny_unknown_fields)]
pub enum Request {
    Order {
        orders: Vec<Order>,
        #[serde(rename = "grouping")]
        _grouping: Option<Grouping>,
        /// It allows a fee to a third party, which this venue never charges.
        #[serde(rename = "builder")]
        _builder: Option<IgnoredAny>,
    },
    Cancel {
        cancels: Vec<Cancel>,
        /// Every cancel is fast.
        #[serde(rename = "f")]
        _fast: Option<bool>,
    },
    CancelByCloid {
        cancels: Vec<CancelByCloid>,
        #[serde(rename = "f")]
        _fast: Option<bool>,
    },
    Modify(Modify),
    BatchModify {
        modifies: Vec<Modify>,
    },
    ScheduleCancel {
        time: Option<UnixMillis>,
    },
    ApproveAgent(Approval),
    /// ccxt sends it before every order and cancel, until it succeeds. It changes nothing.
    ApproveBuilderFee(IgnoredAny),
}

/// The others attach stop orders, or pay for priority.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Grouping {
    Na,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Order {
    #[serde(rename = "a")]
    pub asset: u32,
    #[serde(rename = "b")]
    pub is_buy: bool,
    #[serde(rename = "p")]
    pub price: String,
    #[serde(rename = "s")]
    pub size: String,
    #[serde(rename = "r")]
    pub reduce_only: bool,
    #[serde(rename = "t")]
    pub kind: Kind,
    #[serde(rename = "c")]
    pub cloid: Option<Cloid>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub enum Kind {
    Limit { tif: TimeInForce },
}

#[derive(Clone, Copy, Deserialize)]
pub enum TimeInForce {
    Alo,
    Gtc,
    Ioc,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cancel {
    #[serde(rename = "a")]
    _asset: u32,
    #[serde(rename = "o")]
    pub oid: u64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CancelByCloid {
    #[serde(rename = "asset")]
    _asset: u32,
    pub cloid: Cloid,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Modify {
    pub oid: OrderName,
    pub order: Order,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Approval {
    pub signature_chain_id: HexNumber,
    pub hyperliquid_chain: String,
    pub agent_address: Address,
    pub agent_name: Option<String>,
    pub nonce: u64,
}

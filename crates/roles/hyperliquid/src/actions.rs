//! The actions that clients sign. A field that is not known here is an error, since its signer meant something by it.

use serde::Deserialize;
use tidewater_types::UnixMillis;

use crate::Address;
use crate::names::{Cloid, OrderName};
use crate::signature::HexNumber;

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "camelCase", deny_unknown_fields)]
pub enum Request {
    Order {
        orders: Vec<Order>,
        grouping: Option<Grouping>,
        builder: Option<Builder>,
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
    Modify {
        oid: OrderName,
        order: Order,
        /// The new order is placed even if the old one is gone.
        #[serde(rename = "a", default)]
        always_places: bool,
    },
    BatchModify {
        modifies: Vec<Modify>,
        #[serde(rename = "a", default)]
        always_places: bool,
    },
    ScheduleCancel {
        time: Option<UnixMillis>,
    },
    #[serde(rename_all = "camelCase")]
    UpdateLeverage {
        asset: u32,
        is_cross: bool,
        leverage: i64,
    },
    UpdateIsolatedMargin {
        asset: u32,
        /// An account has one position in a market, so its side says nothing.
        #[serde(rename = "isBuy")]
        _is_buy: bool,
        /// In millionths. Negative takes margin back.
        ntli: i64,
    },
    ApproveAgent(Approval),
    /// ccxt sends it before every order and cancel, until it succeeds. It changes nothing.
    ApproveBuilderFee(BuilderApproval),
}

/// A third party that is to get a fee, in tenths of a basis point.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Builder {
    #[serde(rename = "b")]
    _address: Address,
    #[serde(rename = "f")]
    fee: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct BuilderApproval {
    /// As in `0.01%`.
    max_fee_rate: String,
}

impl Request {
    /// Whether its sender counts on a builder being paid, which this venue cannot do.
    pub fn asks_for_builder_fee(&self) -> bool {
        match self {
            Self::Order { builder: Some(it), .. } => it.fee > 0,
            Self::ApproveBuilderFee(it) => !it.max_fee_rate.trim_matches(['0', '.', '%']).is_empty(),
            _ => false,
        }
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Grouping {
    Na,
    /// An order and its stops.
    NormalTpsl,
    /// A position's stops.
    PositionTpsl,
}

#[derive(Clone, Deserialize)]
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

#[derive(Clone, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub enum Kind {
    Limit {
        tif: TimeInForce,
    },
    #[serde(rename_all = "camelCase")]
    Trigger {
        is_market: bool,
        trigger_px: String,
        tpsl: Tpsl,
    },
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum Tpsl {
    Tp,
    Sl,
}

impl Order {
    pub fn is_trigger(&self) -> bool {
        matches!(self.kind, Kind::Trigger { .. })
    }

    pub fn is_exit(&self) -> bool {
        self.reduce_only && self.is_trigger()
    }
}

#[derive(Clone, Copy, Deserialize)]
pub enum TimeInForce {
    Alo,
    Gtc,
    #[serde(alias = "FrontendMarket")]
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

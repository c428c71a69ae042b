//! Pins the encoding of every variant that the released protocol has. Append variants; never change these.

use std::fmt::Debug;

use borsh::{BorshDeserialize, BorshSerialize};
use tidewater_types::action::{Operation, SelfTrade};
use tidewater_types::block::{Record, Removal};
use tidewater_types::client::{Reply, Request, Topic, Update, Verdict};
use tidewater_types::query::{Answer, Query, QueryError};
use tidewater_types::{Action, Class, Effect, Fate, NodeId, Refusal, Rejection, Side, TimeInForce, codec};

/// What today's type reads in `bytes`, which it must also write back unchanged.
fn meaning<T: BorshSerialize + BorshDeserialize + Debug>(bytes: &[u8]) -> String {
    let value: T = borsh::from_slice(bytes).unwrap_or_else(|error| panic!("{}: {error}", hex::encode(bytes)));
    assert_eq!(codec::encode(&value), bytes, "{value:?}");
    format!("{value:?}")
}

macro_rules! by_name {
    ($name:expr, $bytes:expr, $($kind:ident)*) => {
        match $name {
            $(stringify!($kind) => meaning::<$kind>($bytes),)*
            other => panic!("no type {other}"),
        }
    };
}

#[test]
fn every_released_variant_keeps_its_bytes() {
    for line in include_str!("released.txt").lines() {
        let [name, bytes, released] = line.splitn(3, ' ').collect::<Vec<_>>()[..] else { panic!("{line}") };
        let today = by_name!(
            name, &hex::decode(bytes).unwrap(),
            Request Action Side TimeInForce SelfTrade Operation Query Topic Reply Verdict Effect Rejection
            Refusal Class Answer Fate QueryError Update NodeId Record Removal
        );
        assert_eq!(today, released);
    }
}

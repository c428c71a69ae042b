//! Enums that travel as one word.

use serde::{Deserialize, Serialize};
use tidewater_types as wire;
use utoipa::ToSchema;

/// Declares a twin of a binary enum, so that a new variant there does not compile until it is named here.
macro_rules! twins {
    ($($(#[$doc:meta])* $name:ident = $wire:ty { $($variant:ident),* $(,)? })*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
        #[serde(rename_all = "snake_case")]
        pub enum $name {
            $($variant),*
        }

        impl From<$wire> for $name {
            fn from(value: $wire) -> Self {
                match value {
                    $(<$wire>::$variant => Self::$variant),*
                }
            }
        }

        impl From<$name> for $wire {
            fn from(value: $name) -> Self {
                match value {
                    $($name::$variant => Self::$variant),*
                }
            }
        }
    )*};
}

twins! {
    Side = wire::Side { Buy, Sell }

    TimeInForce = wire::TimeInForce { GoodTillCancelled, PostOnly, ImmediateOrCancel, FillOrKill, Market }

    /// What happens when an order would trade with a resting order of the same account.
    SelfTrade = wire::action::SelfTrade { CancelResting, CancelIncoming, CancelBoth }

    /// A traffic type with a guaranteed part of capacity.
    Class = wire::Class { Exit, Cancel, Make, Take }

    /// Why the engine rejected a message.
    Rejection = wire::Rejection {
        NotAuthorised,
        UnknownAccount,
        UnknownMarket,
        UnknownSender,
        OrderGone,
        CancelledFirst,
        WouldTake,
        CannotFill,
        WouldNotReduce,
        Margin,
        PriceBand,
        TooSmall,
        TooManyOrders,
        Halted,
        StaleOracle,
        AlreadyExists,
        OutOfRange, Superseded, Reopening, Stopped, DisksFull, OpenInterest, Delisted, KeyInFuture,
        Frozen, ReferenceUsed, UnknownReference,
        Late, UnknownOrder, Ambiguous, CancelsOnly, Protected, GrantLimit,
    }
}

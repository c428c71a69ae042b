//! Enums that travel as one word.

use serde::de::value::StrDeserializer;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_types as wire;
use utoipa::ToSchema;

/// What traders type for some of the words.
const SHORT_FORMS: [(&str, &str); 5] = [
    ("gtc", "good_till_cancelled"),
    ("good_till_canceled", "good_till_cancelled"),
    ("alo", "post_only"),
    ("ioc", "immediate_or_cancel"),
    ("fok", "fill_or_kill"),
];

/// A word as the API writes it, from any case, with hyphens, or in its short form.
fn spelt(typed: &str) -> String {
    let word = typed.to_ascii_lowercase().replace('-', "_");
    SHORT_FORMS.iter().find(|(short, _)| *short == word).map_or(word, |(_, long)| (*long).into())
}

/// Declares a mirror of a binary enum, so that a new variant there does not compile until it is named here.
macro_rules! mirrors {
    ($($(#[$doc:meta])* $name:ident = $wire:ty { $($(#[$attribute:meta])* $variant:ident),* $(,)? })*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
        #[serde(remote = "Self", rename_all = "snake_case")]
        pub enum $name {
            $($(#[$attribute])* $variant),*
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                Self::serialize(self, serializer)
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                let typed = String::deserialize(deserializer)?;
                let read = |word: &str| Self::deserialize(StrDeserializer::<D::Error>::new(word));
                read(&typed).or_else(|error| read(&spelt(&typed)).map_err(|_| error))
            }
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

mirrors! {
    Side = wire::Side { Buy, Sell }

    TimeInForce = wire::TimeInForce { GoodTillCancelled, PostOnly, ImmediateOrCancel, FillOrKill, Market }

    /// What happens when an order would trade with a resting order of the same account.
    SelfTrade = wire::action::SelfTrade { CancelResting, CancelIncoming, CancelBoth }

    /// A `stop` to sell fires when the mark falls to its price, and a `take_profit` when it rises. For a buy it is the reverse.
    TriggerKind = wire::stops::TriggerKind { Stop, TakeProfit }

    /// A traffic type with a guaranteed part of capacity.
    Class = wire::Class { Exit, Cancel, Make, Take }

    /// What a named operator key may do.
    Role = wire::operators::Role { Halts, Markets, Customers, Money }

    /// What follows when an agent's loss limit is reached. Either way the agent may then only close positions. With `close` the
    /// venue closes those in the grant's markets. With `freeze` they stay, so losses may go on.
    OnBreach = wire::grants::OnBreach { Close, Freeze }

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
        Late, UnknownOrder, Ambiguous, CancelsOnly, Protected, GrantLimit, Overloaded,
        TriggerReached, TooManyStops, NotLinkable,
        BadLeverage, BadTiers, MarginModeLocked, NotIsolated,
        AwaitsApproval, UnknownProposal, ReferenceTaken, ReferenceUnclear,
        TotalValue, LossLimit, LeverageNotGranted, NoGrant,
        #[serde(skip_deserializing)]
        Unknown,
    }
}

//! Values that travel as JSON strings.

use std::fmt;

use serde::de::{Error, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidewater_types as wire;
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};
use uuid::Uuid;

/// Reads a string with `parse`, and says what was `expected` of anything else.
pub(crate) fn parse_string<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    expected: &dyn fmt::Display,
    parse: fn(&str) -> Option<T>,
) -> Result<T, D::Error> {
    struct Parser<'a, T>(&'a dyn fmt::Display, fn(&str) -> Option<T>);

    impl<T> Visitor<'_> for Parser<'_, T> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            self.0.fmt(f)
        }

        fn visit_str<E: Error>(self, text: &str) -> Result<T, E> {
            self.1(text).ok_or_else(|| E::custom(format_args!("expected {}", self.0)))
        }
    }

    deserializer.deserialize_str(Parser(expected, parse))
}

/// An exact decimal number. It is never a JSON number, which many parsers would round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[schema(example = "101.25", pattern = r"^-?[0-9]+(\.[0-9]+)?$")]
pub struct Decimal(pub String);

impl<'de> Deserialize<'de> for Decimal {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        parse_string(deserializer, &"a decimal string such as \"101.25\"", |text| Some(Self(text.into())))
    }
}

impl From<wire::Money> for Decimal {
    fn from(money: wire::Money) -> Self {
        Self(money.to_decimal())
    }
}

impl Decimal {
    pub fn money(&self) -> crate::Result<wire::Money> {
        Ok(wire::Money::from_decimal(&self.0)?)
    }
}

/// An idempotency key: a UUIDv7, whose first 48 bits are its creation time in Unix milliseconds. A sender's keys must
/// rise, also within a millisecond: a cancel-all stops only the smaller keys that are still on their way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ToSchema)]
#[schema(value_type = String, format = "uuid", example = "01a2cd6e-7f10-7c3a-9d41-5b0e8f6a2c17")]
pub struct Key(pub wire::Key);

impl Serialize for Key {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer
            .serialize_str(Uuid::from_bytes(self.0.0).hyphenated().encode_lower(&mut Uuid::encode_buffer()))
    }
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        parse_string(deserializer, &"a key in the form of a UUID", |text| text.parse().ok().map(Self))
    }
}

/// `N` bytes in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hex<const N: usize = 32>(pub [u8; N]);

impl<const N: usize> Serialize for Hex<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(self.0))
    }
}

impl<'de, const N: usize> Deserialize<'de> for Hex<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        parse_string(deserializer, &format_args!("{N} bytes in hexadecimal"), |text| {
            let mut bytes = [0; N];
            hex::decode_to_slice(text, &mut bytes).ok().map(|()| Self(bytes))
        })
    }
}

impl ToSchema for Hex {}

impl PartialSchema for Hex {
    fn schema() -> RefOr<Schema> {
        let text = ObjectBuilder::new().schema_type(Type::String).pattern(Some("^[0-9a-fA-F]{64}$"));
        text.description(Some("32 bytes in hexadecimal.")).into()
    }
}

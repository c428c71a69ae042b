//! Named operator keys, and their payments that await approval.

use serde::{Deserialize, Serialize};
use tidewater_types::operators::{self as wire, OperatorKeyView};
use tidewater_types::units::Catalog;
use utoipa::ToSchema;

use crate::{Action, Decimal, Hex, Label, Result, Role};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OperatorKey {
    pub sender: u32,
    pub name: Label,
    /// Its newest.
    pub public_key: Hex,
    pub roles: Vec<Role>,
    /// What it may move in any 24 hours with no second key, and how much of that it has.
    pub daily_limit: Decimal,
    pub used_today: Decimal,
    pub removed: bool,
}

/// A payment that runs once another key sends the same `action`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Proposal {
    pub id: Hex,
    pub by: u32,
    pub expires_ms: u64,
    pub action: Action,
}

impl From<&OperatorKeyView> for OperatorKey {
    fn from(OperatorKeyView { sender, key, used_today, removed }: &OperatorKeyView) -> Self {
        Self {
            sender: sender.0,
            name: Label(key.name),
            public_key: Hex(key.public_key.0),
            roles: key.roles.iter().map(|&role| role.into()).collect(),
            daily_limit: key.daily_limit.into(),
            used_today: (*used_today).into(),
            removed: *removed,
        }
    }
}

impl Proposal {
    pub fn describe(it: &wire::Proposal, catalog: &Catalog) -> Result<Self> {
        let action = Action::describe_operation(&it.operation, catalog)?;
        Ok(Self { id: Hex(it.id.0), by: it.by.0, expires_ms: it.expires, action })
    }
}

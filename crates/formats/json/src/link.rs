//! The addresses that may sign for a link.

use serde::{Deserialize, Serialize};
use tidewater_types::link;
use utoipa::ToSchema;

use crate::{Hex, Label};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Signer {
    pub name: Option<Label>,
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{40}$")]
    pub address: Hex<20>,
    pub expires_ms: Option<u64>,
}

impl From<link::Signer> for Signer {
    fn from(signer: link::Signer) -> Self {
        Self { name: signer.name.map(Label), address: Hex(signer.address), expires_ms: signer.expires }
    }
}

impl From<Signer> for link::Signer {
    fn from(signer: Signer) -> Self {
        Self { name: signer.name.map(|name| name.0), address: signer.address.0, expires: signer.expires_ms }
    }
}

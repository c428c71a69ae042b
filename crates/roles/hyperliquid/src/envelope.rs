//! What a request to `/exchange` asks for, and who signed it.

use std::sync::Arc;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use tidewater_types::{Key, UnixMillis};
use tokio_util::sync::CancellationToken;

use crate::actions::Request;
use crate::channel::QUERIES_AT_ONCE;
use crate::failure::{Failure, Result};
use crate::links::Link;
use crate::names::{Keys, MAX_ITEMS};
use crate::signature::{Signature, action_digest, action_hash, approval_digest};
use crate::submit::Signed;
use crate::{Address, authority};

pub const NO_BUILDER_FEE: &str = "a builder's fee is not offered at this venue: leave it out, or make it 0";

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Envelope<'a> {
    #[serde(borrow)]
    action: &'a RawValue,
    nonce: u64,
    signature: Signature,
    vault_address: Option<IgnoredAny>,
    expires_after: Option<UnixMillis>,
}

/// A request, and who signed it.
pub struct Checked<'a> {
    pub request: Request,
    pub signed: Signed<'a>,
    /// ccxt signs so, and the SDK does not.
    pub as_mainnet: bool,
}

impl<'a> Checked<'a> {
    fn new(
        (link, stopping): (&'a Link, &CancellationToken),
        request: Request,
        (signer, as_mainnet): (Address, bool),
        keys: Keys,
        expires_after: Option<UnixMillis>,
    ) -> Self {
        let signed = Signed {
            channel: &link.channel,
            keys,
            agent: (signer != link.token.wallet).then_some(signer),
            expires_after,
            stopping: stopping.clone(),
            is_modify: matches!(request, Request::Modify { .. } | Request::BatchModify { .. }),
            unknown_to: None,
        };
        Self { request, signed, as_mainnet }
    }
}

/// `None` if the request changes nothing.
pub async fn authenticate<'a>(
    link: &'a Arc<Link>,
    body: &str,
    stopping: &CancellationToken,
) -> Result<Option<Checked<'a>>> {
    let Envelope { action, nonce, signature, vault_address, expires_after } = serde_json::from_str(body)?;
    if vault_address.is_some() {
        return Err(Failure::invalid(
            "vaults and sub-accounts are not offered at this venue: link each account",
        ));
    }
    let request: Request = serde_json::from_str(action.get())?;
    let (keys, signer, expires_after) = match &request {
        Request::ApproveBuilderFee(_) if request.asks_for_builder_fee() => {
            return Err(Failure::invalid(NO_BUILDER_FEE));
        }
        Request::ApproveBuilderFee(_) => return Ok(None),
        // Only what is inside this action is signed.
        Request::ApproveAgent(it) => {
            let name = it.agent_name.as_deref().unwrap_or_default();
            let digest = approval_digest(
                it.signature_chain_id.0,
                &it.hyperliquid_chain,
                it.agent_address,
                name,
                it.nonce,
            );
            let wallet = link.token.wallet;
            if signature.signer(digest) != Some(wallet) {
                return Err(Failure::declined(format!("only {wallet} may approve an agent at this URL")));
            }
            (Keys::new(it.nonce, &digest, wallet), (wallet, false), None)
        }
        _ => {
            let hash = action_hash(action.get(), nonce, expires_after)?;
            let signer = authority::trader(link, &signature, &hash).await?;
            (Keys::new(nonce, &hash, signer.0), signer, expires_after)
        }
    };
    let keys = keys.ok_or_else(|| Failure::declined("the nonce must be the time, in Unix milliseconds"))?;
    Ok(Some(Checked::new((link, stopping), request, signer, keys, expires_after)))
}

/// The request, if its signer is unknown now but one of its keys has been taken: an agent may have sent it before it
/// expired or was replaced. Nothing more of it runs.
pub async fn of_former_agent<'a>(
    link: &'a Link,
    body: &str,
    stopping: &CancellationToken,
    unknown_at: UnixMillis,
) -> Result<Option<Checked<'a>>> {
    let Envelope { action, nonce, signature, expires_after, .. } = serde_json::from_str(body)?;
    let (request, hash) =
        (serde_json::from_str(action.get())?, action_hash(action.get(), nonce, expires_after)?);
    // A copy that is on its way may run until the blocks have reached the time at which its agent ended.
    link.channel.catch_up_to_time(unknown_at).await?;
    for as_mainnet in [false, true] {
        let Some(signer) = signature.signer(action_digest(&hash, as_mainnet)) else { continue };
        let Some(keys) = Keys::new(nonce, &hash, signer) else { continue };
        let taken = stream::iter(first_keys(&request, keys)).map(|key| link.channel.is_taken(key));
        if taken.buffered(QUERIES_AT_ONCE).try_any(std::future::ready).await? {
            let mut checked =
                Checked::new((link, stopping), request, (signer, as_mainnet), keys, expires_after);
            checked.signed.unknown_to = Some(link.token.wallet);
            return Ok(Some(checked));
        }
    }
    Ok(None)
}

/// A request that has done anything has left one of these taken.
fn first_keys(request: &Request, keys: Keys) -> Vec<Key> {
    let (orders, others) = match request {
        Request::Order { orders, .. } => (orders.len(), 0),
        Request::Modify { .. } => (1, 1),
        Request::BatchModify { modifies, .. } => (modifies.len(), modifies.len()),
        Request::Cancel { cancels, .. } => (0, cancels.len()),
        Request::CancelByCloid { cancels, .. } => (0, cancels.len()),
        Request::ScheduleCancel { .. }
        | Request::UpdateLeverage { .. }
        | Request::UpdateIsolatedMargin { .. } => (0, 1),
        Request::ApproveAgent(_) | Request::ApproveBuilderFee(_) => (0, 0),
    };
    let orders = (0..orders.min(MAX_ITEMS)).map(|item| keys.of_order(item, 0));
    orders.chain((0..others.min(MAX_ITEMS)).map(|item| keys.of_other(item))).collect()
}

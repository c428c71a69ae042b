//! What can be refused without knowing the venue's state. The engine checks everything else.

use tidewater_types::key::KEY_FUTURE_MS;
use tidewater_types::orders::{AWAITS_FINALIZE, MAX_CANCELS, MAX_SLOTS};
use tidewater_types::seal::Rules;
use tidewater_types::venue::Identity;
use tidewater_types::{Action, Entry, Refusal, SenderId, UnixMillis, operators};

use crate::limits::MAX_GRANT_MARKETS;

/// `clock` and `rules` are the venue's.
pub fn check(entry: &Entry, identity: Identity, clock: UnixMillis, rules: Rules) -> Result<(), Refusal> {
    if entry.key.created() > clock + KEY_FUTURE_MS {
        return Err(Refusal::KeyInFuture);
    }
    let fault = match &entry.action {
        _ if entry.sender == SenderId::READER => "the reader can send no message".to_owned(),
        action if !action.is_known_under(rules) => AWAITS_FINALIZE.to_owned(),
        // These two bypass admission, so from anyone else they would be a way round the fair share.
        Action::Operate(_) if !entry.sender.operates() => "only the operator may do this".to_owned(),
        action if operators::NUMBERS.contains(&entry.sender.0) && !matches!(action, Action::Operate(_)) => {
            "a named operator key sends only the operator's actions".to_owned()
        }
        Action::Prices(_) if !identity.may_be_oracle() => "only the oracle may send prices".to_owned(),
        action if action.order().is_some_and(|order| order.size.0 == 0) => {
            "an order's size must be above 0".to_owned()
        }
        Action::PlaceStop(stop) if let Some(fault) = stop.0.fault(entry.key) => fault.to_owned(),
        action if action.listed_markets().len() > MAX_GRANT_MARKETS => {
            let what = if let Action::ClosePositions(_) = action { "a closure" } else { "a grant" };
            format!("{what} names at most {MAX_GRANT_MARKETS} markets")
        }
        Action::CancelMany { orders } if orders.len() > MAX_CANCELS => {
            format!("one message cancels at most {MAX_CANCELS} orders by name")
        }
        Action::CancelChains(it) if it.0.names.len() > MAX_CANCELS => {
            format!("one message cancels at most {MAX_CANCELS} orders by name")
        }
        Action::Quote(ladder) if ladder.is_too_long() => {
            format!("a ladder has at most {MAX_SLOTS} slots a side")
        }
        Action::Quote(ladder) if ladder.cancels_only => "only the venue may set cancels_only".to_owned(),
        _ => return Ok(()),
    };
    Err(Refusal::Invalid(fault))
}

//! Tells gateways whose connections to close.

use std::collections::BTreeMap;

use tidewater_engine::Engine;
use tidewater_types::admin::Logout;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::ToGateway;
use tidewater_types::{NodeId, PublicKey};

/// Tells the gateways among `peers` what the engine has decided since the last call. A node that is catching up
/// keeps quiet: its news is old, and a gateway that turns to it later asks for a [`recheck`].
pub fn announce<'a>(
    engine: &mut Engine,
    is_caught_up: bool,
    peers: impl IntoIterator<Item = &'a NodeId>,
    out: &mut Outbox,
) {
    let logouts = engine.take_logouts();
    if is_caught_up && !logouts.is_empty() {
        let gateways = peers.into_iter().copied().filter(|peer| matches!(peer, NodeId::Gateway(_)));
        out.multicast(gateways, ToGateway::LogOut(logouts));
    }
}

/// Says again all that has ended logins with these keys. The gateway knows which of its own came later.
pub fn recheck(engine: &Engine, gateway: NodeId, keys: Vec<PublicKey>, out: &mut Outbox) {
    let revoked = keys.iter().copied().filter(|key| engine.is_revoked(key)).map(Logout::Key);
    let logins = keys.iter().filter_map(|key| engine.login(key)).filter(|login| login.disconnects > 0);
    let holders: BTreeMap<_, _> = logins.map(|login| (login.identity.holder, login.disconnects)).collect();
    let disconnected =
        holders.into_iter().map(|(holder, disconnects)| Logout::Holder { holder, disconnects });
    let logouts: Vec<_> = revoked.chain(disconnected).collect();
    if !logouts.is_empty() {
        out.send(gateway, ToGateway::LogOut(logouts));
    }
}

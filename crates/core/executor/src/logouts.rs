//! Tells gateways whose connections to close.

use tidewater_engine::Engine;
use tidewater_types::NodeId;
use tidewater_types::admin::Logout;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::ToGateway;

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

/// Says again the logouts from number `first` on.
pub fn recheck(engine: &Engine, gateway: NodeId, first: u32, out: &mut Outbox) {
    if let Some(page) = engine.logouts_from(first).chunks(Logout::PAGE).next() {
        out.send(gateway, ToGateway::LogOut(page.to_vec()));
    }
}

//! Runs committed entries.

use tidewater_types::GatewayId;
use tidewater_types::batch::Routed;
use tidewater_types::peer::Notice;

use crate::Engine;
use crate::pipeline::pipeline;

impl Engine {
    /// Takes in committed entries, and gives each a notice, in their order. Cancels, exits, operator actions that move no
    /// money and most post-only orders run at once. The rest get a second notice at a seal. How entries are split over
    /// calls changes nothing.
    pub fn apply(&mut self, entries: &[Routed], notify: &mut dyn FnMut(GatewayId, Notice)) {
        pipeline(self, entries, |engine, _, routed @ Routed { entry, .. }, notes| {
            let mut fate = None;
            engine.commit(routed, entry.action.fingerprint(), notes, |it| fate = Some(it));
            if let Some(fate) = fate {
                notify(routed.gateway, Notice { sender: entry.sender, key: entry.key, fate });
            }
        });
        self.block.catch_up();
    }
}

//! Collects each attached gateway's notices during one poll.

use std::mem;

use tidewater_types::block::BlockHeader;
use tidewater_types::machine::Outbox;
use tidewater_types::peer::{Notice, ToGateway};
use tidewater_types::{GatewayId, NodeId, UnixMillis};

#[derive(Default)]
pub struct Notices {
    /// By gateway number. `None` for one that is not attached.
    gateways: Vec<Option<Vec<Notice>>>,
    waiting: bool,
}

impl Notices {
    pub fn attach(&mut self, gateway: GatewayId, attached: bool) {
        let place = usize::from(gateway.0);
        self.gateways.resize(self.gateways.len().max(place + 1), None);
        self.gateways[place] = attached.then(Vec::new);
    }

    #[inline]
    pub fn push(&mut self, gateway: GatewayId, notice: Notice) {
        if let Some(Some(notices)) = self.gateways.get_mut(usize::from(gateway.0)) {
            notices.push(notice);
            self.waiting = true;
        }
    }

    pub fn is_waiting(&self) -> bool {
        self.waiting
    }

    /// Sends what has gathered. Every attached gateway hears of a sealed block.
    pub fn flush(&mut self, time: UnixMillis, sealed: Option<BlockHeader>, out: &mut Outbox) {
        if !mem::take(&mut self.waiting) && sealed.is_none() {
            return;
        }
        for (number, notices) in self.gateways.iter_mut().enumerate() {
            if let Some(notices) = notices.as_mut().filter(|notices| sealed.is_some() || !notices.is_empty())
            {
                // A copy of just the right size, and a buffer that stays in cache.
                let message = ToGateway::Executed { time, notices: notices.clone(), sealed };
                notices.clear();
                out.send(NodeId::Gateway(GatewayId(number as u16)), message);
            }
        }
    }
}

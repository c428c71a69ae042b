//! Holds a block back while [`crate::doubt`] asks about it, and answers the replicas that ask.

use tidewater_archivist::Request;
use tidewater_types::block::BlockHeader;
use tidewater_types::machine::{Context, Halt, Outbox};
use tidewater_types::peer::HeaderOffer;
use tidewater_types::{Height, Micros};

use super::Executor;
use crate::doubt::Doubt;

impl Executor {
    /// Seals the block that is due, unless it has yet to learn what that block billed.
    pub(super) fn seal_unless_in_doubt(
        &mut self,
        now_us: Micros,
        out: &mut Outbox,
    ) -> Result<Option<BlockHeader>, Halt> {
        self.runner.prepare(&mut |gateway, notice| self.notices.push(gateway, notice, false));
        let (engine, draft) = (&mut self.runner.engine, self.runner.draft.as_mut().expect("it is prepared"));
        let height = draft.block.header.height;
        if self.doubt.is_none()
            && let Some(me) = self.replica
            && engine.is_in_doubt()
            && self.reruns.header(height).is_none()
        {
            self.doubt = Some(Doubt::new(me, height));
        }
        let Some(doubt) = &mut self.doubt else { return self.seal(now_us).map(Some) };
        let is_settled = match doubt.poll(&mut Context { now_us, links: &self.links, out }) {
            Some(known) => {
                engine.conform(&mut draft.block, &known, None);
                draft.block.header == known
            }
            // Every replay bills the same, for no tombstones.
            None if doubt.all_lack_it() && height.epoch() < self.restored_into => {
                tracing::warn!(height = height.0, "no node stored this block, so its hash may have changed");
                true
            }
            None => false,
        };
        if !is_settled {
            return Ok(None);
        }
        self.doubt = None;
        let header = self.seal(now_us)?;
        // Another cold start must find it.
        self.queue.send(Request::Flush);
        Ok(Some(header))
    }

    /// The anchor that a peer's snapshot must cover, if that is the only way past a doubt.
    pub(super) fn doubtful_anchor(&self) -> Option<u64> {
        let draft = self.runner.draft.as_ref()?;
        self.doubt.as_ref()?.needs_snapshot().then_some(draft.index)
    }

    /// What to say of a block that the archive lacks.
    pub(super) fn offer_header(&self, height: Height) -> HeaderOffer {
        let own = self.blocks.get(height).map(|block| block.header).filter(|header| header.height == height);
        match (own, &self.doubt) {
            (Some(header), _) => HeaderOffer::Sealed(header),
            _ if self.runner.anchor.height >= height => HeaderOffer::Passed,
            (_, Some(doubt)) if doubt.height == height => HeaderOffer::Lacking,
            _ => HeaderOffer::Behind,
        }
    }
}

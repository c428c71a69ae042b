//! Writes one line's queued copies, or reads its replies, and records them.

use anyhow::{Result, bail};
use tidewater_check::history::{CopyId, Event, Fed, Sent};
use tidewater_policy::failover::{Pong, is_cancel};
use tidewater_types::client::{Reply, Request, Verdict};
use tidewater_types::query::{Answer, QueryError};
use tidewater_types::{Height, Micros};

use super::Connections;
use super::failover::PING_ID;
use crate::clock;
use crate::generator::ledger::Connection;

/// Copies beyond this stay queued, so that time spent behind a full socket shows as generator lag.
const UNSENT_BYTES: usize = 128 * 1024;

/// Recording all would double the history, and slow the generator.
const CHECK_ONE_FEED_IN: u32 = 8;

impl Connections {
    pub(super) fn write_line(&mut self, index: u32) {
        let line = &mut self.lines[index as usize];
        line.queued_to_write = false;
        let Some(session) = &mut line.session else { return };
        let (gateway, connection, reads) = (line.gateway, session.id, line.reads || !self.measuring);
        let (seen, sent_us) = (self.gateways.seen(gateway), clock::now_us());
        let may_send = sent_us < self.last_send_us;
        while may_send
            && session.link.stream.backlog_bytes() < UNSENT_BYTES
            && let Some((slot, due_us)) = line.waiting.pop_front()
        {
            let entry = self.ledger.message(slot).entry.clone();
            let is_cancel = is_cancel(&entry.action);
            let request = Request::Submit { id: self.copies_sent, entry };
            session.link.send(&request);
            let Request::Submit { entry, .. } = request else { unreachable!("it was just made") };
            let copy = self.recorder.sent(Sent { due_us, sent_us, gateway, connection, seen, entry });
            if let Some(from) = self.ledger.take_meant_for(slot) {
                if from != gateway {
                    self.recorder.record(&Event::Diverted { copy, from });
                }
                if let Some(number) = line.failover {
                    self.failovers.sent((number, index), copy, is_cancel, sent_us);
                }
            }
            self.ledger.sent(slot, reads.then_some(connection), sent_us);
            self.copies_sent += 1;
            self.progress.copies += 1;
            if reads {
                session.unanswered_since_us.get_or_insert(sent_us);
            }
        }
        session.wrote_us = sent_us;
        if self.gateways.deafness.is_deaf(gateway, sent_us) {
            self.held.push(index);
        } else if session.link.stream.flush().is_err() {
            // A reader still takes the replies that came before the end, and then finds the end itself.
            if !reads {
                self.hang_up(index);
            }
        } else if may_send && !line.waiting.is_empty() && session.link.stream.backlog_bytes() == 0 {
            self.must_write(index);
        }
    }

    /// Returns the time of the read.
    pub(super) fn read_line(&mut self, index: u32) -> Result<Micros> {
        let line = &mut self.lines[index as usize];
        line.queued_to_read = false;
        let leading = self.failovers.led_by(index, line);
        let Some(session) = &mut line.session else { return Ok(0) };
        let result = session.link.receive(&mut self.replies);
        let at_us = clock::now_us();
        let (mut newest, mut open) = (Height(0), result.is_ok());
        if let Some(number) = leading
            && self.replies.iter().any(|reply| matches!(reply, Reply::Copy { .. } | Reply::Answer { .. }))
        {
            self.failovers.pair(number).heard(at_us);
        }
        let (mut pong, mut end) = (None, Connection::Lost);
        for reply in &self.replies {
            if let &Reply::Copy { id, .. } = reply {
                self.ledger.prefetch(CopyId(id));
            }
        }
        for reply in self.replies.drain(..) {
            session.unanswered_since_us = None;
            match reply {
                Reply::Copy { id, arrived, verdict } => {
                    newest = newest.max(arrived);
                    self.progress.outcomes += u64::from(matches!(verdict, Verdict::Outcome { .. }));
                    self.progress.refusals += u64::from(matches!(verdict, Verdict::Refused(_)));
                    let prompt_since_us = self.ledger.replied(CopyId(id), &verdict);
                    if let Some((number, sent_us)) = leading.zip(prompt_since_us) {
                        self.failovers.pair(number).waited(at_us.saturating_sub(sent_us));
                    }
                    self.recorder.record(&Event::Replied { copy: CopyId(id), at_us, arrived, verdict });
                }
                Reply::Answer { id, answer } => {
                    if let (Some((slot, sender, key)), Answer::Fate(fate)) = (session.answered(id), answer) {
                        self.ledger.looked_up(slot, key, fate);
                        self.recorder.record(&Event::LookedUp { sender, key, at_us, fate });
                    }
                }
                Reply::Feed { id, height, update } if let Some(feed) = line.feeds.get_mut(id as usize) => {
                    let after = feed.next.map(|next| Height(next.0 - 1));
                    if (index + id / 2).is_multiple_of(CHECK_ONE_FEED_IN)
                        && let Some(fed) = Fed::new(feed.topic, after, height, &update)
                    {
                        self.recorder.record(&Event::Fed { at_us, fed });
                    }
                    feed.next = Some(Height(height.0 + 1));
                    newest = newest.max(height);
                    self.progress.feed_updates += 1;
                }
                Reply::FeedEnded { id, next, reason } if let Some(feed) = line.feeds.get_mut(id as usize) => {
                    feed.next = feed.next.and(Some(next)).filter(|_| reason != QueryError::TooOld);
                    feed.subscribed = false;
                }
                Reply::Pong { id: PING_ID, height, .. } => pong = Some(Pong { height, ails: false }),
                Reply::Ailing { id: PING_ID, height, .. } => pong = Some(Pong { height, ails: true }),
                Reply::Pong { .. } | Reply::Ailing { .. } => {}
                Reply::Goodbye { reason } => {
                    open = false;
                    line.shuns_gateway = reason.starts_with("busy:");
                    // A copy may have crossed the goodbye of a gateway that is stopping. The SDKs send it again.
                    if reason.starts_with("unavailable:") {
                        end = Connection::Left;
                    }
                }
                other => bail!("gateway {} sent an unexpected reply: {other:?}", line.gateway),
            }
        }
        self.gateways.saw(line.gateway, newest);
        let is_readable = session.link.stream.is_readable();
        if let Some(pong) = pong {
            let arrives_us = at_us + self.gateways.emulated_round_trip_us(line.near, line.gateway);
            self.failovers.pong(index, line, arrives_us, pong);
        }
        if !open {
            self.close(index, end);
        } else if is_readable {
            line.queued_to_read = true;
            self.to_read.push_back(index);
        }
        Ok(at_us)
    }
}

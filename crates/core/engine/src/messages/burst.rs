//! The short way through a *burst*: committed entries of which nearly all are plain cancels.
//!
//! It takes the steps of the [direct path](super::direct), in another order. Only what the next cancel could notice is done one
//! cancel after another: the key's claim, the verdict on its share, and emptying the order's row. Each other step then has a short
//! loop over them all, which finds its table once. The cancels are read where they lie, since all have one length.

use tidewater_types::action::Fingerprint;
use tidewater_types::batch::{CancelBytes, Plain, PlainKind};
use tidewater_types::block::OrderRef;
use tidewater_types::peer::Notice;
use tidewater_types::seal::Rules;
use tidewater_types::{Class, Fate, GatewayId, Outcome};

use super::admit::{Admission, Applicant};
use super::cancels::cancelled;
use super::cost::prefetch_share;
use super::direct::is_ordinary;
use super::intake::{Applied, Notices};
use super::piece::{Listed, Piece, Reader};
use crate::Engine;
use crate::books::{Notes, Resting, order_id};
use crate::keys::Probe;
use crate::limits::sized;
use crate::shortcuts::MOST_IN_PIECE;
use crate::store::{Sighting, hash_of};

/// The most entries of other kinds that lie among the cancels of one piece.
const MOST_OTHERS: usize = sized(16, 3);

/// Whether the piece that follows one like this is best read as part of a burst.
pub fn is_burst(cancels: usize, entries: usize) -> bool {
    cancels * sized(8, 8) >= entries * sized(7, 1)
}

#[derive(Clone, Copy)]
struct Cancel<'a> {
    bytes: &'a CancelBytes,
    named: Sighting,
    /// Of its own name.
    hash: u32,
    /// Known once it has run.
    content: Fingerprint,
}

impl Cancel<'_> {
    const BLANK: Self = Self { bytes: &[0; _], named: Sighting::NONE, hash: 0, content: Fingerprint(0) };

    #[inline(always)]
    fn plain(&self) -> Plain<&CancelBytes> {
        Plain::of_cancel(self.bytes)
    }

    /// The order that it cancels.
    #[inline(always)]
    fn order(&self) -> OrderRef {
        OrderRef { sender: self.plain().sender(), key: self.plain().named() }
    }

    #[inline(always)]
    fn probe(&self) -> Probe {
        Probe::new(self.plain().key(), self.hash)
    }
}

/// The cancels of one piece of a burst. Its other entries are in a [`Piece`].
pub struct Burst<'a> {
    cancels: [Cancel<'a>; MOST_IN_PIECE],
    len: usize,
    /// For each of those others, how many cancels come before it.
    before: [usize; MOST_OTHERS],
}

/// The orders of cancels that have begun. It is kept only for its memory.
pub struct Lifted([Option<Resting>; MOST_IN_PIECE]);

impl Default for Lifted {
    fn default() -> Self {
        Self([None; _])
    }
}

/// Cancels that have begun, each with its order.
#[inline(always)]
fn with_orders<C>(
    cancels: impl Iterator<Item = C> + Clone,
    orders: &[Option<Resting>],
) -> impl Iterator<Item = (C, &Resting)> + Clone {
    cancels.zip(orders).map(|(cancel, order)| (cancel, order.as_ref().expect("it has been lifted")))
}

impl<'a> Burst<'a> {
    #[inline(never)]
    pub fn new() -> Self {
        Self { cancels: [Cancel::BLANK; _], len: 0, before: [0; _] }
    }

    /// Becomes the next cancels, up to the `most`, and makes `others` the entries among them. Returns how many cancels there were.
    #[inline(never)]
    pub fn read(
        &mut self,
        others: &mut Piece,
        reader: &mut Reader<'a>,
        (most, rules): (usize, Rules),
        applied: &mut Applied,
    ) -> usize {
        others.clear();
        self.len = 0;
        while self.len < most && others.items().len() < MOST_OTHERS && reader.has_more() {
            let (mut body, mut len) = (reader.body, self.len);
            for cancel in &mut self.cancels[len..most] {
                Reader::prefetch_beyond(body);
                let Some(bytes) = Plain::split_cancel(&mut body) else { break };
                let plain = Plain::of_cancel(bytes);
                cancel.bytes = bytes;
                cancel.hash = hash_of(order_id(plain.sender(), plain.key()));
                cancel.named.hash = hash_of(order_id(plain.sender(), plain.named()));
                len += 1;
            }
            (reader.body, self.len) = (body, len);
            if len < most && !body.is_empty() {
                self.before[others.items().len()] = len;
                others.extend(reader, others.items().len() + 1, rules, applied);
            }
        }
        applied.entries += self.len;
        applied.list_price += self.len as u64;
        self.len
    }

    /// As [`Piece::load`].
    #[inline(never)]
    pub fn load(&mut self, engine: &Engine, expects_duplicates: bool) {
        let (cancels, Engine { books, keys, .. }) = (&mut self.cancels[..self.len], engine);
        cancels.iter().for_each(|it| books.prefetch_name(it.named.hash));
        keys.prefetch_each(cancels.iter().map(Cancel::probe));
        load_shares(engine, cancels, 0);

        cancels.iter_mut().for_each(|it| it.named.slot = books.glance(it.named.hash));
        cancels.iter().for_each(|it| books.prefetch_row(it.named.slot));
        load_shares(engine, cancels, 1);

        let mut unusual = Listed::EMPTY;
        for (at, cancel) in cancels.iter_mut().enumerate() {
            unusual.push_if(engine.loader().prefetch_cancel(keys, &cancel.order(), 2, &mut cancel.named), at);
        }
        keys.fetch_each(cancels.iter().map(Cancel::probe));
        if expects_duplicates {
            keys.prefetch_retried(cancels.iter().map(Cancel::probe), engine.clock.now());
        }
        load_shares(engine, cancels, 2);

        unusual.each(|at| {
            engine.loader().prefetch_cancel(keys, &cancels[at].order(), 3, &mut cancels[at].named)
        });
        for step in (0..3).take_while(|_| books.labels().any()) {
            cancels.iter().for_each(|it| books.labels().prefetch_forget(it.named.hash, step));
        }
    }
}

#[inline(always)]
fn load_shares(engine: &Engine, cancels: &[Cancel], stage: usize) {
    if engine.shares.ledger.is_awake() {
        let mut last = None;
        // A maker's cancels come in runs.
        for sender in cancels.iter().map(|it| it.plain().sender()).filter(|&it| last.replace(it) != Some(it))
        {
            prefetch_share((&engine.shares, &engine.access), sender, Class::Cancel, stage);
        }
    }
}

impl Engine {
    /// `notices` is empty before and after.
    pub(super) fn run_burst(
        &mut self,
        (burst, others): (&mut Burst, &Piece),
        (lifted, notices): (&mut Lifted, &mut Notices),
        notify: &mut impl FnMut(GatewayId, Notice),
    ) {
        let (mut from, mut decoded) = (0, others.decoded.iter());
        for at in 0..=others.items().len() {
            let other = others.items().get(at..=at);
            let until = if other.is_some() { burst.before[at] } else { burst.len };
            while from < until {
                let cancels = &mut burst.cancels[from..until];
                let (judged, ran) = self.run_cancels(cancels, lifted);
                let height = self.block.height();
                for (cancel, order) in with_orders(cancels[..ran].iter(), &lifted.0) {
                    let (plain, outcome) = (cancel.plain(), Outcome { height, effect: cancelled(order) });
                    let fate = Fate::Ran { content: cancel.content, outcome };
                    notify(plain.gateway(), Notice { sender: plain.sender(), key: plain.key(), fate });
                }
                if let Some(cancel) = cancels.get(judged) {
                    self.cancel_in_full(cancel, notices);
                    notices.drain(..).for_each(|(gateway, notice)| notify(gateway, notice));
                }
                from += judged + 1;
            }
            from = until;
            other.inspect(|other| self.run_items(other, &mut decoded, notices));
            notices.drain(..).for_each(|(gateway, notice)| notify(gateway, notice));
        }
    }

    #[inline(never)]
    fn cancel_in_full(&mut self, cancel: &Cancel, notices: &mut Notices) {
        self.run_in_full(&cancel.plain().decode(PlainKind::Cancel), &Notes::default(), notices);
    }

    /// Runs or refuses the first of these, up to one that needs more steps. Returns how many those were, and how many of them ran.
    /// The ones that ran are moved to the front, and their orders are in `lifted`.
    #[inline(never)]
    fn run_cancels(&mut self, cancels: &mut [Cancel], Lifted(lifted): &mut Lifted) -> (usize, usize) {
        let (mut judged, mut ran) = (0, 0);
        while self.is_direct_path_open()
            && let Some(further) = self.begin_cancels(cancels, lifted, (judged, ran))
        {
            (judged, ran) = further;
        }
        self.unlink_orders(&cancels[..ran], lifted);
        self.record_cancels(&cancels[..ran], lifted);
        self.intake.direct_total += judged as u64;
        #[cfg(test)]
        {
            self.intake.followers_total += ran.saturating_sub(1) as u64;
        }
        (judged, ran)
    }

    /// Carries those two counts on through the cancels whose keys share a bucket. `None` if it can take none.
    #[inline(never)]
    fn begin_cancels(
        &mut self,
        cancels: &mut [Cancel],
        lifted: &mut [Option<Resting>; MOST_IN_PIECE],
        (first, first_ran): (usize, usize),
    ) -> Option<(usize, usize)> {
        let Self { clock, block, policy, shares, keys, access, books, refusals, .. } = self;
        let mut claims = keys.claims_like(cancels.get(first)?.plain().key(), clock.now())?;
        let mut admission = Admission { shares, access, policy: policy.get(), now: clock.now() };
        let (mut judged, mut ran) = (first, first_ran);
        while let Some(&cancel) = cancels.get(judged)
            && let plain = cancel.plain()
            && books.alive_at(cancel.order(), cancel.named.slot).is_some()
            && is_ordinary(plain.name(), (clock, access, books))
            && let Some(vacancy) = claims.opening(plain.key(), cancel.hash)
        {
            judged += 1;
            if Applicant::of(&plain, Class::Cancel).is_none_or(|it| admission.admit_new(it, refusals)) {
                claims.claim(vacancy);
                books.lift(cancel.named.slot, &mut lifted[ran % MOST_IN_PIECE]);
                cancels[ran] = cancel;
                ran += 1;
            }
        }
        let (begun, orders) = (&mut cancels[first_ran..ran], &lifted[first_ran..ran]);
        claims.settle(
            block.height(),
            #[inline(always)]
            |at| {
                let (cancel, order) = (&mut begun[at], orders[at].as_ref().expect("it has been lifted"));
                cancel.content = cancel.plain().fingerprint(PlainKind::Cancel);
                (cancel.plain().name(), cancel.content, cancelled(order))
            },
        );
        (judged > first).then_some((judged, ran))
    }

    #[inline(never)]
    fn unlink_orders(&mut self, cancels: &[Cancel], lifted: &[Option<Resting>]) {
        self.trading().unlink(with_orders(cancels.iter().map(|it| it.named), lifted));
    }

    #[inline(never)]
    fn record_cancels(&mut self, cancels: &[Cancel], lifted: &[Option<Resting>]) {
        for (cancel, order) in with_orders(cancels.iter(), lifted) {
            let plain = cancel.plain();
            self.queues.claimants.note_claim(plain.gateway(), plain.attempt());
            self.block.ran_plain((&plain, PlainKind::Cancel), Some(order.account), cancelled(order));
        }
    }
}

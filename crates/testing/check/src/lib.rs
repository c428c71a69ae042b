//! Checks the venue's promises from outside, from a [`History`] of what clients sent and got back.
//!
//! It shares only the wire types with the venue, and none of its decisions. The work has three
//! steps, each on all cores. Between them records wait in buckets that spill to disk, so that only
//! one bucket a core is in memory.
//!
//! 1. `intake` joins each copy with its replies, while `chain` replays the blocks.
//! 2. `share` finds the copies that were within their share, a second at a time, and `fairness`
//!    judges each stretch of overload.
//! 3. `keys` puts all that is known of each key side by side, and judges it.
//!
//! # What it counts
//!
//! `docs/promises.md` states the promises. Each of these breaks a safety promise:
//!
//! - `lost`: an acked key that is in no block, or whose listening client is never told; an outcome that
//!   differs from the block's.
//! - `unanswered`: each copy that got none.
//! - `refused_but_executed`: a key that ran with every copy refused, before any other had arrived, or though it was
//!   said to have expired or never run; a refused copy that was acknowledged, or claimed its key; an order that ran after
//!   its own deadline.
//! - `executed_twice`: a key that ran twice; an outcome given to other content; that error given to a true
//!   retry.
//! - `diverged`: two headers for one height; a body or a parent that does not match its hash; a subscriber's book,
//!   trades or fills that differ from the chain's, or skip or repeat a block.
//! - `block_order`: each that follows a fill, or an accepted order that is not post-only.
//! - `cancel_missed`: such an order resting or filling; a cancel that succeeds, or calls its order gone,
//!   while an order that it names and may cancel rests.
//! - `revocation`: an order left resting; a trade without authority; a grant not honoured.
//! - `money`: any difference in the final audit: in total, or between one account and a replay of its fills
//!   or the sum of its ledger; negative equity there.
//! - `uncertified`: a certificate with fewer; a gap in a lane's certified batches; a message, drawn from each
//!   block, that has none.
//! - `forgotten`: each that is missing or changed when `bench` reads them all again after the run.
//!
//! # Limits
//!
//! - It samples. Windows move in steps of 1 ms for the idle test, and of 100 ms for `unfair`. A holder is
//!   over its share throughout if it is in each 100 ms, but for gaps that its large messages fill.
//! - In the exceptions to `unfair`, "over 200 ms" is any three slices, or one stretch as measured in steps of
//!   10 ms. A holder's rate is its part, spread evenly.
//! - The bounds for the whole of a steady overload are the sums of those of its windows, laid end to end from its start,
//!   before they are widened.
//! - A cancel or an exit is taken to have arrived as late as it can have: when the block after its `arrived` was first seen.
//! - It follows the capacity that the blocks commit, down to the workload's `capacity_floor`.
//! - It takes weights as fixed for the length of a run. A message that did not run counts at its list price.
//! - It compares state hashes, and does not recompute them. It does not judge matching or margin.
//! - On several machines it trusts their clocks to order sends. That bears on shares, on stale fills, and on
//!   which orders were answered before another machine's cancel-all was sent.

mod capacity;
mod certificates;
mod chain;
mod fairness;
mod faults;
mod findings;
mod headers;
pub mod history;
mod intake;
mod keys;
mod records;
pub mod report;
mod run;
mod share;
mod spill;
mod stale;
mod tally;

use std::io;

use rayon::prelude::*;

pub use chain::insolvent;
pub use findings::Promise;
pub use history::History;
pub use report::Report;

use capacity::Capacity;
use headers::Headers;
use history::Stream;
use records::Offers;
use run::Run;
use share::Shares;
use spill::Spill;

/// Bytes of history for each bucket of keys.
const BUCKET_BYTES: u64 = 24 << 20;

/// Judges every promise. An error means that the history could not be read, not that one was broken.
pub fn check(history: &History) -> io::Result<Report> {
    let run = Run::new(&history.facts)?;
    let size_bytes: u64 =
        history.events.iter().chain(&history.blocks).map(Stream::size_bytes).sum::<Result<_, _>>()?;
    let by_key = Spill::new((size_bytes / BUCKET_BYTES) as usize + 1);
    let by_second = Spill::new(run.seconds());
    let (blocks, other_blocks) = chain::longest(&history.blocks)?;

    let read_events = |(number, stream)| intake::read(&run, number, stream, &by_key, &by_second);
    let (streams, (chain, order_findings)) = rayon::join(
        || history.events.par_iter().enumerate().map(read_events).collect::<io::Result<Vec<_>>>(),
        || {
            rayon::join(
                || chain::index(blocks, other_blocks, &by_key),
                || chain::replay_orders(blocks, &by_key),
            )
        },
    );
    let (streams, (chain, mut findings)) = (streams?, chain?);
    findings.merge(order_findings?);
    let copies: Vec<u32> = streams.iter().map(|stream| stream.copies).collect();
    let (mut headers, mut audits, mut rereads) = (Headers::default(), Vec::new(), Vec::new());
    let compared_arrivals = streams.iter().any(|stream| stream.compared_arrivals);
    let mut cancel_alls = keys::FirstSent::default();
    let mut feeds = chain::Feeds::default();
    for stream in streams {
        feeds.merge(stream.feeds);
        findings.merge(stream.findings);
        stream.certificates.check_every_block(&chain, &mut findings);
        headers.merge(stream.headers, &mut findings);
        audits.extend(stream.audits);
        rereads.extend(stream.rereads);
        for (name, sent_us) in stream.cancel_alls {
            let first_us = cancel_alls.entry(name).or_insert(sent_us);
            *first_us = sent_us.min(*first_us);
        }
    }
    headers.compare(&chain, &mut findings);
    feeds.compare(blocks, &mut findings)?;
    let stalled_us = headers.check_gaps(&run, &mut findings);
    chain::check_rereading(&chain, &rereads, &mut findings);
    chain::check_reopenings(&run, &chain, &headers, &mut findings);
    chain::check_solvency(&audits, &mut findings);
    let capacity = Capacity::new(&run, &chain, &headers, run.facts.capacity_floor);

    let judge_keys = || {
        let offers = Offers { by_second: &by_second, bills: &chain.bills };
        let shares = Shares::find(&run, &capacity, &copies, &offers)?;
        findings.merge(fairness::check(&run, &capacity, &shares, &offers)?);
        drop(by_second);
        keys::check(&run, &chain, &headers, &shares, &cancel_alls, &by_key, &mut findings)
    };
    // One thread replays the money, for about as long as all others take over the rest.
    let (money_findings, judged) = rayon::join(|| chain::replay_money(run.facts, blocks, audits), judge_keys);
    let (tally, stale) = judged?;
    findings.merge(money_findings?);

    let mut report = Report::new(&run, &chain, &headers, &tally, &stale, findings);
    report.stalled_us = stalled_us;
    report.stale_fills_by_arrival.take_if(|_| !compared_arrivals);
    report.book_age_ms = feeds.book_age(&headers, |at_us| run.is_measured(at_us));
    report.burst_book_age_ms =
        feeds.book_age(&headers, |at_us| run.bursts.iter().any(|it| it.contains(&at_us)));
    Ok(report)
}

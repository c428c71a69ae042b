//! The one thing in a block of rules 2 that its input does not decide: the cost of a grant that leaves markets out.
//!
//! Those rules also billed for a search of each market in which the agent had only tombstones, and no snapshot holds
//! these. A replay bills for none. If the block is known to have had another hash, the costs that it could have shown
//! are tried until one gives that hash. If no replica knows the hash, they agree on a guess from
//! [`Engine::likely_costs`]. A cost is not state, so nothing else in that block or a later one changes.

use std::collections::BTreeSet;

use tidewater_types::block::{Block, BlockHeader, Record};
use tidewater_types::detail::Detail;
use tidewater_types::{Digest, codec};

use crate::Engine;
use crate::cost::extra_cost;
use crate::placement::name_of;

/// A search gives up once it has hashed this much, which takes some seconds.
const MOST_HASHED_BYTES: usize = 1 << 33;
/// What an attempt counts for, however little it hashes.
const ATTEMPT_BYTES: usize = 1 << 10;

/// A grant of the newest block.
#[derive(Default)]
pub struct DoubtfulCost {
    /// Where its cost is in the body, or else its `Ran`.
    pub at: usize,
    pub steps: usize,
    /// What each market that it left out, and found empty, would have added.
    pub searches: Vec<usize>,
    /// What this engine's own tombstones would have added.
    pub likely: usize,
}

/// The ways in which a grant's cost may have been written, and the bytes from there to the next grant's.
struct Part<'a> {
    costs: Vec<Vec<u8>>,
    rest: &'a [u8],
}

impl DoubtfulCost {
    /// The record of the cost, given the steps that are added to it. `bytes` begin at `self.at`.
    fn written(&self, bytes: &[u8]) -> impl Fn(usize) -> Vec<u8> {
        let ran = |record| if let Ok(Record::Ran { entry, .. }) = record { Some(entry) } else { None };
        let entry = codec::sequence(bytes).find_map(ran).expect("the grant has run");
        move |added| {
            extra_cost(self.steps + added).map_or_else(Vec::new, |extra| {
                let detail = Detail::Cost(entry.action.cost() + extra);
                codec::encode(&Record::Detail { message: name_of(&entry), detail })
            })
        }
    }

    /// `bytes` begin at `self.at`. The likeliest costs come first.
    fn part<'a>(&self, bytes: &'a [u8]) -> Part<'a> {
        let written = self.written(bytes);
        let mut sums = BTreeSet::from([0]);
        for search in &self.searches {
            sums.extend(sums.iter().map(|sum| sum + search).collect::<Vec<_>>());
        }
        let mut seen = BTreeSet::new();
        let costs = [self.likely, 0].into_iter().chain(sums.into_iter().rev()).map(&written);
        Part {
            costs: costs.filter(|cost| seen.insert(cost.clone())).collect(),
            rest: &bytes[written(0).len()..],
        }
    }
}

/// Which cost of each part gives `wanted`. It tries each part's likeliest, then its two likeliest, and so on.
fn search(start: &[u8], parts: &[Part], wanted: Digest) -> Option<Vec<usize>> {
    let mut before = vec![blake3::Hasher::new()];
    before[0].update(start);
    let (mut chosen, mut hashed) = (vec![0; parts.len()], 0);
    let mut width = 1;
    while hashed < MOST_HASHED_BYTES {
        for (part, &cost) in parts.iter().zip(&chosen).skip(before.len() - 1) {
            let mut hasher = before[before.len() - 1].clone();
            hasher.update(&part.costs[cost]).update(part.rest);
            before.push(hasher);
            hashed += part.rest.len() + ATTEMPT_BYTES;
        }
        if Digest(before[parts.len()].finalize().into()) == wanted {
            return Some(chosen);
        }
        let next = (0..parts.len()).rfind(|&at| chosen[at] + 1 < parts[at].costs.len().min(width));
        match next {
            Some(at) => chosen[at] += 1,
            None if parts.iter().all(|part| part.costs.len() <= width) => return None,
            None => width *= 2,
        }
        chosen[next.map_or(0, |at| at + 1)..].fill(0);
        before.truncate(next.unwrap_or(0) + 1);
    }
    None
}

/// Which cost of each part `body` shows, if it is made of them.
fn read(start: &[u8], parts: &[Part], body: &[u8]) -> Option<Vec<usize>> {
    let mut left = body.strip_prefix(start)?;
    let choose = |part: &Part| {
        let after = |cost: &Vec<u8>| left.strip_prefix(&cost[..])?.strip_prefix(part.rest);
        let (at, after) = part.costs.iter().enumerate().find_map(|(at, cost)| Some((at, after(cost)?)))?;
        left = after;
        Some(at)
    };
    parts.iter().map(choose).collect()
}

impl Engine {
    /// The steps that this engine's own tombstones would have added to each doubtful cost of the newest block. `None`
    /// if no tombstones could have changed that block.
    pub fn likely_costs(&self) -> Option<Vec<u64>> {
        let doubts = &self.doubtful_costs.sealed;
        let matters = |it: &DoubtfulCost| extra_cost(it.steps + it.searches.iter().sum::<usize>()).is_some();
        doubts.iter().any(matters).then(|| doubts.iter().map(|doubt| doubt.likely as u64).collect())
    }

    /// What `block`, which has just been sealed, would be with these steps `added` to its doubtful costs.
    pub fn with_costs(&self, block: &Block, added: &[u64]) -> Block {
        let (mut body, mut copied) = (Vec::new(), 0);
        for (doubt, &added) in self.doubtful_costs.sealed.iter().zip(added) {
            let written = doubt.written(&block.body[doubt.at..]);
            body.extend(&block.body[copied..doubt.at]);
            body.extend(written(added as usize));
            copied = doubt.at + written(0).len();
        }
        body.extend(&block.body[copied..]);
        let header = BlockHeader { body: Digest(blake3::hash(&body).into()), ..block.header };
        Block { header, body: body.into() }
    }

    /// Makes `block`, which has just been sealed, the one with the `known` header, if only doubtful costs set them
    /// apart. With that block's `known_body`, no search is needed.
    pub fn conform(&mut self, block: &mut Block, known: &BlockHeader, known_body: Option<&[u8]>) {
        let doubts = &self.doubtful_costs.sealed;
        let Some(first) = doubts.first() else { return };
        if block.header == *known || *known != (BlockHeader { body: known.body, ..block.header }) {
            return;
        }
        let ends = doubts[1..].iter().map(|doubt| doubt.at).chain([block.body.len()]);
        let parts: Vec<_> =
            doubts.iter().zip(ends).map(|(doubt, end)| doubt.part(&block.body[doubt.at..end])).collect();
        let start = &block.body[..first.at];
        let chosen = known_body.and_then(|body| read(start, &parts, body));
        let Some(chosen) = chosen.or_else(|| search(start, &parts, known.body)) else { return };
        let pieces = parts.iter().zip(chosen).flat_map(|(part, cost)| [&part.costs[cost], part.rest]);
        let body = [start].into_iter().chain(pieces).collect::<Vec<_>>().concat();
        if Digest(blake3::hash(&body).into()) == known.body {
            (*block, self.header) = (Block { header: *known, body: body.into() }, *known);
        }
    }
}

/// None of it is state.
#[derive(Default)]
pub struct DoubtfulCosts {
    pub open: Vec<DoubtfulCost>,
    sealed: Vec<DoubtfulCost>,
}

impl DoubtfulCosts {
    pub fn seal(&mut self) {
        self.sealed = std::mem::take(&mut self.open);
    }
}

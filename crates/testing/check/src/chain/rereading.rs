//! `forgotten`: after the run, every block can be read again, and is what it was.

use foldhash::HashMap;
use tidewater_types::Height;

use super::Chain;
use crate::findings::{Findings, Promise};
use crate::history::Reread;

/// A history with no rereading says nothing of this promise.
pub(crate) fn check_rereading(chain: &Chain, rereads: &[(Height, Option<Reread>)], findings: &mut Findings) {
    let Some(last) = rereads.iter().map(|&(height, _)| height).max() else { return };
    let read: HashMap<Height, Reread> =
        rereads.iter().filter_map(|&(height, it)| Some((height, it?))).collect();
    for header in chain.blocks().map(|block| &block.header).filter(|header| header.height <= last) {
        let problem = match read.get(&header.height) {
            None => "could not be read",
            Some(it) if (it.header, it.body) != (header.digest(), header.body) => "had changed",
            Some(_) => continue,
        };
        findings.add(Promise::Forgotten, || format!("after the run, block {} {problem}", header.height));
    }
}

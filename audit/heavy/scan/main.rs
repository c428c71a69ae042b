//! Judges every record of every block, and every reply that the load generator wrote down.
//!
//! `scan FOLDER [--plants]` reads `chain`, `audit`, `terms` and `history/*.events`. It prints its findings, and writes the
//! records of the audit's own clients to `extract`. It uses no crate: `schema.py` makes its types from docs/protocol.md.

mod books;
mod chain;
mod files;
mod findings;
mod isolated;
mod marks;
mod money;
mod orders;
mod plants;
mod replies;
mod stops;
mod wire;

use std::path::PathBuf;

use chain::Chain;
use files::{Extract, Terms};

fn main() {
    let mut arguments = std::env::args().skip(1);
    let folder = PathBuf::from(arguments.next().expect("the folder of a record"));
    let terms = Terms::read(&folder);
    let audit = files::audit(&folder);
    let (mut chain, mut extract) = (Chain::default(), Extract::create(&folder, &terms));
    let mut audited = None;
    for block in files::blocks(&folder) {
        let (records, bytes) = files::records(&block.body);
        extract.add(&block.header, &records, &bytes);
        chain.block(&block.header, &records);
        if let Some(audit) = audit.as_ref().filter(|it| it.height == block.header.height) {
            chain.money.compare(audit, &mut chain.found);
            audited = Some((chain.money.clone(), audit));
        }
    }
    let told = replies::judge(&folder, &terms, &chain, None);
    chain.found.print();
    told.print();
    if arguments.next().is_some() {
        plants::in_blocks(&folder, &chain.found);
        plants::in_replies(&folder, &terms, &chain, &told);
        plants::in_the_audit(audited);
    }
}

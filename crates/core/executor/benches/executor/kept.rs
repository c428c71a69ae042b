//! Keeps a row's commits in a file, so that later runs and other builds play the very same.

use std::fs::File;
use std::io::{BufReader, BufWriter};
use std::path::Path;
use std::sync::Arc;

use tidewater_types::seal::Rules;

use crate::rows;
use crate::traffic::{self, Commit};

pub struct Row {
    /// Whether it has bursts, and so is played in real time.
    pub is_paced: bool,
    pub setup: Vec<Commit>,
    pub measured: Vec<Commit>,
}

impl Row {
    /// With a `folder`, the commits are made only if it lacks them.
    pub fn load(word: &str, folder: Option<&Path>, rules: Rules) -> Self {
        let path = folder.map(|folder| folder.join(word));
        let (is_paced, parts): (bool, [Vec<_>; 2]) = match path.as_ref().filter(|path| path.exists()) {
            Some(path) => {
                let file = File::open(path).expect("the kept commits can be read");
                borsh::from_reader(&mut BufReader::new(file)).expect("the file holds commits")
            }
            None => {
                let workload = rows::load(word);
                let is_paced = workload.bursts().next().is_some();
                let fields =
                    |Commit { anchor, batches, entries, cancels }| (anchor, batches, entries, cancels);
                let parts = <[_; 2]>::from(traffic::commits(workload));
                let made = (is_paced, parts.map(|part| part.into_iter().map(fields).collect()));
                if let Some(path) = path {
                    let file = File::create(path).expect("the folder can be written");
                    borsh::to_writer(BufWriter::new(file), &made).expect("the commits can be kept");
                }
                made
            }
        };
        let commit = |(anchor, batches, entries, cancels)| {
            let mut commit = Commit { anchor, batches, entries, cancels };
            Arc::make_mut(&mut commit.anchor).rules = rules;
            commit
        };
        let [setup, measured] = parts.map(|part| part.into_iter().map(commit).collect());
        Self { is_paced, setup, measured }
    }
}

//! The blocks in which an account placed orders, and those in which its resting orders changed.
//!
//! Its own list has a row for each *stretch* of blocks in which it did so. Its [group's](crate::packed) says in which.

use std::io;
use std::ops::Range;

use tidewater_types::AccountId;
use varint_rs::{VarintReader, VarintWriter};

use crate::lists::{EVERYWHERE, List, Lists, Spot};
use crate::packed::{each_row, group_of};

/// About two minutes.
const STRETCH_BLOCKS: u64 = 4_096;
const PAGE_ACCOUNTS: usize = 1 << 14;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Doing {
    Placing,
    Changing,
}

/// What has been filed of the newest stretch since the index was opened.
#[derive(Default)]
pub struct Activity {
    stretch: u64,
    /// By account, in pages, and by what it did: one more than the last such block's place in the stretch, or 0.
    last: Vec<Vec<[u16; 2]>>,
    /// In the block that is being filed, each with what `last` had.
    noted: Vec<(AccountId, Doing, u16)>,
}

impl Activity {
    #[inline]
    pub fn note(&mut self, account: AccountId, doing: Doing) {
        self.noted.push((account, doing, 0));
    }

    /// Files what was noted of block `number`. The table is read in a loop of its own, whose cache misses overlap.
    pub fn finish(&mut self, lists: &mut Lists, number: u64) {
        let (stretch, mark) = (number / STRETCH_BLOCKS, (number % STRETCH_BLOCKS) as u16 + 1);
        if std::mem::replace(&mut self.stretch, stretch) != stretch {
            self.last.clear();
        }
        for &mut (account, doing, ref mut before) in &mut self.noted {
            let (page, at) = (account.0 as usize / PAGE_ACCOUNTS, account.0 as usize % PAGE_ACCOUNTS);
            if self.last.get(page).is_none_or(|page| page.len() <= at) {
                self.last.resize(self.last.len().max(page + 1), Vec::new());
                self.last[page].resize(at + 1, [0; 2]);
            }
            *before = std::mem::replace(&mut self.last[page][at][doing as usize], mark);
        }
        for (account, doing, before) in self.noted.drain(..) {
            if before == 0 {
                lists.push(List::Stretches(account, doing), (number, 0), &number);
            }
            if before != mark {
                let (group, member) = group_of(account);
                lists.push_packed(List::GroupBlocks(group, doing), (number, 0), number, |row| {
                    row.write_u32_varint(member).expect("writing to memory cannot fail")
                });
            }
        }
    }
}

/// The first few of those blocks within `ranges`, or the last few, newest first. None only if there are none.
pub fn next_blocks(
    lists: &Lists,
    (account, doing): (AccountId, Doing),
    ranges: &[Range<Spot>],
    newest_first: bool,
    limit: usize,
) -> io::Result<Vec<u64>> {
    let older = || lists.rows_across(List::OwnBlocks(account, doing), ranges, newest_first, limit);
    if !newest_first
        && let blocks = older()?
        && !blocks.is_empty()
    {
        return Ok(blocks);
    }
    let mut left = ranges.iter();
    while let Some(spots) = if newest_first { left.next_back() } else { left.next() } {
        let mut numbers = spots.start.0..spots.end.0.saturating_add((spots.end.1 > 0).into());
        while !numbers.is_empty() {
            // Each span files its stretches anew, so a page of new orders needs no object store.
            let local = Some(lists.store.local_from()).filter(|&local| local <= numbers.start);
            let from = local.unwrap_or(0).max(numbers.start - numbers.start % STRETCH_BLOCKS);
            let list = List::Stretches(account, doing);
            let found: Option<u64> = lists.rows(list, &((from, 0)..(numbers.end, 0)), newest_first, 1)?.pop();
            let Some(first) = found else { break };
            let end = first - first % STRETCH_BLOCKS + STRETCH_BLOCKS;
            let mut blocks = within(lists, (account, doing), first.max(numbers.start)..end.min(numbers.end))?;
            if newest_first {
                blocks.reverse();
                numbers.end = first;
            } else {
                numbers.start = end;
            }
            if !blocks.is_empty() {
                blocks.truncate(limit);
                return Ok(blocks);
            }
        }
    }
    if newest_first { older() } else { Ok(Vec::new()) }
}

fn within(lists: &Lists, (account, doing): (AccountId, Doing), numbers: Range<u64>) -> io::Result<Vec<u64>> {
    let ((group, member), mut blocks, mut reached) = (group_of(account), Vec::new(), 0);
    for chunk in lists.chunks(List::GroupBlocks(group, doing), (numbers.start, 0), EVERYWHERE.end) {
        each_row(&chunk?, |number, row| {
            if row.read_u32_varint()? == member && numbers.contains(&number) {
                blocks.push(number);
            }
            reached = number;
            Ok(())
        })?;
        if reached >= numbers.end {
            break;
        }
    }
    Ok(blocks)
}

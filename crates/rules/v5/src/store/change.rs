//! What happened to one section. Every value is encoded as a snapshot holds it.

use std::io;

use borsh::BorshSerialize;
use tidewater_types::{Height, codec};

use super::Pages;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// The new content of a section that is not a table.
    Whole(Vec<u8>),
    Table(Rows),
    /// Each bucket of keys, by its number and first height. Any that is not listed has retired.
    Buckets(Vec<((u64, Height), Rows)>),
}

/// A row that was changed is both gone and come. Apply `gone` first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    /// All earlier rows are gone too.
    pub begins_anew: bool,
    pub gone: Vec<Vec<u8>>,
    pub come: Vec<Vec<u8>>,
}

impl Change {
    pub(crate) fn into_rows(self) -> io::Result<Rows> {
        if let Self::Table(rows) = self { Ok(rows) } else { Err(io::ErrorKind::InvalidData.into()) }
    }

    pub(crate) fn is_nothing(&self) -> bool {
        matches!(self, Self::Table(rows) if *rows == Rows::default())
    }
}

impl Rows {
    /// All of them, unless the pages were watched. They are from now on. `stored` gives an item's row, if it has one.
    pub(crate) fn take<T: Clone, R: BorshSerialize>(
        pages: &mut Pages<T>,
        stored: impl Fn(&T) -> Option<&R>,
    ) -> Self {
        let encode = |item: &T| stored(item).map(codec::encode);
        let Some(overwritten) = pages.take_overwritten() else {
            pages.watch(true);
            return Self {
                begins_anew: true,
                gone: Vec::new(),
                come: pages.iter().filter_map(encode).collect(),
            };
        };
        let mut rows = Self::default();
        for (place, before) in overwritten {
            let (before, now) = (before.as_ref().and_then(encode), encode(&pages[place]));
            // Many writes are to a row's derived part.
            if before != now {
                rows.gone.extend(before);
                rows.come.extend(now);
            }
        }
        rows
    }
}

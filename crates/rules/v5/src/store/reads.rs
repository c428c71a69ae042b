//! Counts the rows that are read, so that a test can bound a message's work without a clock.

#[cfg(test)]
thread_local! {
    pub static READS: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// Does nothing outside this crate's unit tests.
#[inline(always)]
pub fn note_reads(_rows: usize) {
    #[cfg(test)]
    READS.set(READS.get() + _rows);
}

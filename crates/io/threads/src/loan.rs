//! Lends a closure on one thread's stack to threads that outlive it.

use std::hint::spin_loop;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{PoisonError, RwLock};

type Help<'a> = &'a (dyn Fn(usize) + Sync);

/// A borrower that has a core leaves within so many tries, which costs less than a sleep.
const TRIES_BEFORE_SLEEP: usize = 2_000;

#[derive(Default)]
pub struct Loan {
    /// It is called only under the read lock, and never copied out.
    help: RwLock<Option<Help<'static>>>,
    /// Asks borrowers to come or to leave. Nothing but speed depends on it.
    is_lent: IsLent,
}

#[derive(Default)]
#[repr(align(128))]
struct IsLent(AtomicBool);

/// Ends the loan, also if the lender panics.
struct Recall<'a>(&'a Loan);

impl Drop for Recall<'_> {
    fn drop(&mut self) {
        self.0.set(None);
    }
}

impl Loan {
    /// Returns once `meanwhile` has, and no thread is inside `help`.
    pub fn lend(&self, help: Help, meanwhile: &mut dyn FnMut()) {
        let _recall = Recall(self);
        #[allow(unsafe_code)]
        // SAFETY: only the lifetime changes. Before this function returns or unwinds, `_recall` overwrites the reference
        // under the write lock. That waits for every thread that is calling it, and none can reach it afterwards.
        self.set(Some(unsafe { std::mem::transmute::<Help, Help<'static>>(help) }));
        meanwhile();
    }

    fn set(&self, help: Option<Help<'static>>) {
        self.is_lent.0.store(false, Relaxed);
        let quickly =
            (0..TRIES_BEFORE_SLEEP).find_map(|_| self.help.try_write().inspect_err(|_| spin_loop()).ok());
        *quickly.unwrap_or_else(|| self.help.write().unwrap_or_else(PoisonError::into_inner)) = help;
        self.is_lent.0.store(help.is_some(), Relaxed);
    }

    /// Calls what is lent again and again, until it is recalled. False if nothing is.
    pub fn use_while_lent(&self, number: usize) -> bool {
        let is_lent = || self.is_lent.0.load(Relaxed);
        let Some(Ok(guard)) = is_lent().then(|| self.help.try_read()) else { return false };
        while let Some(help) = guard.as_ref().filter(|_| is_lent()) {
            help(number);
            spin_loop();
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;
    use std::thread;

    use super::*;

    #[test]
    fn no_borrower_is_inside_once_the_lender_has_returned_or_panicked() {
        let (loan, is_over, mut overstays) = (Loan::default(), AtomicBool::new(false), 0);
        let counts = [(); 100].map(|()| [AtomicUsize::new(0), AtomicUsize::new(0)]);
        let mut seen = Vec::new();
        thread::scope(|scope| {
            for _ in 0..2 {
                scope.spawn(|| {
                    while !is_over.load(SeqCst) {
                        loan.use_while_lent(0);
                        thread::yield_now();
                    }
                });
            }
            for (round, [entered, left]) in counts.iter().enumerate() {
                let help = |_| {
                    entered.fetch_add(1, SeqCst);
                    thread::sleep(std::time::Duration::from_micros(200));
                    left.fetch_add(1, SeqCst);
                };
                let mut meanwhile = || {
                    while entered.load(SeqCst) == 0 {
                        thread::yield_now();
                    }
                    (round % 2 == 0).then(|| resume_unwind(Box::new(())));
                };
                _ = catch_unwind(AssertUnwindSafe(|| loan.lend(&help, &mut meanwhile)));
                seen.push(left.load(SeqCst));
                overstays += entered.load(SeqCst) - seen[round];
            }
            is_over.store(true, SeqCst);
        });
        assert_eq!(overstays, 0);
        assert_eq!(seen, counts.map(|[entered, _]| entered.into_inner()), "a borrower came late");
    }
}

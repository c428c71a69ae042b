use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use tidewater_sim::run;
use tidewater_types::planted::Bug;

/// Whether one of the seeds of `seeds.rs` fails, or trips an assertion, with `bug` switched on.
fn is_caught(bug: Bug) -> bool {
    (0..300).chain((303..3000).step_by(50)).any(|seed| {
        let planted = thread::spawn(move || {
            bug.plant();
            run(seed).failure
        });
        let failure = planted.join().unwrap_or_else(|_| Some("an assertion failed".into()));
        failure.inspect(|failure| println!("{bug:?}, seed {seed}: {failure}")).is_some()
    })
}

#[test]
fn the_simulator_catches_every_planted_bug() {
    let (next, cores) = (AtomicUsize::new(0), thread::available_parallelism().unwrap().get());
    let missed = || {
        let bugs = std::iter::from_fn(|| Bug::ALL.get(next.fetch_add(1, Ordering::Relaxed)).copied());
        bugs.filter(|&bug| !is_caught(bug)).collect::<Vec<_>>()
    };
    let missed: Vec<Bug> = thread::scope(|scope| {
        let threads: Vec<_> = (0..cores).map(|_| scope.spawn(missed)).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    assert_eq!(missed, []);
}

//! A benchmark's steps, as processes of their own.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tidewater_bench::clock;

/// The conductor needs a second's notice, and the machine may stall meanwhile.
const NOTICE_S: u64 = 8;

/// A failing test leaves none behind.
pub struct Steps(Vec<Child>);

impl Steps {
    /// Names the start once all are ready, and returns at that time.
    pub fn begin(commands: impl IntoIterator<Item = Command>) -> Self {
        let spawn = |mut command: Command| {
            command.args(["--start", "-"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
        };
        let (began, mut steps) = (Instant::now(), Self(commands.into_iter().map(spawn).collect()));
        for step in &mut steps.0 {
            let said = BufReader::new(step.stdout.as_mut().unwrap()).lines().next();
            assert_eq!(said.expect("a step ended before it was ready").unwrap(), "ready");
        }
        // It takes about half a second.
        assert!(began.elapsed() < Duration::from_secs(60), "ready after {:?}", began.elapsed());
        let start_s = clock::now_us() / 1_000_000 + NOTICE_S;
        steps.0.iter_mut().for_each(|step| writeln!(step.stdin.take().unwrap(), "{start_s}").unwrap());
        std::thread::sleep(clock::until(start_s * 1_000_000));
        steps
    }

    pub fn finish(mut self) {
        self.0.iter_mut().for_each(|step| assert!(step.wait().unwrap().success()));
    }
}

impl Drop for Steps {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|step| _ = step.kill().and_then(|()| step.wait()));
    }
}

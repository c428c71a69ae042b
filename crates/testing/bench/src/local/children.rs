//! The generator processes of a local run, and the child's side of their conversation.
//!
//! The parent writes the workload as one line of JSON, and later the start time. The child writes a line
//! of JSON with its progress several times a second, and ends if its input closes.

use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{self, Child, Command, Stdio};
use std::sync::{Arc, Mutex, OnceLock};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tidewater_types::Micros;
use tidewater_workload::{Population, Workload};

use crate::generator::{self, Job, Progress};
use crate::{Site, Slice};

/// The hidden subcommand that calls [`serve_as_generator`].
pub const GENERATOR_COMMAND: &str = "bench-generator";

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct GeneratorOptions {
    pub text: String,
    pub seed: u64,
    pub cluster: PathBuf,
    pub history: PathBuf,
    pub cores: usize,
    /// Where its threads may run, or none for anywhere.
    pub spare_cores: Vec<usize>,
}

struct Generator {
    process: Child,
    progress: Arc<Mutex<Progress>>,
}

/// Dropping this kills them.
pub(super) struct Children(Vec<Generator>);

impl Children {
    pub fn spawn(options: &GeneratorOptions, count: usize) -> Result<Self> {
        let executable = env::current_exe()?;
        let mut children = Self(Vec::new());
        for index in 0..count {
            children.0.push(spawn(&executable)?);
            children.0[index].tell(&(options, index, count))?;
        }
        Ok(children)
    }

    pub fn begin_at(&mut self, start_us: Micros) -> Result<()> {
        self.0.iter_mut().try_for_each(|child| child.tell(&start_us))
    }

    pub fn progress(&self) -> Progress {
        self.0.iter().map(|child| *child.progress.lock().expect("no holder panics")).sum()
    }

    /// Fails as soon as any has. Its reason is already on standard error.
    pub fn have_finished(&mut self) -> Result<bool> {
        let mut all = true;
        for child in &mut self.0 {
            match child.process.try_wait()? {
                Some(status) => ensure!(status.success(), "a load generator ended with {status}"),
                None => all = false,
            }
        }
        Ok(all)
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        for child in &mut self.0 {
            // Both fail only if it has ended already.
            let _ = child.process.kill().and_then(|()| child.process.wait());
        }
    }
}

impl Generator {
    fn tell(&mut self, value: &impl Serialize) -> Result<()> {
        let input = self.process.stdin.as_mut().expect("it was piped");
        writeln!(input, "{}", serde_json::to_string(value)?).context("a load generator has ended")
    }
}

fn spawn(executable: &Path) -> Result<Generator> {
    let mut command = Command::new(executable);
    // In a group of its own, it leaves Ctrl-C to the parent.
    let mut process = command
        .arg(GENERATOR_COMMAND)
        .process_group(0)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let lines = BufReader::new(process.stdout.take().expect("it was piped")).lines();
    let progress = Arc::new(Mutex::new(Progress::default()));
    let latest = progress.clone();
    thread::spawn(move || {
        for progress in lines.map_while(|line| serde_json::from_str(&line.ok()?).ok()) {
            *latest.lock().expect("no holder panics") = progress;
        }
    });
    Ok(Generator { process, progress })
}

pub fn serve_as_generator() -> Result<()> {
    let line = io::stdin().lines().next().context("this command is started by `tidewater bench`")??;
    let (options, index, count): (GeneratorOptions, _, _) = serde_json::from_str(&line)?;
    if !options.spare_cores.is_empty() {
        tidewater_cluster::confine(&options.spare_cores)?;
    }
    let workload = Workload { seed: options.seed, ..Workload::parse("the workload", &options.text)? };
    let start_us = Arc::new(OnceLock::new());
    let told = start_us.clone();
    thread::spawn(move || {
        for time_us in io::stdin().lines().map_while(|line| line.ok()?.parse().ok()) {
            told.get_or_init(|| time_us);
        }
        process::exit(2)
    });
    let job = Job {
        site: Arc::new(Site::open(&options.cluster)?.with_observer()?),
        population: Arc::new(Population::new(workload)),
        slice: Slice { index, count },
        history: &options.history,
        start_us,
        cores: options.cores,
        own_cores: if count == 1 { &options.spare_cores } else { &[] },
    };
    generator::run(job, |progress| Ok(writeln!(io::stdout(), "{}", serde_json::to_string(&progress)?)?))
}

//! One node's operating-system process, across its restarts.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread;

use anyhow::{Context, Result, ensure};
use crossbeam_channel::{Receiver, Sender, bounded};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, WaitStatus, waitid};
use nix::unistd::Pid;
use tidewater_config::Folder;
use tidewater_node::{Directives, Usage, confine};
use tidewater_types::{NodeId, codec};

use crate::cores::Cores;

/// The kernel kills a child when the *thread* that started it ends, so one thread starts them all.
pub(crate) struct Spawner {
    executable: PathBuf,
    cores: BTreeMap<NodeId, usize>,
    background_core: Option<usize>,
    pub variables: Vec<(&'static str, &'static str)>,
    commands: Sender<Command>,
    children: Receiver<io::Result<Child>>,
}

impl Spawner {
    pub(crate) fn new(
        executable: &Path,
        cores: &Cores,
        variables: Vec<(&'static str, &'static str)>,
    ) -> io::Result<Self> {
        let ((commands, asked), (spawned, children)) = (bounded::<Command>(0), bounded(0));
        let shared = cores.shared.clone();
        let serve = move || {
            // The children inherit this. A failure costs only time.
            if !shared.is_empty() {
                confine(&shared).ok();
            }
            asked.iter().try_for_each(|mut command| spawned.send(command.spawn()))
        };
        thread::Builder::new().name("spawner".to_owned()).spawn(serve)?;
        Ok(Self {
            executable: executable.to_owned(),
            cores: cores.reserved.clone(),
            background_core: cores.background,
            variables,
            commands,
            children,
        })
    }

    fn spawn(&mut self, folder: &Folder, node: NodeId, output: OwnedFd) -> Result<Child> {
        let log = folder.log(node);
        fs::create_dir_all(log.parent().expect("a log is in a folder"))?;
        let mut command = Command::new(&self.executable);
        command.args(["node", &node.to_string(), "--launched", "--dir"]).arg(folder.path());
        command.args(self.cores.get(&node).map(|core| format!("--core={core}")));
        // Not a flag, which the binary of an earlier release would refuse.
        command.envs(self.background_core.map(|core| ("TIDEWATER_BACKGROUND_CORE", core.to_string())));
        command.envs(self.variables.iter().copied());
        command
            .stdin(Stdio::piped())
            .stdout(output)
            .stderr(File::options().create(true).append(true).open(log)?);
        // In a group of its own it misses the terminal's Ctrl-C, and is never taken for a crash.
        command.process_group(0);
        self.commands.send(command).ok().context("the thread that starts nodes has ended")?;
        self.children.recv()?.with_context(|| format!("cannot run {}", self.executable.display()))
    }
}

/// Dropping it waits for the end. On a busy machine that takes seconds, since each thread of low priority must run once more.
pub(crate) struct Dying(Child);

impl Drop for Dying {
    fn drop(&mut self) {
        self.0.wait().expect("a child can always be waited for");
    }
}

pub(crate) struct Process {
    pub node: NodeId,
    pub paused: bool,
    child: Option<Child>,
    directives: Option<Directives>,
    /// Its standard output, with a byte for each set of directives that is in force.
    receipts: Option<UnixStream>,
    directives_sent: usize,
    directives_obeyed: usize,
    /// What its earlier runs used.
    past: Usage,
}

impl Process {
    pub(crate) fn new(node: NodeId) -> Self {
        Self {
            node,
            paused: false,
            child: None,
            directives: None,
            receipts: None,
            directives_sent: 0,
            directives_obeyed: 0,
            past: Usage::default(),
        }
    }

    /// The nodes that run in it.
    pub(crate) fn nodes(&self) -> Vec<NodeId> {
        match self.node {
            NodeId::Primary(replica) => vec![self.node, NodeId::Executor(replica)],
            node => vec![node],
        }
    }

    /// Whether it has been started, and not killed since.
    pub(crate) fn is_started(&self) -> bool {
        self.child.is_some()
    }

    /// It waits for its first directives before it does anything.
    pub(crate) fn start(&mut self, spawner: &mut Spawner, folder: &Folder) -> Result<()> {
        let (receipts, output) = UnixStream::pair()?;
        receipts.set_nonblocking(true)?;
        let child = spawner.spawn(folder, self.node, output.into());
        self.child = Some(child.with_context(|| format!("cannot start {}", self.node))?);
        self.receipts = Some(receipts);
        Ok(())
    }

    pub(crate) fn direct(&mut self, directives: Directives) {
        let Some(pipe) = self.child.as_mut().and_then(|child| child.stdin.as_mut()) else { return };
        // Only a process that has died refuses them, and `last_words` reports that.
        if self.directives.as_ref() != Some(&directives)
            && pipe.write_all(&codec::encode(&directives)).is_ok()
        {
            self.directives = Some(directives);
            self.directives_sent += 1;
        }
        // The socket must never fill, even if nobody waits for what it says.
        self.read_receipts();
    }

    fn read_receipts(&mut self) {
        let Some(receipts) = &mut self.receipts else { return };
        self.directives_obeyed += receipts.read(&mut [0; 256]).unwrap_or(0);
    }

    pub(crate) fn signal(&mut self, signal: Signal) {
        // Until a child is reaped its id is not reused, so the signal cannot reach a stranger.
        if let Some(child) = &mut self.child
            && matches!(child.try_wait(), Ok(None))
            && kill(Pid::from_raw(child.id().cast_signed()), signal).is_ok()
        {
            self.paused = signal == Signal::SIGSTOP;
        }
    }

    /// Whether all its threads have stopped if it is paused, and it obeys its last directives if it is not.
    pub(crate) fn has_obeyed(&mut self) -> bool {
        self.read_receipts();
        let Some(child) = &self.child else { return true };
        // It does nothing before its first directives, so those need no receipt.
        if !self.paused && (self.directives_sent == 1 || self.directives_obeyed >= self.directives_sent) {
            return true;
        }
        // The state stays there to be read again, so an exit is still collected as usual.
        let mut states = WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT | WaitPidFlag::WNOHANG;
        states.set(WaitPidFlag::WSTOPPED, self.paused);
        waitid(Id::Pid(Pid::from_raw(child.id().cast_signed())), states) != Ok(WaitStatus::StillAlive)
    }

    /// They die together, and count as not started from now on, although each may take a while to die.
    pub(crate) fn kill_all(processes: Vec<&mut Self>) -> Vec<Dying> {
        let used: Vec<Usage> = processes.iter().map(|process| process.usage()).collect();
        let kill = |(process, used): (&mut Self, Usage)| {
            process.signal(Signal::SIGKILL);
            let past = Usage { rss_bytes: 0, ..used };
            std::mem::replace(process, Self { past, ..Self::new(process.node) }).child.map(Dying)
        };
        processes.into_iter().zip(used).filter_map(kill).collect()
    }

    /// Says whether it has exited, and then counts it as not started. An exit code but 0 is an error.
    pub(crate) fn collect(&mut self) -> Result<bool> {
        let used = self.usage();
        let Some(child) = &mut self.child else { return Ok(true) };
        let Some(exit) = child.try_wait()? else { return Ok(false) };
        ensure!(exit.success(), "{} ended with {exit}", self.node);
        *self = Self { past: Usage { rss_bytes: 0, ..used }, ..Self::new(self.node) };
        Ok(true)
    }

    pub(crate) fn usage(&self) -> Usage {
        let now = self.child.as_ref().and_then(|child| Usage::of(child.id())).unwrap_or_default();
        Usage {
            cpu_s: self.past.cpu_s + now.cpu_s,
            rss_bytes: now.rss_bytes,
            peak_rss_bytes: self.past.peak_rss_bytes.max(now.peak_rss_bytes),
        }
    }

    /// If it has ended by itself: how, and the end of its log.
    pub(crate) fn last_words(&mut self, folder: &Folder) -> Option<String> {
        let exit = self.child.as_mut()?.try_wait().ok()??;
        let log = fs::read_to_string(folder.log(self.node)).unwrap_or_default();
        let lines: Vec<&str> = log.lines().filter(|line| !line.contains("\"INFO\"")).collect();
        Some(format!("{exit}: {}", lines[lines.len().saturating_sub(3)..].join("\n")))
    }
}

//! Drives headless Chromium through `chromedriver`, which is in Debian's package chromium-driver.

use std::io::{BufRead, BufReader};
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use base64::prelude::*;
use nix::sys::signal::{Signal, killpg};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tempfile::TempDir;

/// A child that ends with the test, and so do its own.
pub struct Server {
    child: Child,
    /// The rest of the line in which it announced itself.
    pub said: String,
}

impl Server {
    pub fn start(command: &mut Command, announcement: &str) -> Self {
        let spawned = command.stdout(Stdio::piped()).process_group(0).spawn();
        let mut child = spawned.unwrap_or_else(|error| panic!("{command:?}: {error}"));
        let mut lines = BufReader::new(child.stdout.as_mut().unwrap()).lines();
        let said = lines.find_map(|line| Some(line.unwrap().split_once(announcement)?.1.to_owned())).unwrap();
        Self { child, said }
    }

    /// Returns once every thread has stopped.
    pub fn pause(&self) {
        killpg(self.pid(), Signal::SIGSTOP).unwrap();
        waitid(Id::Pid(self.pid()), WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT)
            .unwrap();
    }

    fn pid(&self) -> Pid {
        Pid::from_raw(self.child.id().cast_signed())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        killpg(self.pid(), Signal::SIGKILL).unwrap();
        self.child.wait().unwrap();
    }
}

pub struct Browser {
    session: String,
    _driver: Server,
    files: TempDir,
}

fn call(url: &str, body: Option<Value>) -> Value {
    let agent = ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().new_agent();
    let response = body.map_or_else(|| agent.get(url).call(), |body| agent.post(url).send(body.to_string()));
    let mut answer: Value = serde_json::from_reader(response.unwrap().into_body().into_reader()).unwrap();
    assert!(answer["value"]["error"].is_null(), "{answer}");
    answer["value"].take()
}

impl Browser {
    pub fn start() -> Self {
        let files = tempfile::tempdir().unwrap();
        let mut command = Command::new("chromedriver");
        // Given port 0, it takes one that is free for IPv6, and fails if a venue's connection has that for IPv4. These lie
        // below both the venues' ports and those of outgoing connections.
        let mut ports = std::iter::repeat_with(|| rand::random_range(2_000..7_000));
        let port: u16 = ports.find(|&port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok()).unwrap();
        command.arg(format!("--port={port}")).env("TMPDIR", files.path());
        let driver = Server::start(&mut command, "successfully on port ");
        let sessions = format!("http://127.0.0.1:{}/session", driver.said.trim_end_matches('.'));
        let arguments = [
            "--headless",
            // Chromium's sandbox does not start under root or in most containers. It opens only our own page.
            "--no-sandbox",
            "--disable-gpu",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--window-size=1400,1250",
        ];
        let wanted = json!({ "capabilities": { "alwaysMatch": { "acceptInsecureCerts": true, "goog:chromeOptions": { "args": arguments } } } });
        let session = format!("{sessions}/{}", call(&sessions, Some(wanted))["sessionId"].as_str().unwrap());
        Self { session, _driver: driver, files }
    }

    pub fn open(&self, url: &str) {
        call(&format!("{}/url", self.session), Some(json!({ "url": url })));
    }

    pub fn run(&self, script: &str) -> Value {
        call(&format!("{}/execute/sync", self.session), Some(json!({ "script": script, "args": [] })))
    }

    /// What the first element that matches shows, or nothing.
    pub fn text(&self, selector: &str) -> String {
        self.run(&format!("return document.querySelector({selector:?})?.innerText ?? ''"))
            .as_str()
            .unwrap()
            .into()
    }

    #[track_caller]
    pub fn await_text(&self, selector: &str, wanted: &str) -> String {
        let start = Instant::now();
        loop {
            let text = self.text(selector);
            if text.contains(wanted) {
                return text;
            }
            if start.elapsed().as_secs() >= 120 {
                self.save_picture(&self.files.path().join("failure.png"));
                panic!("{selector} lacks {wanted:?}:\n{}", self.text("body"));
            }
            std::thread::sleep(Duration::from_millis(100));
        }
    }

    pub fn screenshot(&self, name: &str) {
        let Ok(folder) = std::env::var("TIDEWATER_SCREENSHOTS") else { return };
        self.save_picture(&Path::new(&folder).join(format!("{name}.png")));
    }

    fn save_picture(&self, path: &Path) {
        let picture = call(&format!("{}/screenshot", self.session), None);
        std::fs::write(path, BASE64_STANDARD.decode(picture.as_str().unwrap()).unwrap()).unwrap();
    }
}

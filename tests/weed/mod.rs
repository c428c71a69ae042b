//! A real S3-compatible server: SeaweedFS, on loopback.

#[path = "../subnet/mod.rs"]
pub mod subnet;

use std::io::Write;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use tidewater_archive::Store;
use tidewater_bucket::{Bucket, Credentials};
use tidewater_types::Epoch;

const PATIENCE: Duration = Duration::from_secs(120);
pub const URL: &str = "s3://record/exchange";
pub const KEY_ID: &str = "tidewater";
pub const SECRET: &str = "only-for-this-test";

pub struct Server<'a> {
    folder: &'a Path,
    host: String,
    /// Of eight: for HTTP and gRPC, of S3, the master, the volume and the filer.
    first_port: u16,
}

impl<'a> Server<'a> {
    /// Its ports stay free until it starts, since they lie below those that the kernel hands out. No other server
    /// has their numbers even at another address, because SeaweedFS names sockets in `/tmp` after them.
    pub fn new(folder: &'a Path, number: u8) -> Self {
        let host = subnet::own_address(111 + number);
        let first_port = 1_100 + 20 * u16::from(host.octets()[2]) + 10 * u16::from(number);
        Self { folder, host: host.to_string(), first_port }
    }

    pub fn endpoint(&self) -> String {
        format!("http://{}:{}", self.host, self.first_port)
    }

    pub fn bucket(&self, url: &str, secret: &str) -> Bucket {
        let credentials = Credentials::keys(KEY_ID, secret);
        Bucket::open(url, &self.endpoint(), "us-east-1", credentials).unwrap()
    }

    pub fn start(&self) -> Running {
        let (folder, config) = (self.folder.display(), self.folder.join("s3.json"));
        let credentials = serde_json::json!([{ "accessKey": KEY_ID, "secretKey": SECRET }]);
        let admin = serde_json::json!({ "name": KEY_ID, "credentials": credentials, "actions": ["Admin"] });
        write!(fs::File::create(&config).unwrap(), r#"{{"identities": [{admin}]}}"#).unwrap();
        let ports = ["s3", "master", "volume", "filer"].into_iter().zip((self.first_port..).step_by(2));
        let mut weed = Command::new("weed");
        weed.args(["server", "-s3", "-master.telemetry=false", "-s3.port.iceberg=0"])
            .args(["ip", "ip.bind"].map(|option| format!("-{option}={}", self.host)))
            .args(["-master.volumeSizeLimitMB=256", "-volume.max=32", "-master.electionTimeout=1s"])
            .args([format!("-dir={folder}"), format!("-s3.config={}", config.display())])
            .args(["filer", "s3"].map(|part| format!("-{part}.localSocket={folder}/{part}.sock")))
            .args(ports.flat_map(|(part, port)| {
                [format!("-{part}.port={port}"), format!("-{part}.port.grpc={}", port + 1)]
            }));
        weed.current_dir(self.folder).stdout(Stdio::null()).stderr(Stdio::null());
        let running = Running(weed.spawn().expect("`weed` is on the PATH"));
        // The first write makes the bucket.
        let probe = self.bucket("s3://record/probe", SECRET);
        let began = Instant::now();
        while let Err(error) = probe.put(Epoch(0), "probe", &mut &b"1"[..]) {
            assert!(began.elapsed() < PATIENCE, "the server takes no file: {error}");
            thread::sleep(Duration::from_millis(50));
        }
        running
    }
}

pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

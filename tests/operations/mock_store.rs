//! Just enough of S3, on loopback: it lists and gives the files of one folder, and forgets what it is sent.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, channel};
use std::thread;

pub const URL: &str = "s3://record/live";
const FOLDER: &str = "live/epoch-0000/";

/// Gives its endpoint, and the head of each request.
pub fn serve(folder: PathBuf) -> (String, Receiver<String>) {
    let (listener, (heard, requests)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head = lines.take_while(|line| !line.is_empty()).collect::<Vec<_>>().join("\n");
            let body = answer(&folder, head.split(' ').nth(1).unwrap_or_default());
            let status =
                format!("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n", body.len());
            let _ = stream.write_all(&[status.into_bytes(), body].concat());
            if heard.send(head).is_err() {
                return;
            }
        }
    });
    (endpoint, requests)
}

fn answer(folder: &Path, target: &str) -> Vec<u8> {
    let name_in = |path: &str| path.rsplit('/').next().unwrap().to_owned();
    let Some((_, query)) = target.split_once('?') else {
        return fs::read(folder.join(name_in(target))).unwrap_or_default();
    };
    let mut listing = String::new();
    if query.contains("delimiter=") {
        listing = format!("<CommonPrefixes><Prefix>{FOLDER}</Prefix></CommonPrefixes>");
    } else {
        let after = query.split('&').find_map(|pair| pair.strip_prefix("start-after=")).unwrap_or_default();
        let after = name_in(&after.replace("%2F", "/"));
        let mut files: Vec<_> = fs::read_dir(folder).unwrap().map(Result::unwrap).collect();
        files.sort_by_key(fs::DirEntry::file_name);
        for file in files.iter().filter(|file| file.file_name().to_str() > Some(&after)) {
            let (name, size) = (file.file_name(), file.metadata().unwrap().len());
            let facts = format!("<Size>{size}</Size><LastModified>2026-01-01T00:00:00Z</LastModified>");
            listing += &format!("<Contents><Key>{FOLDER}{}</Key>{facts}</Contents>", name.display());
        }
    }
    format!("<ListBucketResult>{listing}</ListBucketResult>").into_bytes()
}
